//! A cancelled transfer begins no change, however late its threads run.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use cep_store::worker::{Cancellation, OutputForm, OutputLock, StoreError, verify_output};

use crate::fixture::*;

fn acquire_lock(output: &Output, cancellation: &Cancellation) -> Result<OutputLock, StoreError> {
    OutputLock::acquire_cancellable(&output.path, true, cancellation.clone())
}

fn read_all_files(output: &Output) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = walkdir::WalkDir::new(output.directory.path()).into_iter();
    let paths = entries.map(|entry| entry.unwrap().into_path());
    paths
        .map(|path| (path.clone(), fs::read(path).ok()))
        .collect()
}

fn assert_is_cancelled<T>(result: Result<T, StoreError>) {
    let error = result.err();
    assert!(matches!(error, Some(StoreError::Cancelled)), "{error:?}");
}

#[test]
fn cancelled_start_creates_no_directory() {
    let (mut output, cancellation) = (Output::new(OutputForm::Packed), Cancellation::default());
    output.path = output.directory.path().join("parent/out");
    cancellation.cancel();

    assert_is_cancelled(acquire_lock(&output, &cancellation));

    assert_eq!(fs::read_dir(output.directory.path()).unwrap().count(), 0);
}

#[test]
fn cancelled_overwrite_keeps_the_state_of_another_request() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    pull_segment(&output.open(&version.select(None)), &version, 0);
    let cancellation = Cancellation::default();
    let lock = acquire_lock(&output, &cancellation).unwrap();
    let expected = read_all_files(&output);
    cancellation.cancel();

    assert_is_cancelled(output.open_locked(&Version::generate_file(2).select(None), lock));

    assert!(read_all_files(&output) == expected);
}

#[test]
fn cancelled_overwrite_changes_no_file() {
    for is_complete in [false, true] {
        let [old_version, version] = [1, 2].map(Version::generate_file);
        let (output, cancellation) = (Output::new(OutputForm::Packed), Cancellation::default());
        complete(&output.open(&old_version.select(None)), &old_version);
        let lock = acquire_lock(&output, &cancellation).unwrap();
        let store = output.open_locked(&version.select(None), lock).unwrap();
        if is_complete {
            pull_missing(&store, &version);
        }
        let expected = read_all_files(&output);
        cancellation.cancel();

        assert!(pull_block(&store, &version, 0, (0..1).into()).is_err());
        assert_is_cancelled(store.write_state_file("holders", b""));
        assert_is_cancelled(store.finish_partial());
        assert_is_cancelled(store.finish());
        assert_is_cancelled(store.sync());

        assert!(read_all_files(&output) == expected);
        verify_output(&output.path).unwrap();
    }
}

#[test]
fn next_transfer_waits_for_a_cancelled_one_even_without_its_lock() {
    let (version, output) = (Version::generate_file(1), Output::new(OutputForm::Packed));
    let cancellation = Cancellation::default();
    let lock = acquire_lock(&output, &cancellation).unwrap();
    let store = output.open_locked(&version.select(None), lock).unwrap();
    complete(&store, &version);
    drop(OutputLock::acquire(&output.path, false).unwrap());
    cancellation.cancel();
    let ((sender, receiver), path) = (mpsc::channel(), output.path.clone());

    std::thread::spawn(move || sender.send(OutputLock::acquire(&path, false).is_ok()));

    // This exceeds the timeout for the lock of an active transfer.
    assert!(receiver.recv_timeout(Duration::from_millis(1500)).is_err());
    store.close();
    assert!(receiver.recv().unwrap());
}
