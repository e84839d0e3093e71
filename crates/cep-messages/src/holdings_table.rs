//! The holdings of one node in any number of versions, in the same encoding on the wire and in the leader.
//!
//! Each node announces all its versions to each new leader, which reads only those that are requested.
//! The table therefore stays encoded: it is a sorted list of small pages, and a lookup scans one of them.
//! A row takes about 8 bytes, plus 3 for each run of segments and 11 for each published file.

use std::ops::RangeInclusive;

use bytes::Bytes;
use cep_layout::{Extent, RangeSet, SegmentId, VersionId};
use serde::{Deserialize, Serialize};

use crate::dispatch::Holdings;
use crate::published_files::{FileCursor, FileEntry, FileRun, PublishedFiles};
use crate::{decode, encode, encode_into};

/// A page ends with the row that reaches this size. A row of this size has a page of its own.
const PAGE_BYTES: usize = 2 << 10;

/// [`Holdings`] by version. The malformed rows of a received table count as absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldingsTable {
    pages: Vec<Page>,
}

/// Encoded [`StoredRow`]s in ascending order of their versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Page {
    first_version: VersionId,
    last_version: VersionId,
    rows: Bytes,
}

/// The holdings of one version, still encoded.
#[derive(Clone, PartialEq)]
struct Row<'a> {
    version: VersionId,
    segments: &'a [u8],
    first_file: Option<FileRun>,
    later_files: &'a [u8],
    /// [`Faults`], or nothing if they equal the default.
    faults: &'a [u8],
}

/// A [`Row`] as its differences from the previous one in its page.
#[derive(Serialize, Deserialize)]
struct StoredRow<'a> {
    version_step: u64,
    #[serde(with = "serde_bytes")]
    segments: &'a [u8],
    first_file: Option<FileEntry>,
    #[serde(with = "serde_bytes")]
    later_files: &'a [u8],
    #[serde(with = "serde_bytes")]
    faults: &'a [u8],
}

/// The fields of [`Holdings`] that are usually empty.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Faults {
    damaged_bytes: u64,
    damaged_cells: RangeSet,
    partial_segments: Vec<(SegmentId, Extent)>,
    unlisted_segments: RangeSet,
    volatile_segments: RangeSet,
    view_segments: RangeSet,
    omitted_segments: RangeSet,
}

impl HoldingsTable {
    /// Returns the holdings of `version`, if the table has them.
    pub fn get(&self, version: VersionId) -> Option<Holdings> {
        self.find_row(version)?.decode()
    }

    /// Returns whether the table has a row for `version`.
    pub fn contains(&self, version: VersionId) -> bool {
        self.find_row(version).is_some()
    }

    /// Returns the lowest and the highest version, unless the table is empty.
    pub fn get_bounds(&self) -> Option<RangeInclusive<VersionId>> {
        let bounds = self.pages.first()?.first_version..=self.pages.last()?.last_version;
        Some(bounds).filter(|bounds| !bounds.is_empty())
    }

    /// Iterates over the holdings that have damaged, absent or volatile bytes, or omit files.
    pub fn iter_faulty(&self) -> impl Iterator<Item = Holdings> {
        let rows = self.pages.iter().flat_map(Page::iter_rows);
        rows.filter(|row| !row.faults.is_empty())
            .filter_map(|row| row.decode())
    }

    /// Returns the versions whose rows differ from those of `other`, or that only one table has.
    pub fn list_differences(&self, other: &Self) -> Vec<VersionId> {
        let mut versions = Vec::new();
        for (left, right) in [(self, other), (other, self)]
            .into_iter()
            .filter(|_| !std::ptr::eq(self, other))
        {
            let is_shared =
                |page: &Page| right.pages.get(right.find_page(page.last_version)) == Some(page);
            let pages = left.pages.iter().filter(|page| !is_shared(page));
            let rows = pages.flat_map(Page::iter_rows);
            let changed = rows.filter(|row| right.find_row(row.version).as_ref() != Some(row));
            versions.extend(changed.map(|row| row.version));
        }
        versions.sort_unstable();
        versions.dedup();
        versions
    }

    /// Adds the rows of `update`, in place of those of the same versions. The pages that this rewrites
    /// lose the rows whose versions satisfy `is_removed`.
    pub fn merge(&mut self, update: Self, is_removed: impl Fn(VersionId) -> bool) {
        for page in update.pages {
            let last = self.pages.last();
            if page.is_full() && last.is_none_or(|last| last.last_version < page.first_version) {
                self.pages.push(page);
                continue;
            }
            // The pages that overlap `page`, and an earlier one that has space.
            let mut start = self.find_page(page.first_version);
            start -= usize::from(start > 0 && !self.pages[start - 1].is_full());
            let is_affected = |own: &Page| own.first_version <= page.last_version;
            let end = start + self.pages[start..].partition_point(is_affected);
            let previous = self.pages[start..end].iter().flat_map(Page::iter_rows);
            let mut rows = Vec::from_iter(page.iter_rows().chain(previous));
            rows.sort_by_key(|row| row.version);
            rows.dedup_by_key(|row| row.version);
            rows.retain(|row| !is_removed(row.version));
            let pages = encode_pages(&rows);
            self.pages.splice(start..end, pages);
        }
    }

    /// Removes the row of `version`, if there is one.
    pub fn remove(&mut self, version: VersionId) {
        if self.contains(version) {
            let index = self.find_page(version);
            let rows = self.pages[index].iter_rows();
            let pages = encode_pages(&Vec::from_iter(rows.filter(|row| row.version != version)));
            self.pages.splice(index..=index, pages);
        }
    }

    /// Splits the table into tables of at most `max_bytes`, or of one page.
    pub fn split(self, max_bytes: usize) -> impl Iterator<Item = Self> {
        let mut remaining = self.pages.into_iter().peekable();
        std::iter::from_fn(move || {
            let mut pages = vec![remaining.next()?];
            let mut byte_count = pages[0].rows.len();
            while let Some(page) =
                remaining.next_if(|page| byte_count + page.rows.len() <= max_bytes)
            {
                byte_count += page.rows.len();
                pages.push(page);
            }
            Some(Self { pages })
        })
    }

    /// Returns the index of the first page that ends at or after `version`.
    fn find_page(&self, version: VersionId) -> usize {
        (self.pages).partition_point(|page| page.last_version < version)
    }

    fn find_row(&self, version: VersionId) -> Option<Row<'_>> {
        let rows = self.pages.get(self.find_page(version))?.iter_rows();
        rows.take_while(|row| row.version <= version)
            .find(|row| row.version == version)
    }
}

/// Of several items with one version, the first is kept.
impl FromIterator<Holdings> for HoldingsTable {
    fn from_iter<T: IntoIterator<Item = Holdings>>(items: T) -> Self {
        let encode_fields = |mut holdings: Holdings| {
            let faults = Faults {
                damaged_bytes: holdings.damaged_bytes,
                damaged_cells: holdings.damaged_cells,
                partial_segments: holdings.partial_segments,
                unlisted_segments: holdings.unlisted_segments,
                volatile_segments: holdings.volatile_segments,
                view_segments: holdings.view_segments,
                omitted_segments: std::mem::take(&mut holdings.published_files.omitted_segments),
            };
            let faults = (faults != Faults::default()).then(|| encode(&faults));
            let fields = (holdings.segments.encode(), faults.unwrap_or_default());
            (holdings.version, fields, holdings.published_files)
        };
        let encoded = Vec::from_iter(items.into_iter().map(encode_fields));
        let rows = encoded.iter().map(|(version, (segments, faults), files)| {
            let (first_file, later_files) = files.split_first();
            Row {
                version: *version,
                segments,
                first_file,
                later_files,
                faults,
            }
        });
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|row| row.version);
        rows.dedup_by_key(|row| row.version);
        Self {
            pages: encode_pages(&rows),
        }
    }
}

impl From<Holdings> for HoldingsTable {
    fn from(holdings: Holdings) -> Self {
        Self::from_iter([holdings])
    }
}

impl Page {
    fn is_full(&self) -> bool {
        self.rows.len() >= PAGE_BYTES
    }

    fn iter_rows(&self) -> impl Iterator<Item = Row<'_>> {
        let (mut version, mut cursor) = (self.first_version, FileCursor::default());
        let mut remaining = &self.rows[..];
        std::iter::from_fn(move || {
            let row: StoredRow;
            (row, remaining) = postcard::take_from_bytes(remaining).ok()?;
            version.0 = version.0.checked_add(row.version_step)?;
            Some(Row {
                version,
                segments: row.segments,
                first_file: row.first_file.map(|entry| cursor.apply_entry(&entry)),
                later_files: row.later_files,
                faults: row.faults,
            })
        })
    }
}

impl Row<'_> {
    fn decode(self) -> Option<Holdings> {
        let faults = match self.faults {
            [] => Faults::default(),
            bytes => decode(bytes).ok()?,
        };
        let mut published_files = PublishedFiles::join(self.first_file, self.later_files);
        published_files.omitted_segments = faults.omitted_segments;
        Some(Holdings {
            version: self.version,
            segments: RangeSet::decode(self.segments).ok()?,
            damaged_cells: faults.damaged_cells,
            partial_segments: faults.partial_segments,
            unlisted_segments: faults.unlisted_segments,
            volatile_segments: faults.volatile_segments,
            view_segments: faults.view_segments,
            published_files,
            damaged_bytes: faults.damaged_bytes,
        })
    }

    fn is_large(&self) -> bool {
        self.segments.len() + self.later_files.len() + self.faults.len() >= PAGE_BYTES
    }
}

/// Encodes `rows`, whose versions ascend.
fn encode_pages(rows: &[Row]) -> Vec<Page> {
    let (mut pages, mut bytes, mut rows) = (Vec::new(), Vec::new(), rows.iter().peekable());
    while let Some(first) = rows.peek() {
        let (first_version, mut cursor) = (first.version, FileCursor::default());
        let mut last_version = first_version;
        bytes.clear();
        while bytes.len() < PAGE_BYTES
            && let Some(row) = rows.next_if(|row| bytes.is_empty() || !row.is_large())
        {
            let stored = StoredRow {
                version_step: row.version.0 - last_version.0,
                segments: row.segments,
                first_file: row.first_file.as_ref().map(|run| cursor.advance_to(run)),
                later_files: row.later_files,
                faults: row.faults,
            };
            encode_into(&stored, &mut bytes);
            last_version = row.version;
        }
        pages.push(Page {
            first_version,
            last_version,
            rows: Bytes::copy_from_slice(&bytes),
        });
    }
    pages
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::replication::FileIdentity;

    const VERSION_COUNT: u64 = 300;

    fn create_holdings(rng: &mut StdRng, version: VersionId) -> Holdings {
        let ids = (0..[0, 1, 3, 3, 3, 3, 20, 300][rng.random_range(0..8)]).map(|index| 7 * index);
        let runs = ids.clone().map(|id| u64::from(id)..u64::from(id) + 1);
        let mut holdings = Holdings::new(version, runs.collect());
        let create_file = |id| {
            let file = FileIdentity {
                inode: rng.random(),
                birth_time: rng.random_bool(0.8).then(|| rng.random()),
                filesystem_uuid: rng.random_bool(0.8).then_some(u128::MAX),
            };
            (id, file)
        };
        holdings.published_files = ids.map(create_file).collect();
        match rng.random_range(0..12) {
            0 => holdings.damaged_bytes = 5,
            1 => holdings.damaged_cells = (1..2).into(),
            2 => holdings.partial_segments = vec![(7, (2..3).into())],
            3 => holdings.unlisted_segments = (3..4).into(),
            4 => holdings.volatile_segments = (4..5).into(),
            5 => holdings.published_files.omitted_segments = (5..6).into(),
            6 => holdings.view_segments = (6..7).into(),
            _ => {}
        }
        holdings
    }

    #[test]
    fn table_equals_a_map_after_merges_and_removals() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut table, mut expected) = (HoldingsTable::default(), BTreeMap::new());
        let get_version = |index: u64| VersionId(index << 24 | index);
        for _ in 0..150 {
            let (earlier_table, earlier_map) = (table.clone(), expected.clone());
            let start = rng.random_range(0..VERSION_COUNT);
            let end = VERSION_COUNT.min(start + [1, 1, 5, 200][rng.random_range(0..4)]);
            let versions = (start..end).step_by(rng.random_range(1..4));
            if rng.random_bool(0.4) {
                for version in versions.map(get_version) {
                    table.remove(version);
                    expected.remove(&version);
                }
            } else {
                let rows = Vec::from_iter(versions.map(|id| create_holdings(rng, get_version(id))));
                expected.extend(rows.iter().map(|row| (row.version, row.clone())));
                for part in HoldingsTable::from_iter(rows).split(10_000) {
                    table.merge(decode(&encode(&part)).unwrap(), |_| false);
                }
            }
            for version in (0..VERSION_COUNT).map(get_version) {
                assert_eq!(table.get(version).as_ref(), expected.get(&version));
            }
            let versions = (0..VERSION_COUNT).map(get_version);
            let changed = versions.filter(|id| earlier_map.get(id) != expected.get(id));
            assert_eq!(
                earlier_table.list_differences(&table),
                Vec::from_iter(changed)
            );
        }
    }

    #[test]
    fn single_versions_fill_pages_and_removed_ones_leave_nothing() {
        let mut table = HoldingsTable::default();
        let create_update = |id| Holdings::new(VersionId(id), (0..1).into()).into();
        (0..1000).for_each(|id| table.merge(create_update(id), |_| false));
        assert_eq!(table.pages.len(), 4);
        (0..1000).for_each(|id| table.merge(create_update(id), |version| version.0 <= id));
        assert_eq!(table, HoldingsTable::default());
    }

    #[test]
    fn corrupt_table_causes_no_panic() {
        let rng = &mut StdRng::seed_from_u64(2);
        let rows = (0..30).map(|id| create_holdings(rng, VersionId(id)));
        let intact = HoldingsTable::from_iter(rows);
        for _ in 0..500 {
            let mut corrupt = intact.clone();
            let index = rng.random_range(0..corrupt.pages.len());
            let page = &mut corrupt.pages[index];
            let mut bytes = page.rows.to_vec();
            bytes[rng.random_range(0..page.rows.len().min(60))] = rng.random();
            page.rows = bytes.into();
            [page.first_version, page.last_version] =
                [(); 2].map(|()| VersionId(rng.random_range(0..40)));
            let mut table = corrupt.clone();
            table.merge(corrupt, |_| false);
            table.remove(VersionId(rng.random_range(0..30)));
            for version in (0..40).map(VersionId) {
                assert!(table.get(version).is_none_or(|row| row.version == version));
            }
        }
    }
}
