//! Detects logs that cannot both stem from one run of Raft.
//!
//! When a majority returns to a backup, the cluster reuses the terms and indexes that followed it. A
//! disk from before that return then has other entries under them, and Raft's comparison of logs
//! would let it erase what was committed since. Each leader therefore appends a random
//! [`TermMarker`] before it serves, and replicas compare the summaries of their logs.

use std::collections::VecDeque;

use cep_messages::catalog::LogCursor;
use cep_messages::raft::LogPosition;
use cep_messages::revocation::UnixMilliseconds;
use serde::{Deserialize, Serialize};

/// The number of latest terms that a history keeps.
const MAX_TERM_COUNT: usize = 1024;

/// Identifies one leadership. A leader appends it after it has committed the first entry of `term`,
/// so even an uncommitted marker proves that the log of every later leader has that entry.
/// It appends nothing more until the marker is committed, so a further entry proves that of the marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermMarker {
    pub term: u64,
    pub nonce: u64,
    /// The leader's clock. A wrong one can only keep a replica from replacing its log.
    pub time: UnixMilliseconds,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TermRecord {
    first: LogPosition,
    /// The term's first marker and its log index.
    marker: Option<(u64, TermMarker)>,
}

/// The summary of a log, including its compacted part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogHistory {
    /// Earlier entries were dropped at [`MAX_TERM_COUNT`], or were compacted by a format version
    /// without markers.
    terms: VecDeque<TermRecord>,
    last: LogPosition,
    /// The last entry that is known to be committed.
    committed: LogPosition,
}

impl LogHistory {
    pub fn last(&self) -> LogPosition {
        self.last
    }

    /// Adds the next entry, which may be a `marker`.
    pub fn append_entry(&mut self, position: LogPosition, marker: Option<TermMarker>) {
        if self.terms.is_empty() || position.term != self.last.term {
            if self.terms.len() == MAX_TERM_COUNT {
                self.terms.pop_front();
            }
            self.terms.push_back(TermRecord {
                first: position,
                marker: None,
            });
        }
        self.last = position;
        // A proposal can be delayed into a later term, about which it proves nothing.
        if let Some(marker) = marker.filter(|marker| marker.term == position.term)
            && let Some(record) = self.terms.back_mut()
        {
            record.marker.get_or_insert((position.index, marker));
            self.committed = self.committed.max(record.first);
        }
    }

    /// Returns whether the last entry has `term`, and that term has a marker.
    pub fn has_marker(&self, term: u64) -> bool {
        self.last.term == term && self.terms.back().is_some_and(|last| last.marker.is_some())
    }

    /// Returns the last entry. No history contains the result unless that entry's term has a marker.
    pub fn get_cursor(&self) -> LogCursor {
        let marker = self.terms.back().and_then(|term| term.marker);
        marker.map_or_else(LogCursor::default, |(_, marker)| LogCursor {
            leader_nonce: marker.nonce,
            index: self.last.index,
        })
    }

    /// Returns whether this log is known to begin with the one that has returned `cursor`.
    pub fn contains(&self, cursor: LogCursor) -> bool {
        let marker = self.find_term(cursor.index).and_then(|term| term.marker);
        marker.is_some_and(|(_, marker)| marker.nonce == cursor.leader_nonce)
    }

    /// Notes that all entries so far are committed.
    pub fn mark_committed(&mut self) {
        self.committed = self.last;
    }

    /// Returns whether the two logs violate an invariant of Raft. That never holds for logs of one
    /// run, however far apart in time they were read.
    pub fn diverges_from(&self, other: &Self) -> bool {
        self.contradicts(other) || other.contradicts(self)
    }

    /// Returns whether a majority of `replica_count` shares a more recent history than this one.
    /// `diverged` has the histories of the peers that diverge from it.
    ///
    /// The majority alone does not suffice: it may have been restored after the loss of its disks,
    /// and this replica may be the only survivor.
    pub fn is_superseded(&self, diverged: &[&Self], replica_count: usize) -> bool {
        diverged.iter().any(|history| {
            let agreeing = diverged.iter().filter(|peer| !peer.diverges_from(history));
            agreeing.count() > replica_count / 2
                && history.get_marker_time() > self.get_marker_time()
        })
    }

    fn contradicts(&self, other: &Self) -> bool {
        let has_other_commit =
            self.committed.index >= other.committed.index && self.lacks_entry(other.committed);
        has_other_commit
            || other.terms.iter().any(|term| self.contradicts_term(term))
            || (other.iter_committed_markers())
                .any(|marker| self.last >= marker && self.lacks_entry(marker))
    }

    /// Returns the positions of the markers that are followed by an entry of their term.
    fn iter_committed_markers(&self) -> impl Iterator<Item = LogPosition> {
        self.terms.iter().filter_map(|record| {
            let (index, TermMarker { term, .. }) = record.marker?;
            (self.find_term(index + 1)?.first.term == term).then_some(LogPosition { term, index })
        })
    }

    fn contradicts_term(&self, other: &TermRecord) -> bool {
        let Some((marker_index, _)) = other.marker.filter(|_| self.last >= other.first) else {
            return false;
        };
        let has_other_leader = match self.find_term(marker_index) {
            Some(own) => own.first.term == other.first.term && own.marker != other.marker,
            None => marker_index <= self.last.index && self.terms.len() < MAX_TERM_COUNT,
        };
        has_other_leader || self.lacks_entry(other.first)
    }

    /// Returns whether this log is known not to have the entry at `position`.
    fn lacks_entry(&self, position: LogPosition) -> bool {
        match (self.find_term(position.index), self.terms.front()) {
            (Some(record), _) => record.first.term != position.term,
            (None, Some(oldest)) if position.index < oldest.first.index => {
                position.term > oldest.first.term
            }
            (None, _) => position.index > self.last.index,
        }
    }

    /// Returns the term of the entry at `index`, if it exists and is recent enough.
    fn find_term(&self, index: u64) -> Option<&TermRecord> {
        let count = self.terms.partition_point(|term| term.first.index <= index);
        let record = self.terms.get(count.checked_sub(1)?);
        record.filter(|_| index <= self.last.index)
    }

    fn get_marker_time(&self) -> Option<UnixMilliseconds> {
        let mut terms = self.terms.iter().rev();
        terms.find_map(|term| Some(term.marker?.1.time))
    }
}

#[cfg(test)]
mod tests;
