//! Finds comments that are no header, but describe other columns than the standard ones.
//!
//! Only known words count, and a doubtful comment is refused.

use super::header::{Column, parse_column};
use super::rows::{DELIMITERS, count_numbers};

const START_WORDS: [&str; 4] = ["offset", "start", "begin", "first"];
const END_WORDS: [&str; 3] = ["end", "stop", "last"];
/// Units that are no multiple of the byte by a prefix.
const UNITS: [&str; 8] = [
    "bits", "words", "elements", "items", "records", "blocks", "pages", "sectors",
];

/// Returns whether `comment` mentions an offset, a length or units, and another unit than the byte.
pub(super) fn has_other_unit(comment: &str) -> bool {
    let is_unit = |word: &String| match word.trim_end_matches('s').strip_suffix("byte") {
        Some(prefix) => ["k", "m", "g", "t"]
            .iter()
            .any(|initial| prefix.starts_with(initial)),
        None => {
            matches!(
                word.as_bytes(),
                [b'k' | b'm' | b'g' | b't', b'b'] | [b'k' | b'm' | b'g' | b't', b'i', b'b']
            ) || UNITS.contains(&&**word)
        }
    };
    let words = split_words(comment);
    let is_subject = |word: &String| {
        word.starts_with("unit")
            || word.starts_with("length")
            || find_column(word) == Some(Column::Offset)
    };
    words.iter().any(is_subject) && words.iter().any(is_unit)
}

/// Returns whether `comment` mentions a start and an end, or lists the columns of `row` in another
/// order than the standard one.
pub(super) fn has_other_columns(comment: &str, row: &[&str]) -> bool {
    let words = split_words(comment);
    let mentions = |names: &[&str]| {
        words
            .iter()
            .any(|word| names.contains(&word.trim_end_matches('s')))
    };
    // A label such as `columns:` and remarks in parentheses are no columns.
    let text = comment.rsplit(": ").next().unwrap_or_default();
    let text: String = text.split(['(', ')']).step_by(2).collect();
    let split_at = |delimiter| Vec::from_iter(text.split(char::from(delimiter)));
    let mut name_lists = Vec::from(DELIMITERS.map(split_at));
    name_lists.push(text.split_whitespace().collect());
    let is_other_pair = matches!(&words[..], [first, second] if matches!((&**first, &**second), (_, "end") | ("from", "to") | ("count", "start" | "offset")));
    (is_other_pair && !comment.contains(|c: char| c.is_ascii_digit()))
        || (mentions(&START_WORDS) && mentions(&END_WORDS))
        || (!text.contains('=') && name_lists.iter().any(|names| contradicts_order(names, row)))
}

/// Returns whether `names` has one name for each field or number of `row`, among them an offset and
/// a length, and any is misplaced.
fn contradicts_order(names: &[&str], row: &[&str]) -> bool {
    // An odd field is a file name, even one such as `0.0`.
    let number_count = count_numbers(row) / 2 * 2;
    if ![number_count, row.len()].contains(&names.len()) {
        return false;
    }
    let names = names[names.len() - number_count..].iter();
    let columns = Vec::from_iter(names.map(|name| find_column(name)));
    let pair = [Column::Offset, Column::Length];
    let expected = pair
        .into_iter()
        .chain([Column::Stride, Column::Count].into_iter().cycle());
    // `row_length` and `record_size` are common names of a stride.
    let is_misplaced = |(&actual, expected)| match (actual, expected) {
        (None, _) | (Some(Column::Length), Column::Stride) => false,
        (Some(actual), expected) => actual != expected,
    };
    pair.iter().all(|&column| columns.contains(&Some(column)))
        && columns.iter().zip(expected).any(is_misplaced)
}

/// Returns the column that `name`, or its last word, names in the singular or the plural.
fn find_column(name: &str) -> Option<Column> {
    let parse_last_word = || parse_column(split_words(name).last()?.trim_end_matches('s'));
    Some(parse_column(name).or_else(parse_last_word)?.0)
}

/// Returns the words of `text`, also within `snake_case` and `camelCase`, in lower case.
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
    words
        .filter(|word| !word.is_empty())
        .map(str::to_owned)
        .collect()
}
