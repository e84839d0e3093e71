//! A *fragment* is a replica of only some bytes of a segment.
//!
//! The part alone cannot yield the segment's root, so the other hashes come from a holder, with
//! proofs. A group of the segment is one of three kinds:
//!
//! | The part has | Pulled from the holder | Served |
//! |---|---|---|
//! | all of it | nothing | from the published file |
//! | some of it (an *edge*) | the whole group | from a copy in the binding |
//! | none of it | one leaf, whose proof yields the group's hash | no |
//!
//! A group of the last kind may be lost everywhere. Its hash then stays unknown, and the proofs of other
//! groups yield that of an ancestor.

use std::collections::BTreeMap;
use std::io;

use cep_layout::{Extent, GROUP_BYTES, Hash, NodeId, RangeSet, SegmentRecord};
use cep_messages::pull::BlockRequest;
use cep_proof::{Anchors, Block, BlockHashes, GROUP_LEVEL, Node, Row, Tree, get_parents};
use serde::{Deserialize, Serialize};

use super::edges::EdgeWriter;
use super::error::HolderError;
use super::groups::{get_group_bytes, list_groups};
use super::progress::record_progress;
use super::source_file::{SourceReader, append_subset};

/// The groups of one pull: at most 1 MiB.
const GROUPS_PER_PULL: usize = 64;
/// The limit of the groups of a segment for which holders send only wrong bytes. Each costs two pulls.
const MAX_WRONG_GROUP_COUNT: usize = 256;

/// Returns one of the holders that answers a pull of a block, and its unverified payload.
pub type FetchBlock<'a> = dyn FnMut(&[NodeId], &BlockRequest) -> Option<(NodeId, Vec<u8>)> + 'a;

/// What a bound segment lacks, and what it has outside its published file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Fragment {
    /// The groups that are not served.
    pub absent_groups: RangeSet,
    /// The edges. Their bytes are concatenated in `copied_bytes`, or are in the binding's edge file.
    pub copied_groups: RangeSet,
    /// The offsets of `copied_bytes`. If that is empty, the segment's positions in the edge file.
    copied_offsets: RangeSet,
    copied_bytes: Vec<u8>,
}

/// Why a part cannot become a fragment.
pub(super) enum FragmentError {
    Differs,
    /// No holder has served an edge, or a hash that the proof of the part needs.
    Unverifiable,
    Storage(HolderError),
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
    /// Compares the bytes with the sealed segment, and copies its edges. Returns the fragment and the
    /// rows of its stored tree.
    pub(super) fn verify(
        &self,
        fetch_block: &mut FetchBlock,
        edge_writer: &mut EdgeWriter,
    ) -> Result<(Fragment, Vec<Row>), FragmentError> {
        let (extent, own_groups) = (&self.segment.extent, self.groups.indexes());
        let edges = self.groups.iter().map(|(node, hash)| (node.index, hash));
        let edges = BTreeMap::from_iter(edges.filter(|&(group, _)| !self.has_whole_group(group)));
        let mut fragment = Fragment {
            absent_groups: list_groups(extent).subtract(own_groups),
            copied_groups: edges.keys().map(|&group| group..group + 1).collect(),
            ..Fragment::default()
        };
        let windows = fragment.copied_groups.iter().map(get_group_bytes);
        let edge_bytes = windows.map(|window| extent.count_bytes(window)).sum();
        let positions = edge_writer.allocate_segment(extent, edge_bytes);
        let positions = positions.map_err(FragmentError::Storage)?;
        fragment.copied_offsets = positions.iter().cloned().collect();

        let mut sealed_hashes = BTreeMap::new();
        let copy_edge = |group, block: Option<&PulledBlock>| {
            let block = block.ok_or(FragmentError::Unverifiable)?;
            if block.hash_group(self.extent, group) != edges[&group] {
                return Err(FragmentError::Differs);
            }
            let (offsets, bytes) = block.select_bytes(extent, group);
            let Some(positions) = &positions else {
                offsets
                    .iter()
                    .for_each(|run| fragment.copied_offsets.push(run));
                fragment.copied_bytes.extend_from_slice(&bytes);
                return Ok(());
            };
            let position = positions.start + extent.count_bytes_before(group * GROUP_BYTES);
            edge_writer
                .write_bytes(&bytes, position)
                .map_err(FragmentError::Storage)
        };
        self.pull_groups(
            &fragment.copied_groups,
            fetch_block,
            &mut sealed_hashes,
            copy_edge,
        )?;
        for groups in [
            fragment.absent_groups.clone(),
            own_groups.subtract(&fragment.copied_groups),
        ] {
            self.pull_groups(&groups, fetch_block, &mut sealed_hashes, |_, _| Ok(()))?;
            match self.compute_tree(&sealed_hashes) {
                Some((rows, root)) if root == self.segment.root => return Ok((fragment, rows)),
                Some(_) => return Err(FragmentError::Differs),
                None => {}
            }
        }
        Err(FragmentError::Unverifiable)
    }

    /// Passes each of `groups` to `handle_group`, with its block if a holder serves it. Adds the hashes
    /// of the proofs to `sealed_hashes`.
    fn pull_groups(
        &self,
        groups: &RangeSet,
        fetch_block: &mut FetchBlock,
        sealed_hashes: &mut BTreeMap<Node, Hash>,
        mut handle_group: impl FnMut(u64, Option<&PulledBlock>) -> Result<(), FragmentError>,
    ) -> Result<(), FragmentError> {
        let groups = Vec::from_iter(groups.iter().flatten());
        let mut pulls: Vec<_> = groups.chunks(GROUPS_PER_PULL).rev().collect();
        let mut wrong_group_count = 0;
        while let Some(groups) = pulls.pop() {
            let leaves = groups.iter().flat_map(|&group| self.select_leaves(group));
            let mut has_payload = false;
            let block = pull_block(self.segment, leaves.collect(), &mut |holders, request| {
                fetch_block(holders, request)
                    .inspect(|(_, payload)| has_payload |= !payload.is_empty())
            });
            // Holders with fragments or damage may serve the groups only together. One that serves
            // any of them sends a payload.
            if block.is_none() && has_payload {
                if groups.len() > 1 {
                    let (first, second) = groups.split_at(groups.len() / 2);
                    pulls.extend([second, first]);
                    continue;
                }
                wrong_group_count += 1;
                if wrong_group_count > MAX_WRONG_GROUP_COUNT {
                    return Err(FragmentError::Unverifiable);
                }
            }
            let hashes = block.iter().flat_map(|block| block.hashes.iter());
            sealed_hashes.extend(hashes.filter(|(node, _)| node.level >= GROUP_LEVEL));
            for &index in groups {
                if block.is_some() {
                    // The proof has no hash for a group that is the whole segment.
                    let node = Node {
                        level: GROUP_LEVEL,
                        index,
                    };
                    sealed_hashes.entry(node).or_insert(self.segment.root);
                }
                handle_group(index, block.as_ref())?;
            }
        }
        Ok(())
    }

    /// Returns the stored rows and the root that the part's whole groups yield together with
    /// `sealed_hashes`, unless they need another hash. Unknown hashes are zeros.
    fn compute_tree(&self, sealed_hashes: &BTreeMap<Node, Hash>) -> Option<(Vec<Row>, Hash)> {
        let own_hashes = self.groups.iter();
        let own_hashes =
            BTreeMap::from_iter(own_hashes.filter(|(node, _)| self.has_whole_group(node.index)));
        let mut unknown = list_groups(&self.segment.extent);
        let zeros = vec![Hash::default(); unknown.count() as usize];
        let mut row = Row::new(GROUP_LEVEL, unknown.clone(), zeros);
        let (mut rows, mut own_indexes) = (Vec::new(), self.groups.indexes().clone());
        loop {
            let required = std::mem::take(&mut unknown);
            let hashes = row.iter().map(|(node, computed_hash)| {
                if !required.contains(node.index) {
                    return computed_hash;
                }
                let hash = own_hashes.get(&node).or(sealed_hashes.get(&node));
                if hash.is_none() {
                    unknown.push(node.index..node.index + 1);
                }
                hash.copied().unwrap_or_default()
            });
            let level = row.level();
            row = Row::new(level, row.indexes().clone(), hashes.collect());
            if level >= Tree::new(&self.segment.extent).get_root().level {
                return Some((rows, row.hashes()[0]));
            }
            rows.push(row.clone());
            row = row.fold_to(level + 1);
            (unknown, own_indexes) = (get_parents(&unknown), get_parents(&own_indexes));
            // A sealed hash in place of an ancestor of the part would prove nothing about the part.
            if !unknown.intersect(&own_indexes).is_empty() {
                return None;
            }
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
        if self.groups.indexes().contains(group) && !self.has_whole_group(group) {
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
) -> Option<PulledBlock> {
    let request = BlockRequest {
        segment: segment.id,
        leaves,
        anchors: Anchors::root(),
    };
    let tree = Tree::new(&segment.extent);
    let block = Block::new(tree, &request.leaves, &request.anchors, &request.leaves);
    let block = block.expect("the leaves are few and belong to the segment");
    let mut holders = segment.holders.clone();
    while !holders.is_empty() {
        let (holder, payload) = fetch_block(&holders, &request)?;
        record_progress();
        if let Ok(verified) = block.verify(&segment.root, &payload, |_| None) {
            return Some(PulledBlock {
                offsets: block.offsets().clone(),
                data: verified.data.to_vec(),
                hashes: verified.hashes,
            });
        }
        holders.retain(|&other| other != holder);
    }
    None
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

    /// Returns the position of the segment in the binding's edge file, if its edges are there.
    pub(super) fn get_edge_file_position(&self) -> Option<u64> {
        let positions = self.copied_offsets.bounds()?;
        self.copied_bytes.is_empty().then_some(positions.start)
    }

    /// Appends the bytes at `offsets` to `output`, from the copies and from the published file.
    pub(super) fn read_bytes(
        &self,
        reader: &mut SourceReader,
        mut edge_reader: Option<&mut SourceReader>,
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
            if let Some(edge_reader) = &mut edge_reader {
                edge_reader.read_bytes(&copied, output)?;
                continue;
            }
            append_subset(
                self.copied_offsets.ranges(),
                &self.copied_bytes,
                copied.ranges(),
                output,
            );
        }
        reader.read_bytes(&offsets.clip(start..bounds.end.max(start)), output)
    }
}
