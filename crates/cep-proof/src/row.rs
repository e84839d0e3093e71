//! Hashes of some nodes of one level, and the step to the level above.

use std::convert::Infallible;
use std::ops::Range;

use cep_layout::{Hash, RangeSet};

use crate::hashing::{LeafHasher, hash_pairs};
use crate::node::{LEAF_SHIFT, Node, get_covering_leaves};

/// The hashes of a set of nodes of one level.
///
/// Publication hashes a window with [`Row::from_bytes`] and [`Row::fold_to`], concatenates the
/// windows' hashes, and folds the result further.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    level: u8,
    indexes: RangeSet,
    /// One hash per member of `indexes`, in ascending order.
    hashes: Vec<Hash>,
}

impl Row {
    /// Panics unless there is one hash per index.
    pub fn new(level: u8, indexes: RangeSet, hashes: Vec<Hash>) -> Self {
        assert_eq!(indexes.count(), hashes.len() as u64, "one hash per index");
        Self {
            level,
            indexes,
            hashes,
        }
    }

    /// Hashes the leaves that overlap `offsets`, whose bytes are concatenated in `data`.
    ///
    /// `offsets` must include every byte that the extent has in those leaves.
    pub fn from_bytes(offsets: &RangeSet, data: &[u8]) -> Self {
        assert_eq!(offsets.count(), data.len() as u64, "one byte per offset");
        let mut indexes = RangeSet::with_capacity(offsets.ranges().len());
        let mut hasher = LeafHasher::with_capacity((data.len() >> LEAF_SHIFT) + 2);
        let (mut leaf_start, mut position) = (0, 0);
        let mut runs = offsets.ranges().iter().peekable();
        while let Some(run) = runs.next() {
            let run_leaves = get_covering_leaves(run.clone());
            for leaf in run_leaves.start + 1..run_leaves.end {
                let leaf_end = position + ((leaf << LEAF_SHIFT) - run.start) as usize;
                hasher.add_leaf(&data[leaf_start..leaf_end]);
                leaf_start = leaf_end;
            }
            position += (run.end - run.start) as usize;
            // The next run may continue the last leaf of this one.
            if runs
                .peek()
                .is_none_or(|next| next.start >> LEAF_SHIFT >= run_leaves.end)
            {
                hasher.add_leaf(&data[leaf_start..position]);
                leaf_start = position;
            }
            indexes.push(run_leaves);
        }
        Self::new(0, indexes, hasher.into_hashes())
    }

    pub fn level(&self) -> u8 {
        self.level
    }

    pub fn indexes(&self) -> &RangeSet {
        &self.indexes
    }

    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Iterates over the nodes and their hashes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Node, Hash)> {
        list_nodes(self.level, &self.indexes).zip(self.hashes.iter().copied())
    }

    /// Iterates over the runs of consecutive indexes, each with its hashes.
    pub fn iter_runs(&self) -> impl Iterator<Item = (Range<u64>, &[Hash])> {
        let mut remaining = self.hashes.as_slice();
        self.indexes.ranges().iter().map(move |run| {
            let hashes;
            (hashes, remaining) = remaining.split_at((run.end - run.start) as usize);
            (run.clone(), hashes)
        })
    }

    /// Returns the row at `level`, given that `self` has every existing node under those nodes.
    pub fn fold_to(mut self, level: u8) -> Self {
        let mut buffer = Vec::new();
        while self.level < level {
            let Ok(()) = self.fold_level(&mut buffer, |_| Ok::<_, Infallible>(None));
        }
        self
    }

    /// Replaces the nodes by their parents. `children` is a buffer for reuse.
    ///
    /// `get_sibling` is called in ascending order for each of their children that `self` lacks. It
    /// returns `None` if that child does not exist, and the parent then equals its other child.
    pub(crate) fn fold_level<E>(
        &mut self,
        children: &mut Vec<Hash>,
        mut get_sibling: impl FnMut(Node) -> Result<Option<Hash>, E>,
    ) -> Result<(), E> {
        let level = self.level;
        children.clear();
        children.reserve(self.hashes.len() + 2 * self.indexes.ranges().len());
        let mut only_children = Vec::new();
        let mut push_sibling = |children: &mut Vec<Hash>, index, own_hash: Hash| {
            let hash = get_sibling(Node { level, index })?;
            if hash.is_none() {
                only_children.push((children.len() / 2, own_hash));
            }
            children.push(hash.unwrap_or_default());
            Ok(())
        };
        for (run, hashes) in self.iter_runs() {
            let (left, right) = get_run_siblings(&run);
            if let Some(index) = left {
                push_sibling(children, index, hashes[0])?;
            }
            children.extend_from_slice(hashes);
            if let Some(index) = right {
                push_sibling(children, index, hashes[hashes.len() - 1])?;
            }
        }
        self.hashes.clear();
        hash_pairs(children, &mut self.hashes);
        for (position, hash) in only_children {
            self.hashes[position] = hash;
        }
        self.level += 1;
        self.indexes.halve();
        Ok(())
    }
}

/// Returns the indexes just outside `run` that share a parent with one of its members.
#[inline]
pub(crate) fn get_run_siblings(run: &Range<u64>) -> (Option<u64>, Option<u64>) {
    (
        (run.start % 2 == 1).then(|| run.start - 1),
        (run.end % 2 == 1).then_some(run.end),
    )
}

/// Returns the indexes of the parents of the nodes `indexes`.
pub fn get_parents(indexes: &RangeSet) -> RangeSet {
    let mut parents = indexes.clone();
    parents.halve();
    parents
}

fn list_nodes(level: u8, indexes: &RangeSet) -> impl Iterator<Item = Node> {
    let indexes = indexes.ranges().iter().flat_map(Range::clone);
    indexes.map(move |index| Node { level, index })
}
