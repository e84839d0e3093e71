//! The parts of each node in a seal, and their merger in the order of the file names.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use cep_layout::{NodeId, RangeSet};
use cep_messages::part_list::{MalformedParts, PartList};
use cep_messages::publication::{PartIndex, PartSummary};

use super::SealError;

/// The current parts of one node.
pub struct Inventory {
    pub node: NodeId,
    /// Identifies the node in error messages.
    pub label: String,
    /// The parts in the order of their file names.
    pub pages: Vec<PartList>,
    /// The indexes of the parts that the node has copied for `--appendable`.
    pub preserved_parts: RangeSet,
}

impl Inventory {
    /// Returns the inventory of `parts`, which may have any order.
    pub fn new(node: NodeId, label: String, mut parts: Vec<PartSummary>) -> Self {
        parts.sort_by(|left, right| left.name.cmp(&right.name));
        let pages = vec![parts.into_iter().collect()];
        Self {
            node,
            label,
            pages,
            preserved_parts: RangeSet::new(),
        }
    }
}

/// A part, with the index of its inventory and its index there.
pub(super) struct ListedPart {
    pub summary: PartSummary,
    pub inventory: usize,
    pub index: PartIndex,
}

/// The next part of an inventory. The lowest name, and then the lowest inventory, is the greatest.
struct Head(Box<ListedPart>);

impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        let names = other.0.summary.name.cmp(&self.0.summary.name);
        names.then(other.0.inventory.cmp(&self.0.inventory))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}

struct PartReader {
    label: String,
    parts: Box<dyn Iterator<Item = Result<PartSummary, MalformedParts>>>,
}

impl PartReader {
    fn read_part(&mut self, previous_name: &str) -> Result<Option<PartSummary>, SealError> {
        match self.parts.next() {
            None => Ok(None),
            Some(Ok(part)) if part.name.as_str() >= previous_name => Ok(Some(part)),
            Some(_) => Err(SealError::from_problem(format_args!(
                "{}: {MalformedParts} after the file {previous_name:?}",
                self.label
            ))),
        }
    }
}

/// Reads the parts of all inventories file by file, and frees each page that it has read.
pub(super) struct PartMerger {
    readers: Vec<PartReader>,
    heads: BinaryHeap<Head>,
}

impl PartMerger {
    pub fn new(inventories: Vec<Inventory>) -> Result<Self, SealError> {
        let (mut readers, mut heads) = (Vec::new(), BinaryHeap::new());
        for (inventory, Inventory { label, pages, .. }) in inventories.into_iter().enumerate() {
            let parts = Box::new(pages.into_iter().flat_map(PartList::into_parts));
            let mut reader = PartReader { label, parts };
            heads.extend(reader.read_part("")?.map(|summary| {
                Head(Box::new(ListedPart {
                    summary,
                    inventory,
                    index: 0,
                }))
            }));
            readers.push(reader);
        }
        Ok(Self { readers, heads })
    }

    /// Replaces `parts` with those of the next file, in the order of their inventories and indexes.
    /// Returns whether there is a file.
    pub fn read_file(&mut self, parts: &mut Vec<ListedPart>) -> Result<bool, SealError> {
        parts.clear();
        while let Some(mut head) = self.heads.peek_mut()
            && (parts.first()).is_none_or(|first| first.summary.name == head.0.summary.name)
        {
            let (inventory, index) = (head.0.inventory, head.0.index + 1);
            parts.push(
                match self.readers[inventory].read_part(&head.0.summary.name)? {
                    None => *PeekMut::pop(head).0,
                    Some(summary) => {
                        let next = ListedPart {
                            summary,
                            inventory,
                            index,
                        };
                        std::mem::replace(&mut *head.0, next)
                    }
                },
            );
        }
        Ok(!parts.is_empty())
    }
}
