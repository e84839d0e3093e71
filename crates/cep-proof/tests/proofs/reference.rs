//! The test oracle: a recursive tree on the stable BLAKE3 API, over an explicit list of offsets.

use std::convert::Infallible;

use cep_layout::{Extent, Hash, RangeSet};
use cep_proof::{GROUP_LEVEL, LEAF_KEY, MAX_LEVEL, Node, PARENT_KEY, TreeSource};
use rand::Rng;
use rand::rngs::StdRng;

/// The content of the test file at `offset`.
fn get_byte(offset: u64) -> u8 {
    (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

pub fn get_bytes(offsets: &RangeSet) -> Vec<u8> {
    offsets.iter().flatten().map(get_byte).collect()
}

pub struct Segment {
    pub offsets: RangeSet,
    pub extent: Extent,
}

impl Segment {
    pub fn new(offsets: RangeSet) -> Self {
        let extent = Extent::from(&offsets);
        Self { offsets, extent }
    }

    /// Generates a dense, strided or irregular segment at an unaligned offset.
    pub fn generate(random: &mut StdRng) -> Self {
        let start = random.random_range(0..1 << 20) << random.random_range(0..20);
        let max_length = 1 << random.random_range(0..13);
        let length = random.random_range(1..=max_length);
        let stride = length + random.random_range(1..=max_length * 8);
        let runs = (0..random.random_range(1..40)).map(|index| start + index * stride);
        Self::new(match random.random_range(0..3) {
            0 => (start..start + length * 40).into(),
            1 => runs.map(|offset| offset..offset + length).collect(),
            _ => runs
                .map(|offset| offset..offset + random.random_range(1..=stride))
                .collect(),
        })
    }

    pub fn get_hash(&self, node: Node) -> Option<Hash> {
        let offsets = self.offsets.clip(node.get_bytes());
        if offsets.is_empty() {
            return None;
        }
        if node.level == 0 {
            return Some(blake3::keyed_hash(&LEAF_KEY, &get_bytes(&offsets)).into());
        }
        match node.get_children().map(|child| self.get_hash(child)) {
            [Some(left), Some(right)] => {
                Some(blake3::keyed_hash(&PARENT_KEY, &[left, right].concat()).into())
            }
            [left, right] => left.or(right),
        }
    }

    pub fn get_root(&self) -> Hash {
        self.get_hash(Node::covering(0, MAX_LEVEL)).unwrap()
    }
}

/// Serves `segment` from the hashes that were stored for the larger `part`.
pub struct ReferenceHolder<'a> {
    pub part: &'a Segment,
    pub segment: &'a Segment,
    pub read_byte_count: u64,
}

impl<'a> ReferenceHolder<'a> {
    pub fn new(part: &'a Segment, segment: &'a Segment) -> Self {
        Self {
            part,
            segment,
            read_byte_count: 0,
        }
    }
}

impl TreeSource for ReferenceHolder<'_> {
    type Error = Infallible;

    fn get_stored_hash(&mut self, node: Node) -> Result<Option<Hash>, Infallible> {
        let get_offsets = |segment: &Segment| segment.offsets.clip(node.get_bytes());
        let is_stored =
            node.level >= GROUP_LEVEL && get_offsets(self.part) == get_offsets(self.segment);
        Ok(is_stored.then(|| self.part.get_hash(node)).flatten())
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> Result<(), Infallible> {
        assert_eq!(offsets.subtract(&self.segment.offsets), RangeSet::new());
        self.read_byte_count += offsets.count();
        output.extend(get_bytes(offsets));
        Ok(())
    }
}

/// Returns a random subset of `set`, which may be empty.
pub fn choose_subset(random: &mut StdRng, set: &RangeSet) -> RangeSet {
    let switch_probability = 0.5f64.powi(random.random_range(1..8));
    let mut is_chosen: bool = random.random();
    let members = set.iter().flatten().filter(|_| {
        is_chosen ^= random.random_bool(switch_probability);
        is_chosen
    });
    members.map(|member| member..member + 1).collect()
}
