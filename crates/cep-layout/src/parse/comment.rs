//! Finds comments that are no header, but describe other columns than the standard ones.

use super::header::{Column, parse_column};
use super::rows::{DELIMITERS, count_numbers};

/// Names of the end of a range, which a row would give in place of the length.
const END_WORDS: [&str; 9] = [
    "end", "stop", "last", "to", "until", "hi", "high", "upper", "max",
];
/// Words that occur in a sentence, and not in a list of columns.
const PROSE_WORDS: [&str; 10] = [
    "a", "and", "at", "each", "for", "in", "is", "of", "the", "with",
];
/// Units other than the byte, in the singular.
const UNITS: [&str; 16] = [
    "kb", "kib", "mb", "mib", "gb", "gib", "tb", "tib", "bit", "word", "element", "item", "record",
    "block", "page", "sector",
];

/// Returns whether `comment` gives offsets or lengths in another unit than the byte.
pub(super) fn has_other_unit(comment: &str) -> bool {
    let is_range_word = |word: &str| {
        matches!(
            parse_column(word),
            Some((Column::Offset | Column::Length, _))
        )
    };
    let words = split_words(&comment.replace(['(', '['], " in "));
    let is_unit_suffix = |pair: &[String]| is_range_word(&pair[0]) && UNITS.contains(&&*pair[1]);
    let has_suffix = |name| split_words(name).windows(2).any(is_unit_suffix);
    // In `# offset length blocks`, the last word may name a column, which `KiB` cannot.
    let is_unit_phrase = |pair: &[String]| {
        (pair[0] == "in" && UNITS.contains(&&*pair[1]))
            || (is_unit_suffix(pair) && pair[1].ends_with('b'))
    };
    !has_value(comment)
        && words.iter().any(|word| is_range_word(word))
        && (words.windows(2).any(is_unit_phrase) || split_names(comment).any(has_suffix))
}

/// Returns whether `comment` describes columns of `row` that are not in the standard order.
pub(super) fn has_other_columns(comment: &str, row: &[&str]) -> bool {
    let mut words = split_words(comment);
    words.retain(|word| word != "and");
    let has_length = words
        .iter()
        .any(|word| find_column(word) == Some(Column::Length));
    let names_bounds = words.windows(2).any(|pair| {
        find_column(&pair[0]) == Some(Column::Offset) && matches!(&*pair[1], "end" | "stop")
    });
    // A label such as `columns:` and remarks in parentheses are no columns.
    let text = comment.rsplit(": ").next().unwrap_or_default();
    let text: String = text.split(['(', ')']).step_by(2).collect();
    let split_at = |delimiter| Vec::from_iter(text.split(char::from(delimiter)).map(str::trim));
    let mut name_lists = Vec::from(DELIMITERS.map(split_at));
    name_lists.push(split_names(&text).collect());
    (names_bounds && !has_length && !has_value(comment))
        || (!has_value(&text) && name_lists.iter().any(|names| contradicts_order(names, row)))
}

/// Returns whether `names` has one name for each field or number of `row`, and any is misplaced.
fn contradicts_order(names: &[&str], row: &[&str]) -> bool {
    // An odd field is a file name, even one such as `0.0`.
    let number_count = count_numbers(row) / 2 * 2;
    let mut words = names.iter().flat_map(|name| name.split_whitespace());
    let is_prose = words.any(|word| PROSE_WORDS.contains(&&*word.to_lowercase()));
    if is_prose || ![number_count, row.len()].contains(&names.len()) {
        return false;
    }
    let [offset, length, dimensions @ ..] = &names[names.len() - number_count..] else {
        return false;
    };
    let is_end = |name| {
        split_words(name)
            .iter()
            .any(|word| END_WORDS.contains(&&**word))
    };
    let is_pair_misplaced = match (find_column(offset), find_column(length)) {
        (None, None) => is_end(length) && (*length != "to" || *offset == "from"),
        (None | Some(Column::Offset), Some(Column::Length | Column::Count)) => is_end(offset),
        (Some(Column::Offset), None) => !matches!(&*split_words(length).concat(), "byte" | "n"),
        _ => true,
    };
    let expected = [Column::Stride, Column::Count].into_iter().cycle();
    let mut dimensions = dimensions
        .iter()
        .map(|name| find_column(name))
        .zip(expected);
    // `row_length` and `record_size` are common names of a stride.
    let is_misplaced = |(actual, expected)| match (actual, expected) {
        (None, _) | (Some(Column::Length), Column::Stride) => false,
        (Some(actual), expected) => actual != expected,
    };
    is_pair_misplaced || dimensions.any(is_misplaced)
}

/// Returns the column of numbers that `name`, or its last known word, suggests.
fn find_column(name: &str) -> Option<Column> {
    let mut words = split_words(name).into_iter().rev();
    let (column, _) = parse_column(name).or_else(|| words.find_map(|word| parse_column(&word)))?;
    (column != Column::File).then_some(column)
}

/// Returns whether `text` has a number, as a note about one range does.
fn has_value(text: &str) -> bool {
    split_names(text).any(|name| name.starts_with(|c: char| c.is_ascii_digit()))
}

fn split_names(text: &str) -> impl Iterator<Item = &str> {
    let names = text.split(|c: char| !c.is_alphanumeric() && c != '_');
    names.filter(|name| !name.is_empty())
}

/// Returns the words of `text`, also within `snake_case` and `camelCase`, in the lower-case singular.
fn split_words(text: &str) -> Vec<String> {
    let (mut spaced, mut previous) = (String::new(), ' ');
    for character in text.chars() {
        // The last letter of `KiB` starts no word.
        if previous.is_lowercase()
            && character.is_uppercase()
            && !matches!((previous, character), ('i' | 'k', 'B'))
        {
            spaced.push(' ');
        }
        spaced.extend(character.to_lowercase());
        previous = character;
    }
    let words = spaced.split(|c: char| !c.is_alphabetic());
    let words = words.filter(|word| !word.is_empty());
    words
        .map(|word| {
            word.strip_suffix('s')
                .filter(|stem| stem.len() > 1)
                .unwrap_or(word)
                .to_owned()
        })
        .collect()
}
