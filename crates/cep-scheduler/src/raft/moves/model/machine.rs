//! One machine of the model: its disk, its configuration and its process.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use cep_core::recovery::{EpochRecord, LogHistory, Recovery};
use cep_messages::epoch::Epoch;
use cep_messages::raft::{Incarnation, LogPosition, ProbeReply, ReplicaId, ReplicaPosition};
use cep_transport::SchedulerAddress;
use openraft::EntryPayload;

use crate::raft::{
    metadata::ClusterMetadata,
    moves::{MoveReplay, ReportedMoves},
    types::{Entry, LogCommand, LogId, decode_term, extend_history, get_log_position, get_marker},
};

#[derive(Clone)]
pub struct Disk {
    pub epoch_record: EpochRecord,
    pub term: u64,
    /// Each entry has a random ID, since a restore reuses terms and indexes.
    pub log: Vec<(u64, Entry)>,
    pub metadata: ClusterMetadata,
}

impl Default for Disk {
    fn default() -> Self {
        let mut disk = Self {
            epoch_record: EpochRecord::default(),
            term: 0,
            log: Vec::new(),
            metadata: ClusterMetadata::default(),
        };
        disk.append_entry(0, None);
        disk
    }
}

impl Disk {
    pub fn append_entry(&mut self, entry_id: u64, command: Option<LogCommand>) {
        let log_id = LogId::new(decode_term(self.term).leader_id, self.log.len() as u64);
        let payload = command.map_or(EntryPayload::Blank, EntryPayload::Normal);
        self.log.push((entry_id, Entry { log_id, payload }));
    }

    pub fn get_position(&self) -> ReplicaPosition {
        let last_log = get_log_position(self.log.last().map(|(_, entry)| &entry.log_id));
        ReplicaPosition {
            term: self.term,
            last_log,
        }
    }
}

pub enum Role {
    Follower,
    Candidate(BTreeSet<ReplicaId>),
    /// The acknowledged log length of each follower.
    Leader(BTreeMap<ReplicaId, usize>),
}

/// A request to return, in the phase `is_unanimous`.
pub struct ReturnAttempt {
    pub address_count: usize,
    pub is_unanimous: bool,
    pub approving: BTreeSet<ReplicaId>,
}

/// The reply to a probe, on its way.
pub struct PendingReply {
    pub responder: SchedulerAddress,
    pub reply: ProbeReply,
    pub metadata: ClusterMetadata,
    pub history: Rc<LogHistory>,
    /// False if one of the two replicas is at a former address.
    pub is_current: bool,
}

pub struct Process {
    pub configured: Vec<SchedulerAddress>,
    pub incarnation: Incarnation,
    pub recovery: Recovery,
    pub reported_moves: ReportedMoves,
    pub last_applied_move: Option<LogId>,
    pub peer_histories: BTreeMap<ReplicaId, Rc<LogHistory>>,
    pub diverged_peers: BTreeMap<ReplicaId, Rc<LogHistory>>,
    /// The incarnation of each machine to which a connection is pooled.
    pub connections: BTreeMap<usize, Incarnation>,
    pub pending_replies: BTreeMap<ReplicaId, PendingReply>,
    /// The history that a leader's pooled connections have announced.
    pub election_history: Rc<LogHistory>,
    pub acknowledged_at_start: LogPosition,
    /// Whether it has kept running through the confirmation of its replacement. An earlier reply can
    /// then still yield a bound.
    pub precedes_replacement: bool,
    /// The peers that have been configured for this machine, without a bound or its successor.
    pub waiting_peers: BTreeSet<ReplicaId>,
    /// The last step with a request of a leader, or with a vote.
    pub contact_time: u64,
    /// Whether it has kept running through a restore of the others.
    pub is_excluded: bool,
    /// The history of the last leader whose entries were accepted.
    pub accepted_history: Rc<LogHistory>,
    pub commit_count: usize,
    pub applied_count: usize,
    pub applied: ClusterMetadata,
    pub role: Role,
    pub return_attempt: Option<ReturnAttempt>,
}

impl Process {
    fn new(
        id: ReplicaId,
        configured: &[SchedulerAddress],
        incarnation: Incarnation,
        epoch: Epoch,
    ) -> Self {
        let peers = (0..configured.len() as u64).filter(|&peer| peer != id);
        Self {
            configured: configured.to_vec(),
            incarnation,
            recovery: Recovery::new(incarnation, epoch, peers.collect()),
            reported_moves: ReportedMoves::default(),
            last_applied_move: None,
            peer_histories: BTreeMap::new(),
            diverged_peers: BTreeMap::new(),
            connections: BTreeMap::new(),
            pending_replies: BTreeMap::new(),
            election_history: Rc::default(),
            acknowledged_at_start: LogPosition::default(),
            precedes_replacement: false,
            waiting_peers: BTreeSet::new(),
            contact_time: 0,
            is_excluded: false,
            accepted_history: Rc::default(),
            commit_count: 0,
            applied_count: 0,
            applied: ClusterMetadata::default(),
            role: Role::Follower,
            return_attempt: None,
        }
    }
}

/// The ID of the last entry, the number of applied entries, and the last applied move.
type HistoryKey = (u64, usize, Option<LogId>);

pub struct Machine {
    pub id: ReplicaId,
    pub configured: Vec<SchedulerAddress>,
    pub disk: Disk,
    pub process: Process,
    pub is_running: bool,
    pub can_start: bool,
    /// Whether it has exited since the last rebuild, because its disk precedes its replacement.
    pub has_exited: bool,
    /// Whether its disk is empty or old, and it has not caught up since.
    pub has_lost_data: bool,
    /// Whether a confirmed move has replaced it, and no return or restore has undone that.
    pub is_replaced: bool,
    /// Whether it has taken over its name without the intent of the operator.
    pub has_returned: bool,
    /// Whether a rebuild has given its name to another machine, without a move. It keeps restarting.
    pub is_abandoned: bool,
    cached_history: RefCell<Option<(HistoryKey, Rc<LogHistory>)>>,
}

impl Machine {
    pub fn new(id: ReplicaId, configured: Vec<SchedulerAddress>) -> Self {
        Self {
            id,
            process: Process::new(id, &configured, 0, Epoch::default()),
            configured,
            disk: Disk::default(),
            is_running: false,
            can_start: true,
            has_exited: false,
            has_lost_data: true,
            is_replaced: false,
            has_returned: false,
            is_abandoned: false,
            cached_history: RefCell::default(),
        }
    }

    pub fn start_process(&mut self, incarnation: Incarnation) {
        self.process = Process::new(self.id, &self.configured, incarnation, self.get_epoch());
        let stored = self.disk.metadata.clone();
        let mut replay = MoveReplay::new(stored, ClusterMetadata::default(), LogHistory::default());
        self.disk
            .log
            .iter()
            .for_each(|(_, entry)| replay.handle_entry(entry));
        (self.disk.metadata, self.process.last_applied_move) = replay.finish(&self.configured);
        self.is_running = true;
    }

    pub fn replace_disk(&mut self, disk: Disk) {
        (self.disk, self.is_running, self.has_lost_data) = (disk, false, true);
    }

    pub fn get_address(&self) -> &SchedulerAddress {
        &self.configured[self.id as usize]
    }

    pub fn get_epoch(&self) -> Epoch {
        self.disk.epoch_record.epoch
    }

    pub fn has_bound(&self) -> bool {
        self.process.recovery.get_bound().is_some()
    }

    pub fn get_known_metadata(&self) -> ClusterMetadata {
        self.process
            .reported_moves
            .extend_metadata(self.disk.metadata.clone())
    }

    pub fn get_history(&self) -> Rc<LogHistory> {
        let last_id = self.disk.log.last().unwrap().0;
        let key = (
            last_id,
            self.process.applied_count,
            self.process.last_applied_move,
        );
        let mut cached = self.cached_history.borrow_mut();
        cached.take_if(|(cached_key, _)| *cached_key != key);
        cached
            .get_or_insert_with(|| (key, self.build_history().into()))
            .1
            .clone()
    }

    fn build_history(&self) -> LogHistory {
        let mut history = LogHistory::default();
        for (index, (_, entry)) in self.disk.log.iter().enumerate() {
            extend_history(&mut history, entry);
            if index < self.process.applied_count
                || Some(entry.log_id) == self.process.last_applied_move
            {
                history.mark_committed();
            }
        }
        history
    }

    pub fn is_serving(&self) -> bool {
        self.is_running
            && matches!(self.process.role, Role::Leader(_))
            && self.disk.log[..self.process.applied_count]
                .iter()
                .rev()
                .find_map(|(_, entry)| get_marker(entry))
                .is_some_and(|marker| marker.term == self.disk.term)
    }

    pub fn raise_term(&mut self, term: u64) {
        if term > self.disk.term {
            (self.disk.term, self.process.role) = (term, Role::Follower);
        }
    }

    /// Applies the first `count` entries.
    pub fn apply_entries(&mut self, count: usize) {
        let process = &mut self.process;
        for (_, entry) in self.disk.log[..count].iter().skip(process.applied_count) {
            if let EntryPayload::Normal(LogCommand::ClusterMetadata(change)) = &entry.payload {
                process.applied.apply(change.clone());
                self.disk.metadata.merge_applied(&process.applied);
            }
        }
        process.applied_count = process.applied_count.max(count);
        let applied = get_log_position(
            self.disk.log[..count]
                .last()
                .map(|(_, entry)| &entry.log_id),
        );
        self.has_lost_data &= process.is_excluded
            || process.recovery.get_probe().is_some()
            || applied.term < self.disk.term.max(1);
    }

    pub fn update_recovery(&mut self) {
        if let Some(bound) = self.process.recovery.get_bound() {
            self.raise_term(bound.term);
            self.process
                .recovery
                .handle_local_log(self.disk.get_position().last_log);
        }
    }
}
