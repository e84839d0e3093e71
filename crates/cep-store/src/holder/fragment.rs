//! A *fragment* is a replica of only some bytes of a segment.
//!
//! The part alone cannot yield the segment's root, so the other hashes come from a holder, with
//! proofs. A group of the segment is one of three kinds:
//!
//! | The part has | Pulled from the holder | Served |
//! |---|---|---|
//! | all of it | nothing | from the published file |
//! | some of it (an *edge*) | the whole group | from a copy in the binding, within a limit |
//! | none of it | one leaf, whose proof yields the group's hash | no |

use std::collections::BTreeMap;
use std::io;

use cep_layout::{Extent, GROUP_BYTES, Hash, NodeId, RangeSet, SegmentRecord};
use cep_messages::pull::BlockRequest;
use cep_proof::{Anchors, Block, BlockHashes, GROUP_LEVEL, Node, Row, Tree};
use serde::{Deserialize, Serialize};

use super::groups::{fold_groups, get_group_bytes, list_groups};
use super::progress::record_progress;
use super::source_file::{SourceReader, append_subset};

/// The groups of one pull: at most 1 MiB.
const GROUPS_PER_PULL: usize = 64;

/// Returns the unverified payload of all leaves of a block from a holder, if it serves them.
pub type FetchBlock<'a> = dyn FnMut(NodeId, &BlockRequest) -> Option<Vec<u8>> + 'a;

/// What a bound segment lacks, and what it has outside its published file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Fragment {
    /// The groups that are not served.
    pub absent_groups: RangeSet,
    /// The groups whose bytes are concatenated in `copied_bytes`.
    pub copied_groups: RangeSet,
    copied_offsets: RangeSet,
    copied_bytes: Vec<u8>,
}

/// Why a part cannot become a fragment.
pub(super) enum FragmentError {
    Differs,
    /// No holder has served the rest of the segment.
    Unverifiable,
}

/// The bytes that a part has of a segment, and their group hashes.
pub(super) struct Overlap<'a> {
    pub segment: &'a SegmentRecord,
    pub extent: &'a Extent,
    pub groups: Row,
}

/// A block that matches the root of its segment.
struct PulledBlock {
    offsets: RangeSet,
    data: Vec<u8>,
    hashes: BlockHashes,
}

impl Overlap<'_> {
    /// Compares the bytes with the sealed segment. Returns the fragment and the hashes of all groups
    /// of the segment. The copies of edges are subtracted from `copy_budget_bytes`.
    pub(super) fn verify(
        &self,
        fetch_block: &mut FetchBlock,
        copy_budget_bytes: &mut u64,
    ) -> Result<(Fragment, Row), FragmentError> {
        let segment = self.segment;
        let all_groups = list_groups(&segment.extent);
        let incomplete_groups: Vec<u64> = all_groups
            .iter()
            .flatten()
            .filter(|&group| !self.has_whole_group(group))
            .collect();
        let own_hashes = self.groups.iter().map(|(node, hash)| (node.index, hash));
        let mut hashes: BTreeMap<u64, Hash> = own_hashes.collect();
        let mut fragment = Fragment::default();
        let mut pulls: Vec<_> = incomplete_groups.chunks(GROUPS_PER_PULL).rev().collect();
        while let Some(groups) = pulls.pop() {
            let leaves = groups.iter().flat_map(|&group| self.select_leaves(group));
            let block = match pull_block(segment, leaves.collect(), fetch_block) {
                // Holders with fragments or damage may serve the groups only together.
                Err(_) if groups.len() > 1 => {
                    let (first, second) = groups.split_at(groups.len() / 2);
                    pulls.extend([second, first]);
                    continue;
                }
                result => result?,
            };
            for &index in groups {
                // The proof has no hash for a group that is the whole segment.
                let node = Node {
                    level: GROUP_LEVEL,
                    index,
                };
                let sealed_hash = block.hashes.get_hash(node).unwrap_or(segment.root);
                let own_hash = hashes.insert(index, sealed_hash);
                if own_hash.is_some_and(|hash| hash != block.hash_group(self.extent, index)) {
                    return Err(FragmentError::Differs);
                }
                if own_hash.is_some() && *copy_budget_bytes >= GROUP_BYTES {
                    *copy_budget_bytes -= fragment.copy_group(&block, &segment.extent, index);
                } else {
                    fragment.absent_groups.push(index..index + 1);
                }
            }
        }
        let groups = Row::new(GROUP_LEVEL, all_groups, hashes.into_values().collect());
        if fold_groups(&segment.extent, groups.clone()) == segment.root {
            Ok((fragment, groups))
        } else {
            Err(FragmentError::Differs)
        }
    }

    fn has_whole_group(&self, group: u64) -> bool {
        let bytes = get_group_bytes(group..group + 1);
        self.extent.count_bytes(bytes.clone()) == self.segment.extent.count_bytes(bytes)
    }

    /// Returns all leaves of `group` if it is an edge, and otherwise its first leaf.
    fn select_leaves(&self, group: u64) -> RangeSet {
        let window = group << GROUP_LEVEL..(group + 1) << GROUP_LEVEL;
        let leaves = self.segment.extent.expand_leaves(window);
        if self.groups.indexes().contains(group) {
            return leaves;
        }
        let first_leaf = leaves.bounds().unwrap_or_default().start;
        (first_leaf..first_leaf + 1).into()
    }
}

/// Pulls `leaves` from the first holder of `segment` that proves them.
fn pull_block(
    segment: &SegmentRecord,
    leaves: RangeSet,
    fetch_block: &mut FetchBlock,
) -> Result<PulledBlock, FragmentError> {
    let request = BlockRequest {
        segment: segment.id,
        leaves,
        anchors: Anchors::root(),
    };
    let tree = Tree::new(&segment.extent);
    let block = Block::new(tree, &request.leaves, &request.anchors, &request.leaves);
    let block = block.expect("the leaves are few and belong to the segment");
    let pulled = segment.holders.iter().find_map(|&holder| {
        let payload = fetch_block(holder, &request);
        record_progress();
        let verified = block
            .verify(&segment.root, payload.as_ref()?, |_| None)
            .ok()?;
        Some(PulledBlock {
            offsets: block.offsets().clone(),
            data: verified.data.to_vec(),
            hashes: verified.hashes,
        })
    });
    pulled.ok_or(FragmentError::Unverifiable)
}

impl PulledBlock {
    /// Returns the offsets and the bytes of `extent` in `group`, all of which the block has.
    fn select_bytes(&self, extent: &Extent, group: u64) -> (RangeSet, Vec<u8>) {
        let offsets = extent.expand(get_group_bytes(group..group + 1));
        let mut bytes = Vec::new();
        append_subset(
            self.offsets.ranges(),
            &self.data,
            offsets.ranges(),
            &mut bytes,
        );
        (offsets, bytes)
    }

    fn hash_group(&self, extent: &Extent, group: u64) -> Hash {
        let (offsets, bytes) = self.select_bytes(extent, group);
        Row::from_bytes(&offsets, &bytes)
            .fold_to(GROUP_LEVEL)
            .hashes()[0]
    }
}

impl Fragment {
    /// Describes a copy that lacks `absent_groups` and has no edges, unless it lacks none.
    pub(super) fn from_absent_groups(absent_groups: RangeSet) -> Option<Box<Self>> {
        (!absent_groups.is_empty()).then(|| {
            Box::new(Self {
                absent_groups,
                ..Self::default()
            })
        })
    }

    /// Appends the bytes at `offsets` to `output`, from the copies and from the published file.
    pub(super) fn read_bytes(
        &self,
        reader: &mut SourceReader,
        offsets: &RangeSet,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let bounds = offsets.bounds().unwrap_or_default();
        let groups = bounds.start / GROUP_BYTES..bounds.end.div_ceil(GROUP_BYTES);
        let mut start = bounds.start;
        for window in self.copied_groups.iter_within(groups).map(get_group_bytes) {
            reader.read_bytes(&offsets.clip(start..window.start.max(start)), output)?;
            start = window.end;
            let copied = offsets.clip(window);
            append_subset(
                self.copied_offsets.ranges(),
                &self.copied_bytes,
                copied.ranges(),
                output,
            );
        }
        reader.read_bytes(&offsets.clip(start..bounds.end.max(start)), output)
    }

    /// Keeps the bytes of `segment` in `group`, and returns their number.
    fn copy_group(&mut self, block: &PulledBlock, segment: &Extent, group: u64) -> u64 {
        let (offsets, bytes) = block.select_bytes(segment, group);
        self.copied_groups.push(group..group + 1);
        offsets.iter().for_each(|run| self.copied_offsets.push(run));
        self.copied_bytes.extend_from_slice(&bytes);
        offsets.count()
    }
}
