//! CSV selection files, as programs and spreadsheets save them.
//!
//! A row is skipped only if it cannot be a range: it is empty, a comment, or a title before the
//! first range. Any other row that does not parse is an error, and so is one that could be misread.

use std::collections::HashSet;

use super::ParseError;
use super::header::{Header, is_header, parse_commented_header};
use super::rows::{
    DELIMITERS, count_numbers, get_fields, is_number, parse_comment, parse_row, read_records,
};
use crate::NamedPattern;

/// The number of rows, without comments, in which the delimiter and the header are detected.
const SAMPLE_ROW_COUNT: usize = 64;

/// The content of a selection file.
#[derive(Debug, Default)]
pub struct SelectionFile {
    pub patterns: Vec<NamedPattern>,
    /// Skipped text that may name a file: the titles, and the notes of each range without a
    /// file. The caller must refuse one that is a path.
    pub titles: Vec<String>,
}

pub(super) fn parse_table(text: &str) -> Result<SelectionFile, ParseError> {
    let delimiter = DELIMITERS
        .into_iter()
        .max_by_key(|&delimiter| score_delimiter(text, delimiter));
    let delimiter = delimiter.unwrap_or(b',');
    let (has_header, [range_count, _]) = score_delimiter(text, delimiter);
    // A space also occurs in titles, names and numbers, so it competes only with the comma, which
    // occurs in numbers too.
    if has_header || !text.contains(' ') || (range_count > 0 && delimiter != b',') {
        return parse_rows(text, delimiter, false);
    }
    let tabulated = replace_spaces(text);
    let has_spaced_numbers = sample_records(&tabulated, b'\t').any(|record| {
        let words = get_fields(&record);
        count_numbers(&words) >= 2 && !words.iter().any(|word| word.ends_with(','))
    });
    if range_count == 0 && has_spaced_numbers {
        return parse_rows(&tabulated, b'\t', true);
    }
    let spaced_ranges: Vec<_> = sample_records(&tabulated, b'\t')
        .filter(|record| record.as_slice().contains(',') && is_spaced_range(&get_fields(record)))
        .collect();
    match parse_rows(text, delimiter, false) {
        result if spaced_ranges.len() < range_count.max(1) => result,
        Ok(_) if !score_delimiter(&tabulated, b'\t').0 => {
            let row = get_fields(&spaced_ranges[0]).join(" ");
            Err(locate_error(
                &tabulated,
                &spaced_ranges[0],
                ParseError::AmbiguousDelimiter(row),
            ))
        }
        _ => parse_rows(&tabulated, b'\t', true),
    }
}

fn parse_rows(text: &str, delimiter: u8, is_spaced: bool) -> Result<SelectionFile, ParseError> {
    let mut table = Table {
        delimiter,
        is_spaced,
        has_header_row: score_delimiter(text, delimiter).0,
        ..Table::default()
    };
    for item in read_records(text, delimiter) {
        let (comments, record) = item?;
        table
            .comments
            .extend(comments.into_iter().map(str::to_owned));
        let result = table.add_row(&get_fields(&record));
        result.map_err(|cause| locate_error(text, &record, cause))?;
    }
    Ok(table.file)
}

#[derive(Default)]
struct Table {
    delimiter: u8,
    /// Whether `delimiter` has replaced spaces, except in comments.
    is_spaced: bool,
    /// Whether the file has a header that is not a comment. No comment is a header then.
    has_header_row: bool,
    header: Option<Header>,
    /// The comments since the last range.
    comments: Vec<String>,
    /// The notes that `file` has among its titles.
    notes: HashSet<String>,
    file: SelectionFile,
}

impl Table {
    fn add_row(&mut self, row: &[&str]) -> Result<(), ParseError> {
        let may_be_title = self.header.is_none() && self.file.patterns.is_empty();
        if row
            .iter()
            .any(|field| has_quoted_range(field, self.delimiter))
        {
            return Err(ParseError::UnclosedQuote);
        } else if is_comment_or_empty(row) {
            let line = row.join(&char::from(self.delimiter).to_string());
            self.comments.push(line.replacen("# ", "", 1));
        } else if is_header(row) {
            if self.header.is_none() && !may_be_title {
                return Err(ParseError::RangeBeforeHeader);
            }
            (self.header, self.has_header_row) = (Some(Header::parse(row)?), true);
        } else if is_ignored(row, may_be_title, self.has_header_row) {
            let title = *row.iter().find(|field| !field.is_empty()).unwrap_or(&"");
            let words = split_at_spaces(title);
            let path = if is_spaced_range(&words) {
                words[0]
            } else {
                title
            };
            self.file.titles.push(path.to_owned());
            self.comments.push(title.to_owned());
        } else {
            self.apply_comments(row)?;
            for note in (self.header.iter()).flat_map(|header| header.list_possible_paths(row)) {
                if !self.notes.contains(note) {
                    self.notes.insert(note.to_owned());
                    self.file.titles.push(note.to_owned());
                }
            }
            let pattern = self
                .header
                .as_ref()
                .map_or_else(|| parse_row(row), |header| header.parse_row(row));
            self.file.patterns.push(pattern?);
        }
        Ok(())
    }

    /// Adopts the header among the comments above the range `row`, if they have one.
    fn apply_comments(&mut self, row: &[&str]) -> Result<(), ParseError> {
        // Only a file that starts with a header can be a concatenation of several orders.
        let has_standard_order = self.header.is_none() && !self.file.patterns.is_empty();
        let mut expected = None;
        for comment in self.comments.drain(..).filter(|_| !self.has_header_row) {
            let Some(header) = parse_commented_header(
                &comment,
                self.delimiter,
                row,
                self.is_spaced,
                self.header.is_some(),
            )?
            else {
                continue;
            };
            let pattern = header.parse_row(row)?;
            if has_standard_order {
                expected = Some(parse_row(row)?);
            }
            if *expected.get_or_insert_with(|| pattern.clone()) != pattern {
                return Err(ParseError::AmbiguousComment(comment));
            }
            self.header = Some(header);
        }
        Ok(())
    }
}

/// Replaces each run of spaces between two fields with a tab, except in comments and quotes.
fn replace_spaces(text: &str) -> String {
    let join_fields = |line: &str| match parse_comment(line) {
        Some(_) => format!("{line}\n"),
        None => split_at_spaces(line).join("\t") + "\n",
    };
    let lines = text.lines().flat_map(|line| line.split('\r'));
    lines.map(join_fields).collect()
}

/// A no-break space is no delimiter, since it groups digits.
fn split_at_spaces(line: &str) -> Vec<&str> {
    let mut is_quoted = false;
    let fields = line.split(|c: char| {
        is_quoted ^= c == '"';
        !is_quoted && c.is_ascii_whitespace()
    });
    fields.filter(|field| !field.trim().is_empty()).collect()
}

/// Returns whether `words` are a range in which no comma separates a number from a name or a space.
fn is_spaced_range(words: &[&str]) -> bool {
    let (numbers, names): (Vec<&str>, Vec<&str>) = words.iter().partition(|word| is_number(word));
    !numbers.is_empty()
        && names.len() == words.len() % 2
        && names.iter().all(|name| {
            !name
                .split(',')
                .any(|part| part.is_empty() || is_number(part))
        })
        && numbers.iter().all(|number| !number.ends_with(','))
}

/// Returns whether a later line of `field` is a range: a stray quote has swallowed the next rows.
fn has_quoted_range(field: &str, delimiter: u8) -> bool {
    let later_lines = field.split_once(['\r', '\n']);
    later_lines.is_some_and(|(_, lines)| score_delimiter(lines, delimiter).1[0] > 0)
}

/// Returns `cause` with the line of `record`. The reader's own position precedes empty lines.
fn locate_error(text: &str, record: &csv::StringRecord, cause: ParseError) -> ParseError {
    let offset = record
        .position()
        .map_or(0, |position| position.byte() as usize);
    let record = text
        .get(offset..)
        .unwrap_or_default()
        .trim_start_matches(['\r', '\n']);
    let before = &text[..text.len() - record.len()];
    let line = 1 + before
        .matches('\n')
        .count()
        .max(before.matches('\r').count());
    ParseError::AtLine {
        line,
        cause: cause.into(),
    }
}

fn sample_records(text: &str, delimiter: u8) -> impl Iterator<Item = csv::StringRecord> {
    let records = read_records(text, delimiter)
        .map_while(Result::ok)
        .map(|(_, record)| record);
    records
        .filter(|record| !is_comment_or_empty(&get_fields(record)))
        .take(SAMPLE_ROW_COUNT)
}

/// Returns whether `delimiter` yields a header, and how many rows with two numbers and with one.
fn score_delimiter(text: &str, delimiter: u8) -> (bool, [usize; 2]) {
    let (mut has_header, mut row_counts) = (false, [0; 2]);
    for record in sample_records(text, delimiter) {
        let row = get_fields(&record);
        has_header |= is_header(&row);
        let number_count = count_numbers(&row);
        row_counts[0] += usize::from(number_count >= 2);
        row_counts[1] += usize::from(number_count == 1);
    }
    (has_header, row_counts)
}

/// A spreadsheet may have put a comment in quotes, or in a later column.
fn is_comment_or_empty(row: &[&str]) -> bool {
    let first = row.iter().find(|field| !field.is_empty());
    first.is_none_or(|field| parse_comment(field).is_some())
}

/// Returns whether `field` is the result of a failed formula, such as `#N/A`, `#REF!` or `#WERT!`.
fn is_error_value(field: &str) -> bool {
    field.starts_with('#')
        && !field.contains(|c: char| c.is_lowercase() || c.is_whitespace())
        && field.contains(char::is_alphabetic)
        && (field.contains(['!', '?', '/']) || field == "#NV")
}

fn is_ignored(row: &[&str], may_be_title: bool, has_header: bool) -> bool {
    let mut fields = row.iter().filter(|field| !field.is_empty());
    let Some(first) = fields.next() else {
        return true;
    };
    // Spreadsheets translate their error values, and show a number that is too wide as `###`.
    let is_placeholder = |field: &str| {
        field.len() >= 3
            && field.starts_with('#')
            && !field.contains(|c: char| c.is_lowercase() || c.is_whitespace())
    };
    let has_second_value = fields
        .clone()
        .next()
        .is_some_and(|field| is_number(field) || is_placeholder(field) || is_error_value(field));
    if is_error_value(first) || (is_placeholder(first) && has_second_value) {
        return false;
    }
    // Without a header, a row of several fields may name columns that mean something else, and a
    // single field may be a range with another delimiter.
    let is_single_text = fields.next().is_none()
        && !first.starts_with(|c: char| c.is_ascii_digit())
        && DELIMITERS
            .iter()
            .all(|&other| score_delimiter(first, other).1[0] == 0);
    let is_title = may_be_title && (has_header || is_single_text);
    // `#a.bin,0,10` may be a range of the file `#a.bin`.
    (is_title || first.starts_with('#')) && count_numbers(row) < 2
}
