//! Sizes and durations. Libraries read the units; this module rejects what they would misread.

use std::time::Duration;

use super::ParseError;

/// Parses a size such as `4096`, `64MiB` or `1.5 GB`. `MB` and `M` are 10^6 bytes.
pub fn parse_size(text: &str) -> Result<u64, ParseError> {
    parse_number(text, true)
}

/// Like [`parse_size()`], for text that a spreadsheet may have formatted in any locale.
pub(super) fn parse_spreadsheet_size(text: &str) -> Result<u64, ParseError> {
    parse_number(text, false)
}

/// Parses a duration such as `500ms`, `30s` or `1h 30m`. A bare number is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration, ParseError> {
    let has_unit = text.contains(char::is_alphabetic);
    let unit = if has_unit { "" } else { "s" };
    humantime::parse_duration(&format!("{}{unit}", text.trim()))
        .map_err(|_| ParseError::InvalidDuration(text.to_owned()))
}

fn parse_number(text: &str, is_point_decimal: bool) -> Result<u64, ParseError> {
    let trimmed = text.trim();
    if let Ok(value) = trimmed.parse() {
        return Ok(value);
    }
    let invalid = || ParseError::InvalidNumber(text.to_owned());
    let (number, unit) =
        trimmed.split_at(trimmed.find(char::is_alphabetic).unwrap_or(trimmed.len()));
    let number = number.trim_end();
    if !number.starts_with(|c: char| c.is_ascii_digit()) {
        return Err(invalid());
    }
    if let Some(Ok(exponent)) = unit.strip_prefix(['e', 'E']).map(str::parse::<i32>) {
        let digits = expand_exponent(number, exponent);
        let digits = digits.ok_or_else(|| ParseError::ScientificNotation(text.to_owned()))?;
        return digits.parse().map_err(|_| invalid());
    }
    let has_multiplier = !unit.is_empty() && !unit.eq_ignore_ascii_case("b");
    let as_integer = remove_grouping(number).map(|digits| (digits, "0"));
    let (digits, fraction) = match (as_integer, split_fraction(number)) {
        (Some(_), Some(decimal)) if is_point_decimal && has_multiplier && number.contains('.') => {
            decimal
        }
        (Some(_), Some(_)) => return Err(ParseError::AmbiguousSeparator(text.to_owned())),
        (Some(reading), None) | (None, Some(reading)) => reading,
        (None, None) => return Err(invalid()),
    };
    if !has_multiplier && fraction.bytes().any(|digit| digit != b'0') {
        return Err(invalid());
    }
    parse_size::parse_size(format!("{digits}.{fraction}{unit}")).map_err(|_| invalid())
}

/// Returns the digits of `mantissa` times 10^`exponent` if that is an integer and the mantissa has
/// all of them, as `numpy.savetxt` writes it. A shorter mantissa may have been rounded.
fn expand_exponent(mantissa: &str, exponent: i32) -> Option<String> {
    let (integer, fraction) =
        split_fraction(mantissa).or_else(|| Some((remove_grouping(mantissa)?, "")))?;
    let (shifted, rest) = fraction.split_at_checked(exponent.try_into().ok()?)?;
    rest.bytes()
        .all(|digit| digit == b'0')
        .then(|| integer + shifted)
}

/// Returns the digits of an integer, plain or with one kind of separator between groups of three.
fn remove_grouping(number: &str) -> Option<String> {
    let Some(separator) = number.chars().find(|c| !c.is_ascii_digit()) else {
        return Some(number.to_owned());
    };
    let groups: Vec<_> = number.split(separator).collect();
    let is_grouped = (separator.is_whitespace() || ".,_'’".contains(separator))
        && !number.starts_with('0')
        && groups[0].len() <= 3
        && groups[1..].iter().all(|group| group.len() == 3)
        && groups.iter().all(|group| is_digits(group));
    is_grouped.then(|| groups.concat())
}

/// Returns the digits before and after a decimal point or comma.
fn split_fraction(number: &str) -> Option<(String, &str)> {
    let (integer, fraction) = number.rsplit_once(['.', ','])?;
    let mark = &number[integer.len()..][..1];
    (is_digits(fraction) && !integer.contains(mark))
        .then_some((remove_grouping(integer)?, fraction))
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}
