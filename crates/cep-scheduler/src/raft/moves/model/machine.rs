//! One machine of the model: its disk, its configuration and its process.

use std::collections::{BTreeMap, BTreeSet};

use cep_core::recovery::{History, Recovery};
use cep_messages::raft::{Incarnation, ReplicaId, ReplicaPosition};
use cep_transport::SchedulerAddress;
use openraft::EntryPayload;

use crate::raft::{
    metadata::ClusterMetadata,
    moves::{MoveReplay, ReportedMoves},
    types::{Entry, LogCommand, LogId, decode_term, extend_history, get_log_position, get_marker},
};

#[derive(Clone)]
pub struct Disk {
    pub term: u64,
    /// Each entry has a random ID, since a restore reuses terms and indexes.
    pub log: Vec<(u64, Entry)>,
    pub metadata: ClusterMetadata,
}

impl Default for Disk {
    fn default() -> Self {
        let mut disk = Self {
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
    pub consenting: BTreeSet<ReplicaId>,
}

pub struct Process {
    pub configured: Vec<SchedulerAddress>,
    pub incarnation: Incarnation,
    pub recovery: Recovery,
    pub reported_moves: ReportedMoves,
    pub last_applied_move: Option<LogId>,
    pub peer_histories: BTreeMap<ReplicaId, History>,
    pub diverged_peers: BTreeMap<ReplicaId, History>,
    pub applied_count: usize,
    pub applied: ClusterMetadata,
    pub role: Role,
    pub return_attempt: Option<ReturnAttempt>,
}

impl Process {
    fn new(id: ReplicaId, configured: &[SchedulerAddress], incarnation: Incarnation) -> Self {
        let peers = (0..configured.len() as u64).filter(|&peer| peer != id);
        Self {
            configured: configured.to_vec(),
            incarnation,
            recovery: Recovery::new(incarnation, peers.collect()),
            reported_moves: ReportedMoves::default(),
            last_applied_move: None,
            peer_histories: BTreeMap::new(),
            diverged_peers: BTreeMap::new(),
            applied_count: 0,
            applied: ClusterMetadata::default(),
            role: Role::Follower,
            return_attempt: None,
        }
    }
}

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
}

impl Machine {
    pub fn new(id: ReplicaId, configured: Vec<SchedulerAddress>) -> Self {
        Self {
            id,
            process: Process::new(id, &configured, 0),
            configured,
            disk: Disk::default(),
            is_running: false,
            can_start: true,
            has_exited: false,
            has_lost_data: true,
        }
    }

    pub fn start_process(&mut self, incarnation: Incarnation) {
        self.process = Process::new(self.id, &self.configured, incarnation);
        let stored = self.disk.metadata.clone();
        let mut replay = MoveReplay::new(stored, ClusterMetadata::default(), History::default());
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

    pub fn has_bound(&self) -> bool {
        self.process.recovery.get_bound().is_some()
    }

    pub fn get_known_metadata(&self) -> ClusterMetadata {
        self.process
            .reported_moves
            .extend_metadata(self.disk.metadata.clone())
    }

    pub fn get_history(&self) -> History {
        let mut history = History::default();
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
    }

    pub fn update_recovery(&mut self) {
        if let Some(bound) = self.process.recovery.get_bound() {
            self.raise_term(bound.term);
            self.process
                .recovery
                .handle_local_log(self.disk.get_position().last_log);
            self.has_lost_data &= self.process.recovery.get_probe().is_some();
        }
    }
}
