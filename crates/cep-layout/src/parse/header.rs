//! The header of a CSV selection file, as a row of its own or as a comment.

use std::collections::BTreeMap;

use super::ParseError;
use super::column::{Column, parse_column};
use super::comment::{has_other_columns, has_other_unit};
use super::rows::{DELIMITERS, get_fields, is_number, parse_range, read_records};
use crate::NamedPattern;

pub(super) fn is_header(row: &[&str]) -> bool {
    let has_column = |expected| {
        let mut names = row
            .iter()
            .filter(|field| !field.starts_with(|c: char| c.is_ascii_digit()));
        names.any(|name| parse_column(name).is_some_and(|(column, _)| column == expected))
    };
    has_column(Column::Offset) && has_column(Column::Length)
}

/// The positions of the columns that a header names.
pub(super) struct Header {
    names: Vec<String>,
    file: Option<usize>,
    /// The offset and the length, then each stride and its count.
    pairs: Vec<[usize; 2]>,
    /// Columns of notes. A leading column without a name holds row numbers or labels, and is not listed.
    unknown: Vec<usize>,
}

impl Header {
    pub fn parse(row: &[&str]) -> Result<Self, ParseError> {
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

    /// Returns the notes and labels of `row` if no column names its file.
    pub fn list_possible_paths<'a>(&self, row: &[&'a str]) -> Vec<&'a str> {
        let unnamed = row
            .iter()
            .zip(&self.names)
            .take_while(|(_, name)| name.is_empty());
        let labels = unnamed
            .map(|(field, _)| field)
            .filter(|field| field.parse::<u64>().is_err());
        let notes = self.unknown.iter().filter_map(|&index| row.get(index));
        labels
            .chain(notes)
            .filter(|field| self.file.is_none() && !field.is_empty())
            .copied()
            .collect()
    }

    pub fn parse_row(&self, row: &[&str]) -> Result<NamedPattern, ParseError> {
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

/// Returns the header that `comment` is for the range `row` below it, as `numpy.savetxt` writes
/// one. `comment` lacks its `# `. Unless the file `is_spaced` or `has_header`, a comment in the
/// standard order is a header only if it has the `delimiter`.
pub(super) fn parse_commented_header(
    comment: &str,
    delimiter: u8,
    row: &[&str],
    is_spaced: bool,
    has_header: bool,
) -> Result<Option<Header>, ParseError> {
    let find_column = |names: &[&str], column| {
        names.iter().position(|name| {
            let has_value =
                name.contains([' ', '=', ':']) && name.contains(|c: char| c.is_ascii_digit());
            !has_value && parse_column(name).is_some_and(|(actual, _)| actual == column)
        })
    };
    let find_pair =
        |names: &[&str]| find_column(names, Column::Offset).zip(find_column(names, Column::Length));
    let (_, record) = read_records(comment, delimiter)
        .next()
        .transpose()?
        .unwrap_or_default();
    let names = get_fields(&record);
    let refuse = || Err(ParseError::AmbiguousComment(comment.to_owned()));
    // With a field for each name, a unit is the name of a column of notes.
    if has_other_unit(comment) && (find_pair(&names).is_none() || names.len() > row.len()) {
        return refuse();
    }
    if find_pair(&names).is_some() {
        return Header::parse(&names).map(Some);
    }
    let skip = || {
        if has_other_columns(comment, row, is_spaced) {
            refuse()
        } else {
            Ok(None)
        }
    };
    // The writer of a comment chooses its separators.
    let words: Vec<_> = comment
        .split(|c: char| c.is_whitespace() || DELIMITERS.map(char::from).contains(&c))
        .filter(|word| !word.is_empty() && !word.starts_with(['(', '[']) && !word.ends_with(':'))
        .filter(|word| word.contains('[') == word.contains(']'))
        .collect();
    let Some((offset, length)) = find_pair(&words) else {
        return skip();
    };
    let has_number = |index: usize| row.get(index).is_some_and(|field| is_number(field));
    let columns: Vec<_> = words
        .iter()
        .filter_map(|word| Some(parse_column(word)?.0))
        .collect();
    let has_only_columns = columns.len() == words.len();
    let is_standard = columns.is_sorted_by(|&left, &right| {
        right as u8 == left as u8 + 1 || (left, right) == (Column::Count, Column::Stride)
    });
    if has_number(offset)
        && has_number(length)
        && (has_only_columns || words.len() <= row.len())
        && (is_spaced || has_header || !is_standard)
    {
        return Header::parse(&words).map(Some);
    }
    let names_columns = has_only_columns
        || (words[offset].eq_ignore_ascii_case("offset")
            && !comment.contains(|c: char| c.is_ascii_digit()));
    if length < offset && names_columns {
        return refuse();
    }
    skip()
}
