//! The encodings of names in URLs, XML and HTML.

use std::fmt::{Display, Write};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// Everything but the unreserved characters of RFC 3986.
const COMPONENT_SET: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');
const PATH_SET: &AsciiSet = &COMPONENT_SET.remove(b'/');

pub fn encode_component(text: &str) -> impl Display {
    utf8_percent_encode(text, COMPONENT_SET)
}

pub fn encode_path(path: &str) -> impl Display {
    utf8_percent_encode(path, PATH_SET)
}

/// Escapes `text` for the content or an attribute of an XML or HTML element.
pub fn escape_markup(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '&' => escaped.push_str("&amp;"),
            '<' => escaped.push_str("&lt;"),
            '>' => escaped.push_str("&gt;"),
            '"' => escaped.push_str("&quot;"),
            ..' ' => drop(write!(escaped, "&#{};", character as u32)),
            _ => escaped.push(character),
        }
    }
    escaped
}

pub fn format_hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    digits
        .filter_map(|digit| char::from_digit(digit.into(), 16))
        .collect()
}
