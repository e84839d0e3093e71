//! Which holders store each segment. Unlike the manifest, this can change after seal.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{LayoutError, NodeId, RangeSet, SegmentId};

/// The index of a set of holders in a [`Placement`].
pub type ClassId = u32;

/// The holders of every segment. Segments with the same holders share a class.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Vec<Vec<NodeId>>, Vec<ClassId>)")]
pub struct Placement {
    classes: Vec<Vec<NodeId>>,
    segment_classes: Vec<ClassId>,
}

impl Placement {
    /// Returns the sorted holders of each class.
    pub fn classes(&self) -> &[Vec<NodeId>] {
        &self.classes
    }

    /// Returns every node that holds a segment.
    pub fn list_holders(&self) -> BTreeSet<NodeId> {
        self.classes.iter().flatten().copied().collect()
    }

    /// Returns those of `segments` that each holder has.
    pub fn group_by_holder(&self, segments: Range<SegmentId>) -> BTreeMap<NodeId, RangeSet> {
        let (mut holders, mut start) = (BTreeMap::<_, RangeSet>::new(), segments.start.into());
        let later = (self.segment_classes.get(segments.start as usize..)).unwrap_or_default();
        for run in later[..segments.len().min(later.len())].chunk_by(|left, right| left == right) {
            let end = start + run.len() as u64;
            for &node in &self.classes[run[0] as usize] {
                holders.entry(node).or_default().push(start..end);
            }
            start = end;
        }
        holders
    }

    /// Returns the class of each segment.
    pub fn segment_classes(&self) -> &[ClassId] {
        &self.segment_classes
    }

    /// Returns the sorted holders of `segment`, or none if it does not exist.
    pub fn get_holders(&self, segment: SegmentId) -> &[NodeId] {
        let class = self.segment_classes.get(segment as usize);
        class.map_or(&[], |&class| &self.classes[class as usize])
    }

    /// Concatenates `parts`, each with its number of segments. Those without a placement have no holders.
    pub fn concatenate<'a>(parts: impl Iterator<Item = (Option<&'a Self>, usize)>) -> Self {
        let mut builder = PlacementBuilder::default();
        for (part, segment_count) in parts {
            let Some(part) = part else {
                let (class, classes) = (
                    builder.add_class([]),
                    &mut builder.placement.segment_classes,
                );
                classes.resize(classes.len() + segment_count, class);
                continue;
            };
            let classes = part.classes.iter();
            let ids =
                Vec::from_iter(classes.map(|holders| builder.add_class(holders.iter().copied())));
            let classes = part
                .segment_classes
                .iter()
                .map(|&class| ids[class as usize]);
            builder.placement.segment_classes.extend(classes);
        }
        builder.finish()
    }

    /// Returns a copy in which `node` also holds `segments`.
    pub fn add_holder(&self, node: NodeId, segments: &RangeSet) -> Self {
        self.change_holders(segments, |holders| {
            if let Err(index) = holders.binary_search(&node) {
                holders.insert(index, node);
            }
        })
    }

    /// Returns a copy in which `node` holds none of `segments`.
    pub fn remove_holder(&self, node: NodeId, segments: &RangeSet) -> Self {
        self.change_holders(segments, |holders| holders.retain(|&holder| holder != node))
    }

    /// Applies `change` to the holders of `segments`. They are compared once per class and not per
    /// segment, since every replica runs this for each batch of pinned copies.
    fn change_holders(&self, segments: &RangeSet, change: impl Fn(&mut Vec<NodeId>)) -> Self {
        let (mut classes, mut class_ids) = (Vec::new(), HashMap::new());
        // For each old class, the new class of its segments outside and inside `segments`.
        let mut new_ids = vec![[None; 2]; self.classes.len()];
        let mut runs = segments.iter().peekable();
        let convert = |(segment, &class): (u64, &ClassId)| {
            runs.next_if(|run| run.end <= segment);
            let is_selected = runs.peek().is_some_and(|run| run.start <= segment);
            *new_ids[class as usize][usize::from(is_selected)].get_or_insert_with(|| {
                let mut holders = self.classes[class as usize].clone();
                if is_selected {
                    change(&mut holders);
                }
                *class_ids.entry(holders).or_insert_with_key(|holders| {
                    classes.push(holders.clone());
                    classes.len() as ClassId - 1
                })
            })
        };
        let segment_classes = (0..).zip(&self.segment_classes).map(convert).collect();
        Self {
            classes,
            segment_classes,
        }
    }
}

/// Builds a [`Placement`] in the order of the segment IDs.
#[derive(Default)]
pub struct PlacementBuilder {
    placement: Placement,
    class_ids: HashMap<Vec<NodeId>, ClassId>,
    holders: Vec<NodeId>,
}

impl PlacementBuilder {
    /// Appends a segment. `holders` may have any order, and repetitions.
    pub fn add_segment(&mut self, holders: impl IntoIterator<Item = NodeId>) {
        let class = self.add_class(holders);
        self.placement.segment_classes.push(class);
    }

    fn add_class(&mut self, holders: impl IntoIterator<Item = NodeId>) -> ClassId {
        self.holders.clear();
        self.holders.extend(holders);
        self.holders.sort_unstable();
        self.holders.dedup();
        let classes = &mut self.placement.classes;
        let class = self.class_ids.get(&self.holders).copied();
        class.unwrap_or_else(|| {
            let class = classes.len() as ClassId;
            self.class_ids.insert(self.holders.clone(), class);
            classes.push(self.holders.clone());
            class
        })
    }

    pub fn finish(mut self) -> Placement {
        self.placement.segment_classes.shrink_to_fit();
        self.placement
    }
}

/// Collects the holders of each segment, in the order of the segment IDs.
impl<H: IntoIterator<Item = NodeId>> FromIterator<H> for Placement {
    fn from_iter<I: IntoIterator<Item = H>>(holder_sets: I) -> Self {
        let mut builder = PlacementBuilder::default();
        (holder_sets.into_iter()).for_each(|holders| builder.add_segment(holders));
        builder.finish()
    }
}

impl TryFrom<(Vec<Vec<NodeId>>, Vec<ClassId>)> for Placement {
    type Error = LayoutError;

    fn try_from(fields: (Vec<Vec<NodeId>>, Vec<ClassId>)) -> Result<Self, LayoutError> {
        let (classes, segment_classes) = fields;
        if segment_classes
            .iter()
            .any(|&class| class as usize >= classes.len())
        {
            return Err(LayoutError::Malformed(
                "placement refers to an unknown class",
            ));
        }
        Ok(Self {
            classes,
            segment_classes,
        })
    }
}
