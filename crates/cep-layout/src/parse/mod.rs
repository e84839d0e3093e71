//! Text that users write: sizes, durations, `--range` values and selection files.

mod comment;
mod header;
mod number;
mod rows;
mod table;

use std::str::FromStr;

pub use number::{parse_duration, parse_size};
use serde::Deserialize;
use serde_json::Value;

use crate::{LayoutError, NamedPattern, Pattern};

/// The largest selection file, enough for tens of millions of ranges.
pub const MAX_SELECTION_FILE_BYTES: usize = 1 << 30;

/// Invalid or ambiguous text.
#[derive(Debug, thiserror::Error)]
pub enum ParseError {
    #[error("invalid number {0:?}: expected a whole number below 2^64, such as 4096 or 64MiB")]
    InvalidNumber(String),
    #[error(
        "ambiguous number {0:?}: the separator may mark thousands or decimals; write a whole \
         number without separators"
    )]
    AmbiguousSeparator(String),
    #[error(
        "number {0:?} is in scientific notation and may have been rounded; write all its digits \
         (in a spreadsheet, format the column as Number with 0 decimal places)"
    )]
    ScientificNotation(String),
    #[error("invalid duration {0:?}: expected a number and a unit, such as 500ms, 30s or 2h")]
    InvalidDuration(String),
    #[error("invalid range {0:?}: expected an offset, a length, and pairs of stride and count")]
    InvalidRange(String),
    #[error(
        "row {0:?} is neither a range nor a header; the columns are file (optional), offset, \
         length, and pairs of stride and count"
    )]
    InvalidRow(String),
    #[error(
        "header has {0}; expected one offset, one length, at most one file, and a count for each stride"
    )]
    InvalidHeader(String),
    #[error(
        "column {column:?} has the number {value:?}; rename it to stride or count, or remove it"
    )]
    UnknownColumn { column: String, value: String },
    #[error(
        "ambiguous row {0:?}: the delimiter may be the comma or the space; write the numbers without separators"
    )]
    AmbiguousDelimiter(String),
    #[error(
        "the comment {0:?} above this row may name other columns than offset and length in \
         bytes, or another order; if the rows have those, start the file with a header such as \
         offset,length"
    )]
    AmbiguousComment(String),
    #[error("a quoted field continues over rows of ranges; close or remove its quote")]
    UnclosedQuote,
    #[error("file name {0:?} has an unpaired quote; put no space before a quoted field")]
    UnpairedQuote(String),
    #[error("the header follows a row that is a range; move that row down, or remove it")]
    RangeBeforeHeader,
    #[error(
        "cell {0:?} of the selection file is a path, but has no offset and length, another delimiter, or a column that is not named file"
    )]
    PathWithoutRange(String),
    #[error("a stride and a count of 0 select nothing; for a single run, leave both empty")]
    ZeroStrideAndCount,
    #[error("file name {0:?} is not UTF-8; save the selection file as UTF-8")]
    InvalidEncoding(String),
    #[error("it is not a text file; save a workbook as CSV in UTF-8")]
    BinaryFile,
    #[error("selection file has {0} bytes; the limit is {MAX_SELECTION_FILE_BYTES}")]
    FileTooLarge(usize),
    #[error("line {line}: {cause}")]
    AtLine { line: usize, cause: Box<ParseError> },
    #[error(
        "{0}; a JSON selection is a list of [\"file\" (optional), offset, length, stride, count, ...]"
    )]
    Json(String),
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

/// The content of a selection file.
#[derive(Debug, Default)]
pub struct SelectionFile {
    pub patterns: Vec<NamedPattern>,
    /// Skipped text that may name a file: the titles, and the notes of a first range without a
    /// file. The caller must refuse one that is a path.
    pub titles: Vec<String>,
}

/// Parses a JSON or CSV selection file, in UTF-8 or with a byte order mark.
pub fn parse_selection_file(bytes: &[u8]) -> Result<SelectionFile, ParseError> {
    if bytes.len() > MAX_SELECTION_FILE_BYTES {
        return Err(ParseError::FileTooLarge(bytes.len()));
    }
    let (text, ..) = encoding_rs::UTF_8.decode(bytes);
    if text.contains('\0') {
        return Err(ParseError::BinaryFile);
    }
    if !text.trim_start().starts_with(['[', '{']) {
        return table::parse_table(&text);
    }
    let items: Vec<JsonItem> =
        serde_json::from_str(&text).map_err(|error| ParseError::Json(error.to_string()))?;
    Ok(SelectionFile {
        patterns: items.into_iter().map(|item| item.0).collect(),
        titles: Vec::new(),
    })
}

/// Parses `OFFSET:LENGTH[:STRIDE:COUNT]...`.
impl FromStr for Pattern {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        parse_pattern(&text.split(':').collect::<Vec<_>>(), parse_size)
    }
}

/// Parses an offset, a length, and pairs of stride and count.
fn parse_pattern(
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

fn name_pattern(file: &str, pattern: Pattern) -> Result<NamedPattern, ParseError> {
    if file.contains(char::REPLACEMENT_CHARACTER) {
        return Err(ParseError::InvalidEncoding(file.to_owned()));
    }
    Ok(NamedPattern {
        file: (!file.is_empty()).then(|| file.to_owned()),
        pattern,
    })
}

/// Converted during deserialization, so that an error has the line of its item.
#[derive(Deserialize)]
#[serde(try_from = "Vec<Value>")]
struct JsonItem(NamedPattern);

impl TryFrom<Vec<Value>> for JsonItem {
    type Error = ParseError;

    fn try_from(values: Vec<Value>) -> Result<Self, ParseError> {
        let (file, numbers) = match &values[..] {
            [Value::String(file), numbers @ ..] if numbers.len() % 2 == 0 => (&file[..], numbers),
            numbers => ("", numbers),
        };
        let fields: Vec<_> = numbers.iter().map(format_json_number).collect();
        name_pattern(file, parse_pattern(&fields, parse_size)?).map(Self)
    }
}

fn format_json_number(value: &Value) -> String {
    const MAX_EXACT_FLOAT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
    match (value, value.as_f64()) {
        (Value::String(text), _) => text.clone(),
        (_, Some(float)) if value.is_f64() && float < MAX_EXACT_FLOAT => float.to_string(),
        (_, Some(float)) if value.is_f64() => format!("{float:e}"),
        _ => value.to_string(),
    }
}
