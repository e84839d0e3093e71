//! Requests for blocks, and the proofs in their responses.

use std::sync::LazyLock;

use cep_layout::RangeSet;
use cep_messages::pull::BlockRequest;
use cep_proof::{Anchors, Block, Tree};
use cep_store::BlockSource;

use crate::Splice;
use crate::fixture::{VERSION_ID, Version, gather_bytes, stride_offsets};

/// One file with two interleaved segments and a contiguous one.
static VERSION: LazyLock<Version> = LazyLock::new(|| {
    let strided = stride_offsets(5, 700, 3500, 60_001);
    let rest = RangeSet::from(0..60_001).subtract(&strided);
    Version::generate(1, &[("a", vec![strided, rest, (60_001..120_000).into()])])
});

/// A response to any valid request verifies if and only if it is unchanged.
pub fn check_proof(input: &[u8]) {
    let Ok((request, splices)) = postcard::from_bytes::<(BlockRequest, Vec<Splice>)>(input) else {
        return;
    };
    let layout = VERSION.select(None);
    let Some(segment) = layout.segments().get(request.segment as usize) else {
        return;
    };
    let leaves = &request.leaves;
    let describe_block = |anchors| Block::new(Tree::new(&segment.extent), leaves, anchors, leaves);
    let Ok(block) = describe_block(&request.anchors) else {
        return;
    };
    let read_payload = |anchors: &Anchors| {
        let (anchors, mut payload) = (anchors.clone(), Vec::new());
        VERSION.read_block(
            VERSION_ID,
            &BlockRequest {
                anchors,
                ..request.clone()
            },
            &mut payload,
        );
        payload
    };
    let root_anchors = Anchors::root();
    let full_block = describe_block(&root_anchors).unwrap();
    let known = full_block
        .verify(&segment.root, &read_payload(&root_anchors), |_| None)
        .unwrap()
        .hashes;

    let original = read_payload(&request.anchors);
    let mut payload = original.clone();
    splices
        .iter()
        .for_each(|splice| splice.apply_to(&mut payload));
    let result = block.verify(&segment.root, &payload, |node| known.get_hash(node));
    assert_eq!(result.is_ok(), payload == original);
    if let Ok(verified) = result {
        assert_eq!(
            verified.data,
            gather_bytes(VERSION.get_content(0), block.offsets())
        );
    }
}
