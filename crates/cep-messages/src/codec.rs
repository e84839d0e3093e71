//! The binary encoding of every wire message and log entry: postcard, without trailing bytes.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// The version of the wire protocol. Both ends of a connection must use the same value.
pub const PROTOCOL_VERSION: u32 = 9;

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

/// Passes the encoding of `value` to `write`, in chunks of `chunk_bytes` and a shorter last one. Stops
/// at the first error of `write`. Panics like [`encode_into`].
pub fn encode_in_chunks<T: Serialize + ?Sized, E>(
    value: &T,
    chunk_bytes: usize,
    write: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let mut error = None;
    let writer = ChunkWriter {
        chunk: Vec::with_capacity(chunk_bytes),
        chunk_bytes,
        write,
        error: &mut error,
    };
    let result = postcard::serialize_with_flavor(value, writer);
    error.map_or(Ok(()), Err)?;
    result.expect("message types are serializable with postcard");
    Ok(())
}

struct ChunkWriter<'a, W, E> {
    chunk: Vec<u8>,
    chunk_bytes: usize,
    write: W,
    error: &'a mut Option<E>,
}

impl<W: FnMut(&[u8]) -> Result<(), E>, E> ChunkWriter<'_, W, E> {
    #[cold]
    fn write_chunk(&mut self) -> postcard::Result<()> {
        *self.error = (self.write)(&self.chunk).err();
        self.chunk.clear();
        match self.error {
            None => Ok(()),
            Some(_) => Err(postcard::Error::SerializeBufferFull),
        }
    }
}

impl<W: FnMut(&[u8]) -> Result<(), E>, E> Flavor for ChunkWriter<'_, W, E> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        if self.chunk.len() == self.chunk_bytes {
            self.write_chunk()?;
        }
        self.chunk.push(byte);
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<()> {
        self.write_chunk()
    }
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
    fn chunks_form_the_encoding_and_stop_at_an_error() {
        let (value, mut chunks) = ((300u64, "ocean"), Vec::new());
        for (accepted_count, expected) in [(3, Ok(())), (1, Err("full")), (2, Err("full"))] {
            chunks.clear();
            let result = encode_in_chunks(&value, 3, |chunk| {
                chunks.push(chunk.to_vec());
                (chunks.len() <= accepted_count).then_some(()).ok_or("full")
            });
            assert_eq!(result, expected);
            let encoding = encode(&value);
            assert!(
                chunks
                    .iter()
                    .eq(encoding.chunks(3).take(accepted_count + 1))
            );
        }
    }

    #[test]
    fn decode_rejects_a_huge_length_prefix_without_allocating() {
        assert!(decode::<Vec<u64>>(&encode(&(u64::MAX / 2))).is_err());
    }
}
