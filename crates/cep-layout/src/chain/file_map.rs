//! Maps the file IDs of a version to those of its chain.
//!
//! The map is a list of runs in immutable pages. A child shares each page that it does not change, so its
//! memory follows its difference from the parent.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use crate::{FileId, RangeSet};

/// The bounds of the number of runs in a page. Only the last page can have fewer.
const MIN_PAGE_RUN_COUNT: usize = 16;
const MAX_PAGE_RUN_COUNT: usize = 64;

/// Consecutive files of a version that are also consecutive in its chain.
#[derive(Clone, Copy, Debug)]
struct Run {
    /// The number of files in the earlier runs of the page.
    offset: u32,
    first_chain_file: FileId,
    file_count: u32,
}

impl Run {
    fn get_chain_files(&self) -> Range<FileId> {
        self.first_chain_file..self.first_chain_file + self.file_count
    }
}

/// Adds element by element. A prefix sum over a whole chain may wrap.
pub(super) fn add_sums<const N: usize>(left: [u64; N], right: [u64; N]) -> [u64; N] {
    std::array::from_fn(|index| left[index].wrapping_add(right[index]))
}

#[derive(Clone, Debug, Default)]
pub(super) struct FileMap {
    /// Each page, after the version's ID of its first file.
    pages: Vec<(FileId, Arc<[Run]>)>,
    file_count: u32,
}

impl FileMap {
    /// Returns the map of the first `file_count` files of a chain to themselves.
    pub fn new_identity(file_count: u32) -> Self {
        let mut builder = FileMapBuilder::default();
        builder.add_run(0..file_count);
        builder.finish()
    }

    pub fn file_count(&self) -> u32 {
        self.file_count
    }

    /// Returns the chain's ID of `file`, which must exist.
    pub fn get_chain_file(&self, file: FileId) -> FileId {
        let (page, run) = self.locate_file(file);
        let (first_file, runs) = &self.pages[page];
        runs[run].first_chain_file + (file - first_file - runs[run].offset)
    }

    /// Splits those `files` that exist into runs, each with the chain's ID of its first file.
    pub fn iter_runs(&self, files: Range<FileId>) -> impl Iterator<Item = (Range<FileId>, FileId)> {
        let Range { start, end } = files;
        let (page, run) = self.locate_file(start);
        let runs = self.pages[page..].iter().flat_map(|(first_file, runs)| {
            (runs.iter()).map(move |run| (first_file + run.offset, run))
        });
        (runs.skip(run))
            .take_while(move |&(first_file, _)| first_file < end)
            .filter_map(move |(first_file, run)| {
                let files = first_file.max(start)..end.min(first_file + run.file_count);
                let first_chain_file = run.first_chain_file + (files.start - first_file);
                (!files.is_empty()).then_some((files, first_chain_file))
            })
    }

    /// Returns the files of the chain that any of `maps` has. It reads each shared page once.
    pub fn collect_chain_files<'a>(maps: impl Iterator<Item = &'a Self>) -> RangeSet {
        let runs = Self::iter_distinct_runs(maps).map(Run::get_chain_files);
        runs.map(|files| files.start.into()..files.end.into())
            .collect()
    }

    /// Returns for each of `maps` the sums of `measure_files` over its files. That gets disjoint
    /// ranges of the chain's files, and each shared page is summed once.
    pub fn sum_files<const N: usize>(
        maps: &[&Self],
        mut measure_files: impl FnMut(Range<FileId>) -> [u64; N],
    ) -> Vec<[u64; N]> {
        let runs = Self::iter_distinct_runs(maps.iter().copied()).map(Run::get_chain_files);
        let mut bounds = Vec::from_iter(runs.flat_map(|files| [files.start, files.end]));
        bounds.sort_unstable();
        bounds.dedup();
        let mut prefix_sums = vec![[0; N]];
        for (index, pair) in bounds.windows(2).enumerate() {
            let sums = measure_files(pair[0]..pair[1]);
            prefix_sums.push(add_sums(prefix_sums[index], sums));
        }
        let sum_run = |run: &Run| {
            let Range { start, end } = run.get_chain_files();
            let [start, end] =
                [start, end].map(|file| prefix_sums[bounds.partition_point(|&it| it < file)]);
            std::array::from_fn(|index| end[index].wrapping_sub(start[index]))
        };
        let mut page_sums = HashMap::new();
        let mut sum_page = |(_, runs): &(FileId, Arc<[Run]>)| {
            let sum_runs = || runs.iter().map(sum_run).fold([0; N], add_sums);
            *page_sums.entry(runs.as_ptr()).or_insert_with(sum_runs)
        };
        let sum_map = |map: &&Self| map.pages.iter().map(&mut sum_page).fold([0; N], add_sums);
        maps.iter().map(sum_map).collect()
    }

    /// Iterates over the runs of `maps`, and only once over those of a shared page.
    fn iter_distinct_runs<'a>(
        maps: impl Iterator<Item = &'a Self>,
    ) -> impl Iterator<Item = &'a Run> {
        let mut visited = HashSet::new();
        let pages = maps.flat_map(|map| &map.pages).map(|(_, runs)| runs);
        let distinct = pages.filter(move |runs| visited.insert(runs.as_ptr()));
        distinct.flat_map(|runs| runs.iter())
    }

    /// Returns the indexes of the last page and run that start at or before `file`.
    fn locate_file(&self, file: FileId) -> (usize, usize) {
        let page = (self.pages.partition_point(|page| page.0 <= file)).saturating_sub(1);
        let run = self.pages.get(page).map_or(0, |(first_file, runs)| {
            runs.partition_point(|run| first_file + run.offset <= file) - 1
        });
        (page, run)
    }
}

/// Builds a [`FileMap`] in the order of the version's file IDs.
#[derive(Default)]
pub(super) struct FileMapBuilder {
    map: FileMap,
    /// The runs of the chain's files that are in no page yet.
    pending: Vec<Range<FileId>>,
}

impl FileMapBuilder {
    pub fn add_run(&mut self, chain_files: Range<FileId>) {
        match self.pending.last_mut() {
            _ if chain_files.is_empty() => {}
            Some(last) if last.end == chain_files.start => last.end = chain_files.end,
            _ => self.pending.push(chain_files),
        }
    }

    /// Appends the `files` of `parent`, which must exist.
    pub fn copy_files(&mut self, parent: &FileMap, mut files: Range<FileId>) {
        let mut page = parent.locate_file(files.start).0;
        while !files.is_empty() {
            let (first_file, runs) = &parent.pages[page];
            page += 1;
            let page_end = (parent.pages.get(page)).map_or(parent.file_count, |next| next.0);
            let part = files.start..files.end.min(page_end);
            files.start = part.end;
            if part == (*first_file..page_end)
                && runs.len() >= MIN_PAGE_RUN_COUNT
                && !(1..MIN_PAGE_RUN_COUNT).contains(&self.pending.len())
            {
                self.flush_runs();
                self.map.pages.push((self.map.file_count, runs.clone()));
                self.map.file_count += page_end - first_file;
                continue;
            }
            for (run, first) in parent.iter_runs(part) {
                self.add_run(first..first + run.len() as u32);
            }
        }
    }

    pub fn finish(mut self) -> FileMap {
        self.flush_runs();
        self.map.pages.shrink_to_fit();
        self.map
    }

    fn flush_runs(&mut self) {
        let page_count = self.pending.len().div_ceil(MAX_PAGE_RUN_COUNT);
        let get_start = |page| page * self.pending.len() / page_count;
        for page in 0..page_count {
            let first_file = self.map.file_count;
            let runs = self.pending[get_start(page)..get_start(page + 1)].iter();
            let runs = runs.map(|files| {
                let offset = self.map.file_count - first_file;
                self.map.file_count += files.len() as u32;
                Run {
                    offset,
                    first_chain_file: files.start,
                    file_count: files.len() as u32,
                }
            });
            let runs = runs.collect();
            self.map.pages.push((first_file, runs));
        }
        self.pending.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chain_of_insertions_shares_its_pages() {
        const DIRECTORY_COUNT: u32 = 4;
        let mut expected = Vec::from_iter(0..DIRECTORY_COUNT);
        let mut maps = vec![FileMap::new_identity(DIRECTORY_COUNT)];
        // Each version appends one file to each directory.
        for length in 1..=1000 {
            let mut builder = FileMapBuilder::default();
            for directory in 0..DIRECTORY_COUNT {
                let files = directory * length..(directory + 1) * length;
                builder.copy_files(&maps[maps.len() - 1], files);
                let file = expected.len() as FileId;
                builder.add_run(file..file + 1);
                expected.insert(((directory + 1) * (length + 1) - 1) as usize, file);
            }
            maps.push(builder.finish());
        }
        let last = &maps[1000];
        let actual = (0..last.file_count()).map(|file| last.get_chain_file(file));
        assert_eq!(Vec::from_iter(actual), expected);
        assert_eq!(FileMap::collect_chain_files(maps.iter()), (0..4004).into());
        let sum_ids = |files: Range<FileId>| [files.map(u64::from).sum()];
        let sums = FileMap::sum_files(&Vec::from_iter(&maps), sum_ids);
        let expected_sums = maps.iter().map(|map| sum_ids(0..map.file_count()));
        assert_eq!(sums, Vec::from_iter(expected_sums));
        let pages = maps.iter().flat_map(|map| &map.pages);
        let pages = HashSet::<_>::from_iter(pages.map(|(_, runs)| (runs.as_ptr(), runs.len())));
        // Without sharing, the maps would have 2 million runs.
        assert!(pages.iter().map(|page| page.1).sum::<usize>() < 400_000);
    }
}
