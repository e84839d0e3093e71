//! Output forms, existing outputs, and partial outputs.

use std::fs;

use cep_layout::RangeSet;
use cep_store::worker::{OutputForm, OutputLock, StoreError, WorkerStore, verify_output};
use serde_json::{Value, json};

use crate::fixture::*;

const TREE_NAMES: [&str; 4] = ["a", "b/c/d", "b/empty", "e/empty"];

pub fn generate_tree_version(seed: u64) -> Version {
    Version::generate(
        seed,
        &[
            ("store/a", vec![(0..10).into()]),
            (
                "store/b/c/d",
                vec![(0..30_001).into(), (30_001..50_000).into()],
            ),
            ("store/b/empty", vec![]),
            ("store/e/empty", vec![]),
        ],
    )
}

pub fn generate_tree() -> (Version, Output) {
    let version = generate_tree_version(3);
    let strip_prefix = "store".to_owned();
    (version, Output::new(OutputForm::Tree { strip_prefix }))
}

pub fn assert_tree_is_complete(version: &Version, output: &Output) {
    for (file, name) in TREE_NAMES.iter().enumerate() {
        assert_eq!(
            fs::read(output.path.join(name)).unwrap(),
            version.get_content(file)
        );
    }
    assert_eq!(verify_output(&output.path).unwrap().requested_bytes, 50_010);
}

fn read_index(output: &Output) -> Value {
    let path = output.path.with_file_name("out.index.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn tree_resumes_drops_stray_files_and_relays_after_the_rename() {
    let (version, output) = generate_tree();
    let layout = version.select(None);
    pull_segment(&output.open(&layout), &version, 1);
    fs::write(output.get_state_path("payload/stray"), "x").unwrap();
    let store = output.open(&layout);
    assert_eq!(complete(&store, &version), (30_001, 20_009));
    assert_tree_is_complete(&version, &output);
    assert_eq!(
        pull_missing(&WorkerStore::in_memory(layout).unwrap(), &store),
        50_010
    );
}

#[test]
fn tree_with_an_extra_or_missing_file_does_not_verify() {
    let (version, output) = generate_tree();
    complete(&output.open(&version.select(None)), &version);
    fs::write(output.path.join("b/extra"), "").unwrap();
    assert!(matches!(
        verify_output(&output.path),
        Err(StoreError::OutputMismatch { .. })
    ));
    fs::remove_file(output.path.join("b/extra")).unwrap();
    fs::remove_file(output.path.join("b/empty")).unwrap();
    assert!(matches!(
        verify_output(&output.path),
        Err(StoreError::OutputMismatch { .. })
    ));
}

#[test]
fn empty_file_completes() {
    let version = Version::generate(1, &[("a", vec![])]);
    let output = Output::new(OutputForm::Packed);
    complete(&output.open(&version.select(None)), &version);
    assert_eq!(output.read(), b"");
    assert!(output.open(&version.select(None)).is_finished());
}

#[test]
fn rerun_accepts_an_intact_output_and_refuses_a_modified_one() {
    let version = Version::generate_file(1);
    let (layout, output) = (version.select(None), Output::new(OutputForm::Packed));
    let lingering = output.open(&layout);
    complete(&lingering, &version);
    let rerun = output.open(&layout);
    assert!(rerun.is_finished());
    assert_eq!(rerun.sync().unwrap(), 200_000);

    edit_file(&output.path, |bytes| bytes[77] ^= 1);
    let modified = output.read();
    assert!(matches!(
        verify_output(&output.path),
        Err(StoreError::OutputMismatch { .. })
    ));
    assert!(matches!(
        output.try_open(&layout, false),
        Err(StoreError::OutputMismatch { .. })
    ));
    assert_eq!(output.read(), modified);
    complete(&output.try_open(&layout, true).unwrap(), &version);
    assert_eq!(output.read(), version.get_content(0));

    fs::remove_file(&output.path).unwrap();
    assert_eq!(complete(&output.open(&layout), &version), (0, 200_000));
}

#[test]
fn foreign_output_is_replaced_only_with_overwrite_and_only_at_the_end() {
    let version = Version::generate_file(1);
    let (layout, output) = (version.select(None), Output::new(OutputForm::Packed));
    fs::write(&output.path, "user data").unwrap();
    assert!(matches!(
        output.try_open(&layout, false),
        Err(StoreError::OutputExists { .. })
    ));
    drop(OutputLock::acquire(&output.path, true).unwrap());
    assert_eq!(fs::read_dir(&output.directory).unwrap().count(), 1);

    pull_missing(&output.try_open(&layout, true).unwrap(), &version);
    assert!(matches!(
        output.try_open(&layout, false),
        Err(StoreError::OutputExists { .. })
    ));
    assert_eq!(output.read(), b"user data");
    assert_eq!(
        complete(&output.try_open(&layout, true).unwrap(), &version),
        (200_000, 0)
    );
    assert_eq!(output.read(), version.get_content(0));
}

#[test]
fn output_that_appears_during_the_transfer_is_kept() {
    let version = Version::generate_file(1);
    let output = Output::new(OutputForm::Packed);
    let store = output.open(&version.select(None));
    pull_missing(&store, &version);
    fs::write(&output.path, "user data").unwrap();
    assert!(matches!(
        store.finish(),
        Err(StoreError::OutputExists { .. })
    ));
    assert_eq!(output.read(), b"user data");
}

#[test]
fn state_of_another_request_is_discarded_only_with_overwrite() {
    let (version, other_version) = (Version::generate_file(1), Version::generate_file(2));
    let output = Output::new(OutputForm::Packed);
    pull_segment(&output.open(&version.select(None)), &version, 0);
    for layout in [
        other_version.select(None),
        version.select(Some(&(0..9).into())),
    ] {
        assert!(matches!(
            output.try_open(&layout, false),
            Err(StoreError::OtherRequest { .. })
        ));
    }
    assert_eq!(resume(&output.open(&version.select(None))), 90_001);
    let store = output.try_open(&other_version.select(None), true).unwrap();
    assert_eq!(complete(&store, &other_version), (0, 200_000));
    assert_eq!(output.read(), other_version.get_content(0));
}

#[test]
fn file_and_tree_outputs_replace_each_other() {
    let (tree_version, mut output) = generate_tree();
    fs::write(&output.path, "old").unwrap();
    complete(
        &output.try_open(&tree_version.select(None), true).unwrap(),
        &tree_version,
    );
    assert_tree_is_complete(&tree_version, &output);
    output.form = OutputForm::Packed;
    let version = Version::generate_file(1);
    complete(
        &output.try_open(&version.select(None), true).unwrap(),
        &version,
    );
    assert_eq!(output.read(), version.get_content(0));
}

#[test]
fn overwrite_spares_a_users_directory_and_a_symbolic_link() {
    let layout = Version::generate_file(1).select(None);
    let output = Output::new(OutputForm::Packed);
    fs::create_dir_all(output.path.join("results")).unwrap();
    assert!(matches!(
        output.try_open(&layout, true),
        Err(StoreError::InvalidOutput { .. })
    ));
    let link_path = output.path.join("link");
    std::os::unix::fs::symlink("results", &link_path).unwrap();
    assert!(matches!(
        OutputLock::acquire(&link_path, true),
        Err(StoreError::InvalidOutput { .. })
    ));
}

#[test]
fn second_writer_is_locked_out() {
    let layout = Version::generate_file(1).select(None);
    let output = Output::new(OutputForm::Packed);
    let _first = output.open(&layout);
    assert!(matches!(
        output.try_open(&layout, true),
        Err(StoreError::Locked { .. })
    ));
}

#[test]
fn dropped_store_leaves_the_state_directory_of_its_successor() {
    let version = Version::generate_file(1);
    let layout = version.select(None);
    for is_finished in [false, true] {
        let output = Output::new(OutputForm::Packed);
        let first = output.open(&layout);
        if is_finished {
            complete(&first, &version);
        }
        fs::remove_dir_all(output.get_state_path("")).unwrap();
        let _second = OutputLock::acquire(&output.path, true).unwrap();

        drop(first);

        assert!(output.get_state_path("lock").exists());
    }
}

#[test]
fn closed_store_releases_its_lock_and_writes_nothing() {
    let version = Version::generate_file(1);
    let (layout, output) = (version.select(None), Output::new(OutputForm::Packed));
    let first = output.open(&layout);
    let first_bytes = pull_segment(&first, &version, 0);

    first.close();

    let second = output.open(&layout);
    assert!(pull_block(&first, &version, 1, (400..500).into()).is_err());
    let expected = (first_bytes, layout.requested_bytes() - first_bytes);
    assert_eq!(complete(&second, &version), expected);
    drop(first);
    verify_output(&output.path).unwrap();
}

#[test]
fn partial_packed_output_has_the_held_ranges_and_a_later_run_completes_it() {
    let version = Version::generate_file(1);
    let offsets = stride_offsets(89_900, 300, 1000, 93_200);
    let (layout, output) = (
        version.select(Some(&offsets)),
        Output::new(OutputForm::Packed),
    );
    let store = output.open(&layout);
    pull_segment(&store, &version, 1);
    assert_eq!(store.finish_partial().unwrap(), 1099);
    drop(store);
    let held: RangeSet = offsets.clip(90_001..200_000);
    assert_eq!(output.read(), gather_bytes(version.get_content(0), &held));
    assert!(verify_output(&output.path).is_err());
    let index = read_index(&output);
    assert_eq!(index["complete"], false);
    let expected_ranges = json!([
        {"file": "a", "offset": 90_001, "length": 199, "stride": 199, "count": 1, "output_offset": 0},
        {"file": "a", "offset": 90_900, "length": 300, "stride": 1000, "count": 3, "output_offset": 199},
    ]);
    assert_eq!(index["ranges"], expected_ranges);

    let store = output.open(&layout);
    assert_eq!(complete(&store, &version), (1099, 101));
    assert_eq!(
        output.read(),
        gather_bytes(version.get_content(0), &offsets)
    );
    assert!(!output.path.with_file_name("out.index.json").exists());
    output.try_open_with_index(&layout).unwrap();
    let expected_ranges = json!([
        {"file": "a", "offset": 89_900, "length": 300, "stride": 1000, "count": 4, "output_offset": 0},
    ]);
    assert_eq!(read_index(&output)["ranges"], expected_ranges);
}

#[test]
fn partial_output_never_appears_without_its_index() {
    let version = Version::generate_file(1);
    let (layout, output) = (version.select(None), Output::new(OutputForm::Packed));
    let index_path = output.path.with_file_name("out.index.json");
    // A directory makes the rename of the index fail, which stops the run where a kill would.
    fs::create_dir(&index_path).unwrap();
    let store = output.try_open(&layout, true).unwrap();
    pull_segment(&store, &version, 1);

    assert!(store.finish_partial().is_err());

    assert!(!output.path.exists());
}

#[test]
fn modified_partial_output_is_kept() {
    let version = Version::generate_file(1);
    let (layout, output) = (version.select(None), Output::new(OutputForm::Packed));
    output.open(&layout).finish_partial().unwrap();
    fs::write(&output.path, "user data").unwrap();
    assert!(matches!(
        output.try_open(&layout, false),
        Err(StoreError::OutputExists { .. })
    ));
}

#[test]
fn partial_tree_has_only_complete_files() {
    let (version, output) = generate_tree();
    let store = output.open(&version.select(None));
    pull_segment(&store, &version, 0);
    pull_segment(&store, &version, 1);
    assert_eq!(store.finish_partial().unwrap(), 10);
    drop(store);
    assert_eq!(
        TREE_NAMES.map(|name| output.path.join(name).exists()),
        [true, false, true, true]
    );
    assert_eq!(
        complete(&output.open(&version.select(None)), &version),
        (30_011, 19_999)
    );
    assert_tree_is_complete(&version, &output);
}

#[test]
fn rerun_keeps_a_partial_tree_that_was_changed_below_its_root() {
    for name in ["a", "b/analysis.txt"] {
        let (version, output) = generate_tree();
        let store = output.open(&version.select(None));
        pull_segment(&store, &version, 0);
        store.finish_partial().unwrap();
        drop(store);
        fs::write(output.path.join(name), "edit").unwrap();

        let result = output.try_open(&version.select(None), false);

        assert!(
            matches!(result, Err(StoreError::OutputExists { .. })),
            "{name}"
        );
        assert_eq!(fs::read(output.path.join(name)).unwrap(), b"edit");
    }
}

#[test]
fn rerun_does_not_write_into_a_partial_tree_that_was_moved() {
    let (version, output) = generate_tree();
    let store = output.open(&version.select(None));
    pull_segment(&store, &version, 0);
    store.finish_partial().unwrap();
    drop(store);
    let moved_path = output.path.with_file_name("moved");
    fs::rename(&output.path, &moved_path).unwrap();
    fs::write(moved_path.join("a"), "edit").unwrap();

    complete(&output.open(&version.select(None)), &version);

    assert_eq!(fs::read(moved_path.join("a")).unwrap(), b"edit");
    assert_tree_is_complete(&version, &output);
}

#[test]
fn rerun_does_not_trust_blocks_whose_sync_failed() {
    let (version, output) = generate_tree();
    let store = output.open(&version.select(None));
    pull_segment(&store, &version, 0);
    assert_eq!(store.sync().unwrap(), 10);
    pull_segment(&store, &version, 1);
    // As after an I/O error, the sync fails although the bytes can be read afterwards.
    let (path, moved_path) = (
        output.get_state_path("payload/b"),
        output.get_state_path("b"),
    );
    fs::rename(&path, &moved_path).unwrap();
    assert!(store.sync().is_err());
    fs::rename(&moved_path, &path).unwrap();
    pull_segment(&store, &version, 2);
    drop(store);

    let store = output.open(&version.select(None));

    assert_eq!(complete(&store, &version), (10, 50_000));
}
