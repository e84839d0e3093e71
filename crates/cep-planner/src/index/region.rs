//! The demand for one region, and its relays.

use crate::cells::{CellCounts, CellMask};
use crate::peers::PeerKey;
use crate::shared_value::SharedValue;

/// The index of an entry in its request.
pub type EntryIndex = u32;

/// The list index of an entry that is not in the list.
pub const UNLISTED: u32 = u32::MAX;

/// An entry in a list of its region. The copies of its masks save a cache miss in every search.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub key: PeerKey,
    pub entry: EntryIndex,
    /// The cells of which the request selects all bytes.
    pub dense: CellMask,
    /// The needed cells of a waiter, or the offered cells of a relay.
    pub cells: CellMask,
    /// The held cells of a relay.
    pub held: CellMask,
}

/// The entries that need, or that offer, some cells of a region.
#[derive(Debug, Default)]
pub struct Members {
    /// The number of entries with each cell, and of those in which it is dense.
    pub counts: CellCounts,
    pub dense_counts: CellCounts,
    pub workers: Vec<Member>,
    pub stages: Vec<Member>,
}

impl Members {
    /// Replaces the `old` cells of the member at `index`, and updates `index`. Returns the member
    /// that a removal has moved, and its new index.
    pub fn update(
        &mut self,
        index: &mut u32,
        old: CellMask,
        member: Member,
        is_stage: bool,
    ) -> Option<(Member, u32)> {
        if old != member.cells {
            self.counts.replace(old, member.cells);
            (self.dense_counts).replace(old & member.dense, member.cells & member.dense);
        }
        let list = if is_stage {
            &mut self.stages
        } else {
            &mut self.workers
        };
        update_list(list, index, (member.cells != 0).then_some(member))
    }

    pub fn len(&self) -> usize {
        self.workers.len() + self.stages.len()
    }
}

#[derive(Debug, Default)]
pub struct Region {
    pub waiters: Members,
    pub relays: Members,
    /// The number of waiters when their selections were last found to need no union stage.
    pub rejected_waiter_count: SharedValue,
}

/// Inserts, replaces or removes the item of `list` at `index`, and updates `index`. Returns the item
/// that a removal has moved to the old index.
pub fn update_list<T: Copy>(
    list: &mut Vec<T>,
    index: &mut u32,
    item: Option<T>,
) -> Option<(T, u32)> {
    match (item, *index) {
        (None, UNLISTED) => {}
        (Some(item), UNLISTED) => {
            *index = list.len() as u32;
            list.push(item);
        }
        (Some(item), _) => list[*index as usize] = item,
        (None, _) => {
            let old_index = std::mem::replace(index, UNLISTED);
            list.swap_remove(old_index as usize);
            return Some((*list.get(old_index as usize)?, old_index));
        }
    }
    None
}
