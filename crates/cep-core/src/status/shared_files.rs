//! Finds the holders that serve a byte from the same file. Only the first of them counts as a copy.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{Manifest, RangeSet, SegmentId};
use cep_messages::dispatch::Holdings;
use cep_messages::replication::FileIdentity;

/// Segments that the holder with the index `holder` has in `file`.
struct FileRun {
    file: FileIdentity,
    holder: usize,
    segments: Range<SegmentId>,
}

/// The published files whose inode number several holders announce for common segments, by that number
/// and then by holder.
pub(super) struct SharedFiles(Vec<FileRun>);

impl SharedFiles {
    pub fn new(manifest: &Manifest, all_holdings: &[&Holdings]) -> Self {
        let mut runs = Vec::new();
        for (holder, holdings) in all_holdings.iter().enumerate() {
            for (segments, file) in holdings.published_files.iter() {
                if !segments.is_empty() && segments.end <= manifest.segment_count() {
                    runs.push(FileRun {
                        file,
                        holder,
                        segments,
                    });
                }
            }
        }
        // Separate file systems reuse the same inode numbers, mostly for other segments.
        runs.sort_unstable_by_key(|run| (run.file.inode, run.segments.start));
        let mut overlaps = Vec::with_capacity(runs.len());
        for runs in runs.chunk_by(|left, right| left.file.inode == right.file.inode) {
            let mut max_end = 0;
            for (index, FileRun { segments, .. }) in runs.iter().enumerate() {
                let next_start = runs
                    .get(index + 1)
                    .map_or(SegmentId::MAX, |next| next.segments.start);
                overlaps.push(segments.start < max_end || next_start < segments.end);
                max_end = max_end.max(segments.end);
            }
        }
        let mut overlaps = overlaps.into_iter();
        runs.retain(|_| overlaps.next() == Some(true));
        runs.sort_unstable_by_key(|run| (run.file.inode, run.holder));
        let inodes = runs.chunk_by(|left, right| left.file.inode == right.file.inode);
        let is_shared = inodes.flat_map(|runs| {
            std::iter::repeat_n(runs[0].holder != runs[runs.len() - 1].holder, runs.len())
        });
        let mut is_shared = Vec::from_iter(is_shared).into_iter();
        runs.retain(|_| is_shared.next() == Some(true));
        Self(runs)
    }

    /// Returns, for each holder, the cells that an earlier one has in the same file. `durable_cells`
    /// has the cells that each holder serves from a disk.
    pub fn find_duplicate_cells(
        &self,
        manifest: &Manifest,
        durable_cells: &[RangeSet],
    ) -> Vec<RangeSet> {
        let mut duplicates = vec![Vec::new(); durable_cells.len()];
        let get_cells = |run: &FileRun| {
            let first = manifest.get_segment_cells(run.segments.start);
            let last = manifest.get_segment_cells(run.segments.end - 1);
            u64::from(first.start)..u64::from(last.end)
        };
        for runs in (self.0).chunk_by(|left, right| left.file.inode == right.file.inode) {
            let mut earlier_cells = BTreeMap::<FileIdentity, RangeSet>::new();
            for runs in runs.chunk_by(|left, right| left.holder == right.holder) {
                for run in runs {
                    let earlier = earlier_cells.iter();
                    for (_, cells) in earlier.filter(|(file, _)| file.may_equal(&run.file)) {
                        duplicates[run.holder].extend(cells.iter_within(get_cells(run)));
                    }
                }
                for run in runs {
                    let cells = earlier_cells.entry(run.file).or_default();
                    let served = durable_cells[run.holder].iter_within(get_cells(run));
                    served.for_each(|served| cells.insert(served));
                }
            }
        }
        duplicates.into_iter().map(RangeSet::from_iter).collect()
    }

    /// Iterates over the files of the keys of `segments`, each with that key and its holder.
    pub fn iter_files<T>(
        &self,
        segments: &BTreeMap<SegmentId, T>,
    ) -> impl Iterator<Item = (SegmentId, usize, FileIdentity)> {
        self.0.iter().flat_map(|run| {
            let segments = segments.range(run.segments.clone());
            segments.map(|(&segment, _)| (segment, run.holder, run.file))
        })
    }
}
