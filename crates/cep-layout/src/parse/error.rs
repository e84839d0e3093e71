//! The errors of sizes, patterns and selection files.

use crate::LayoutError;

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
