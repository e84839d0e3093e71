//! The group hashes of a part, and those of the segments that a seal cuts from it.
//!
//! Trees are aligned to file offsets, so a segment shares every group that no cut passes through.

use std::fs::File;
use std::os::unix::fs::FileExt;

use cep_layout::{Extent, Hash, RangeSet};
use cep_proof::{GROUP_LEVEL, Row};

use super::error::HolderError;
use super::groups::{
    find_differences, fold_groups, format_groups, get_group_bytes, hash_groups,
    hash_readable_groups, list_groups, read_groups, split_into_reads,
};
use super::part::Part;
use super::parts::PartEntry;
use super::progress::record_progress;
use super::source_file::{SourceReader, append_subset};
use crate::io_error::IoContext;

/// The group hashes of a part as they were published.
pub(super) struct PartTree<'a> {
    part: &'a Part,
    groups: Row,
    /// The index of each hash in `groups`.
    indexes: Vec<u64>,
}

/// The group hashes of a segment.
pub(super) struct SegmentGroups {
    pub groups: Row,
    /// The cut groups that are unreadable or differ from the publication. Their hashes are wrong.
    pub changed: RangeSet,
}

impl<'a> PartTree<'a> {
    /// Reads the part's hashes and checks them against its root.
    pub(super) fn load(entry: &'a PartEntry) -> Result<Self, HolderError> {
        record_progress();
        let PartEntry { part, hashes_path } = entry;
        let groups = list_groups(&part.summary.extent);
        let indexes: Vec<_> = groups.iter().flatten().collect();
        let mut hashes = vec![part.summary.root; indexes.len()];
        if hashes.len() > 1 {
            let file = File::open(hashes_path).context("open", hashes_path)?;
            let result = file.read_exact_at(hashes.as_flattened_mut(), part.hashes_offset);
            result.context("read", hashes_path)?;
        }
        let groups = Row::new(GROUP_LEVEL, groups, hashes);
        if fold_groups(&part.summary.extent, groups.clone()) != part.summary.root {
            return Err(HolderError::DamagedHashes(part.source.path.clone()));
        }
        Ok(Self {
            part,
            groups,
            indexes,
        })
    }

    /// Hashes the part's bytes in `file` again, and fails if they differ from the publication.
    pub(super) fn verify_bytes(&self, file: &File) -> Result<(), HolderError> {
        let (source, extent) = (&self.part.source, &self.part.summary.extent);
        let actual = hash_groups(file, source, extent)
            .or_else(|_| hash_readable_groups(source, extent, list_groups(extent)))
            .context("read", &source.path)?;
        self.check_unchanged(&find_differences(&self.groups, &actual))
    }

    /// Returns the root of `segment`, which the part covers.
    pub(super) fn compute_root(&self, segment: &Extent) -> Result<Hash, HolderError> {
        Ok(fold_groups(segment, self.compute_groups(segment)?))
    }

    /// Like [`Self::derive_groups`], but fails if a cut group differs from the publication.
    pub(super) fn compute_groups(&self, segment: &Extent) -> Result<Row, HolderError> {
        let SegmentGroups { groups, changed } = self.derive_groups(segment);
        self.check_unchanged(&changed).map(|()| groups)
    }

    /// Returns the group hashes of `segment`, which the part covers.
    pub(super) fn derive_groups(&self, segment: &Extent) -> SegmentGroups {
        let extent = &self.part.summary.extent;
        let indexes = list_groups(segment);
        let (mut hashes, mut cut_groups, mut cut_positions) =
            (Vec::new(), RangeSet::new(), Vec::new());
        for group in indexes.iter().flatten() {
            let bytes = get_group_bytes(group..group + 1);
            if segment.count_bytes(bytes.clone()) != extent.count_bytes(bytes) {
                cut_groups.push(group..group + 1);
                cut_positions.push(hashes.len());
            }
            hashes.push(self.get_hash(group));
        }
        let (cut_hashes, changed) = self.hash_cut_groups(segment, &cut_groups);
        for (position, hash) in cut_positions.into_iter().zip(cut_hashes) {
            hashes[position] = hash;
        }
        SegmentGroups {
            groups: Row::new(GROUP_LEVEL, indexes, hashes),
            changed,
        }
    }

    /// Hashes the bytes of `segment` in `groups`, from the same buffer that is checked against the
    /// publication. Returns the hashes, and the groups that fail the check.
    fn hash_cut_groups(&self, segment: &Extent, groups: &RangeSet) -> (Vec<Hash>, RangeSet) {
        let Part {
            source, summary, ..
        } = self.part;
        let file = (!groups.is_empty())
            .then(|| File::open(&source.path).ok())
            .flatten();
        let mut reader = file.as_ref().map(|file| SourceReader::new(file, source));
        let (mut hashes, mut changed) = (Vec::new(), RangeSet::new());
        let (mut data, mut segment_data) = (Vec::new(), Vec::new());
        for run in split_into_reads(groups) {
            let read = |reader| read_groups(reader, &summary.extent, run.clone(), &mut data).ok();
            let Some((offsets, actual)) = reader.as_mut().and_then(read) else {
                hashes.extend(run.clone().map(|_| Hash::default()));
                changed.push(run);
                continue;
            };
            for (node, _) in actual
                .iter()
                .filter(|(node, hash)| *hash != self.get_hash(node.index))
            {
                changed.push(node.index..node.index + 1);
            }
            let subset = segment.expand(get_group_bytes(run));
            segment_data.clear();
            append_subset(offsets.ranges(), &data, subset.ranges(), &mut segment_data);
            let row = Row::from_bytes(&subset, &segment_data).fold_to(GROUP_LEVEL);
            hashes.extend_from_slice(row.hashes());
        }
        (hashes, changed)
    }

    fn get_hash(&self, group: u64) -> Hash {
        let position = self.indexes.binary_search(&group);
        position.map_or(Hash::default(), |position| self.groups.hashes()[position])
    }

    fn check_unchanged(&self, changed: &RangeSet) -> Result<(), HolderError> {
        if changed.is_empty() {
            return Ok(());
        }
        let Part {
            source, summary, ..
        } = self.part;
        let ranges = format!(
            "{} of {:?}",
            format_groups(&summary.extent, changed),
            summary.name
        );
        Err(HolderError::Changed {
            path: source.path.clone(),
            ranges,
        })
    }
}
