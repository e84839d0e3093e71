//! CSV selection files, as programs and spreadsheets save them.
//!
//! A row is skipped only if it cannot be a range: it is empty, a comment, or a title before the
//! first range. Any other row that does not parse is an error, and so is one that could be misread.

use std::collections::BTreeMap;

use super::number::parse_spreadsheet_size;
use super::{ParseError, name_pattern, parse_pattern};
use crate::NamedPattern;

/// The number of rows in which the delimiter and the header are detected.
const SAMPLE_ROW_COUNT: usize = 64;
/// A later delimiter wins a tie, since a comma also occurs inside numbers.
const DELIMITERS: [u8; 4] = *b",|;\t";

pub(super) fn parse_table(text: &str) -> Result<Vec<NamedPattern>, ParseError> {
    let delimiter = DELIMITERS
        .into_iter()
        .max_by_key(|&delimiter| score_delimiter(text, delimiter));
    let delimiter = delimiter.unwrap_or(b',');
    let (has_header, [range_count, _]) = score_delimiter(text, delimiter);
    // A space also occurs in titles, names and numbers, so it is the delimiter only if no other is.
    if !has_header && range_count == 0 && text.contains(' ') {
        let tabulated = replace_spaces(text);
        if score_delimiter(&tabulated, b'\t').1[0] > 0 {
            return parse_table(&tabulated);
        }
    }
    let mut header: Option<Header> = None;
    let mut patterns = Vec::new();
    for record in read_records(text, delimiter) {
        let record = record?;
        let row = get_fields(&record);
        let may_be_title = header.is_none() && patterns.is_empty();
        let result = if row.iter().any(|field| has_quoted_range(field, delimiter)) {
            Err(ParseError::UnclosedQuote)
        } else if is_header(&row) && header.is_none() && !patterns.is_empty() {
            Err(ParseError::RangeBeforeHeader)
        } else if is_header(&row) {
            Header::parse(&row).map(|parsed| header = Some(parsed))
        } else if is_ignored(&row, may_be_title, has_header) {
            Ok(())
        } else {
            let pattern = header
                .as_ref()
                .map_or_else(|| parse_row(&row), |header| header.parse_row(&row));
            pattern.map(|pattern| patterns.push(pattern))
        };
        result.map_err(|cause| {
            let offset = record
                .position()
                .map_or(0, |position| position.byte() as usize);
            ParseError::AtLine {
                line: find_line(text, offset),
                cause: cause.into(),
            }
        })?;
    }
    Ok(patterns)
}

/// Replaces each run of spaces between two fields with a tab. A leading `# ` is not a field.
fn replace_spaces(text: &str) -> String {
    let join_fields = |line: &str| {
        let line = line.split_whitespace().collect::<Vec<_>>().join("\t") + "\n";
        line.strip_prefix("#\t")
            .map(|rest| format!("# {rest}"))
            .unwrap_or(line)
    };
    let lines = text.lines().flat_map(|line| line.split('\r'));
    lines.map(join_fields).collect()
}

/// Returns whether a later line of `field` is a range: a stray quote has swallowed the next rows.
fn has_quoted_range(field: &str, delimiter: u8) -> bool {
    let later_lines = field.split_once(['\r', '\n']);
    later_lines.is_some_and(|(_, lines)| score_delimiter(lines, delimiter).1[0] > 0)
}

fn read_records(text: &str, delimiter: u8) -> csv::StringRecordsIntoIter<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter);
    builder.from_reader(text.as_bytes()).into_records()
}

/// Returns the line of the record at `offset`. The reader's own position precedes empty lines.
fn find_line(text: &str, offset: usize) -> usize {
    let record = text
        .get(offset..)
        .unwrap_or_default()
        .trim_start_matches(['\r', '\n']);
    let before = &text[..text.len() - record.len()];
    1 + before
        .matches('\n')
        .count()
        .max(before.matches('\r').count())
}

/// Returns the trimmed fields without trailing empty ones. The reader keeps the quotes of a field
/// that starts with a space, and the byte order marks of concatenated files.
fn get_fields(record: &csv::StringRecord) -> Vec<&str> {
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

/// Returns whether `delimiter` yields a header, and how many rows with two numbers and with one.
fn score_delimiter(text: &str, delimiter: u8) -> (bool, [usize; 2]) {
    let (mut has_header, mut row_counts) = (false, [0; 2]);
    for record in read_records(text, delimiter)
        .take(SAMPLE_ROW_COUNT)
        .flatten()
    {
        let row = get_fields(&record);
        has_header |= is_header(&row);
        let number_count = count_numbers(&row);
        row_counts[0] += usize::from(number_count >= 2);
        row_counts[1] += usize::from(number_count == 1);
    }
    (has_header, row_counts)
}

fn is_number(field: &str) -> bool {
    !matches!(
        parse_spreadsheet_size(field),
        Err(ParseError::InvalidNumber(_))
    )
}

fn count_numbers(row: &[&str]) -> usize {
    row.iter().filter(|field| is_number(field)).count()
}

fn is_ignored(row: &[&str], may_be_title: bool, has_header: bool) -> bool {
    let mut fields = row.iter().filter(|field| !field.is_empty());
    let Some(first) = fields.next() else {
        return true;
    };
    // Without a header, a row of several fields may name columns that mean something else, and a
    // single field may be a range with another delimiter.
    let is_single_text = fields.next().is_none()
        && !first.starts_with(|c: char| c.is_ascii_digit())
        && DELIMITERS
            .iter()
            .all(|&other| score_delimiter(first, other).1[0] == 0);
    let is_title = may_be_title && (has_header || is_single_text);
    // `#a.bin,0,10` may be a range of the file `#a.bin`.
    first.starts_with("# ") || ((is_title || first.starts_with('#')) && count_numbers(row) < 2)
}

/// Parses a row whose columns are in the standard order.
fn parse_row(row: &[&str]) -> Result<NamedPattern, ParseError> {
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

fn parse_range(file: &str, numbers: &[&str]) -> Result<NamedPattern, ParseError> {
    let pattern = parse_pattern(numbers, parse_spreadsheet_size)?;
    // Zeros are a common filler of unused columns, and would drop the row.
    if pattern.length() > 0 && pattern.dimensions().contains(&(0, 0)) {
        return Err(ParseError::ZeroStrideAndCount);
    }
    name_pattern(file, pattern)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Column {
    File,
    Offset,
    Length,
    Stride,
    Count,
}

/// Returns the meaning of a column name, and the digits that pair a stride with its count.
fn parse_column(name: &str) -> Option<(Column, String)> {
    let letters: String = name.chars().filter(|c| c.is_alphabetic()).collect();
    let letters = letters.to_lowercase();
    let column = match letters.trim_end_matches("bytes").trim_start_matches("byte") {
        "file" | "filename" | "path" => Column::File,
        "offset" | "start" => Column::Offset,
        "length" | "len" | "size" => Column::Length,
        "stride" => Column::Stride,
        "count" => Column::Count,
        _ => return None,
    };
    Some((column, name.chars().filter(char::is_ascii_digit).collect()))
}

fn is_header(row: &[&str]) -> bool {
    let has_column = |expected| {
        let mut names = row
            .iter()
            .filter(|field| !field.starts_with(|c: char| c.is_ascii_digit()));
        names.any(|name| parse_column(name).is_some_and(|(column, _)| column == expected))
    };
    has_column(Column::Offset) && has_column(Column::Length)
}

/// The positions of the columns that a header names.
struct Header {
    names: Vec<String>,
    file: Option<usize>,
    /// The offset and the length, then each stride and its count.
    pairs: Vec<[usize; 2]>,
    /// Columns of notes. A leading column without a name holds row numbers, and is not listed.
    unknown: Vec<usize>,
}

impl Header {
    fn parse(row: &[&str]) -> Result<Self, ParseError> {
        let mut columns: BTreeMap<Column, Vec<(String, usize)>> = BTreeMap::new();
        let mut unknown = Vec::new();
        for (index, name) in row
            .iter()
            .enumerate()
            .skip_while(|(_, name)| name.is_empty())
        {
            match parse_column(name) {
                Some((column, digits)) => columns.entry(column).or_default().push((digits, index)),
                None => unknown.push(index),
            }
        }
        let [files, offsets, lengths, strides, counts] = [
            Column::File,
            Column::Offset,
            Column::Length,
            Column::Stride,
            Column::Count,
        ]
        .map(|column| {
            let mut entries = columns.remove(&column).unwrap_or_default();
            entries.sort();
            entries
                .into_iter()
                .map(|(_, index)| index)
                .collect::<Vec<_>>()
        });
        if files.len() > 1
            || offsets.len() != 1
            || lengths.len() != 1
            || strides.len() != counts.len()
        {
            return Err(ParseError::InvalidHeader(format!("the columns {row:?}")));
        }
        let mut pairs = vec![[offsets[0], lengths[0]]];
        pairs.extend(strides.into_iter().zip(counts).map(<[usize; 2]>::from));
        let names = row.iter().map(|&name| name.to_owned()).collect();
        Ok(Self {
            names,
            file: files.first().copied(),
            pairs,
            unknown,
        })
    }

    fn parse_row(&self, row: &[&str]) -> Result<NamedPattern, ParseError> {
        let get_field = |index: usize| row.get(index).copied().unwrap_or_default();
        let unnamed = self.names.len()..row.len();
        let mut others = self.unknown.iter().copied().chain(unnamed);
        if let Some(index) = others.find(|&index| is_number(get_field(index))) {
            let column = self
                .names
                .get(index)
                .cloned()
                .unwrap_or_else(|| (index + 1).to_string());
            return Err(ParseError::UnknownColumn {
                column,
                value: get_field(index).to_owned(),
            });
        }
        let mut pairs = self.pairs.iter().map(|pair| pair.map(get_field));
        let mut numbers = Vec::from(pairs.next().unwrap_or_default());
        numbers.extend(pairs.filter(|pair| *pair != ["", ""]).flatten());
        parse_range(self.file.map_or("", get_field), &numbers)
    }
}
