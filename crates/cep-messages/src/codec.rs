//! The binary encoding of every wire message and log entry: postcard, without trailing bytes.

use serde::{Deserialize, Serialize};

/// The version of the wire protocol. Both ends of a connection must use the same value.
pub const PROTOCOL_VERSION: u32 = 8;

/// The bytes are not the encoding of one value of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated, malformed or fail the type's validation.
    #[error("malformed message of {length} bytes: {cause}")]
    Malformed {
        length: usize,
        cause: postcard::Error,
    },
    /// A complete value is followed by more bytes.
    #[error("message of {length} bytes has {trailing_length} trailing bytes")]
    TrailingBytes {
        length: usize,
        trailing_length: usize,
    },
}

/// Returns the encoding of `value`. Panics like [`encode_into`].
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
///
/// # Panics
///
/// If the `Serialize` implementation of `T` fails or emits a sequence of unknown length.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("message types are serializable with postcard");
}

/// Decodes one value that occupies all of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let length = bytes.len();
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, trailing)) => Err(DecodeError::TrailingBytes {
            length,
            trailing_length: trailing.len(),
        }),
        Err(cause) => Err(DecodeError::Malformed { length, cause }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_accepts_exactly_one_complete_value() {
        let value = (7u64, "ocean".to_owned());
        let mut bytes = encode(&value);
        assert_eq!(decode::<(u64, String)>(&bytes).unwrap(), value);
        let truncated = decode::<(u64, String)>(&bytes[..bytes.len() - 1]);
        assert!(matches!(truncated, Err(DecodeError::Malformed { .. })));
        bytes.push(0);
        let extended = decode::<(u64, String)>(&bytes);
        assert!(matches!(extended, Err(DecodeError::TrailingBytes { .. })));
    }

    #[test]
    fn decode_rejects_a_huge_length_prefix_without_allocating() {
        assert!(decode::<Vec<u64>>(&encode(&(u64::MAX / 2))).is_err());
    }
}
