//! The journal of an interrupted download.

use std::sync::LazyLock;

use cep_store::checksummed_record::{RECORD_HEADER_BYTES, append_record, parse_record};
use cep_store::worker::OutputForm;

use crate::Splice;
use crate::fixture::{
    Output, Version, complete, edit_file, gather_bytes, pull_block, stride_offsets,
};

const FILE_BYTES: u64 = 40_000;

static VERSION: LazyLock<Version> = LazyLock::new(|| {
    Version::generate(
        1,
        &[("a", vec![(0..20_001).into(), (20_001..FILE_BYTES).into()])],
    )
});

/// A download resumes to the right output, whatever has happened to its journal.
///
/// `input` changes the bodies of records, which then get valid checksums, and the whole file.
pub fn check_journal(input: &[u8]) {
    let Ok((body_splices, file_splices)) =
        postcard::from_bytes::<([Vec<Splice>; 3], Vec<Splice>)>(input)
    else {
        return;
    };
    let offsets = stride_offsets(5, 700, 1500, FILE_BYTES);
    let (layout, output) = (
        VERSION.select(Some(&offsets)),
        Output::new(OutputForm::Packed),
    );
    let store = output.open(&layout);
    for (segment, leaves) in [(0, 0..66), (0, 70..72), (1, 88..100)] {
        let leaves = layout
            .get_selected_leaves(segment, 0..u64::MAX)
            .clip(leaves);
        pull_block(&store, &*VERSION, segment, leaves).unwrap();
    }
    store.sync().unwrap();
    drop(store);

    edit_file(&output.get_state_path("journal"), |journal| {
        let original = std::mem::take(journal);
        let mut rest = original.as_slice();
        for splices in &body_splices {
            let mut body = parse_record(rest).unwrap().to_vec();
            rest = &rest[RECORD_HEADER_BYTES + body.len()..];
            splices.iter().for_each(|splice| splice.apply_to(&mut body));
            append_record(journal, &[&body]);
        }
        assert!(rest.is_empty());
        file_splices
            .iter()
            .for_each(|splice| splice.apply_to(journal));
    });
    complete(&output.open(&layout), &*VERSION);
    assert_eq!(
        output.read(),
        gather_bytes(VERSION.get_content(0), &offsets)
    );
}

#[test]
fn a_wrong_hash_or_edge_byte_in_a_valid_record_is_not_used() {
    for offset in (0..12_000usize).step_by(31) {
        let splices = [vec![(offset, 1u8, b"x".as_slice())], vec![], vec![], vec![]];
        check_journal(&cep_messages::encode(&splices));
    }
}
