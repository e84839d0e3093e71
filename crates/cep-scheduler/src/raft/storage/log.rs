//! The Raft log: every entry since the last snapshot in memory, backed by the write-ahead file.

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::RangeBounds,
    path::Path,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use cep_core::recovery::EpochRecord;
use cep_messages::raft::ReplicaPosition;
use cep_store::directory_lock::DirectoryLock;
use openraft::{
    LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
    type_config::TypeConfigExt,
};
use parking_lot::Mutex;

use super::log_file::{self, LogOperation, WriteRequest};
use super::write_monitor::WriteMonitor;
use crate::raft::types::{
    Entry, LogId, TypeConfig, Vote, encode_term, estimate_entry_bytes, get_log_position, get_marker,
};

/// One replication request ends with the entry that reaches this size.
const MAX_REPLICATION_BYTES: u64 = 1 << 20;
/// An election takes about this many sequential vote syncs, over all replicas.
const VOTE_SYNCS_PER_ELECTION: u32 = 4;
/// The longest that a slow vote sync delays the next campaign.
const MAX_ELECTION_DURATION: Duration = Duration::from_secs(15);

/// Estimates how long an election waits for disks.
struct ElectionTimer {
    pending_until: Instant,
    last_sync_duration: Duration,
}

impl ElectionTimer {
    fn new(now: Instant) -> Self {
        Self {
            pending_until: now,
            last_sync_duration: Duration::MAX,
        }
    }

    /// A single sync that is too long for any election is a stall that has ended, and is ignored.
    fn record_vote_sync(&mut self, now: Instant, duration: Duration) {
        let previous = std::mem::replace(&mut self.last_sync_duration, duration);
        let is_stall = duration * VOTE_SYNCS_PER_ELECTION > MAX_ELECTION_DURATION;
        let expected = if is_stall {
            duration.min(previous)
        } else {
            duration
        };
        self.pending_until = now + MAX_ELECTION_DURATION.min(expected * VOTE_SYNCS_PER_ELECTION);
    }
}

/// The content of the log.
#[derive(Default)]
pub(super) struct LogContent {
    epoch_record: Option<EpochRecord>,
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    marked_term: u64,
}

impl LogContent {
    pub fn apply(&mut self, operation: LogOperation) {
        match operation {
            LogOperation::SaveEpoch(record) => self.epoch_record = Some(record),
            LogOperation::SaveVote(vote) => self.vote = Some(vote),
            LogOperation::Append(entry) => {
                self.marked_term =
                    get_marker(&entry).map_or(self.marked_term, |marker| marker.term);
                self.entries.insert(entry.log_id.index, entry);
            }
            LogOperation::Truncate(index) => drop(self.entries.split_off(&index)),
            LogOperation::Purge(log_id) => {
                self.entries = self.entries.split_off(&(log_id.index + 1));
                self.last_purged = Some(log_id);
            }
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        let last_entry = self.entries.values().next_back();
        last_entry.map(|entry| entry.log_id).or(self.last_purged)
    }

    /// Returns the shortest list of operations that reproduces this content.
    fn to_operations(&self) -> Vec<LogOperation> {
        (self.epoch_record.iter().cloned())
            .map(LogOperation::SaveEpoch)
            .chain(self.vote.map(LogOperation::SaveVote))
            .chain(self.last_purged.map(LogOperation::Purge))
            .chain(self.entries.values().cloned().map(LogOperation::Append))
            .collect()
    }
}

/// A handle to the log. Changes are readable at once and durable when their callback runs.
#[derive(Clone)]
pub(in crate::raft) struct LogStore {
    content: Arc<Mutex<LogContent>>,
    writer: mpsc::Sender<WriteRequest>,
    pub(super) write_monitor: Arc<WriteMonitor>,
    election_timer: Arc<Mutex<ElectionTimer>>,
}

impl LogStore {
    /// Writes `content` to `path` and opens it for appending.
    pub(super) fn create(
        directory_lock: &Arc<DirectoryLock>,
        path: &Path,
        content: LogContent,
        is_only_copy: bool,
    ) -> io::Result<Self> {
        let write_monitor = Arc::<WriteMonitor>::default();
        Ok(Self {
            writer: log_file::start_writer(
                directory_lock,
                path,
                &content.to_operations(),
                is_only_copy,
                write_monitor.clone(),
            )?,
            write_monitor,
            content: Arc::new(Mutex::new(content)),
            election_timer: Arc::new(Mutex::new(ElectionTimer::new(Instant::now()))),
        })
    }

    /// Returns the vote and the last entry, which cover everything that this replica has sent.
    pub fn get_position(&self) -> ReplicaPosition {
        let content = self.content.lock();
        ReplicaPosition {
            term: content.vote.map_or(0, |vote| encode_term(&vote.leader_id)),
            last_log: get_log_position(content.get_last_log_id().as_ref()),
        }
    }

    pub fn get_epoch_record(&self) -> EpochRecord {
        self.content.lock().epoch_record.clone().unwrap_or_default()
    }

    /// Stores `record` before any later change.
    pub fn save_epoch(&self, record: EpochRecord) {
        // If the writer has stopped, each later change fails too.
        let _ = self.submit(vec![LogOperation::SaveEpoch(record)], IOFlushed::noop());
    }

    /// Returns the term of the last marker that was appended.
    pub fn get_marked_term(&self) -> u64 {
        self.content.lock().marked_term
    }

    /// Calls `visit` with each entry from index `start` on, committed or not.
    pub fn visit_entries(&self, start: u64, visit: impl FnMut(&Entry)) {
        let content = self.content.lock();
        let entries = content.entries.range(start..);
        entries.map(|(_, entry)| entry).for_each(visit);
    }

    /// Waits until all earlier changes are durable.
    pub async fn wait_until_durable(&self) -> io::Result<()> {
        self.submit_and_wait(Vec::new()).await
    }

    /// Writes a new file that has the epoch, the vote and only `entry`. openraft must not be running.
    pub(super) async fn replace_entries(&self, entry: Entry) -> io::Result<()> {
        {
            let mut content = self.content.lock();
            content.last_purged = None;
            content.entries = BTreeMap::from([(entry.log_id.index, entry)]);
            self.send_request(content.to_operations(), true, IOFlushed::noop())?;
        }
        self.wait_until_durable().await
    }

    /// Returns the first index before `end` whose entry has a later term than `end`.
    pub fn find_later_term_before(&self, end: &LogId) -> Option<u64> {
        let content = self.content.lock();
        let mut entries = content.entries.range(..end.index);
        entries
            .find(|(_, entry)| entry.log_id > *end)
            .map(|(&index, _)| index)
    }

    /// Returns whether the election of the last vote may still be waiting for disks.
    ///
    /// On a disk whose sync is slower than the election timeout, campaigning during that time
    /// would interrupt every election.
    pub fn is_election_pending(&self) -> bool {
        Instant::now() < self.election_timer.lock().pending_until
    }

    fn submit(
        &self,
        operations: Vec<LogOperation>,
        callback: IOFlushed<TypeConfig>,
    ) -> io::Result<()> {
        let mut content = self.content.lock();
        for operation in &operations {
            content.apply(operation.clone());
        }
        if matches!(operations[..], [LogOperation::Purge(_)]) {
            self.send_request(content.to_operations(), true, callback)
        } else {
            self.send_request(operations, false, callback)
        }
    }

    async fn submit_and_wait(&self, operations: Vec<LogOperation>) -> io::Result<()> {
        let (sender, receiver) = TypeConfig::oneshot();
        self.submit(operations, IOFlushed::signal(sender))?;
        receiver.await.map_err(|_| create_stopped_error())?
    }

    fn send_request(
        &self,
        operations: Vec<LogOperation>,
        is_rewrite: bool,
        callback: IOFlushed<TypeConfig>,
    ) -> io::Result<()> {
        let request = WriteRequest {
            operations,
            is_rewrite,
            callback,
        };
        self.writer
            .send(request)
            .map_err(|_| create_stopped_error())
    }
}

fn create_stopped_error() -> io::Error {
    io::Error::other("the log writer thread has stopped")
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        // `BTreeMap::range` panics on an inverted range, which openraft may pass.
        let tail = (range.start_bound().cloned(), std::ops::Bound::Unbounded);
        let content = self.content.lock();
        let entries = content
            .entries
            .range(tail)
            .take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut byte_count = 0;
        let mut entries = self.try_get_log_entries(start..end).await?;
        entries.retain(|entry| {
            let has_room = byte_count < MAX_REPLICATION_BYTES;
            byte_count += estimate_entry_bytes(entry);
            has_room
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.content.lock().vote)
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let content = self.content.lock();
        Ok(LogState {
            last_purged_log_id: content.last_purged,
            last_log_id: content.get_last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let start = Instant::now();
        self.submit_and_wait(vec![LogOperation::SaveVote(*vote)])
            .await?;
        self.election_timer
            .lock()
            .record_vote_sync(Instant::now(), start.elapsed());
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.submit(
            entries.into_iter().map(LogOperation::Append).collect(),
            callback,
        )
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let operation = LogOperation::Truncate(last_log_id.next_index());
        self.submit(vec![operation], IOFlushed::noop())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.submit(vec![LogOperation::Purge(log_id)], IOFlushed::noop())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disk_that_stays_slow_delays_campaigns() {
        let now = Instant::now();
        let mut timer = ElectionTimer::new(now);
        for (sync_s, expected_s) in [(60, 15), (0, 0), (60, 0), (0, 0), (2, 8), (60, 8)] {
            timer.record_vote_sync(now, Duration::from_secs(sync_s));
            assert_eq!((timer.pending_until - now).as_secs(), expected_s);
        }
    }
}
