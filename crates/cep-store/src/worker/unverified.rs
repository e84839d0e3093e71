//! The blocks of a resumed output that have not been verified again yet.

use std::collections::BTreeMap;

use cep_layout::{RangeSet, RequestLayout, SegmentId};

use super::journal::Location;
use super::leaf_spans::Spans;
use super::payload::Payload;
use super::record::Record;

/// The records of earlier runs that have not been hashed again.
#[derive(Default)]
pub(super) struct Unverified {
    /// In journal order. The newest is verified first, as it supersedes a damaged older one.
    pub(super) records: Vec<(SegmentId, Location)>,
    pub(super) spans: BTreeMap<SegmentId, RangeSet>,
    /// Whether the journal has any record, even one of another request.
    pub has_records: bool,
    /// The existing output, which may have recorded bytes that the payload lacks.
    pub output: Option<Payload>,
    /// Whether bytes of `output` have differed from their checksums.
    pub is_output_modified: bool,
    /// Whether a part of the journal, or a recorded block, was unreadable.
    pub has_read_error: bool,
}

impl Unverified {
    /// Returns whether all records and their blocks have been read without an error.
    pub fn is_fully_read(&self) -> bool {
        self.records.is_empty() && !self.has_read_error
    }

    /// Returns the number of requested bytes that the records cover.
    pub fn count_bytes(&self, layout: &RequestLayout) -> u64 {
        let count = |(&segment, spans)| Spans { layout, segment }.count_bytes(spans);
        self.spans.iter().map(count).sum()
    }

    /// Adds a replayed record, unless it cannot belong to `layout`.
    pub fn add_record(&mut self, layout: &RequestLayout, location: Location, body: &[u8]) {
        self.has_records = true;
        if let Some((segment, leaves, _)) = Record::decode_head(layout, body) {
            self.insert_record(layout, segment.id, location, &leaves);
        }
    }

    pub fn insert_record(
        &mut self,
        layout: &RequestLayout,
        segment: SegmentId,
        location: Location,
        leaves: &RangeSet,
    ) {
        self.records.push((segment, location));
        let spans = self.spans.entry(segment).or_default();
        *spans = spans.union(&Spans { layout, segment }.widen(leaves));
    }

    pub fn get_spans(&self, segment: SegmentId) -> RangeSet {
        self.spans.get(&segment).cloned().unwrap_or_default()
    }

    /// Removes the records of the segments that `is_selected` accepts, and returns them in journal order.
    pub fn take_records(
        &mut self,
        is_selected: impl Fn(SegmentId) -> bool,
    ) -> Vec<(SegmentId, Location)> {
        self.spans.retain(|&segment, _| !is_selected(segment));
        Vec::from_iter(
            self.records
                .extract_if(.., |(segment, _)| is_selected(*segment)),
        )
    }
}
