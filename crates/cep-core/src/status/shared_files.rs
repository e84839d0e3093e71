//! Finds the files from which several holders may serve the same bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{Manifest, RangeSet, SegmentId};
use cep_messages::dispatch::Holdings;
use cep_messages::replication::FileIdentity;

use crate::counting::FileUse;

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

    /// Iterates over the files, each with its cells.
    pub fn iter_cells(&self, manifest: &Manifest) -> impl Iterator<Item = FileUse<RangeSet>> {
        self.0.iter().map(|run| {
            let first = manifest.get_segment_cells(run.segments.start);
            let last = manifest.get_segment_cells(run.segments.end - 1);
            FileUse {
                file: run.file,
                copy: run.holder,
                units: (first.start.into()..last.end.into()).into(),
            }
        })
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
