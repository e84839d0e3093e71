//! Eviction from the page cache, so that the next read shows what the disk has.

use std::fs::File;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::Path;

use cep_layout::RangeSet;
use rustix::fs::{Advice, fadvise};

use crate::holder::open_file::ReadableFile;

/// Evicts at least `positions` of the file at `path`, if that can be opened.
pub fn evict_pages(path: &Path, positions: Vec<Range<u64>>) {
    let Ok(file) = File::open(path) else {
        return;
    };
    for run in align_to_folios(positions) {
        let _ = fadvise(
            &file,
            run.start,
            NonZeroU64::new(run.end - run.start),
            Advice::DontNeed,
        );
    }
}

/// Returns whether the kernel confirms that it caches none of `positions` of the file at `path`.
pub fn is_evicted(path: &Path, positions: &[Range<u64>]) -> bool {
    let mut runs = positions.iter().filter(|run| !run.is_empty());
    ReadableFile::open(path)
        .is_ok_and(|file| runs.all(|run| file.count_cached_pages(run.clone()) == Some(0)))
}

/// Syncs and evicts all of the file at `path`, if that can be opened. Dirty pages would stay.
pub fn evict_file(path: &Path) {
    if let Ok(file) = File::open(path) {
        let _ = file.sync_data();
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
    }
}

/// Linux keeps each folio that the range of an eviction covers only in part. A folio is aligned to
/// its size, which is at most what one page table maps.
fn align_to_folios(positions: Vec<Range<u64>>) -> RangeSet {
    let page_bytes = rustix::param::page_size() as u64;
    let folio_bytes = page_bytes / size_of::<u64>() as u64 * page_bytes;
    let runs = positions.into_iter().filter(|run| !run.is_empty());
    runs.map(|run| run.start / folio_bytes * folio_bytes..run.end.next_multiple_of(folio_bytes))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_includes_the_huge_pages_at_both_ends_of_a_range() {
        const HUGE_PAGE_BYTES: u64 = 2 << 20;
        let aligned = align_to_folios(vec![
            3000..6000,
            3 * HUGE_PAGE_BYTES - 1..3 * HUGE_PAGE_BYTES + 1,
        ]);
        let expected: RangeSet = [0..HUGE_PAGE_BYTES, 2 * HUGE_PAGE_BYTES..4 * HUGE_PAGE_BYTES]
            .into_iter()
            .collect();
        assert_eq!(aligned.intersect(&expected), expected);
    }
}
