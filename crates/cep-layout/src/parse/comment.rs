//! Finds comments that are no header, but describe other columns than the standard ones.
//!
//! A term counts by its position, not by its presence: `last` must be a name and no adjective, and
//! a unit must qualify a column and no quantity. A doubtful comment is refused.

use super::column::{Column, parse_column};
use super::rows::{DELIMITERS, count_numbers};

const START_WORDS: [&str; 4] = ["offset", "start", "begin", "first"];
/// Further names of a file offset.
const POSITION_WORDS: [&str; 7] = [
    "byte", "pos", "position", "addr", "address", "index", "from",
];
/// Units that are no multiple of the byte by a prefix.
const UNITS: [&str; 8] = [
    "bits", "words", "elements", "items", "records", "blocks", "pages", "sectors",
];

/// Returns whether `comment` gives offsets or lengths another unit than the byte.
pub(super) fn has_other_unit(comment: &str) -> bool {
    // These start a phrase, as a bracket does.
    let tokens = split_tokens(&comment.replace([',', ':', '='], "("));
    let tokens = Vec::from_iter(tokens.iter().map(String::as_str));
    let is_subject = |word: &str| {
        word.starts_with("unit")
            || word.starts_with("length")
            || find_column(word) == Some(Column::Offset)
    };
    let qualifies_column = |(index, &unit): (usize, &&str)| {
        let before = &tokens[..index];
        // Any plural can be a unit, as in `in chunks`, except as in `byte offsets in results.nc`.
        let starts_name = tokens
            .get(index + 1)
            .is_some_and(|next| !["(", "of", "and", "each", "from"].contains(next));
        let is_unlisted_unit = before.ends_with(&["in"])
            && unit.ends_with('s')
            && !(starts_name && has_byte_unit(before))
            && !["bytes", "octets", "this", "its"].contains(&unit);
        (is_size_unit(unit) || UNITS.contains(&unit) || is_unlisted_unit)
            && !is_quantity_or_object(before, unit)
    };
    tokens.iter().any(|token| is_subject(token)) && tokens.iter().enumerate().any(qualifies_column)
}

fn has_byte_unit(tokens: &[&str]) -> bool {
    let mut pairs = tokens.windows(2);
    pairs.any(|pair| matches!(pair, ["in", "bytes"] | ["byte", "offset" | "offsets"]))
}

/// Returns whether `unit`, which follows `before`, is used as in `total 3 KB` or `of the blocks`.
fn is_quantity_or_object(before: &[&str], unit: &str) -> bool {
    // Whatever follows may define that unit, as in `in chunks, each 4 KiB`.
    let introduces_unit = |pair: &[&str]| {
        matches!(pair, ["in" | "as", word] if *word != "bytes")
            || matches!(pair, ["unit" | "units" | "multiples" | "number", "of"])
    };
    if [before, &[unit]].concat().windows(2).any(introduces_unit)
        || (is_size_unit(unit) && !before.contains(&"total") && !has_byte_unit(before))
    {
        return false;
    }
    let starts_phrase = |token: &&str| ["of", "for", "(", "bytes"].contains(token);
    let phrase_start = before
        .iter()
        .rposition(starts_phrase)
        .map_or(0, |index| index + 1);
    let (lead, phrase) = before.split_at(phrase_start);
    match (lead, phrase) {
        ([.., "("], [_])
        | (_, [.., "unit" | "units" | "is" | "are"])
        | (_, [.., "x" | "unit" | "units" | "is" | "are", _] | [.., "byte" | "b" | "k" | "bit"]) => {
            false
        }
        (_, [.., previous]) if is_digits(previous) => true,
        (_, [.., previous]) if is_size_unit(previous) || find_column(previous).is_some() => false,
        _ => !is_size_unit(unit) && matches!(lead, [.., "of" | "for"]),
    }
}

/// Returns whether `word` is a multiple of the byte, such as `kib` or `megabytes`.
fn is_size_unit(word: &str) -> bool {
    word.strip_prefix(['k', 'm', 'g', 't']).is_some_and(|rest| {
        ["b", "ib"].contains(&rest) || rest.trim_end_matches('s').ends_with("byte")
    })
}

fn is_digits(token: &str) -> bool {
    token.starts_with(|c: char| c.is_ascii_digit())
}

/// Returns whether `word` is one of `names`, in the singular or the plural.
fn is_any_of(word: &str, names: &[&str]) -> bool {
    names.contains(&word) || names.contains(&word.trim_end_matches('s'))
}

/// Returns whether `tokens` name both a start and an end, other than in `first and last month`.
fn has_start_and_end(tokens: &[String]) -> bool {
    let is_end = |(index, token): (usize, &String)| match tokens.get(index + 1) {
        Some(next)
            if token == "last"
                && !tokens[..index]
                    .last()
                    .is_some_and(|word| is_any_of(word, &START_WORDS)) =>
        {
            is_digits(next)
                || ["inclu", "exclu"].iter().any(|stem| next.starts_with(stem))
                || find_column(next).is_some()
                || tokens[index..]
                    .iter()
                    .take_while(|word| *word != "(")
                    .any(|word| is_any_of(word, &POSITION_WORDS))
                || is_any_of(next, &["(", "of", "in", "for", "per", "are", "both"])
        }
        _ => is_any_of(token, &["end", "stop", "last"]),
    };
    tokens.iter().any(|token| is_any_of(token, &START_WORDS))
        && tokens.iter().enumerate().any(is_end)
}

/// Returns whether `comment` names a start and an end, or lists the columns of `row` in another
/// order than the standard one. `is_spaced` tells whether spaces separate the fields of `row`.
pub(super) fn has_other_columns(comment: &str, row: &[&str], is_spaced: bool) -> bool {
    let words = split_words(comment);
    // A label such as `columns:` and remarks in parentheses are no columns.
    let text = comment.rsplit(": ").next().unwrap_or_default();
    let text: String = text.split(['(', ')']).step_by(2).collect();
    let split_at = |delimiter| Vec::from_iter(text.split(char::from(delimiter)));
    let mut name_lists = Vec::from(DELIMITERS.map(split_at));
    name_lists.push(text.split_whitespace().collect());
    let is_other_pair = match &Vec::from_iter(words.iter().map(String::as_str))[..] {
        // `year end` is a row of names only if the file has spaces between its fields.
        [first, "end"] => {
            is_spaced
                || comment.contains(DELIMITERS.map(char::from))
                || is_any_of(first, &POSITION_WORDS)
        }
        pair => matches!(pair, ["from", "to"] | ["count", "start" | "offset"]),
    };
    (is_other_pair && !comment.contains(|c: char| c.is_ascii_digit()))
        // A delimiter ends a name, as a bracket does.
        || has_start_and_end(&split_tokens(&comment.replace(DELIMITERS.map(char::from), "(")))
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

fn split_words(text: &str) -> Vec<String> {
    let mut tokens = split_tokens(text);
    tokens.retain(|token| token.starts_with(char::is_alphabetic));
    tokens
}

/// Returns the numbers and opening brackets of `text`, and its words in lower case, also within
/// `snake_case` and `camelCase`.
fn split_tokens(text: &str) -> Vec<String> {
    let (mut spaced, mut previous) = (String::new(), ' ');
    for character in text.chars() {
        // The last letter of `KiB` starts no word.
        if previous.is_alphabetic() != character.is_alphabetic()
            || (previous.is_lowercase()
                && character.is_uppercase()
                && !matches!((previous, character), ('i' | 'k', 'B')))
        {
            spaced.push(' ');
        }
        match character {
            '(' | '[' => spaced.push_str(" ( "),
            _ if character.is_alphanumeric() => spaced.extend(character.to_lowercase()),
            _ => spaced.push(' '),
        }
        previous = character;
    }
    spaced.split_whitespace().map(str::to_owned).collect()
}
