//! No output has bytes that another program has written to the payload.

use cep_store::worker::{OutputForm, StoreError};

use crate::fixture::*;

/// Returns, for each form, a version, an output, and the name of its first file in the state.
fn generate_cases() -> [(Version, Output, &'static str); 2] {
    let files = [
        ("a", vec![(0..6_000_000).into()]),
        ("b", vec![(0..1000).into()]),
    ];
    let strip_prefix = String::new();
    [
        (OutputForm::Packed, "payload"),
        (OutputForm::Tree { strip_prefix }, "payload/a"),
    ]
    .map(|(form, name)| (Version::generate(1, &files), Output::new(form), name))
}

fn read_first_file(output: &Output) -> Vec<u8> {
    match output.form {
        OutputForm::Packed => output.read()[..6_000_000].to_vec(),
        OutputForm::Tree { .. } => std::fs::read(output.path.join("a")).unwrap(),
    }
}

#[test]
fn modified_group_of_a_fast_transfer_is_fetched_again() {
    for (version, output, name) in generate_cases() {
        let store = output.open(&version.select(None));
        pull_missing(&store, &version);
        edit_file(&output.get_state_path(name), |bytes| bytes[5_000_000] ^= 1);

        assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));

        assert!(!output.path.exists());
        assert_eq!(complete(&store, &version), (0, 16_384));
        assert!(read_first_file(&output) == version.get_content(0));
    }
}

#[test]
fn modified_payload_yields_no_partial_output_until_a_rerun_repairs_it() {
    for (version, output, name) in generate_cases() {
        let store = output.open(&version.select(None));
        pull_segment(&store, &version, 0);
        edit_file(&output.get_state_path(name), |bytes| bytes[7] ^= 1);

        let result = store.finish_partial();

        assert!(matches!(result, Err(StoreError::StateChanged { .. })));
        assert!(!output.path.exists());
        drop(store);
        let store = output.open(&version.select(None));
        resume(&store);
        assert_eq!(pull_segment(&store, &version, 0), 16_384);
        assert_eq!(store.finish_partial().unwrap(), 6_000_000);
        assert!(read_first_file(&output) == version.get_content(0));
    }
}

#[test]
fn cancelled_check_installs_nothing_and_keeps_all_bytes() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let store = output.open(&version.select(None));
    pull_missing(&store, &version);

    store.cancel_final_check();

    assert!(matches!(store.finish(), Err(StoreError::Cancelled)));
    assert!(!output.path.exists());
    drop(store);
    let store = output.open(&version.select(None));
    assert_eq!(complete(&store, &version), (200_000, 0));
}
