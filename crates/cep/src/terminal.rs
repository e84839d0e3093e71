//! Lines, tables and progress bars on stdout and stderr.

use std::borrow::Cow;
use std::fmt::Display;

use cep_messages::text::{escape_characters, is_bidi_control};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::standard_streams::StandardStream;

const BAR_TEMPLATE: &str =
    "{wide_bar} {decimal_bytes}/{decimal_total_bytes} {decimal_bytes_per_sec} ETA {eta}";

/// Writes one line to stdout.
pub fn print_line(line: impl Display) {
    StandardStream::Stdout.write_text(format!("{line}\n").into());
}

/// Writes one line to stderr.
pub fn print_diagnostic(line: impl Display) {
    StandardStream::Stderr.write_text(format!("{line}\n").into());
}

/// Writes `value` to stdout as one line of JSON.
pub fn print_json(value: &impl Serialize) {
    print_line(serde_json::to_string(value).expect("output types have string keys"));
}

/// Returns a bar of bytes, which draws only if stderr is a terminal.
pub fn create_progress_bar() -> ProgressBar {
    let style = ProgressStyle::with_template(BAR_TEMPLATE).expect("the template is valid");
    ProgressBar::no_length().with_style(style)
}

/// Escapes control characters, so that a name chosen by another user cannot control the terminal.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    escape_characters(text, |character| {
        character.is_control() || is_bidi_control(character)
    })
}

/// Formats a size with a decimal prefix, for example `1.50 MB`.
pub fn format_bytes(byte_count: u64) -> String {
    indicatif::DecimalBytes(byte_count).to_string()
}

/// Formats `count` with `noun` in the singular or plural, for example `1 file` or `2 files`.
pub fn format_count(count: impl Display, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

/// Formats `rows` under `header` in left-aligned columns.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows: Vec<[String; N]> = std::iter::once(header.map(str::to_owned))
        .chain(rows)
        .map(|row| row.map(|cell| escape_controls(&cell).into_owned()))
        .collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        let widths = rows.iter().map(|row| row[column].chars().count());
        widths.max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths);
        let line: String = cells
            .map(|(cell, width)| format!("{cell:width$}  "))
            .collect();
        line.trim_end().to_owned()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_columns_and_escapes_control_characters() {
        let rows = [["a\x1b[2J", "1"], ["é", "22"]].map(|row| row.map(str::to_owned));
        let expected = "NAME        SIZE\na\\u{1b}[2J  1\né           22";
        assert_eq!(format_table(["NAME", "SIZE"], rows), expected);
    }
}
