//! No output has bytes that another program has written to the payload.

use std::ffi::CString;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;

use cep_layout::RangeSet;
use cep_store::worker::{OutputForm, OutputLock, StoreError, WorkerStore};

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

fn read_first_file(output: &Output, version: &Version) -> Vec<u8> {
    match output.form {
        OutputForm::Packed => output.read()[..version.get_content(0).len()].to_vec(),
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
        assert!(read_first_file(&output, &version) == version.get_content(0));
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
        assert!(read_first_file(&output, &version) == version.get_content(0));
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

#[test]
fn tree_with_another_entry_is_not_delivered() {
    let files = ["a/b/c", "a/d", "e"].map(|name| (name, vec![(0..1000).into()]));
    let version = Version::generate(1, &files);
    for script in [
        "touch $0/a/b/extra",
        "mkdir $0/extra",
        "mv $0/a/d $0/a/extra",
        "mv $0/a/b $0/../b && ln -s ../../b $0/a/b",
        "mv $0/e $0/../e && ln -s ../e $0/e",
        "echo >> $0/e",
    ] {
        let strip_prefix = String::new();
        let output = Output::new(OutputForm::Tree { strip_prefix });
        let store = output.open(&version.select(None));
        pull_missing(&store, &version);
        run_shell(script, &output.get_state_path("payload"));

        assert!(store.finish().is_err(), "{script}");
        assert!(!output.path.exists());
    }
}

/// Exceeds the size from which a file has a write monitor.
const LARGE_FILE_BYTES: u64 = 9 << 20;

fn list_large_extents() -> Vec<RangeSet> {
    let starts = (0..LARGE_FILE_BYTES).step_by(1 << 18);
    Vec::from_iter(starts.map(|start| (start..start + (1 << 18)).into()))
}

/// Opens the store as `cep get` does.
fn open_monitored(output: &Output, version: &Version) -> WorkerStore {
    let lock = OutputLock::acquire(&output.path, false).unwrap();
    let store = output.open_locked(&version.select(None), lock.with_write_monitor(true));
    store.unwrap()
}

/// Calls `test` for each form with a complete store of one large file, and that file's path.
fn run_with_large_file(
    open_store: fn(&Output, &Version) -> WorkerStore,
    test: impl Fn(&Version, &Output, WorkerStore, &Path),
) {
    let version = Version::generate(1, &[("a", list_large_extents())]);
    let strip_prefix = String::new();
    for (form, name) in [
        (OutputForm::Packed, "payload"),
        (OutputForm::Tree { strip_prefix }, "payload/a"),
    ] {
        let output = Output::new(form);
        let store = open_store(&output, &version);
        pull_missing(&store, &version);
        test(&version, &output, store, &output.get_state_path(name));
    }
}

/// Runs `script` in another process, with `path` as `$0`.
fn run_shell(script: &str, path: &Path) {
    let status = Command::new("sh").args(["-c", script]).arg(path).status();
    assert!(status.unwrap().success(), "{script}");
}

const OVERWRITE: &str = "printf modified | dd of=$0 bs=1 seek=70000 conv=notrunc status=none";

#[test]
fn each_way_to_change_a_large_file_is_detected() {
    let linked = format!(
        "ln $0 $0.link && ({}) && rm $0.link",
        OVERWRITE.replace("$0", "$0.link")
    );
    let truncated = format!("truncate -s -5 $0 && truncate -s {LARGE_FILE_BYTES} $0");
    for script in [OVERWRITE, &linked, &truncated] {
        run_with_large_file(open_monitored, |version, output, store, path| {
            run_shell(script, path);

            assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
            complete(&store, version);
            assert!(
                read_first_file(output, version) == version.get_content(0),
                "{script}"
            );
        });
    }
}

#[test]
fn change_after_the_verification_of_a_resumed_large_file_is_detected() {
    run_with_large_file(open_monitored, |version, output, store, path| {
        drop(store);
        let store = open_monitored(output, version);
        assert_eq!(resume(&store), LARGE_FILE_BYTES);
        run_shell(OVERWRITE, path);

        assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
    });
}

/// Like a writable mapping, such a write has no event of another process.
#[test]
fn write_through_a_descriptor_that_stays_open_is_detected() {
    run_with_large_file(open_monitored, |_, _, store, path| {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(b"modified", 70_000).unwrap();

        assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
    });
}

#[test]
fn large_file_that_replaces_the_written_one_is_not_delivered() {
    run_with_large_file(open_monitored, |_, output, store, path| {
        run_shell(
            &format!("truncate -s {LARGE_FILE_BYTES} $0.new && mv $0.new $0"),
            path,
        );

        assert!(store.finish().is_err());
        assert!(!output.path.exists());
    });
}

#[test]
fn large_file_opens_without_waiting_for_its_worker() {
    run_with_large_file(open_monitored, |version, output, store, path| {
        let mut options = File::options();
        options.read(true).custom_flags(libc::O_NONBLOCK);
        drop(options.open(path).unwrap());

        store.finish().unwrap();
        assert!(read_first_file(output, version) == version.get_content(0));
    });
}

#[test]
fn change_by_the_embedding_program_is_detected() {
    let overwrite = |path: &Path| {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(b"modified", 70_000).unwrap();
    };
    let truncate = |path: &Path| {
        let path = CString::new(path.as_os_str().as_bytes()).unwrap();
        for length in [70_000, LARGE_FILE_BYTES as libc::off_t] {
            #[expect(unsafe_code, reason = "no safe binding truncates by path")]
            // SAFETY: `path` ends with a null byte.
            let status = unsafe { libc::truncate(path.as_ptr(), length) };
            assert_eq!(status, 0);
        }
    };
    let open_default = |output: &Output, version: &Version| output.open(&version.select(None));
    for change in [truncate, overwrite] {
        run_with_large_file(open_default, |version, output, store, path| {
            change(path);

            assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
            complete(&store, version);
            assert!(read_first_file(output, version) == version.get_content(0));
        });
    }
}

/// A deduplication tool links files whose received parts are equal.
#[test]
fn large_files_that_share_an_inode_are_not_delivered() {
    let version = Version::generate(1, &["a", "b"].map(|name| (name, list_large_extents())));
    let strip_prefix = String::new();
    let output = Output::new(OutputForm::Tree { strip_prefix });
    drop(output.open(&version.select(None)));
    run_shell(
        "touch $0/a && ln $0/a $0/b",
        &output.get_state_path("payload"),
    );
    let store = open_monitored(&output, &version);
    pull_missing(&store, &version);

    assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
    assert!(!output.path.exists());
}
