//! Any way of writing a selection yields that selection or an error.

use cep_layout::*;
use rand::prelude::*;

use crate::oracle::check_seeds;

const COMMENTS: [&str; 9] = [
    "# levels 1,2,3",
    "# rows 1 120",
    "# 5;6|7\t8",
    "# offset and length of each of the basins in this run",
    "# size=4096, start=100",
    "# the size of a run depends on its start",
    "# a,\"b",
    "# old.nc,0,5",
    "#",
];

#[derive(Clone, Copy, PartialEq)]
enum NumberFormat {
    Plain,
    Grouped(char),
    Fraction(char),
    Exponent,
}

fn format_number(value: u64, format: NumberFormat) -> String {
    match format {
        NumberFormat::Grouped(separator) if value >= 1000 => {
            format!(
                "{}{separator}{:03}",
                format_number(value / 1000, format),
                value % 1000
            )
        }
        NumberFormat::Plain | NumberFormat::Grouped(_) => value.to_string(),
        NumberFormat::Fraction(mark) => format!("{value}{mark}00"),
        NumberFormat::Exponent => format!("{value:.18e}"),
    }
}

/// Like the command line, this refuses a file without any range.
fn parse_patterns(text: &str) -> Result<Vec<NamedPattern>, String> {
    let file = parse_selection_file(text.as_bytes()).map_err(|error| error.to_string())?;
    if file.patterns.is_empty() {
        return Err("no range".to_owned());
    }
    Ok(file.patterns)
}

#[test]
fn written_selection_parses_to_itself_or_fails() {
    check_seeds(10_000, |rng| {
        use NumberFormat::*;
        let delimiter = *[",", ", ", ";", "\t", "|", " ", "  "].choose(rng).unwrap();
        let grouping = *[',', '.', ' ', '\u{a0}', '_', '\''].choose(rng).unwrap();
        let format = *[
            Plain,
            Grouped(grouping),
            Grouped(grouping),
            Fraction('.'),
            Fraction(','),
            Exponent,
        ]
        .choose(rng)
        .unwrap();
        let (has_names, has_stride) = (rng.random_bool(0.5), rng.random_bool(0.5));
        let column_names = ["file", "offset", "length", "stride", "count"];
        let mut columns = Vec::from_iter(usize::from(!has_names)..if has_stride { 5 } else { 3 });
        let join_fields = |fields: Vec<String>| {
            let quote = |field: String| {
                if field.contains(&delimiter[..1]) {
                    format!("\"{field}\"")
                } else {
                    field
                }
            };
            Vec::from_iter(fields.into_iter().map(quote)).join(delimiter)
        };
        let mut lines = Vec::new();
        if let Some(prefix) = [None, Some(""), Some("# ")].choose(rng).unwrap() {
            columns.shuffle(rng);
            let names = Vec::from_iter(columns.iter().map(|&index| column_names[index]));
            let separators = [delimiter, if prefix.is_empty() { delimiter } else { " " }];
            lines.push(format!(
                "{prefix}{}",
                names.join(separators.choose(rng).unwrap())
            ));
        }
        let mut expected = Vec::new();
        for _ in 0..rng.random_range(1..4) {
            let name = *["a.nc", "run 7.nc", "grid/2020", "a,b;c"]
                .choose(rng)
                .unwrap();
            let values = [10, 7, 7, 4].map(|digit_count| {
                let limit = 10_u64.pow(rng.random_range(1..=digit_count));
                rng.random_range(1..limit)
            });
            let dimension = (has_stride).then_some((values[2], values[3]));
            expected.push(NamedPattern {
                file: has_names.then(|| name.to_owned()),
                pattern: Pattern::new(values[0], values[1], Vec::from_iter(dimension)).unwrap(),
            });
            let format_field = |&index: &usize| match index {
                0 => name.to_owned(),
                _ => format_number(values[index - 1], format),
            };
            lines.push(join_fields(columns.iter().map(format_field).collect()));
        }
        if rng.random_bool(0.2) {
            lines.insert(0, join_fields(vec!["Ranges of run 7".to_owned()]));
        }
        let line_end = *["\n", "\r\n", "\r"].choose(rng).unwrap();
        let is_valid_without_comments = parse_patterns(&lines.join(line_end)).is_ok();
        for _ in 0..*[0, 1, 1, 3, 3, 70].choose(rng).unwrap() {
            let index = rng.random_range(0..=lines.len());
            lines.insert(index, (*COMMENTS.choose(rng).unwrap()).to_owned());
        }
        let text = lines.join(line_end);

        let may_be_ambiguous = matches!(format, Grouped(',' | '.' | ' '))
            || text.contains(", \"")
            || (format == Fraction(',') && has_names && delimiter.starts_with(' '));
        match parse_patterns(&text) {
            Ok(patterns) => assert_eq!(patterns, expected, "{text:?}"),
            Err(error) => assert!(
                may_be_ambiguous && !is_valid_without_comments,
                "{text:?}: {error}"
            ),
        }
    });
}
