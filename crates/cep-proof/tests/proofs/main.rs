//! Compares trees and proofs with the reference tree, on seeded random segments.

mod reference;

use cep_layout::{GROUP_BYTES, RangeSet};
use cep_proof::{
    Anchors, Block, BlockHashes, GROUP_LEVEL, Node, ProofError, Row, Tree, compute_root, get_leaves,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reference::{ReferenceHolder, Segment, choose_subset, get_bytes};

fn for_each_segment(mut check: impl FnMut(&mut StdRng, &Segment, Tree, RangeSet)) {
    for seed in 0..300 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let segment = Segment::generate(&mut random);
        let leaves = get_leaves(&segment.offsets);
        check(&mut random, &segment, Tree::new(&segment.extent), leaves);
    }
}

fn encode_block(segment: &Segment, block: &Block) -> Vec<u8> {
    let mut payload = Vec::new();
    let Ok(()) = block.encode(&mut ReferenceHolder::new(segment, segment), &mut payload);
    payload
}

#[test]
fn publication_in_windows_yields_the_reference_hashes() {
    for_each_segment(|_, segment, tree, _| {
        let (mut indexes, mut hashes) = (RangeSet::new(), Vec::new());
        let bounds = segment.extent.bounds();
        let window_bytes = 2 * GROUP_BYTES;
        for window in bounds.start / window_bytes..bounds.end.div_ceil(window_bytes) {
            let offsets = segment
                .offsets
                .clip(window * window_bytes..(window + 1) * window_bytes);
            let row = Row::from_bytes(&offsets, &get_bytes(&offsets)).fold_to(GROUP_LEVEL);
            assert_eq!(row.level(), GROUP_LEVEL);
            indexes = indexes.union(row.indexes());
            hashes.extend_from_slice(row.hashes());
        }
        let groups = Row::new(GROUP_LEVEL, indexes, hashes);
        for (node, hash) in groups.iter() {
            assert_eq!(Some(hash), segment.get_hash(node));
        }
        let top = groups.fold_to(tree.get_root().level);
        assert_eq!(top.hashes(), [segment.get_root()]);
    });
}

#[test]
fn root_of_a_cut_reads_only_the_groups_at_the_cuts() {
    for_each_segment(|random, part, _, _| {
        let bounds = part.extent.bounds();
        let start = part
            .offsets
            .find_next(random.random_range(bounds.clone()))
            .unwrap();
        let cut = Segment::new(
            part.offsets
                .clip(start..random.random_range(start..bounds.end) + 1),
        );
        let mut holder = ReferenceHolder::new(part, &cut);
        assert_eq!(
            compute_root(&Tree::new(&cut.extent), &mut holder),
            Ok(cut.get_root())
        );
        assert!(holder.read_byte_count <= 2 * GROUP_BYTES);
    });
}

#[test]
fn any_subset_verifies_with_only_hashes_that_the_receiver_knows() {
    for_each_segment(|random, segment, tree, leaves| {
        let verified = choose_subset(random, &leaves);
        let requested = choose_subset(random, &leaves.subtract(&verified));
        let served = choose_subset(random, &requested);
        let anchors = Anchors::select(&requested, &verified);
        let block = Block::new(tree, &requested, &anchors, &served).unwrap();
        let payload = encode_block(segment, &block);
        let is_known = |node: Node| verified.overlaps(&node.get_parent().get_leaves());
        let get_hash = |node| segment.get_hash(node).filter(|_| is_known(node));
        let result = block
            .verify(&segment.get_root(), &payload, get_hash)
            .unwrap();
        assert_eq!(result.data, get_bytes(block.offsets()));

        let siblings = tree.list_siblings(&served);
        let unknown_count = siblings.iter().filter(|&&node| !is_known(node)).count();
        assert_eq!(payload.len() - result.data.len(), unknown_count * 32);
        for node in siblings {
            assert_eq!(result.hashes.get_hash(node), segment.get_hash(node));
        }
        let decoded = BlockHashes::decode(&tree, &served, result.hashes.as_bytes());
        assert_eq!(decoded, Some((result.hashes.clone(), &[][..])));
    });
}

#[test]
fn strided_block_of_several_windows_verifies_and_reads_each_byte_once() {
    let segment = Segment::new((0..1 << 20).into());
    let (tree, root) = (Tree::new(&segment.extent), segment.get_root());
    for (length, stride) in [
        (1, 2),
        (3, 11),
        (23, 56),
        (5, 700),
        (900, 1100),
        (1500, 1501),
    ] {
        let starts = (7..4096 - length).step_by(stride);
        let served: RangeSet = starts.map(|start| start..start + length).collect();
        let block = Block::new(tree, &served, &Anchors::root(), &served).unwrap();
        let (mut holder, mut payload) = (ReferenceHolder::new(&segment, &segment), Vec::new());

        let Ok(()) = block.encode(&mut holder, &mut payload);

        let verified = block.verify(&root, &payload, |_| None).unwrap();
        assert_eq!(verified.data, get_bytes(block.offsets()));
        let groups = served
            .iter()
            .map(|run| run.start / 64..run.end.div_ceil(64));
        let group_count = RangeSet::from_iter(groups).count();
        assert_eq!(holder.read_byte_count, group_count * GROUP_BYTES);
    }
}

#[test]
fn remainder_of_a_segment_needs_no_proof_bytes() {
    for_each_segment(|random, _, tree, leaves| {
        let verified = choose_subset(random, &leaves);
        let remainder = leaves.subtract(&verified);
        let anchors = Anchors::select(&remainder, &verified);
        let block = Block::new(tree, &remainder, &anchors, &remainder).unwrap();
        assert_eq!(block.count_payload_bytes() as u64, block.offsets().count());
    });
}

#[test]
fn tampered_payload_is_rejected() {
    for_each_segment(|random, segment, tree, leaves| {
        let served = choose_subset(random, &leaves);
        let block = Block::new(tree, &served, &Anchors::root(), &served).unwrap();
        let payload = encode_block(segment, &block);
        let verify = |payload: &[u8]| block.verify(&segment.get_root(), payload, |_| None).err();
        let extended = [&payload[..], &[0; 32]].concat();
        assert!(matches!(
            verify(&extended),
            Some(ProofError::PayloadLength { .. })
        ));
        let Some(last) = payload.len().checked_sub(1) else {
            return;
        };
        assert!(matches!(
            verify(&payload[..last]),
            Some(ProofError::PayloadLength { .. })
        ));
        for position in [0, random.random_range(0..=last), last] {
            let mut tampered = payload.clone();
            tampered[position] ^= 1 << random.random_range(0..8);
            assert_eq!(verify(&tampered), Some(ProofError::RootMismatch));
        }
    });
}

#[test]
fn valid_payload_of_another_position_is_rejected() {
    let segment = Segment::new((0..4096).into());
    let tree = Tree::new(&segment.extent);
    let (sent, requested) = (RangeSet::from(2..4), RangeSet::from(4..6));
    let payload = encode_block(
        &segment,
        &Block::new(tree, &sent, &Anchors::root(), &sent).unwrap(),
    );
    let block = Block::new(tree, &requested, &Anchors::root(), &requested).unwrap();
    let result = block.verify(&segment.get_root(), &payload, |_| None);
    assert_eq!(result.err(), Some(ProofError::RootMismatch));
}

#[test]
fn malformed_blocks_are_refused() {
    let segment = Segment::new([0..100, 1024..2048].into_iter().collect());
    let get_error = |requested: std::ops::Range<u64>, served: std::ops::Range<u64>| {
        let tree = Tree::new(&segment.extent);
        Block::new(tree, &requested.into(), &Anchors::root(), &served.into()).err()
    };
    assert_eq!(get_error(4..6, 4..7), Some(ProofError::LeavesNotRequested));
    assert_eq!(
        get_error(0..5, 0..5),
        Some(ProofError::LeavesOutsideSegment)
    );
    let far_leaves = u64::MAX - 1..u64::MAX;
    assert_eq!(
        get_error(far_leaves.clone(), far_leaves),
        Some(ProofError::LeavesOutsideSegment)
    );
    let leaf_count = u64::MAX;
    assert_eq!(
        get_error(0..u64::MAX, 0..u64::MAX),
        Some(ProofError::TooManyLeaves { leaf_count })
    );
}

#[test]
fn fuzzed_anchors_are_refused_or_yield_a_sound_proof() {
    let mut accepted_count = 0;
    for_each_segment(|random, segment, tree, leaves| {
        let served = choose_subset(random, &leaves);
        let mut requested = served.clone();
        if random.random_bool(0.2) {
            requested.insert(u64::MAX - 1..u64::MAX);
        }
        for _ in 0..10 {
            let mut bytes = vec![random.random_range(1..4)];
            let max_level = [12, 60, 255][random.random_range(0..3)];
            bytes.extend((0..3).map(|_| random.random_range(0..=max_level)));
            let anchors: Anchors = postcard::from_bytes(&bytes).unwrap();
            if let Ok(block) = Block::new(tree, &requested, &anchors, &served) {
                let payload = encode_block(segment, &block);
                let result =
                    block.verify(&segment.get_root(), &payload, |node| segment.get_hash(node));
                assert_eq!(result.unwrap().data, get_bytes(block.offsets()));
                accepted_count += 1;
            }
        }
    });
    assert!(accepted_count > 100, "{accepted_count}");
}

#[test]
fn stored_block_loses_exactly_the_damaged_group() {
    for_each_segment(|random, segment, tree, leaves| {
        let served = choose_subset(random, &leaves);
        if served.is_empty() {
            return;
        }
        let block = Block::new(tree, &served, &Anchors::root(), &served).unwrap();
        let (root, payload) = (segment.get_root(), encode_block(segment, &block));
        let verified = block.verify(&root, &payload, |_| None).unwrap();
        let find_intact = |root, data| {
            verified
                .hashes
                .find_intact_leaves(&tree, root, block.offsets(), data)
                .unwrap_or_default()
        };
        assert_eq!(find_intact(&root, verified.data), served);
        assert_eq!(find_intact(&[0; 32], verified.data), RangeSet::new());

        let mut damaged = verified.data.to_vec();
        let position = random.random_range(0..damaged.len());
        damaged[position] ^= 1;
        let offset = block.offsets().iter().flatten().nth(position).unwrap();
        let group = Node::covering(offset / 256, GROUP_LEVEL).get_leaves();
        assert_eq!(find_intact(&root, &damaged), served.subtract(&group.into()));
    });
}
