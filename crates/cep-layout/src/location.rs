//! The position of a host in the network's hierarchy.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{LayoutError, MAX_LOCATION_LABEL_BYTES, MAX_LOCATION_LABEL_COUNT};

/// A validated `LABEL/LABEL...`, outermost level first, such as `site/rack`.
///
/// Hosts whose labels share a longer prefix are closer. The default has no labels, and stands for
/// an unknown location.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Location(String);

impl Location {
    /// Returns the text `LABEL/LABEL...`, which is empty for an unknown location.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the labels, outermost first.
    pub fn iter_labels(&self) -> impl Iterator<Item = &str> {
        self.0.split_terminator('/')
    }

    /// Returns the number of outermost labels that both have.
    pub fn count_common_labels(&self, other: &Self) -> usize {
        let pairs = self.iter_labels().zip(other.iter_labels());
        pairs.take_while(|(left, right)| left == right).count()
    }
}

impl TryFrom<String> for Location {
    type Error = LayoutError;

    fn try_from(text: String) -> Result<Self, LayoutError> {
        let is_valid_label = |(index, label): (usize, &str)| {
            index < MAX_LOCATION_LABEL_COUNT
                && (1..=MAX_LOCATION_LABEL_BYTES).contains(&label.len())
                && label
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"._-+:".contains(&byte))
        };
        if text.is_empty() || text.split('/').enumerate().all(is_valid_label) {
            return Ok(Self(text));
        }
        let longest_valid_length = MAX_LOCATION_LABEL_COUNT * (MAX_LOCATION_LABEL_BYTES + 1);
        let excerpt = text.chars().take(longest_valid_length).collect();
        Err(LayoutError::InvalidLocation(excerpt))
    }
}

impl FromStr for Location {
    type Err = LayoutError;

    fn from_str(text: &str) -> Result<Self, LayoutError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_listed_outermost_first() {
        let location: Location = "site-1/rack.2".parse().unwrap();
        assert!(location.iter_labels().eq(["site-1", "rack.2"]));
        assert_eq!("".parse(), Ok(Location::default()));
        assert_eq!(Location::default().iter_labels().count(), 0);
    }

    #[test]
    fn parser_and_decoder_enforce_the_limits() {
        let longest = vec!["x".repeat(MAX_LOCATION_LABEL_BYTES); MAX_LOCATION_LABEL_COUNT];
        let longest = longest.join("/");
        assert!(longest.parse::<Location>().is_ok());
        let (too_long, too_deep) = (format!("{longest}x"), format!("{longest}/x"));
        for text in ["/", "/a", "a/", "a//b", "a b", "a\n", &too_long, &too_deep] {
            assert!(text.parse::<Location>().is_err(), "{text}");
            let encoded = postcard::to_stdvec(text).unwrap();
            assert!(postcard::from_bytes::<Location>(&encoded).is_err());
        }
    }
}
