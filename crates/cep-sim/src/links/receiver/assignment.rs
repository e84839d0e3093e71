//! The progress of one assignment through its source and its fallbacks.

use std::collections::BTreeMap;
use std::ops::Range;

use cep_layout::{CellId, PeerId, RangeSet};
use cep_messages::dispatch::{Assignment, AssignmentResult, Shortfall, ShortfallCause};

use super::{Coverage, PeerIndex};

/// One source of an assignment.
pub(super) struct Leg {
    pub source: PeerIndex,
    /// The cells that have yet to be requested from the source.
    pub pending: RangeSet,
    pub received_bytes: u64,
    shortfalls: BTreeMap<ShortfallCause, RangeSet>,
}

impl Leg {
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
    pub legs: Vec<Leg>,
    pub pull_count: usize,
}

impl ActiveAssignment {
    pub fn new(message: Assignment) -> Self {
        let sources = std::iter::once(&message.source).chain(&message.fallbacks);
        let mut legs: Vec<_> = (sources.map(|source| source.peer.0 as PeerIndex))
            .map(|source| Leg {
                source,
                pending: RangeSet::new(),
                received_bytes: 0,
                shortfalls: BTreeMap::new(),
            })
            .collect();
        legs[0].pending = message.cells.clone();
        Self {
            message,
            legs,
            pull_count: 0,
        }
    }

    pub fn is_pending(&self, cell: CellId) -> bool {
        self.legs
            .iter()
            .any(|leg| leg.pending.contains(cell.into()))
    }

    pub fn revoke(&mut self, cells: &RangeSet) {
        self.message.cells = self.message.cells.subtract(cells);
        self.legs
            .iter_mut()
            .for_each(|leg| leg.pending = leg.pending.subtract(cells));
    }

    /// Records that leg `leg_index` has no more of `cells`, and passes them to the next fallback.
    pub fn mark_exhausted(&mut self, leg_index: usize, cells: Range<u64>) {
        let shortfalls = &mut self.legs[leg_index].shortfalls;
        shortfalls
            .entry(ShortfallCause::Exhausted)
            .or_default()
            .push(cells.clone());
        if let Some(fallback) = self.legs.get_mut(leg_index + 1) {
            fallback.pending.push(cells);
        }
    }

    pub fn into_result(self, coverage: &Coverage) -> AssignmentResult {
        let shortfalls = self.legs.iter().flat_map(|leg| {
            let peer = PeerId(leg.source as u64);
            let entries = leg.shortfalls.iter();
            entries.map(move |(&cause, cells)| Shortfall {
                peer,
                cause,
                cells: coverage.filter_missing(cells),
            })
        });
        AssignmentResult {
            id: self.message.id,
            source_bytes: self.legs[0].received_bytes,
            fallback_bytes: self.legs[1..].iter().map(|leg| leg.received_bytes).sum(),
            shortfalls: shortfalls
                .filter(|shortfall| !shortfall.cells.is_empty())
                .collect(),
        }
    }
}
