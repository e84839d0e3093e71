//! The `Range` header of RFC 9110.

use std::ops::Range;

use crate::response::Rejection;

/// The limit of the ranges of one request.
const MAX_RANGE_COUNT: usize = 16_384;

/// Returns the satisfiable ranges of `header` for a file of `length` bytes, in their order. Returns
/// `None` for another unit than bytes.
///
/// A malformed header is refused. A client that does not check the status would take the whole file
/// for its range.
pub fn parse_ranges(header: &str, length: u64) -> Result<Option<Vec<Range<u64>>>, Rejection> {
    let describe =
        || Rejection::invalid("the Range header is not a list such as bytes=0-99,200-,-50");
    let (unit, list) = header.split_once('=').ok_or_else(describe)?;
    if !unit.trim().eq_ignore_ascii_case("bytes") {
        return Ok(None);
    }
    let items = Vec::from_iter(
        list.split(',')
            .map(str::trim)
            .filter(|item| !item.is_empty()),
    );
    if !(1..=MAX_RANGE_COUNT).contains(&items.len()) {
        return Err(Rejection::invalid(format_args!(
            "the Range header has {} ranges; expected 1 to {MAX_RANGE_COUNT}",
            items.len()
        )));
    }
    let ranges = items.into_iter().map(|item| parse_range(item, length));
    let mut ranges = ranges.collect::<Option<Vec<_>>>().ok_or_else(describe)?;
    ranges.retain(|range| !range.is_empty());
    Ok(Some(ranges))
}

fn parse_range(item: &str, length: u64) -> Option<Range<u64>> {
    match item.split_once('-')? {
        ("", suffix) => Some(length.saturating_sub(parse_number(suffix)?)..length),
        (first, "") => Some(parse_number(first)?..length),
        (first, last) => {
            let (first, last) = (parse_number(first)?, parse_number(last)?);
            (first <= last).then(|| first..length.min(last.saturating_add(1)))
        }
    }
}

fn parse_number(text: &str) -> Option<u64> {
    let is_number = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| text.parse().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_clipped_and_keep_their_order() {
        let header = "Bytes=90-,-5, 0-0,,95-99999999999999999999999,100-,-0,-500";
        let expected = vec![90..100, 95..100, 0..1, 95..100, 0..100];
        assert_eq!(parse_ranges(header, 100).unwrap(), Some(expected));
        assert_eq!(parse_ranges("bytes=-1", 0).unwrap(), Some(Vec::new()));
        assert_eq!(parse_ranges("rows=1-2", 100).unwrap(), None);
    }

    #[test]
    fn malformed_headers_are_refused() {
        let too_long = format!("bytes={}", "0-0,".repeat(MAX_RANGE_COUNT + 1));
        for header in [
            "",
            "bytes=",
            "bytes=-",
            "bytes=5-4",
            "bytes=+1-2",
            "bytes=1-2-3",
            "bytes=1",
            &too_long,
        ] {
            assert!(parse_ranges(header, 100).is_err(), "{header}");
        }
    }
}
