//! Verified blocks in memory, and the responses that can be built from them.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cep_layout::{Hash, RangeSet, SegmentRecord, intersect_ranges};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Anchors, Block, BlockHashes, Node, ProofError, Tree, TreeSource};

/// Some leaves of one segment, with the hashes that prove any subset of them.
pub struct CachedBlock {
    pub leaves: RangeSet,
    offsets: RangeSet,
    data: Bytes,
    hashes: BlockHashes,
}

impl CachedBlock {
    /// Verifies `payload`, the response to a request for `leaves` without anchors.
    pub fn verify(
        segment: &SegmentRecord,
        leaves: &RangeSet,
        payload: &[u8],
    ) -> Result<Arc<Self>, ProofError> {
        Self::verify_into(segment, leaves, payload, Bytes::copy_from_slice)
    }

    /// Like [`Self::verify`], and keeps the data where `copy_data` puts it.
    pub fn verify_into(
        segment: &SegmentRecord,
        leaves: &RangeSet,
        payload: &[u8],
        copy_data: impl FnOnce(&[u8]) -> Bytes,
    ) -> Result<Arc<Self>, ProofError> {
        let shape = Block::new(Tree::new(&segment.extent), leaves, &Anchors::root(), leaves)?;
        let verified = shape.verify(&segment.root, payload, |_| None)?;
        Ok(Arc::new(Self {
            leaves: leaves.clone(),
            offsets: shape.offsets().clone(),
            data: copy_data(verified.data),
            hashes: verified.hashes,
        }))
    }

    /// Returns the start of the block's record on disk, which its payload follows.
    pub fn encode_header(&self) -> Vec<u8> {
        let leaves = cep_messages::encode(&self.leaves);
        [&(leaves.len() as u32).to_le_bytes(), leaves.as_slice()].concat()
    }

    /// Decodes and verifies a record, and keeps the data where `copy_data` puts it.
    pub fn decode(
        segment: &SegmentRecord,
        record: &[u8],
        copy_data: impl FnOnce(&[u8]) -> Bytes,
    ) -> Option<Arc<Self>> {
        let (length, rest) = record.split_first_chunk()?;
        let (leaves, payload) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let leaves = cep_messages::decode(leaves).ok()?;
        Self::verify_into(segment, &leaves, payload, copy_data).ok()
    }

    /// Calls `visit` with the file offset and the bytes of each run of `offsets` that this block has.
    pub fn visit_runs<'a>(&'a self, offsets: &RangeSet, mut visit: impl FnMut(u64, &'a [u8])) {
        let (mut data, mut runs) = (&self.data[..], offsets.ranges());
        for stored in &self.offsets {
            while let [run, later @ ..] = runs
                && run.start < stored.end
            {
                if stored.start < run.end {
                    let common = intersect_ranges(run, &stored);
                    let length = (common.end - common.start) as usize;
                    visit(
                        common.start,
                        &data[(common.start - stored.start) as usize..][..length],
                    );
                }
                if run.end > stored.end {
                    break;
                }
                runs = later;
            }
            data = &data[(stored.end - stored.start) as usize..];
        }
    }

    /// Returns the block's bytes, with which its payload starts.
    pub fn data(&self) -> &[u8] {
        &self.data
    }

    pub fn hashes(&self) -> &BlockHashes {
        &self.hashes
    }

    pub fn count_data_bytes(&self) -> u64 {
        self.data.len() as u64
    }

    /// Returns an estimate of the block's memory.
    pub fn count_bytes(&self) -> u64 {
        let hash_bytes = self.hashes.as_bytes().len();
        (self.data.len() + hash_bytes + hash_bytes / 2 + 32 * self.offsets.ranges().len()) as u64
    }
}

/// Returns the outcome and the payload for those leaves of `request` that `blocks` have.
pub fn encode_block(
    segment: &SegmentRecord,
    request: &BlockRequest,
    blocks: &[Arc<CachedBlock>],
) -> (BlockOutcome, Vec<u8>) {
    let mut source = BlockList::new(blocks);
    let served = request.leaves.intersect(&source.held_leaves);
    let (tree, mut payload) = (Tree::new(&segment.extent), Vec::new());
    let reason = Absence::NotHeld;
    let Ok(shape) = Block::new(tree, &request.leaves, &request.anchors, &served) else {
        return (BlockOutcome::absent(reason), payload);
    };
    let Ok(()) = shape.encode(&mut source, &mut payload);
    if served == request.leaves {
        return (BlockOutcome::Complete, payload);
    }
    (BlockOutcome::Partial { served, reason }, payload)
}

/// Some blocks of one segment, as a source of bytes and hashes.
pub struct BlockList<'a> {
    blocks: &'a [Arc<CachedBlock>],
    pub held_leaves: RangeSet,
    /// Where the next hash of a proof is likely to be in each block.
    hash_positions: Vec<usize>,
}

impl<'a> BlockList<'a> {
    pub fn new(blocks: &'a [Arc<CachedBlock>]) -> Self {
        let held_leaves = blocks.iter().flat_map(|block| &block.leaves).collect();
        Self {
            blocks,
            held_leaves,
            hash_positions: vec![0; blocks.len()],
        }
    }
}

impl TreeSource for BlockList<'_> {
    type Error = Infallible;

    fn get_stored_hash(&mut self, node: Node) -> Result<Option<Hash>, Infallible> {
        // A block has only the hashes of the children of its ancestors.
        let parent = node.get_parent().get_leaves();
        let is_near = |block: &CachedBlock| {
            (block.leaves.bounds())
                .is_some_and(|bounds| bounds.start < parent.end && parent.start < bounds.end)
        };
        let blocks = self.blocks.iter().zip(&mut self.hash_positions);
        let mut blocks = blocks.filter(|(block, _)| is_near(block));
        Ok(blocks.find_map(|(block, position)| block.hashes.find_hash(node, position)))
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> Result<(), Infallible> {
        // The runs of one block are in order, so `output` need not be zeroed first.
        if let [block] = self.blocks
            && offsets.subtract(&block.offsets).is_empty()
        {
            block.visit_runs(offsets, |_, bytes| output.extend_from_slice(bytes));
            return Ok(());
        }
        let (runs, bounds) = (offsets.ranges(), offsets.bounds().unwrap_or_default());
        let mut end = output.len();
        let positions = Vec::from_iter(runs.iter().map(|run| {
            let position = end;
            end += (run.end - run.start) as usize;
            position
        }));
        output.resize(end, 0);
        for block in self
            .blocks
            .iter()
            .filter(|block| block.offsets.overlaps(&bounds))
        {
            let (mut data, mut first) = (&block.data[..], None);
            for stored in block
                .offsets
                .iter()
                .take_while(|stored| stored.start < bounds.end)
            {
                let is_before = |run: &Range<u64>| run.end <= stored.start;
                let first = first.get_or_insert_with(|| runs.partition_point(is_before));
                *first += runs[*first..]
                    .iter()
                    .take_while(|run| is_before(run))
                    .count();
                let later = runs[*first..].iter().zip(&positions[*first..]);
                for (run, position) in later.take_while(|(run, _)| run.start < stored.end) {
                    let common = intersect_ranges(run, &stored);
                    let length = (common.end - common.start) as usize;
                    output[position + (common.start - run.start) as usize..][..length]
                        .copy_from_slice(&data[(common.start - stored.start) as usize..][..length]);
                }
                data = &data[(stored.end - stored.start) as usize..];
            }
        }
        Ok(())
    }

    fn retain_held_leaves(&self, leaves: RangeSet) -> RangeSet {
        leaves.intersect(&self.held_leaves)
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::{Extent, Pattern};
    use cep_proof::{Row, get_leaves};
    use rand::rngs::SmallRng;
    use rand::{Rng, RngCore, SeedableRng};

    use super::*;

    /// A whole file without stored hashes.
    struct FileSource<'a>(&'a [u8]);

    impl TreeSource for FileSource<'_> {
        type Error = Infallible;

        fn get_stored_hash(&mut self, _: Node) -> Result<Option<Hash>, Infallible> {
            Ok(None)
        }

        fn read_bytes(&mut self, runs: &RangeSet, output: &mut Vec<u8>) -> Result<(), Infallible> {
            let slices = runs
                .iter()
                .map(|run| &self.0[run.start as usize..run.end as usize]);
            output.extend(slices.flatten());
            Ok(())
        }
    }

    fn encode_from_file(file: &[u8], extent: &Extent, leaves: &RangeSet) -> Vec<u8> {
        let shape = Block::new(Tree::new(extent), leaves, &Anchors::root(), leaves).unwrap();
        let mut payload = Vec::new();
        let Ok(()) = shape.encode(&mut FileSource(file), &mut payload);
        payload
    }

    #[test]
    fn any_blocks_yield_the_same_payload_as_the_holder() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut file = vec![0; 200_000];
        random.fill_bytes(&mut file);
        let strided = Pattern::new(77, 700, [(1500, 130)]).unwrap();
        for extent in [
            Extent::from(5..199_001),
            Extent::from_patterns([strided]).unwrap(),
        ] {
            let tree = Tree::new(&extent);
            let offsets: RangeSet = extent.iter_runs(extent.bounds()).collect();
            let mut data = Vec::new();
            let Ok(()) = FileSource(&file).read_bytes(&offsets, &mut data);
            let root = Row::from_bytes(&offsets, &data).fold_to(tree.get_root().level);
            let segment = SegmentRecord {
                id: 0,
                file: 0,
                extent: extent.clone(),
                root: root.hashes()[0],
                first_cell: 0,
                holders: Vec::new(),
            };
            let mut draw_leaves = || {
                let starts = [(); 6].map(|()| random.random_range(0..780));
                let runs = starts.map(|start| start..start + random.random_range(1..90));
                RangeSet::from_iter(runs).intersect(&get_leaves(&offsets))
            };
            for _ in 0..30 {
                let blocks = [(); 3].map(|()| {
                    let leaves = draw_leaves();
                    let payload = encode_from_file(&file, &extent, &leaves);
                    let block = CachedBlock::verify(&segment, &leaves, &payload).unwrap();
                    let record = [block.encode_header(), payload].concat();
                    CachedBlock::decode(&segment, &record, Bytes::copy_from_slice).unwrap()
                });
                let request = BlockRequest {
                    segment: 0,
                    leaves: draw_leaves(),
                    anchors: Anchors::root(),
                };
                let (outcome, payload) = encode_block(&segment, &request, &blocks);
                let held: RangeSet = blocks.iter().flat_map(|block| &block.leaves).collect();
                let served = outcome.get_served(&request);
                assert_eq!(*served, request.leaves.intersect(&held));
                assert_eq!(payload, encode_from_file(&file, &extent, served));
            }
        }
    }
}
