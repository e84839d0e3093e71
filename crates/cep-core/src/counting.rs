//! The one rule by which drains, replications, repair and the status count copies.
//!
//! Each caller brings its evidence in its own units: verified group keys, announced cells, or file
//! offsets. See `journal/evidence-of-copies.md`.

use std::collections::BTreeMap;
use std::convert::Infallible;

use cep_layout::{Extent, LayoutError, RangeSet};
use cep_messages::replication::FileIdentity;
use itertools::Itertools;

/// A set of the units in which copies are counted.
pub(crate) trait UnitSet: Sized {
    type Error;

    fn try_unite(sets: Vec<Self>) -> Result<Self, Self::Error>;
    fn try_intersect(&self, other: &Self) -> Result<Self, Self::Error>;
    fn try_subtract(&self, other: &Self) -> Result<Self, Self::Error>;
}

/// What is known about the copy of one node.
pub(crate) enum Evidence<S> {
    /// The node is to lose its copy, so its files count on no node.
    Leaving,
    /// The node has these units intact, on storage that is durable enough for the caller's purpose.
    Durable(S),
}

/// The `units` that the copy with the index `copy` has in `file`.
pub(crate) struct FileUse<S> {
    pub file: FileIdentity,
    pub copy: usize,
    pub units: S,
}

/// Returns, for each of `copies`, the units for which it counts. A file counts on the first node that
/// has it, unless that node is leaving.
///
/// The leaving copies must come first. `files` must be sorted by inode number, and then by copy.
pub(crate) fn select_counted_units<S: UnitSet>(
    copies: Vec<Evidence<S>>,
    files: impl Iterator<Item = FileUse<S>>,
) -> Result<Vec<S>, S::Error> {
    let mut duplicates = Vec::from_iter(copies.iter().map(|_| Vec::new()));
    let (mut claims, mut inode) = (BTreeMap::<FileIdentity, S>::new(), None);
    for ((current_inode, index), uses) in &files.chunk_by(|it| (it.file.inode, it.copy)) {
        if inode.replace(current_inode) != Some(current_inode) {
            claims.clear();
        }
        let mut own_claims = BTreeMap::<_, Vec<_>>::new();
        for FileUse { file, units, .. } in uses {
            let units = match &copies[index] {
                Evidence::Leaving => units,
                Evidence::Durable(durable) => units.try_intersect(durable)?,
            };
            for (_, claimed) in claims.iter().filter(|(other, _)| file.may_equal(other)) {
                duplicates[index].push(units.try_intersect(claimed)?);
            }
            own_claims.entry(file).or_default().push(units);
        }
        for (file, mut units) in own_claims {
            units.extend(claims.remove(&file));
            claims.insert(file, S::try_unite(units)?);
        }
    }
    let counted = copies.into_iter().zip(duplicates);
    counted
        .map(|(copy, duplicates)| match copy {
            Evidence::Leaving => S::try_unite(Vec::new()),
            Evidence::Durable(units) if duplicates.is_empty() => Ok(units),
            Evidence::Durable(units) => units.try_subtract(&S::try_unite(duplicates)?),
        })
        .collect()
}

/// Reduces the `counted` units of each copy, so that its `view_units` count only where nothing else does.
pub(crate) fn discount_views<S: UnitSet>(
    counted: &mut [S],
    view_units: &[S],
) -> Result<(), S::Error> {
    let others = counted
        .iter()
        .zip(view_units)
        .map(|(units, views)| units.try_subtract(views));
    let mut covered = S::try_unite(others.collect::<Result<_, _>>()?)?;
    for (units, views) in counted.iter_mut().zip(view_units) {
        let counted_views = units.try_intersect(views)?;
        *units = units.try_subtract(&counted_views.try_intersect(&covered)?)?;
        covered = S::try_unite(vec![covered, counted_views])?;
    }
    Ok(())
}

/// Returns those of `units` that are in fewer than `count` of `sets`.
pub(crate) fn find_scarce_units<'a>(
    units: RangeSet,
    sets: impl Iterator<Item = &'a RangeSet>,
    count: usize,
) -> RangeSet {
    // Entry `index` has the units that are in at least `index` sets.
    let mut levels = vec![RangeSet::new(); count + 1];
    levels[0] = units;
    for set in sets {
        for index in (1..=count).rev() {
            levels[index] = levels[index].union(&levels[index - 1].intersect(set));
        }
    }
    levels[0].subtract(&levels[count])
}

impl UnitSet for RangeSet {
    type Error = Infallible;

    fn try_unite(sets: Vec<Self>) -> Result<Self, Infallible> {
        Ok(match sets.into_iter().exactly_one() {
            Ok(set) => set,
            Err(sets) => sets.flatten().collect(),
        })
    }

    fn try_intersect(&self, other: &Self) -> Result<Self, Infallible> {
        Ok(self.intersect(other))
    }

    fn try_subtract(&self, other: &Self) -> Result<Self, Infallible> {
        Ok(self.subtract(other))
    }
}

impl UnitSet for Extent {
    type Error = LayoutError;

    fn try_unite(sets: Vec<Self>) -> Result<Self, LayoutError> {
        sets.iter().try_fold(Self::EMPTY, |all, set| all.union(set))
    }

    fn try_intersect(&self, other: &Self) -> Result<Self, LayoutError> {
        self.intersect(other)
    }

    fn try_subtract(&self, other: &Self) -> Result<Self, LayoutError> {
        self.subtract(other)
    }
}
