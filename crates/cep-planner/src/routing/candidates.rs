//! The sources of some cells, and what lies behind each priced link.

use smallvec::SmallVec;

use super::router::CANDIDATE_COUNT;
use crate::cells::CellMask;
use crate::index::EntryIndex;
use crate::peers::PeerKey;
use crate::sample::{Points, Sample};

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub key: PeerKey,
    /// The entry of a relay, or `None` for a holder.
    pub entry: Option<EntryIndex>,
    /// The number of locations that it shares with the receiver.
    pub depth: usize,
    /// The cells that it may be asked for, and those of them that it has.
    pub offered: CellMask,
    pub held: CellMask,
    /// The cells of a holder that the flow does not give to another.
    pub planned: CellMask,
    /// The sampled bytes that it selects.
    pub points: Points,
    pub is_dense: bool,
    pub is_suspect: bool,
    /// The rounds by which the backlogs of the links from it delay an assignment. It is infinite without a slot.
    pub backlog_rounds: f64,
}

/// The bytes that need not cross a priced link, because a source on the receiver's side has them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Copies {
    /// The depth of the location, or 0 for the copies that have left the holders.
    pub depth: usize,
    pub price: f64,
    /// The cells with a copy of all bytes, and of some.
    pub whole: CellMask,
    pub partial: CellMask,
    /// The cells that a holder in the location stores.
    pub stored: CellMask,
    /// The points with a copy, and those that the sources of `partial` select.
    pub points: Points,
    pub selected_points: Points,
}

impl Copies {
    /// Returns whether bytes from `candidate` cross the link.
    pub fn is_crossed_by(&self, candidate: &Candidate) -> bool {
        candidate.depth < self.depth || self.depth == 0 && candidate.entry.is_none()
    }
}

#[derive(Default)]
pub struct Candidates {
    pub list: SmallVec<[Candidate; CANDIDATE_COUNT]>,
    pub copies: SmallVec<[Copies; 2]>,
    /// Drawn once a sparse relay is found.
    pub sample: Option<Sample>,
}

impl Candidates {
    /// Returns the points that lie in `cells`.
    pub fn get_scope(&self, cells: CellMask) -> Points {
        let sample = self.sample.as_ref();
        sample.map_or(Points::MAX, |sample| sample.select_within(cells))
    }

    /// Records that the cells of `candidate` need not cross the links that it does not cross.
    pub fn record_copies(&mut self, candidate: &Candidate) {
        let (cells, scope) = (candidate.offered, self.get_scope(candidate.offered));
        for copies in &mut self.copies {
            match (candidate.entry, candidate.is_dense) {
                _ if copies.is_crossed_by(candidate) => {}
                (None, _) => copies.stored |= cells,
                (_, true) => copies.whole |= cells,
                (_, false) => {
                    copies.partial |= cells;
                    copies.points |= candidate.points & scope;
                    copies.selected_points |= candidate.points;
                }
            }
        }
    }
}
