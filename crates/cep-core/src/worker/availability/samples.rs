//! Chooses the leaves with which a worker tests a holder that no leader reports on.
//!
//! A probe reply shows neither that the holder has the data, nor that its reads return. The direct
//! pulls would show it, but those of one holder can wait behind all others.

use cep_layout::RangeSet;
use itertools::Itertools;

use super::UnavailableReason;
use super::holder::Holder;
use crate::worker::positions::Positions;

/// The segments that one round samples, and the limit once the holder has lost a whole segment.
const SAMPLE_COUNT: usize = 32;
const MAX_SAMPLE_COUNT: usize = 4096;

impl Holder {
    /// Returns the first selected position of `needed` in each of its first segments. After a
    /// denied sample it returns all that follows in that segment, whose file may be gone.
    pub(super) fn select_samples(&self, needed: &RangeSet, positions: &Positions) -> RangeSet {
        let missing = self.denials.select_by_reason(UnavailableReason::Missing);
        let limit = if missing.is_empty() {
            SAMPLE_COUNT
        } else {
            MAX_SAMPLE_COUNT
        };
        let corrupt = self.denials.select_by_reason(UnavailableReason::Corrupt);
        let follows_denied_sample = |position: u64| {
            let sample = position.saturating_sub(1)..position;
            let mut denied = corrupt.iter_within(position.saturating_sub(2)..position);
            denied.next() == Some(sample)
        };
        let parts = needed.iter().flat_map(|range| positions.split(range));
        let samples = parts.filter_map(|(segment, range)| {
            let (id, leaves) = (segment.record.id, segment.to_leaves(&range));
            if follows_denied_sample(range.start) {
                return Some((id, range));
            }
            let leaf = positions.layout().find_selected_leaf(id, leaves.start)?;
            (leaf < leaves.end).then(|| (id, segment.to_positions(&(leaf..leaf + 1))))
        });
        let samples = samples.dedup_by(|left, right| left.0 == right.0);
        samples.take(limit).map(|(_, range)| range).collect()
    }
}
