//! LEB128 integers, the basis of this crate's compact encodings.

use crate::LayoutError;

pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// A cursor over untrusted bytes.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn read_varint(&mut self) -> Result<u64, LayoutError> {
        let mut value = 0;
        for (index, &byte) in self.0.iter().take(10).enumerate() {
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 && (index < 9 || byte < 2) {
                self.0 = &self.0[index + 1..];
                return Ok(value);
            }
        }
        Err(LayoutError::Malformed("truncated or oversized integer"))
    }

    pub fn read_bytes(&mut self, byte_count: u64) -> Result<&'a [u8], LayoutError> {
        let (bytes, rest) = usize::try_from(byte_count)
            .ok()
            .and_then(|byte_count| self.0.split_at_checked(byte_count))
            .ok_or(LayoutError::Malformed("truncated byte string"))?;
        self.0 = rest;
        Ok(bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn check_end(&self) -> Result<(), LayoutError> {
        if self.is_empty() {
            Ok(())
        } else {
            Err(LayoutError::Malformed("trailing bytes"))
        }
    }
}

/// Implements serde as one byte string, through the type's `encode` and `decode`.
macro_rules! implement_serde_as_bytes {
    ($name:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_bytes(&self.encode())
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let bytes: std::borrow::Cow<[u8]> = serde_bytes::deserialize(deserializer)?;
                Self::decode(&bytes).map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use implement_serde_as_bytes;
