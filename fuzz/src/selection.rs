//! Selections in messages and in users' files.

use cep_layout::{Extent, Selection, parse_selection_file};
use cep_messages::{decode, encode};

/// Reads `input` as a selection in a message, and as a selection file.
pub fn check_selection(input: &[u8]) {
    if let Ok(selection) = postcard::from_bytes::<Selection>(input) {
        assert_eq!(decode::<Selection>(&encode(&selection)).unwrap(), selection);
        for (file, item) in selection.iter_files().take(8) {
            assert_eq!(selection.get_extent(file), Some(item.get_extent()));
            check_extent(item.get_extent());
        }
    }
    if let Ok(rows) = parse_selection_file(input).map(|file| file.patterns)
        && let Ok(extent) = Extent::from_patterns(rows.iter().map(|row| &row.pattern))
    {
        check_extent(&extent);
        let patterns = rows.iter().map(|row| &row.pattern);
        for pattern in
            patterns.filter(|pattern| pattern.dimensions().iter().all(|&(_, count)| count > 0))
        {
            let last_run = pattern.end() - pattern.length()..pattern.end();
            assert_eq!(extent.count_bytes(last_run), pattern.length());
        }
    }
}

/// The queries of an extent agree with its first runs, which ascend and do not overlap.
fn check_extent(extent: &Extent) {
    assert_eq!(&decode::<Extent>(&encode(extent)).unwrap(), extent);
    assert_eq!(extent.count_bytes(extent.bounds()), extent.byte_count());
    let (mut rank, mut previous_end) = (0, 0);
    for run in extent.iter_runs(extent.bounds()).take(64) {
        assert!(!run.is_empty() && previous_end <= run.start);
        assert_eq!(extent.count_bytes_before(run.start), rank);
        assert_eq!(extent.find_byte_by_rank(rank), Some(run.start));
        assert_eq!(extent.find_previous(run.end), Some(run.end - 1));
        rank += run.end - run.start;
        previous_end = run.end;
    }
}
