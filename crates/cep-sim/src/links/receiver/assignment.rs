//! The progress of one assignment through its source and its fallbacks.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{CellId, PeerId, RangeSet};
use cep_messages::dispatch::{Assignment, AssignmentResult, Shortfall, ShortfallCause};

use super::{Coverage, PeerIndex};

/// One source of an assignment.
pub(super) struct AssignedSource {
    pub peer: PeerIndex,
    /// The cells that have yet to be requested from the source.
    pub pending: RangeSet,
    pub received_bytes: u64,
    shortfalls: BTreeMap<ShortfallCause, RangeSet>,
}

impl AssignedSource {
    /// Stops using the source, and records `cells` and everything pending as its shortfall.
    pub fn abandon(&mut self, cause: ShortfallCause, cells: Range<u64>) {
        let shortfall = self.shortfalls.entry(cause).or_default();
        *shortfall = shortfall.union(&std::mem::take(&mut self.pending));
        shortfall.insert(cells);
    }
}

pub(super) struct ActiveAssignment {
    pub message: Assignment,
    /// The source, followed by the fallbacks.
    pub sources: Vec<AssignedSource>,
    pub pull_count: usize,
}

impl ActiveAssignment {
    pub fn new(message: Assignment) -> Self {
        let sources = std::iter::once(&message.source).chain(&message.fallbacks);
        let mut sources: Vec<_> = sources
            .map(|source| AssignedSource {
                peer: source.peer.0 as PeerIndex,
                pending: RangeSet::new(),
                received_bytes: 0,
                shortfalls: BTreeMap::new(),
            })
            .collect();
        sources[0].pending = message.cells.clone();
        Self {
            message,
            sources,
            pull_count: 0,
        }
    }

    pub fn is_pending(&self, cell: CellId) -> bool {
        self.sources
            .iter()
            .any(|assigned| assigned.pending.contains(cell.into()))
    }

    pub fn revoke(&mut self, cells: &RangeSet) {
        self.message.cells = self.message.cells.subtract(cells);
        self.sources
            .iter_mut()
            .for_each(|assigned| assigned.pending = assigned.pending.subtract(cells));
    }

    /// Records that source `source_index` has no more of `cells`, and passes them to the next one.
    pub fn mark_exhausted(&mut self, source_index: usize, cells: Range<u64>) {
        let shortfalls = &mut self.sources[source_index].shortfalls;
        shortfalls
            .entry(ShortfallCause::Exhausted)
            .or_default()
            .push(cells.clone());
        if let Some(fallback) = self.sources.get_mut(source_index + 1) {
            fallback.pending.push(cells);
        }
    }

    pub fn into_result(self, coverage: &Coverage) -> AssignmentResult {
        let shortfalls = self.sources.iter().flat_map(|assigned| {
            let peer = PeerId(assigned.peer as u64);
            let entries = assigned.shortfalls.iter();
            entries.map(move |(&cause, cells)| Shortfall {
                peer,
                cause,
                cells: coverage.filter_missing(cells),
            })
        });
        AssignmentResult {
            id: self.message.id,
            source_bytes: self.sources[0].received_bytes,
            fallback_bytes: self.sources[1..]
                .iter()
                .map(|assigned| assigned.received_bytes)
                .sum(),
            shortfalls: shortfalls
                .filter(|shortfall| !shortfall.cells.is_empty())
                .collect(),
        }
    }
}
