//! Text that users write: sizes, durations, `--range` values and selection files.

mod column;
mod comment;
mod error;
mod header;
mod number;
mod pattern;
mod rows;
mod table;

pub use error::{MAX_SELECTION_FILE_BYTES, ParseError};
pub use number::{parse_duration, parse_size};
use serde::Deserialize;
use serde_json::Value;
pub use table::SelectionFile;

use crate::NamedPattern;
use pattern::{name_pattern, parse_pattern};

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
