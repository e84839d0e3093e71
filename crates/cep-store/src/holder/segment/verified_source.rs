//! The bytes of a file that may not be the published one, verified before any of them is sent.
//!
//! Whoever can write to a published directory can make a path lead to a file that only the node may
//! read, so a receiver's check would be too late.

use std::io;

use cep_layout::{Hash, RangeSet};
use cep_proof::{Anchors, Block, Node, Tree, TreeSource};

use crate::holder::binding::BoundSegment;
use crate::holder::groups::{get_covering_groups, get_group_bytes};
use crate::holder::source_file::append_subset;
use crate::io_error::describe_invalid_data;

/// Some whole groups of a source, which are read only once, since the file may change.
pub(super) struct VerifiedSource<S> {
    source: S,
    offsets: RangeSet,
    data: Vec<u8>,
}

impl<S: TreeSource<Error = io::Error>> VerifiedSource<S> {
    /// Reads the groups of `leaves`, and fails unless they have the content of `segment`.
    pub(super) fn load(
        mut source: S,
        segment: &BoundSegment,
        leaves: &RangeSet,
    ) -> io::Result<Self> {
        let groups: RangeSet = leaves.iter().map(get_covering_groups).collect();
        let windows = groups.iter().map(get_group_bytes);
        let offsets = windows
            .flat_map(|window| segment.extent.expand(window))
            .collect();
        let mut data = Vec::new();
        source.read_bytes(&offsets, &mut data)?;
        let mut loaded = Self {
            source,
            offsets,
            data,
        };

        let (anchors, mut payload) = (Anchors::root(), Vec::new());
        let block = Block::new(Tree::new(&segment.extent), leaves, &anchors, leaves);
        let block = block.map_err(describe_invalid_data)?;
        block.encode(&mut loaded, &mut payload)?;
        block
            .verify(&segment.root, &payload, |_| None)
            .map_err(describe_invalid_data)?;
        Ok(loaded)
    }
}

impl<S: TreeSource<Error = io::Error>> TreeSource for VerifiedSource<S> {
    type Error = io::Error;

    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        self.source.get_stored_hash(node)
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        append_subset(self.offsets.ranges(), &self.data, offsets.ranges(), output);
        Ok(())
    }
}
