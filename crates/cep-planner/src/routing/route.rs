//! The result of a search: some cells, and the sources that a receiver asks for them in turn.

use smallvec::SmallVec;

use crate::assignments::Pieces;
use crate::cells::CellMask;
use crate::index::EntryIndex;
use crate::peers::PeerKey;

/// One source of a route, which sends the bytes that the sources before it lack.
#[derive(Clone, Copy, Debug)]
pub struct Leg {
    pub source: PeerKey,
    pub is_holder: bool,
    /// The estimated share of the route's bytes, and the part of it that has a copy elsewhere.
    pub share: f64,
    pub duplicate_share: f64,
    /// Whether the flow gives the cells to this holder.
    pub is_planned: bool,
    /// The delay plus the prices of the links, in rounds.
    pub cost: f64,
    /// The time at which a relay has forwarded cells that it is still receiving.
    pub due_at: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Route {
    pub entry: EntryIndex,
    pub cells: CellMask,
    pub legs: SmallVec<[Leg; 2]>,
    /// The cost that the receiver's budget must cover, and that with the preferences among routes.
    pub cost: f64,
    pub score: f64,
    /// The share of the receiver's bytes in the cells that earlier sources have not delivered.
    pub remainder_share: f64,
    /// Whether a relay is not known to have all bytes, so that a holder should follow.
    pub needs_fallback: bool,
}

/// A route that has been extended to the size of an assignment.
#[derive(Debug)]
pub struct Draft {
    pub legs: SmallVec<[Leg; 2]>,
    pub pieces: Pieces,
    pub is_small: bool,
    /// Whether it replaces or shares an earlier assignment, for which children may be waiting.
    pub is_replacement: bool,
}

impl Draft {
    /// Iterates over the first leg, and the fallbacks that are expected to send bytes.
    pub fn iter_loaded_legs(&self) -> impl Iterator<Item = &Leg> + Clone {
        let fallbacks = self.legs[1..].iter().filter(|leg| leg.share > 0.0);
        self.legs[..1].iter().chain(fallbacks)
    }
}
