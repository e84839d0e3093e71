//! Receiving and relaying.

use cep_layout::{GROUP_BYTES, RangeSet, VersionId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Anchors, ProofError};
use cep_store::BlockSource;
use cep_store::worker::{OutputForm, StoreError, WorkerStore, WriteError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

fn generate_offsets(random: &mut StdRng, end: u64) -> RangeSet {
    let max_length = 1 << random.random_range(3..15);
    let length = random.random_range(1..=max_length);
    let stride = length + random.random_range(1..=max_length * 2);
    stride_offsets(random.random_range(1..3000), length, stride, end)
}

#[test]
fn workers_with_different_selections_relay_whatever_they_hold() {
    let mut relayed_bytes = 0;
    for seed in 0..60 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let tile = generate_offsets(&mut random, 70_001);
        let segments = vec![
            RangeSet::from(0..70_001).subtract(&tile),
            tile,
            (70_001..150_000).into(),
        ];
        let version = Version::generate(seed, &[("a", segments)]);
        let selections: Vec<_> = (0..4)
            .map(|_| generate_offsets(&mut random, 150_000))
            .collect();
        let stores: Vec<_> = selections
            .iter()
            .map(|offsets| WorkerStore::in_memory(version.select(Some(offsets))).unwrap())
            .collect();
        for _ in 0..80 {
            let (store, segment) = (
                &stores[random.random_range(0..4)],
                random.random_range(0..3),
            );
            let start = random.random_range(0..600);
            let window = start..start + random.random_range(1..200);
            let leaves = get_missing_leaves(store, segment).clip(window);
            let Some(relay) = stores.get(random.random_range(0..6)) else {
                pull_block(store, &version, segment, leaves).unwrap();
                continue;
            };
            let expected = get_held_leaves(relay, segment, &leaves);
            relayed_bytes += pull_block(store, relay, segment, leaves.clone()).unwrap();
            assert_eq!(get_held_leaves(store, segment, &leaves), expected);
        }
        for (store, offsets) in stores.iter().zip(&selections) {
            let held_bytes = store.get_held_bytes();
            assert_eq!(held_bytes + pull_missing(store, &version), offsets.count());
            assert_eq!(
                store.share_bytes().unwrap().as_ref(),
                gather_bytes(version.get_content(0), offsets)
            );
        }
    }
    assert!(relayed_bytes > 500_000, "{relayed_bytes}");
}

#[test]
fn concurrent_writers_complete_one_output() {
    let version = Version::generate_file(1);
    let offsets = stride_offsets(5, 700, 1500, 200_000);
    let output = Output::new(OutputForm::Packed);
    let store = output.open(&version.select(Some(&offsets)));
    std::thread::scope(|scope| {
        for thread in 0..4 {
            let (store, version) = (&store, &version);
            scope.spawn(move || {
                for (start, segment) in (thread * 7..800).step_by(28).flat_map(|s| [(s, 0), (s, 1)])
                {
                    let leaves = store
                        .layout()
                        .get_selected_leaves(segment, start..start + 7);
                    pull_block(store, version, segment, leaves).unwrap();
                }
            });
        }
    });
    store.finish().unwrap();
    assert_eq!(
        output.read(),
        gather_bytes(version.get_content(0), &offsets)
    );
}

#[test]
fn repeated_block_counts_once() {
    let version = Version::generate_file(1);
    let store = WorkerStore::in_memory(version.select(None)).unwrap();
    pull_block(&store, &version, 0, (0..10).into()).unwrap();
    pull_block(&store, &version, 0, (5..20).into()).unwrap();
    assert_eq!(store.get_held_bytes(), 20 * 256);
    assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
}

#[test]
fn block_of_other_content_is_not_stored() {
    let store = WorkerStore::in_memory(Version::generate_file(1).select(None)).unwrap();
    let result = pull_block(&store, &Version::generate_file(2), 0, (0..10).into());
    assert!(matches!(
        result,
        Err(WriteError::Proof(ProofError::RootMismatch))
    ));
    assert_eq!(store.get_held_bytes(), 0);
}

#[test]
fn relay_serves_no_other_version_or_segment() {
    let version = Version::generate_file(1);
    let store = WorkerStore::in_memory(version.select(None)).unwrap();
    pull_missing(&store, &version);
    for (version, segment) in [(VersionId(8), 0), (VERSION_ID, 2)] {
        let (leaves, anchors) = ((0..1).into(), Anchors::root());
        let request = BlockRequest {
            segment,
            leaves,
            anchors,
        };
        let outcome = store.read_block(version, &request, &mut Vec::new());
        assert_eq!(outcome, BlockOutcome::absent(Absence::NotHeld));
    }
}

#[test]
fn relay_with_a_flipped_byte_retires_and_refetches_one_group() {
    let version = Version::generate_file(1);
    let output = Output::new(OutputForm::Packed);
    let relay = output.open(&version.select(None));
    pull_missing(&relay, &version);
    edit_file(&output.get_state_path("payload"), |bytes| {
        bytes[20_000] ^= 1;
    });

    let receiver = WorkerStore::in_memory(version.select(None)).unwrap();
    let result = pull_block(&receiver, &relay, 0, (0..200).into());
    assert!(matches!(result, Err(WriteError::Proof(_))));
    // The first block of 100 leaves has a part of the damaged group.
    assert_eq!(relay.take_lost_leaves(), [(0, (64..100).into())]);
    assert!(matches!(relay.finish(), Err(StoreError::Incomplete { .. })));
    assert_eq!(pull_missing(&receiver, &relay), 200_000 - 36 * 256);

    assert_eq!(complete(&relay, &version), (0, 36 * 256));
    assert_eq!(output.read(), version.get_content(0));
    pull_missing(&receiver, &relay);
    assert_eq!(
        receiver.share_bytes().unwrap().as_ref(),
        version.get_content(0)
    );
}

#[test]
fn damaged_neighbor_does_not_block_later_blocks() {
    let version = Version::generate_file(1);
    let output = Output::new(OutputForm::Packed);
    let store = output.open(&version.select(None));
    pull_block(&store, &version, 0, (0..80).into()).unwrap();
    edit_file(&output.get_state_path("payload"), |bytes| {
        bytes[GROUP_BYTES as usize] ^= 1;
    });
    assert!(pull_block(&store, &version, 0, (80..100).into()).is_err());
    assert_eq!(store.take_lost_leaves(), [(0, (64..80).into())]);
    complete(&store, &version);
    assert_eq!(output.read(), version.get_content(0));
}
