//! Resuming from intact and damaged state.

use std::fs;

use cep_layout::RangeSet;
use cep_messages::pull::BlockRequest;
use cep_proof::Anchors;
use cep_store::ReceivedBlock;
use cep_store::worker::{
    OutputForm, OutputLock, StoreError, WorkerStore, WriteError, verify_output,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::outputs::{assert_tree_is_complete, generate_tree};

/// A strided request whose first run ended after the first of two segments.
struct Interrupted {
    version: Version,
    offsets: RangeSet,
    output: Output,
    durable_bytes: u64,
}

impl Interrupted {
    fn new() -> Self {
        let version = Version::generate_file(1);
        let offsets = stride_offsets(5, 700, 1500, 200_000);
        let output = Output::new(OutputForm::Packed);
        let store = output.open(&version.select(Some(&offsets)));
        let received_bytes = pull_segment(&store, &version, 0);
        let durable_bytes = store.sync().unwrap();
        assert_eq!(durable_bytes, received_bytes);
        Self {
            version,
            offsets,
            output,
            durable_bytes,
        }
    }

    fn open(&self) -> WorkerStore {
        self.output.open(&self.version.select(Some(&self.offsets)))
    }

    /// Runs the request again, checks its output, and returns the resumed bytes.
    fn complete(&self) -> u64 {
        let (resumed_bytes, received_bytes) = complete(&self.open(), &self.version);
        assert_eq!(resumed_bytes + received_bytes, self.offsets.count());
        assert_eq!(
            self.output.read(),
            gather_bytes(self.version.get_content(0), &self.offsets)
        );
        verify_output(&self.output.path).unwrap();
        resumed_bytes
    }
}

#[test]
fn durable_bytes_are_not_fetched_again() {
    let run = Interrupted::new();
    let request_id = run.open().get_request_id();
    assert_eq!(run.complete(), run.durable_bytes);
    assert_eq!(run.open().get_request_id(), request_id);
}

#[test]
fn recorded_blocks_are_relayed_only_after_verification() {
    let run = Interrupted::new();
    let store = run.open();
    let receiver = WorkerStore::in_memory(run.version.select(None)).unwrap();
    assert_eq!(pull_missing(&receiver, &store), 0);
    // New blocks may arrive before the old ones are verified.
    let received_bytes = pull_segment(&store, &run.version, 1);
    assert_eq!(store.sync().unwrap(), received_bytes);
    assert_eq!(resume(&store), run.durable_bytes);
    store.finish().unwrap();
    assert!(pull_missing(&receiver, &store) > run.offsets.count());
}

#[test]
fn zeroed_truncated_or_deleted_state_is_fetched_again() {
    for name in ["request", "journal", "payload"] {
        for damage in ["zero", "truncate", "delete"] {
            let run = Interrupted::new();
            let path = run.output.get_state_path(name);
            match damage {
                "zero" => edit_file(&path, |bytes| bytes.fill(0)),
                "truncate" => edit_file(&path, |bytes| bytes.truncate(bytes.len() / 3)),
                _ => fs::remove_file(path).unwrap(),
            }
            let resumed_bytes = run.complete();
            match (name, damage) {
                ("request", _) => assert_eq!(resumed_bytes, run.durable_bytes),
                (_, "truncate") => assert!((1..run.durable_bytes).contains(&resumed_bytes)),
                _ => assert_eq!(resumed_bytes, 0, "{damage} {name}"),
            }
        }
    }
}

#[test]
fn flipped_byte_in_the_state_costs_at_most_one_block() {
    let mut random = StdRng::seed_from_u64(1);
    for name in ["request", "journal", "payload"].repeat(8) {
        let run = Interrupted::new();
        edit_file(&run.output.get_state_path(name), |bytes| {
            let position = random.random_range(0..bytes.len());
            bytes[position] ^= 0x40;
        });
        assert!(run.complete() >= run.durable_bytes - 100 * 256);
    }
}

#[test]
fn fuzzed_records_with_valid_checksums_never_yield_wrong_bytes() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..30 {
        let run = Interrupted::new();
        let path = run.output.get_state_path("journal");
        let mut journal = Vec::new();
        cep_store::checksummed_record::scan_records(
            &fs::File::open(&path).unwrap(),
            1 << 20,
            |_, body| {
                let mut body = body.to_vec();
                let position = random.random_range(0..body.len()) >> random.random_range(0..12);
                if random.random_bool(0.8) {
                    body[position] = random.random();
                } else {
                    body.truncate(position);
                }
                cep_store::checksummed_record::append_record(&mut journal, &[&body]);
            },
        )
        .unwrap();
        fs::write(path, journal).unwrap();
        let store = run.open();
        resume(&store);
        let receiver = WorkerStore::in_memory(store.layout().clone()).unwrap();
        assert_eq!(pull_missing(&receiver, &store), store.get_held_bytes());
        drop(store);
        run.complete();
    }
}

#[test]
fn repaired_block_resumes_without_another_fetch() {
    let run = Interrupted::new();
    edit_file(&run.output.get_state_path("payload"), |bytes| {
        bytes[9_000] ^= 1;
    });
    let store = run.open();
    assert!(resume(&store) < run.durable_bytes);
    pull_segment(&store, &run.version, 0);
    drop(store);
    assert_eq!(run.complete(), run.durable_bytes);
}

#[test]
fn payload_truncated_during_the_transfer_is_not_delivered() {
    let run = Interrupted::new();
    let store = run.open();
    resume(&store);
    pull_missing(&store, &run.version);
    edit_file(&run.output.get_state_path("payload"), |bytes| {
        bytes.truncate(1000);
    });
    assert!(matches!(
        store.finish(),
        Err(StoreError::StateChanged { .. })
    ));
    assert!(!run.output.path.exists());
    drop(store);
    run.complete();
}

#[test]
fn payload_modified_during_a_small_transfer_is_repaired() {
    let run = Interrupted::new();
    let store = run.open();
    resume(&store);
    pull_missing(&store, &run.version);
    edit_file(&run.output.get_state_path("payload"), |bytes| bytes[0] ^= 1);
    assert!(matches!(store.finish(), Err(StoreError::Incomplete { .. })));
    assert_eq!(store.take_lost_leaves().len(), 1);
    complete(&store, &run.version);
    assert_eq!(
        run.output.read(),
        gather_bytes(run.version.get_content(0), &run.offsets)
    );
}

#[test]
fn full_disk_is_reported_as_such() {
    let run = Interrupted::new();
    let journal_path = run.output.get_state_path("journal");
    // Acquiring the lock would refuse the link.
    let lock = OutputLock::acquire(&run.output.path, false).unwrap();
    fs::remove_file(&journal_path).unwrap();
    std::os::unix::fs::symlink("/dev/full", &journal_path).unwrap();
    let layout = run.version.select(Some(&run.offsets));
    let store = run.output.open_locked(&layout, lock).unwrap();
    let error = pull_block(&store, &run.version, 0, (0..1).into()).unwrap_err();
    assert!(error.to_string().contains("the disk is full"), "{error}");
    assert_eq!(store.sync().unwrap(), 0);
    assert!(store.finish().is_err());
    assert!(!run.output.path.exists());
}

#[test]
fn blocks_survive_a_kill_before_any_sync() {
    let run = Interrupted::new();
    let store = run.open();
    pull_segment(&store, &run.version, 1);
    let path = run.output.get_state_path("journal");
    let journal_at_kill = fs::read(&path).unwrap();
    drop(store);
    fs::write(path, journal_at_kill).unwrap();

    assert_eq!(run.complete(), run.offsets.count());
}

#[test]
fn tree_starts_again_after_a_purge_that_leaves_only_directories() {
    let (version, output) = generate_tree();
    let layout = version.select(None);
    pull_missing(&output.open(&layout), &version);
    for entry in walkdir::WalkDir::new(output.get_state_path("")) {
        let entry = entry.unwrap();
        if entry.file_type().is_file() {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let user_file = output.get_state_path("payload/notes");
    fs::write(&user_file, "notes").unwrap();
    let refusal = output.try_open(&layout, true).err();
    assert!(matches!(refusal, Some(StoreError::ForeignState { .. })));

    fs::remove_file(user_file).unwrap();
    complete(&output.open(&layout), &version);

    assert_tree_is_complete(&version, &output);
}

#[test]
fn blocks_before_a_corrupt_one_of_the_same_response_are_resumed() {
    let files = ["a", "b", "c", "d"].map(|name| (name, vec![(0..1000).into()]));
    let (version, output) = (
        Version::generate(1, &files),
        Output::new(OutputForm::Packed),
    );
    let store = output.open(&version.select(None));
    let requests = [0, 1, 2, 3].map(|segment| BlockRequest {
        segment,
        leaves: (0..4).into(),
        anchors: Anchors::root(),
    });
    let contents = [0, 1, 3, 3].map(|file| version.get_content(file));
    let blocks = requests
        .iter()
        .zip(contents)
        .map(|(request, payload)| ReceivedBlock {
            request,
            served: &request.leaves,
            payload,
        });

    let written = store.write_blocks(&Vec::from_iter(blocks));

    assert!(matches!(written.error, Some(WriteError::Proof(_))));
    assert_eq!((written.block_count, written.requested_bytes), (2, 2000));
    drop(store);
    let store = output.open(&version.select(None));
    assert_eq!(complete(&store, &version), (2000, 2000));
}
