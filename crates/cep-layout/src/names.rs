//! Names of versions and files.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{LayoutError, MAX_FILE_NAME_BYTES, MAX_VERSION_NAME_BYTES};

/// A validated `NAME@VERSION`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct VersionName(String);

impl VersionName {
    /// Returns the text `NAME@VERSION`.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the `NAME` of `NAME@VERSION`.
    pub fn get_dataset(&self) -> &str {
        self.0.split_once('@').map_or("", |(dataset, _)| dataset)
    }

    /// Returns whether this is `NAME@latest`, the alias of the most recently sealed version of `NAME`.
    pub fn is_latest(&self) -> bool {
        self.0.ends_with("@latest")
    }
}

fn is_valid_half(half: &str) -> bool {
    half.len() <= MAX_VERSION_NAME_BYTES
        && half.starts_with(char::is_alphanumeric)
        && (half.chars()).all(|c| c.is_alphanumeric() || "._-+:".contains(c))
}

/// Checks that `text` can be the `NAME` of `NAME@VERSION`.
pub fn validate_dataset_name(text: &str) -> Result<(), LayoutError> {
    (is_valid_half(text).then_some(()))
        .ok_or_else(|| LayoutError::InvalidDatasetName(text.to_owned()))
}

impl TryFrom<String> for VersionName {
    type Error = LayoutError;

    fn try_from(text: String) -> Result<Self, LayoutError> {
        match text.split_once('@') {
            Some((name, version)) if is_valid_half(name) && is_valid_half(version) => {
                Ok(Self(text))
            }
            _ => Err(LayoutError::InvalidVersionName(text)),
        }
    }
}

impl FromStr for VersionName {
    type Err = LayoutError;

    fn from_str(text: &str) -> Result<Self, LayoutError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for VersionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Checks that `name` is a relative path that cannot escape the directory it is joined to.
pub fn validate_file_name(name: &str) -> Result<(), LayoutError> {
    let iter_components = || name.as_bytes().split(|&byte| byte == b'/');
    let reason = if name.len() > MAX_FILE_NAME_BYTES {
        "it is longer than 4096 bytes"
    } else if name.contains('\0') {
        "it contains a NUL character"
    } else if iter_components().any(|component| matches!(component, b"" | b"." | b"..")) {
        "expected a relative path without empty, \".\" or \"..\" components"
    } else if name.len() > 255 && iter_components().any(|component| component.len() > 255) {
        "a path component is longer than 255 bytes"
    } else {
        return Ok(());
    };
    Err(LayoutError::InvalidFileName {
        name: name.to_owned(),
        reason,
    })
}
