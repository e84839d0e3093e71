//! The one secret of a gateway: its S3 secret access key, and the source of the first component of its URLs.

use std::ops::RangeInclusive;
use std::str::FromStr;

use aws_lc_rs::hmac;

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

    /// Returns a token that is valid only for this process's user on this host. Programs such as `ncks` need
    /// the URL in their command line, which other users can read.
    pub fn derive_local_token(&self) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        Self(format_hex(
            &hmac::sign(&key, b"cep gateway local token").as_ref()[..16],
        ))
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
