//! A replica's files across restarts and damage.

use bytes::Bytes;
use cep_layout::NodeId;
use cep_messages::log::Command;
use openraft::{
    RaftLogReader, RaftSnapshotBuilder,
    storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine},
    testing::log::{StoreBuilder, Suite},
};
use tempfile::TempDir;

use super::{log_file::get_length_slot_offset, *};
use crate::raft::metadata::MetadataChange;
use crate::raft::types::{LogCommand, TypeConfig, Vote};

/// The middle and the last byte of a file of a given length.
const DAMAGE_OFFSETS: [fn(usize) -> usize; 2] = [|length| length / 2, |length| length - 1];

fn create_owner(replica_count: usize) -> Owner {
    Owner {
        authority: vec![1],
        name: "0".to_owned(),
        replica_names: (0..replica_count).map(|id| id.to_string()).collect(),
    }
}

fn create_entry(term: u64, index: u64) -> Entry {
    Entry {
        log_id: LogId::new(Vote::new(term, 0).leader_id, index),
        payload: EntryPayload::Normal(LogCommand::Application(
            cep_messages::encode(&Command::ForgetNode(NodeId(u64::MAX))).into(),
        )),
    }
}

/// A data directory with a vote and entries 1 to 5, each written by its own sync.
struct Fixture {
    directory: TempDir,
    replica_count: usize,
}

impl Fixture {
    async fn new(replica_count: usize) -> Self {
        let fixture = Self {
            directory: tempfile::tempdir().unwrap(),
            replica_count,
        };
        let mut storage = fixture.open().unwrap();
        storage.log.save_vote(&Vote::new(1, 0)).await.unwrap();
        for index in 1..=5 {
            storage
                .log
                .blocking_append([create_entry(1, index)])
                .await
                .unwrap();
        }
        fixture
    }

    /// Also has a snapshot that ends at entry 3, and a log purged up to there.
    async fn with_snapshot(replica_count: usize) -> Self {
        let fixture = Self::new(replica_count).await;
        let mut storage = fixture.open().unwrap();
        let entries = storage.log.try_get_log_entries(..=3).await.unwrap();
        let entries =
            futures_util::stream::iter(entries.into_iter().map(|entry| Ok((entry, None))));
        storage.state_machine.apply(entries).await.unwrap();
        let snapshot = storage.state_machine.build_snapshot().await.unwrap();
        storage
            .log
            .purge(snapshot.meta.last_log_id.unwrap())
            .await
            .unwrap();
        storage.log.save_vote(&Vote::new(2, 0)).await.unwrap();
        fixture
    }

    fn open(&self) -> Result<Storage, StorageError> {
        Storage::open(self.directory.path(), create_owner(self.replica_count), &[])
    }

    fn get_last_index(&self) -> u64 {
        self.open().unwrap().log.get_position().last_log.index
    }

    fn get_path(&self, file: &str) -> PathBuf {
        self.directory.path().join(file)
    }

    fn read_file(&self, file: &str) -> Vec<u8> {
        fs::read(self.get_path(file)).unwrap()
    }

    fn write_file(&self, file: &str, content: &[u8]) {
        fs::write(self.get_path(file), content).unwrap();
    }

    fn flip_byte(&self, file: &str, get_offset: fn(usize) -> usize) {
        let mut content = self.read_file(file);
        let offset = get_offset(content.len());
        content[offset] ^= 1;
        self.write_file(file, &content);
    }
}

struct EmptyStoreBuilder;

impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for EmptyStoreBuilder {
    async fn build(
        &self,
    ) -> Result<(TempDir, LogStore, StateMachine), openraft::StorageError<TypeConfig>> {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path(), create_owner(1), &[]).unwrap();
        let log = LogStore::create(
            &storage.directory_lock,
            &directory.path().join("empty-log"),
            LogContent::default(),
            true,
        );
        Ok((directory, log.unwrap(), storage.state_machine))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(EmptyStoreBuilder).await.unwrap();
}

#[tokio::test]
async fn votes_truncations_and_snapshots_survive_a_restart() {
    let fixture = Fixture::with_snapshot(3).await;
    let mut storage = fixture.open().unwrap();
    storage
        .log
        .truncate_after(Some(create_entry(1, 3).log_id))
        .await
        .unwrap();
    storage
        .log
        .blocking_append([create_entry(2, 4)])
        .await
        .unwrap();
    drop(storage);

    let mut storage = fixture.open().unwrap();
    assert_eq!(
        storage.log.read_vote().await.unwrap(),
        Some(Vote::new(2, 0))
    );
    let entries = storage.log.try_get_log_entries(..).await.unwrap();
    let log_ids: Vec<_> = entries.iter().map(|entry| entry.log_id).collect();
    assert_eq!(log_ids, [create_entry(2, 4).log_id]);
    let (last_applied, _) = storage.state_machine.applied_state().await.unwrap();
    assert_eq!(last_applied, Some(create_entry(1, 3).log_id));
}

#[tokio::test]
async fn a_torn_last_record_is_dropped_without_counting_as_corruption() {
    let fixture = Fixture::new(1).await;
    let mut storage = fixture.open().unwrap();
    let synced = fixture.read_file(LOG_FILE);
    let entries = [create_entry(1, 6)];
    storage.log.blocking_append(entries).await.unwrap();
    drop(storage);
    let record = fixture.read_file(LOG_FILE).split_off(synced.len());
    for written_length in 0..record.len() {
        let mut torn = [&synced, &record[..written_length]].concat();
        for file_length in [torn.len(), synced.len() + record.len()] {
            torn.resize(file_length, 0);
            fixture.write_file(LOG_FILE, &torn);
            assert_eq!(fixture.get_last_index(), 5);
        }
    }
}

#[tokio::test]
async fn a_single_replica_never_drops_a_damaged_end_of_its_synced_log() {
    let fixture = Fixture::new(1).await;
    let content = fixture.read_file(LOG_FILE);
    for offset in 0..content.len() {
        let (mut zeroed, mut flipped) = (content.clone(), content.clone());
        zeroed[offset..].fill(0);
        flipped[offset] ^= 1;
        let is_inside_record = record::split_record(&content[offset..]).is_none();
        let truncated = is_inside_record.then(|| content[..offset].to_vec());
        for damaged in [zeroed, flipped].into_iter().chain(truncated) {
            fixture.write_file(LOG_FILE, &damaged);
            match fixture.open() {
                Ok(storage) => assert_eq!(storage.log.get_position().last_log.index, 5, "{offset}"),
                Err(error) => assert!(matches!(error, StorageError::OnlyCopyDamaged(LOG_FILE))),
            }
        }
    }
}

#[tokio::test]
async fn a_copy_whose_length_is_older_than_its_header_is_a_valid_backup() {
    let fixture = Fixture::new(1).await;
    let mut storage = fixture.open().unwrap();
    let length = fixture.read_file(LOG_FILE).len();
    let entries = [create_entry(1, 6)];
    storage.log.blocking_append(entries).await.unwrap();
    drop(storage);
    fixture.write_file(LOG_FILE, &fixture.read_file(LOG_FILE)[..length]);
    assert_eq!(fixture.get_last_index(), 5);
}

#[tokio::test]
async fn a_snapshot_of_a_later_term_than_the_log_raises_the_vote() {
    let fixture = Fixture::new(1).await;
    let mut storage = fixture.open().unwrap();
    let entries = futures_util::stream::iter([Ok((create_entry(4, 9), None))]);
    storage.state_machine.apply(entries).await.unwrap();
    storage.state_machine.build_snapshot().await.unwrap();
    drop(storage);
    let vote = fixture.open().unwrap().log.read_vote().await.unwrap();
    assert_eq!(vote, Some(Vote::new(4, 0)));
}

#[tokio::test]
async fn any_flipped_byte_leaves_a_prefix_of_the_log() {
    let fixture = Fixture::new(3).await;
    let content = fixture.read_file(LOG_FILE);
    let header_offsets = get_length_slot_offset(0)..get_length_slot_offset(2);
    let mut previous_last_index = 0;
    for offset in (0..content.len()).step_by(3) {
        let mut damaged = content.clone();
        damaged[offset] ^= 0x40;
        fixture.write_file(LOG_FILE, &damaged);
        let last_index = fixture.get_last_index();
        if header_offsets.contains(&(offset as u64)) {
            assert_eq!(last_index, 5, "the header has a second slot");
            continue;
        }
        assert!(
            (previous_last_index..5).contains(&last_index),
            "offset {offset}"
        );
        assert!(
            last_index == 4 || fixture.read_file("log.corrupt") == damaged,
            "offset {offset}"
        );
        previous_last_index = last_index;
    }
    assert_eq!(previous_last_index, 4);
}

#[tokio::test]
async fn a_corrupt_snapshot_is_moved_aside_with_the_log_that_depends_on_it() {
    for get_offset in DAMAGE_OFFSETS {
        let fixture = Fixture::with_snapshot(3).await;
        fixture.flip_byte(SNAPSHOT_FILE, get_offset);
        assert_eq!(fixture.get_last_index(), 0);
        assert!(
            fixture.get_path("snapshot.corrupt").exists()
                && fixture.get_path("log.corrupt").exists()
        );
    }
}

#[tokio::test]
async fn a_log_that_is_older_than_the_snapshot_continues_from_the_snapshot() {
    let fixture = Fixture::with_snapshot(3).await;
    fs::remove_file(fixture.get_path(LOG_FILE)).unwrap();
    assert_eq!(fixture.get_last_index(), 3);
}

#[tokio::test]
async fn a_single_replica_refuses_to_start_from_a_damaged_file() {
    // Each slot of the log's header can replace the other.
    let slot_offsets = get_length_slot_offset(0) as usize..get_length_slot_offset(2) as usize;
    for (file, redundant_offsets) in [(LOG_FILE, slot_offsets), (SNAPSHOT_FILE, 0..0)] {
        let fixture = Fixture::with_snapshot(1).await;
        let content = fixture.read_file(file);
        for offset in (0..content.len()).filter(|offset| !redundant_offsets.contains(offset)) {
            let mut damaged = content.clone();
            damaged[offset] ^= 1;
            fixture.write_file(file, &damaged);
            for _attempt in 0..2 {
                assert!(
                    matches!(fixture.open(), Err(StorageError::OnlyCopyDamaged(name)) if name == file),
                    "offset {offset} of {file}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_directory_in_use_of_another_owner_or_of_another_format_is_refused() {
    let fixture = Fixture::new(3).await;
    let storage = fixture.open().unwrap();
    assert!(matches!(fixture.open(), Err(StorageError::Locked)));
    drop(storage);

    let other_owners = [
        Owner {
            name: "1".to_owned(),
            ..create_owner(3)
        },
        Owner {
            authority: vec![2],
            ..create_owner(3)
        },
        create_owner(5),
    ];
    for owner in other_owners {
        let result = Storage::open(fixture.directory.path(), owner, &[]);
        assert!(matches!(result, Err(StorageError::WrongOwner(_))));
    }
    fixture.write_file(
        LOG_FILE,
        &record::encode_record(&(record::FORMAT_VERSION + 1)),
    );
    assert!(matches!(fixture.open(), Err(StorageError::Format { .. })));
}

#[tokio::test]
async fn a_lost_identity_file_gets_the_cluster_id_of_the_snapshot() {
    let fixture = Fixture::new(3).await;
    let mut storage = fixture.open().unwrap();
    let entry = Entry {
        payload: EntryPayload::Normal(LogCommand::ClusterMetadata(MetadataChange::SetClusterId(7))),
        ..create_entry(1, 1)
    };
    let entries = futures_util::stream::iter([Ok((entry, None))]);
    storage.state_machine.apply(entries).await.unwrap();
    storage.state_machine.build_snapshot().await.unwrap();
    drop(storage);
    fs::remove_file(fixture.get_path(IDENTITY_FILE)).unwrap();
    assert_eq!(
        fixture.open().unwrap().identity.get_metadata().cluster_id,
        Some(7)
    );
}

#[tokio::test]
async fn replica_that_has_lost_its_directory_neither_confirms_nor_replaces_anything() {
    let fixture = Fixture::new(1).await;
    let mut storage = fixture.open().unwrap();
    for entry in fs::read_dir(fixture.directory.path()).unwrap().flatten() {
        if entry.file_name().to_string_lossy().starts_with("lock.") {
            fs::remove_file(entry.path()).unwrap();
        }
    }

    assert!(storage.log.save_vote(&Vote::new(2, 0)).await.is_err());
    assert!(storage.state_machine.build_snapshot().await.is_err());

    assert!(!fixture.get_path(SNAPSHOT_FILE).exists());
}

#[tokio::test]
async fn an_applied_move_diverges_from_a_log_that_has_continued_without_it() {
    for is_applied in [false, true] {
        let fixture = Fixture::new(3).await;
        let mut storage = fixture.open().unwrap();
        let mut restored = storage.get_history();
        extend_history(&mut restored, &create_entry(2, 6));
        restored.mark_committed();
        let change = MetadataChange::MoveReplica {
            name: "1".to_owned(),
            old_address: "old:1".to_owned(),
            new_address: "new:1".to_owned(),
        };
        let entry = Entry {
            payload: EntryPayload::Normal(LogCommand::ClusterMetadata(change)),
            ..create_entry(1, 6)
        };
        storage.log.blocking_append([entry.clone()]).await.unwrap();
        let entries = futures_util::stream::iter(is_applied.then_some(Ok((entry, None))));
        storage.state_machine.apply(entries).await.unwrap();
        drop(storage);

        let history = fixture.open().unwrap().get_history();
        assert_eq!(history.diverges_from(&restored), is_applied);
    }
}

#[tokio::test]
async fn undecodable_entry_is_not_skipped() {
    let fixture = Fixture::new(1).await;
    let mut storage = fixture.open().unwrap();
    let entry = Entry {
        payload: EntryPayload::Normal(LogCommand::Application(Bytes::from_static(b"\x7f"))),
        ..create_entry(1, 1)
    };

    let entries = futures_util::stream::iter([Ok((entry, None))]);
    let error = storage.state_machine.apply(entries).await.unwrap_err();

    assert!(
        error.to_string().contains("cannot decode log entry 1"),
        "{error}"
    );
    assert_eq!(storage.state_machine.applied_state().await.unwrap().0, None);
}
