//! Two hosts write one output, and neither sees the other's lock.

use std::fs;

use cep_store::worker::{OutputForm, OutputLock, StoreError, WorkerStore};

use crate::fixture::*;

/// Generates a version that is too large for the final check of a fast transfer.
fn generate_version(seed: u64) -> Version {
    Version::generate(seed, &[("a", vec![(0..8_000_000).into()])])
}

fn create_tree_output() -> Output {
    let strip_prefix = String::new();
    Output::new(OutputForm::Tree { strip_prefix })
}

fn overwrite_from_other_host(output: &Output, version: &Version) -> WorkerStore {
    fs::remove_file(output.get_state_path("lock")).unwrap();
    output.try_open(&version.select(None), true).unwrap()
}

#[test]
fn displaced_writer_does_not_install_the_payload_of_its_successor() {
    let ([first_version, second_version], output) =
        ([1, 2].map(Version::generate_file), create_tree_output());
    let first = output.open(&first_version.select(None));
    pull_missing(&first, &first_version);
    first.sync().unwrap();
    let second = overwrite_from_other_host(&output, &second_version);
    pull_missing(&second, &second_version);

    assert!(matches!(first.finish(), Err(StoreError::Locked { .. })));

    drop(first);
    second.finish().unwrap();
    assert_eq!(
        fs::read(output.path.join("a")).unwrap(),
        second_version.get_content(0)
    );
}

#[test]
fn late_write_of_a_displaced_writer_is_repaired() {
    let (version, output) = (generate_version(1), create_tree_output());
    let _first = output.open(&Version::generate_file(2).select(None));
    let second = overwrite_from_other_host(&output, &version);
    pull_missing(&second, &version);
    edit_file(&output.get_state_path("payload/a"), |bytes| bytes[0] ^= 1);

    assert!(matches!(
        second.finish(),
        Err(StoreError::Incomplete { .. })
    ));

    complete(&second, &version);
    assert!(fs::read(output.path.join("a")).unwrap() == version.get_content(0));
}

#[test]
fn request_that_appears_after_the_lock_is_not_shared() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let lock = OutputLock::acquire(&output.path, false).unwrap();
    let _second = overwrite_from_other_host(&output, &Version::generate_file(2));

    let result = output.open_locked(&version.select(None), lock);

    assert!(matches!(result, Err(StoreError::Locked { .. })));
}

#[test]
fn displaced_writer_does_not_overwrite_the_records_of_its_successor() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let first = output.open(&version.select(None));
    let second = overwrite_from_other_host(&output, &version);
    complete(&second, &version);

    pull_segment(&first, &version, 1);

    cep_store::worker::verify_output(&output.path).unwrap();
}
