//! Block requests from peers that do not follow the protocol.

use cep_layout::{LEAF_BYTES, RequestLayout, Selection, SelectionItem};
use rand::Rng;

use super::*;
use crate::worker::WorkerStore;

/// Returns a request whose leaves may lie anywhere that the range server admits, with any anchors.
fn generate_request(random: &mut StdRng) -> BlockRequest {
    let ends = [
        FILE_BYTES / LEAF_BYTES + 64,
        1 << 22,
        1 << 52,
        u64::MAX / LEAF_BYTES,
    ];
    let runs: Vec<_> = (0..random.random_range(0..4))
        .map(|_| {
            let limit = ends[random.random_range(0..16_usize).saturating_sub(12)];
            let end = [limit, random.random_range(0..=limit)][usize::from(random.random_bool(0.9))];
            end.saturating_sub(random.random_range(1..200))..end
        })
        .collect();
    let levels: Vec<u8> = (0..random.random_range(0..4))
        .map(|_| random.random_range(0..70))
        .collect();
    BlockRequest {
        segment: random.random_range(0..4),
        leaves: runs.into_iter().collect(),
        anchors: cep_messages::decode(&cep_messages::encode(&levels)).unwrap(),
    }
}

#[test]
fn holder_and_relay_answer_any_request_with_a_payload_of_its_shape() {
    let mut holder = Fixture::new();
    holder.publish(&holder.describe_source(&[])).unwrap();
    let parts = [(0..FILE_BYTES).into(), parse_extent("0:700:1000:600")];
    let sealed = Sealed::new(&holder.content, &parts);
    holder.writer.bind_parts(&sealed.get_records()).unwrap();
    let selection = Selection::new([SelectionItem::new(0, Some((0..FILE_BYTES).into()))]).unwrap();
    let layout = RequestLayout::new(
        sealed.version,
        selection,
        sealed.files,
        sealed.segments.clone(),
    );
    let relay = WorkerStore::in_memory(Arc::new(layout.unwrap())).unwrap();
    let mut random = StdRng::seed_from_u64(3);

    for _ in 0..3_000 {
        let request = generate_request(&mut random);
        for source in [&*holder.store as &dyn BlockSource, &relay] {
            let mut payload = Vec::new();
            let outcome = source.read_block(VERSION, &request, &mut payload);
            let served = outcome.get_served(&request);
            if served.is_empty() {
                assert_eq!(payload, [0; 0], "{request:?}");
                source.check_block(VERSION, &request);
                continue;
            }
            let tree = Tree::new(&sealed.segments[request.segment as usize].extent);
            let block = Block::new(tree, &request.leaves, &request.anchors, served).unwrap();
            assert_eq!(payload.len(), block.count_payload_bytes(), "{request:?}");
            // The relay accepts a block only if it has the hashes that the anchors omit.
            if request.anchors == Anchors::root() {
                relay.write_block(&request, served, &payload).unwrap();
            }
        }
    }

    assert!(relay.get_held_bytes() > 0);
    assert_eq!(
        holder.store.take_announcements()[0].damaged_cells,
        RangeSet::new()
    );
}
