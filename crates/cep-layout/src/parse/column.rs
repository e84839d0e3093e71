//! The columns of a selection table, and their names.

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Column {
    File,
    Offset,
    Length,
    Stride,
    Count,
}

/// Returns the meaning of a column name, and the digits that pair a stride with its count.
pub(super) fn parse_column(name: &str) -> Option<(Column, String)> {
    let letters: String = name.chars().filter(|c| c.is_alphabetic()).collect();
    let letters = letters.to_lowercase();
    let column = match letters.trim_end_matches("bytes").trim_start_matches("byte") {
        "file" | "filename" | "path" => Column::File,
        "offset" | "start" => Column::Offset,
        "length" | "len" | "size" => Column::Length,
        "n" if letters == "nbytes" => Column::Length,
        "stride" => Column::Stride,
        "count" => Column::Count,
        _ => return None,
    };
    Some((column, name.chars().filter(char::is_ascii_digit).collect()))
}
