//! A run never destroys what it did not write, or cannot fetch again.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use cep_store::worker::{OutputForm, StoreError, verify_output};

use crate::fixture::*;
use crate::outputs::{assert_tree_is_complete, generate_tree, generate_tree_version};

macro_rules! assert_error {
    ($result:expr, $variant:ident) => {
        let error = $result.err();
        assert!(
            matches!(error, Some(StoreError::$variant { .. })),
            "{error:?}"
        );
    };
}

/// The length of the second segment of [`Version::generate_file`].
const PARTIAL_BYTES: u64 = 109_999;

fn create_partial_file() -> (Version, Output) {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let store = output.open(&version.select(None));
    pull_segment(&store, &version, 1);
    assert_eq!(store.finish_partial().unwrap(), PARTIAL_BYTES);
    (version, output)
}

fn create_complete_file() -> (Version, Output) {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    complete(&output.open(&version.select(None)), &version);
    (version, output)
}

fn create_user_directory(output: &Output) {
    fs::create_dir_all(&output.path).unwrap();
    fs::write(output.path.join("notes"), "the only copy").unwrap();
}

/// Changes the first byte, and keeps the inode, the length and the modification time.
fn edit_in_place(path: &std::path::Path) {
    let (byte, file) = (
        fs::read(path).unwrap()[0],
        File::options().write(true).open(path).unwrap(),
    );
    let modification_time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[!byte], 0).unwrap();
    file.set_modified(modification_time).unwrap();
}

#[test]
fn single_file_never_replaces_a_directory_with_files_of_the_user() {
    let (version, output) = create_complete_file();
    fs::remove_file(&output.path).unwrap();
    create_user_directory(&output);
    for layout in [version.select(None), version.select(Some(&(0..9).into()))] {
        assert_error!(output.try_open(&layout, true), InvalidOutput);
    }

    let (tree_version, mut output) = generate_tree();
    complete(&output.open(&tree_version.select(None)), &tree_version);
    create_user_directory(&output);
    output.form = OutputForm::Packed;
    assert_error!(output.try_open(&version.select(None), true), InvalidOutput);
}

#[test]
fn directory_or_link_that_appears_during_the_transfer_is_kept() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let store = output.try_open(&version.select(None), true).unwrap();
    pull_missing(&store, &version);
    std::os::unix::fs::symlink("target", &output.path).unwrap();
    assert_error!(store.finish(), InvalidOutput);
    fs::remove_file(&output.path).unwrap();
    create_user_directory(&output);

    assert_error!(store.finish_partial(), InvalidOutput);
    assert_error!(store.finish(), InvalidOutput);
    assert!(output.path.join("notes").exists());
}

#[test]
fn partial_output_restores_a_lost_payload() {
    for is_deleted in [true, false] {
        let (version, output) = create_partial_file();
        let path = output.get_state_path("payload");
        edit_file(&path, |bytes| bytes[100_000..150_000].fill(0));
        if is_deleted {
            fs::remove_file(path).unwrap();
        }

        let store = output.open(&version.select(None));

        assert_eq!(resume(&store), PARTIAL_BYTES);
        assert_eq!(store.finish_partial().unwrap(), PARTIAL_BYTES);
        assert_eq!(output.read(), version.get_content(0)[90_001..]);
        assert_eq!(complete(&store, &version), (0, 90_001));
        assert_eq!(output.read(), version.get_content(0));
    }
}

#[test]
fn partial_tree_restores_a_lost_payload() {
    let (version, output) = generate_tree();
    let store = output.open(&version.select(None));
    pull_segment(&store, &version, 0);
    store.finish_partial().unwrap();
    drop(store);
    fs::remove_dir_all(output.get_state_path("payload")).unwrap();

    assert_eq!(
        complete(&output.open(&version.select(None)), &version),
        (10, 50_000)
    );
    assert_tree_is_complete(&version, &output);
}

#[test]
fn partial_output_without_a_journal_is_kept_until_its_bytes_are_held() {
    for (overwrite, name) in [(false, "journal"), (true, "journal"), (true, "request")] {
        let (version, output) = create_partial_file();
        let expected = output.read();
        fs::write(output.get_state_path("journal"), "").unwrap();
        fs::write(output.get_state_path(name), "").unwrap();
        let store = output.try_open(&version.select(None), overwrite).unwrap();

        assert_eq!(store.finish_partial().is_err(), overwrite);
        pull_segment(&store, &version, 0);
        assert_error!(store.finish_partial(), OutputKept);

        assert_eq!(output.read(), expected);
        complete(&store, &version);
        assert_eq!(output.read(), version.get_content(0));
    }
}

#[test]
fn partial_output_overwrites_the_output_of_another_request() {
    for has_state in [true, false] {
        let (_, output) = create_complete_file();
        if !has_state {
            fs::remove_dir_all(output.get_state_path("")).unwrap();
        }
        let layout = Version::generate_file(2).select(None);
        drop(output.try_open(&layout, true).unwrap());

        let store = output.try_open(&layout, true).unwrap();
        let mut expected = Vec::<u8>::new();
        if !has_state {
            // Only a byte that differs distinguishes it from the last copy of this request.
            assert_error!(store.finish_partial(), OutputKept);
            let version = Version::generate_file(2);
            pull_segment(&store, &version, 1);
            expected.extend(&version.get_content(0)[90_001..]);
        }

        store.finish_partial().unwrap();

        assert_eq!(output.read(), expected);
    }
}

#[test]
fn state_of_a_deleted_output_yields_to_another_request() {
    let ((_, output), version) = (create_complete_file(), Version::generate_file(2));
    fs::remove_file(&output.path).unwrap();

    assert_eq!(
        complete(&output.open(&version.select(None)), &version),
        (0, 200_000)
    );

    assert_eq!(output.read(), version.get_content(0));
}

#[test]
fn output_of_another_version_never_passes_for_a_partial_one() {
    let (_, output) = create_complete_file();
    let layout = Version::generate_file(2).select(None);
    drop(output.try_open(&layout, true).unwrap());
    assert_error!(output.try_open(&layout, false), OutputExists);

    fs::remove_file(output.get_state_path("request.previous")).unwrap();
    assert_error!(output.open(&layout).finish_partial(), OutputKept);
}

#[test]
fn overwrite_fetches_only_the_damaged_group_of_an_output() {
    let (version, output) = create_complete_file();
    edit_in_place(&output.path);

    let store = output.try_open(&version.select(None), true).unwrap();

    assert_eq!(resume(&store), 200_000 - 16_384);
    store.finish_partial().unwrap();
    assert_eq!(output.read(), version.get_content(0)[16_384..]);
    assert_eq!(complete(&store, &version), (0, 16_384));
    assert_eq!(output.read(), version.get_content(0));
}

#[test]
fn edit_of_a_partial_output_is_found_by_its_content() {
    let (version, output) = create_partial_file();
    let store = output.open(&version.select(None));
    resume(&store);
    pull_missing(&store, &version);
    edit_in_place(&output.path);
    let expected = output.read();

    assert_error!(store.finish_partial(), OutputExists);
    assert_error!(store.finish(), OutputExists);
    drop(store);
    assert_error!(output.try_open(&version.select(None), false), OutputExists);
    assert_eq!(output.read(), expected);
}

#[test]
fn copy_of_a_partial_output_is_not_modified() {
    let (version, output) = create_partial_file();
    let copy_path = output.path.with_file_name("copy");
    fs::copy(&output.path, &copy_path).unwrap();
    fs::rename(copy_path, &output.path).unwrap();

    assert_eq!(
        complete(&output.open(&version.select(None)), &version),
        (PARTIAL_BYTES, 90_001)
    );
}

#[test]
fn output_without_a_journal_is_compared_with_a_new_download() {
    for is_modified in [false, true] {
        let (version, output) = create_complete_file();
        fs::remove_file(output.get_state_path("journal")).unwrap();
        if is_modified {
            edit_in_place(&output.path);
        }
        let expected = output.read();
        assert_error!(verify_output(&output.path), NoState);

        let store = output.open(&version.select(None));
        pull_missing(&store, &version);

        assert_eq!(store.finish().is_err(), is_modified);
        assert_eq!(verify_output(&output.path).is_err(), is_modified);
        assert_eq!(output.read(), expected);
    }
}

#[test]
fn interrupted_overwrite_keeps_the_state_of_the_old_output() {
    let (version, output) = create_complete_file();
    let layout = version.select(None);
    for seed in [2, 3] {
        let other = Version::generate_file(seed);
        pull_segment(
            &output.try_open(&other.select(None), true).unwrap(),
            &other,
            0,
        );

        assert_eq!(
            verify_output(&output.path).unwrap().version,
            *layout.version()
        );
    }
    assert!(output.try_open(&layout, true).unwrap().is_finished());
}

#[test]
fn rerun_replaces_only_an_index_that_differs() {
    let (version, output) = create_complete_file();
    let path = output.path.with_file_name("out.index.json");
    let rerun = || {
        output.try_open_with_index(&version.select(None)).unwrap();
        (fs::read(&path).unwrap(), path.metadata().unwrap().ino())
    };
    let expected = rerun();
    assert_eq!(rerun(), expected);
    edit_file(&path, |bytes| bytes.truncate(50));
    assert_eq!(rerun().0, expected.0);
}

#[test]
fn file_of_the_user_at_the_index_path_is_refused_before_the_transfer() {
    let output = Output::new(OutputForm::Packed);
    fs::write(output.path.with_file_name("out.index.json"), "{}").unwrap();
    assert_error!(
        output.try_open_with_index(&Version::generate_file(1).select(None)),
        ForeignIndex
    );
}

#[test]
fn output_name_has_room_for_its_suffixes() {
    let (version, mut output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let layout = version.select(None);
    output.path.set_file_name("a".repeat(251));
    complete(&output.open(&layout), &version);
    output.path.set_file_name("a".repeat(252));
    assert_error!(output.try_open(&layout, false), OutputNameTooLong);
    output.path.set_file_name("a".repeat(244));
    complete(&output.try_open_with_index(&layout).unwrap(), &version);
    output.path.set_file_name("a".repeat(245));
    assert_error!(output.try_open_with_index(&layout), OutputNameTooLong);
}

#[test]
fn tree_has_a_file_name_of_4096_bytes() {
    let name = ("d".repeat(200) + "/").repeat(21);
    let version = Version::generate(
        1,
        &[
            (&name[..4096], vec![(0..10).into()]),
            ("e", vec![(0..5).into()]),
        ],
    );
    let strip_prefix = String::new();
    let (layout, output) = (
        version.select(None),
        Output::new(OutputForm::Tree { strip_prefix }),
    );
    let store = output.open(&layout);
    pull_segment(&store, &version, 0);
    assert_eq!(store.finish_partial().unwrap(), 10);
    drop(store);

    assert_eq!(complete(&output.open(&layout), &version), (10, 5));
    verify_output(&output.path).unwrap();
}

#[test]
fn overwrite_keeps_a_partial_tree_whose_request_and_journal_are_damaged() {
    let (version, output) = generate_tree();
    let store = output.open(&version.select(None));
    pull_segment(&store, &version, 0);
    store.finish_partial().unwrap();
    drop(store);
    for name in ["request", "journal"] {
        fs::write(output.get_state_path(name), "").unwrap();
    }

    let store = output.try_open(&version.select(None), true).unwrap();

    assert_error!(store.finish_partial(), OutputKept);
    assert!(output.path.join("a").exists());
}

#[test]
fn other_request_of_equal_length_does_not_take_over_a_damaged_state() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let [layout, other] = [0..1000, 5000..6000].map(|range| version.select(Some(&range.into())));
    complete(&output.open(&layout), &version);
    edit_file(&output.get_state_path("request"), |bytes| bytes.fill(0));

    assert_error!(output.try_open(&other, false), OtherRequest);

    assert!(output.open(&layout).is_finished());
}

#[test]
fn complete_tree_with_a_damaged_state_yields_only_to_another_version() {
    for is_same_version in [true, false] {
        let (version, output) = generate_tree();
        complete(&output.open(&version.select(None)), &version);
        for name in ["request", "journal"] {
            fs::write(output.get_state_path(name), "").unwrap();
        }

        if is_same_version {
            let store = output.try_open(&version.select(None), true).unwrap();
            assert_error!(store.finish_partial(), OutputKept);
        } else {
            let layout = generate_tree_version(4).select(None);
            assert_error!(output.try_open(&layout, false), OtherRequest);
            let store = output.try_open(&layout, true).unwrap();
            assert_eq!(store.finish_partial().unwrap(), 0);
        }

        assert_eq!(output.path.join("a").exists(), is_same_version);
    }
}

#[test]
fn kill_at_any_step_of_an_overwrite_keeps_the_state_of_the_old_output() {
    for (step, has_second_overwrite) in (0..3).flat_map(|step| [(step, false), (step, true)]) {
        let (version, output) = create_complete_file();
        let overwrite = |seed| {
            drop(
                output
                    .try_open(&Version::generate_file(seed).select(None), true)
                    .unwrap(),
            )
        };
        let path = |name| output.get_state_path(name);
        overwrite(2);
        // Undoes the steps of that run from the last one on.
        fs::remove_file(path("journal")).unwrap();
        fs::remove_file(path("payload")).unwrap();
        match step {
            0 => {}
            1 => fs::remove_file(path("request")).unwrap(),
            _ => fs::rename(path("request.previous"), path("request")).unwrap(),
        }
        if has_second_overwrite {
            overwrite(3);
        }

        let layout = version.select(None);
        assert_eq!(
            verify_output(&output.path).unwrap().version,
            *layout.version()
        );
        assert!(output.try_open(&layout, true).unwrap().is_finished());
    }
}

#[test]
fn damaged_request_file_does_not_lose_the_output_of_an_interrupted_overwrite() {
    for name in ["request", "request.previous"] {
        let (version, output) = create_complete_file();
        drop(
            output
                .try_open(&Version::generate_file(2).select(None), true)
                .unwrap(),
        );
        fs::write(output.get_state_path(name), "").unwrap();

        let store = output.try_open(&version.select(None), true).unwrap();

        assert!(store.is_finished(), "{name}");
    }
}

#[test]
fn lost_request_file_does_not_lose_the_output_across_several_overwrites() {
    for (name, is_deleted) in [
        ("request", false),
        ("request", true),
        ("request.previous", true),
    ] {
        let (version, output) = create_complete_file();
        let overwrite = |seed| {
            drop(
                output
                    .try_open(&Version::generate_file(seed).select(None), true)
                    .unwrap(),
            )
        };
        if name != "request" {
            overwrite(2);
        }
        fs::write(output.get_state_path(name), "").unwrap();
        if is_deleted {
            fs::remove_file(output.get_state_path(name)).unwrap();
        }
        overwrite(3);

        let store = output.try_open(&version.select(None), true).unwrap();

        assert!(store.is_finished(), "{name} {is_deleted}");
    }
}

#[test]
fn content_of_the_output_decides_whether_an_overwrite_has_replaced_it() {
    for (is_replaced, seed) in [(true, 1), (true, 3), (false, 3)] {
        let (old_version, output) = create_complete_file();
        let new_version = Version::generate_file(2);
        let store = output.try_open(&new_version.select(None), true).unwrap();
        pull_missing(&store, &new_version);
        let paths =
            ["request.previous", "journal.previous"].map(|name| output.get_state_path(name));
        let files = paths.map(|path| (fs::read(&path).unwrap(), path));
        if is_replaced {
            store.finish().unwrap();
        } else {
            fs::remove_file(output.get_state_path("payload")).unwrap();
        }
        drop(store);
        for (content, path) in files {
            fs::write(path, content).unwrap();
        }

        drop(
            output
                .try_open(&Version::generate_file(seed).select(None), true)
                .unwrap(),
        );

        let expected = if is_replaced {
            new_version
        } else {
            old_version
        }
        .select(None);
        assert_eq!(
            verify_output(&output.path).unwrap().version,
            *expected.version()
        );
    }
}
