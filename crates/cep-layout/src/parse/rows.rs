//! The rows, comments and fields of a CSV selection file.

use std::io::Cursor;

use super::ParseError;
use super::number::parse_spreadsheet_size;
use super::pattern::{name_pattern, parse_pattern};
use crate::NamedPattern;

/// A later delimiter wins a tie, since a comma also occurs inside numbers.
pub(super) const DELIMITERS: [u8; 4] = *b",|;\t";

/// Returns the text after `# ` if `line` is a comment.
pub(super) fn parse_comment(line: &str) -> Option<&str> {
    let line = line.trim_start_matches('\u{feff}').trim_start();
    line.strip_prefix("# ")
        .map(|text| text.trim_end_matches(['\r', '\n']))
}

/// Yields each record with the comment lines before it. Quotes in those have no meaning.
pub(super) fn read_records(
    text: &str,
    delimiter: u8,
) -> impl Iterator<Item = csv::Result<(Vec<&str>, csv::StringRecord)>> {
    let mut builder = csv::ReaderBuilder::new();
    builder
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter);
    let mut reader = builder.from_reader(Cursor::new(text));
    let mut read_record = move || {
        let mut position = reader.position().clone();
        let (mut comments, mut offset) = (Vec::new(), position.byte());
        for line in text[offset as usize..].split_inclusive(['\r', '\n']) {
            offset += line.len() as u64;
            if let Some(comment) = parse_comment(line) {
                comments.push(comment);
                position.set_byte(offset);
            } else if !line.starts_with(['\r', '\n']) {
                break;
            }
        }
        if !comments.is_empty() {
            // Without headers, `seek` would first read a record for them.
            reader.set_headers(csv::StringRecord::new());
            reader.seek(position)?;
        }
        let mut record = csv::StringRecord::new();
        Ok(reader
            .read_record(&mut record)?
            .then_some((comments, record)))
    };
    std::iter::from_fn(move || read_record().transpose())
}

/// Returns the trimmed fields without trailing empty ones. The reader keeps the quotes of a field
/// that starts with a space, and the byte order marks of concatenated files.
pub(super) fn get_fields(record: &csv::StringRecord) -> Vec<&str> {
    let mut fields: Vec<_> = record
        .iter()
        .map(|field| field.trim_start_matches('\u{feff}').trim())
        .map(|field| {
            field
                .strip_prefix('"')
                .and_then(|rest| rest.strip_suffix('"'))
                .unwrap_or(field)
        })
        .collect();
    fields.truncate(
        fields
            .iter()
            .rposition(|field| !field.is_empty())
            .map_or(0, |last| last + 1),
    );
    fields
}

pub(super) fn is_number(field: &str) -> bool {
    !matches!(
        parse_spreadsheet_size(field),
        Err(ParseError::InvalidNumber(_))
    )
}

pub(super) fn count_numbers(row: &[&str]) -> usize {
    row.iter().filter(|field| is_number(field)).count()
}

/// Parses a row whose columns are in the standard order.
pub(super) fn parse_row(row: &[&str]) -> Result<NamedPattern, ParseError> {
    let row = &row[row.iter().take_while(|field| field.is_empty()).count()..];
    if count_numbers(row) == 0 {
        return Err(ParseError::InvalidRow(row.join(",")));
    }
    let (file, numbers) = match row {
        [file, numbers @ ..] if numbers.len() % 2 == 0 && file.parse::<u64>().is_err() => {
            (*file, numbers)
        }
        numbers => ("", numbers),
    };
    parse_range(file, numbers)
}

pub(super) fn parse_range(file: &str, numbers: &[&str]) -> Result<NamedPattern, ParseError> {
    let pattern = parse_pattern(numbers, parse_spreadsheet_size)?;
    // Zeros are a common filler of unused columns, and would drop the row.
    if pattern.length() > 0 && pattern.dimensions().contains(&(0, 0)) {
        return Err(ParseError::ZeroStrideAndCount);
    }
    // The reader splits a quoted field if a space precedes its quote.
    if file.starts_with('"') != file.ends_with('"') && file.matches('"').count() == 1 {
        return Err(ParseError::UnpairedQuote(file.to_owned()));
    }
    name_pattern(file, pattern)
}
