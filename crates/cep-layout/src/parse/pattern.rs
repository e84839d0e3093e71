//! The text form of a pattern.

use std::str::FromStr;

use super::error::ParseError;
use super::number::parse_size;
use crate::{NamedPattern, Pattern};

/// Parses `OFFSET:LENGTH[:STRIDE:COUNT]...`.
impl FromStr for Pattern {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        parse_pattern(&text.split(':').collect::<Vec<_>>(), parse_size)
    }
}

/// Parses an offset, a length, and pairs of stride and count.
pub(super) fn parse_pattern(
    fields: &[impl AsRef<str>],
    parse_field: fn(&str) -> Result<u64, ParseError>,
) -> Result<Pattern, ParseError> {
    let texts = || fields.iter().map(AsRef::as_ref);
    if fields.len() < 2 || fields.len() % 2 == 1 || texts().any(str::is_empty) {
        return Err(ParseError::InvalidRange(
            texts().collect::<Vec<_>>().join(":"),
        ));
    }
    let values = texts().map(parse_field).collect::<Result<Vec<_>, _>>()?;
    let dimensions: Vec<_> = values[2..]
        .chunks(2)
        .map(|pair| (pair[0], pair[1]))
        .collect();
    Ok(Pattern::new(values[0], values[1], dimensions)?)
}

pub(super) fn name_pattern(file: &str, pattern: Pattern) -> Result<NamedPattern, ParseError> {
    if file.contains(char::REPLACEMENT_CHARACTER) {
        return Err(ParseError::InvalidEncoding(file.to_owned()));
    }
    Ok(NamedPattern {
        file: (!file.is_empty()).then(|| file.to_owned()),
        pattern,
    })
}
