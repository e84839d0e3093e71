//! The one secret of a gateway: the first component of its URLs, and its S3 secret access key.

use std::ops::RangeInclusive;
use std::str::FromStr;

use crate::text::format_hex;

const LENGTH_RANGE: RangeInclusive<usize> = 16..=128;

#[derive(Clone)]
pub struct Secret(String);

impl Secret {
    pub fn generate() -> Self {
        Self(format_hex(&rand::random::<[u8; 16]>()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Compares it with `text` in constant time.
    pub(crate) fn matches(&self, text: &str) -> bool {
        aws_lc_rs::constant_time::verify_slices_are_equal(self.0.as_bytes(), text.as_bytes())
            .is_ok()
    }
}

impl FromStr for Secret {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        match LENGTH_RANGE.contains(&text.len()) && text.bytes().all(is_allowed) {
            true => Ok(Self(text.to_owned())),
            false => Err(format!(
                "expected {} to {} ASCII letters, digits, '-' or '_'",
                LENGTH_RANGE.start(),
                LENGTH_RANGE.end()
            )),
        }
    }
}
