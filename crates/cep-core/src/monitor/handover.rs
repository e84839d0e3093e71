//! Passes the evidence about holders from an agent to a task, so that a change of the watcher neither
//! delays a report nor advances it.

use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use serde::{Deserialize, Serialize};

use super::timeouts::*;

/// What an agent's watch knows about the holders of some positions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderEvidence {
    /// The longest time for which a holder may have been failing without being suspect.
    pub silence: Duration,
    /// The positions of which each holder is suspect or lists them as absent.
    pub unsupported: RangeSet,
    /// For how long all of them have been unsupported.
    pub unsupported_age: Duration,
    /// Those of their holders that have left an attempt unanswered.
    pub overdue_nodes: Vec<NodeId>,
}

/// The evidence that a task has had from its agents. Its times are those of one clock of the task.
#[derive(Clone, Debug)]
pub struct Handover {
    /// When the last complete evidence arrived, and its [`HolderEvidence::silence`].
    checked_at: Duration,
    silence: Duration,
    /// The unsupported positions by the time since which they are, in ascending order.
    unsupported: Vec<(Duration, RangeSet)>,
    overdue_nodes: Vec<NodeId>,
    /// When the last evidence arrived.
    updated_at: Duration,
}

/// The state in which a watch starts after a [`Handover`].
#[derive(Clone, Debug, Default)]
pub struct InheritedEvidence {
    /// For how long any holder may have been failing.
    pub(super) silence: Duration,
    /// The positions that have stayed unsupported, each set with its age, the oldest first.
    pub(super) unsupported: Vec<(Duration, RangeSet)>,
    pub(super) overdue_nodes: Vec<NodeId>,
}

impl InheritedEvidence {
    /// Applies the evidence about some of `positions` to all of them, if each of their `holders` is overdue.
    pub fn extend_unsupported(
        &mut self,
        positions: &RangeSet,
        mut holders: impl Iterator<Item = NodeId>,
    ) {
        let is_affected = |(_, set): &(_, RangeSet)| set.intersects(positions);
        if holders.all(|node| self.overdue_nodes.contains(&node))
            && let Some(index) = self.unsupported.iter().rposition(is_affected)
        {
            let known = self.unsupported.iter();
            let added = known.fold(positions.clone(), |rest, (_, set)| rest.subtract(set));
            self.unsupported[index].1 = self.unsupported[index].1.union(&added);
        }
    }
}

impl Handover {
    /// Starts at `time` for a task that has already `waited` for its holders, none of which is suspect.
    pub fn new(time: Duration, waited: Duration) -> Self {
        Self {
            checked_at: time,
            silence: waited.min(SUSPICION_TIMEOUT),
            unsupported: Vec::new(),
            overdue_nodes: Vec::new(),
            updated_at: time,
        }
    }

    /// Records `evidence`. It withdraws no earlier evidence unless it `is_complete`, which that of an
    /// agent is once it has had the time to suspect the holders.
    pub fn add_evidence(&mut self, time: Duration, evidence: HolderEvidence, is_complete: bool) {
        if is_complete {
            (self.checked_at, self.silence) = (time, evidence.silence);
            self.overdue_nodes.clear();
            self.unsupported.retain_mut(|(_, positions)| {
                *positions = positions.intersect(&evidence.unsupported);
                !positions.is_empty()
            });
        }
        let known = self.unsupported.iter().map(|(_, positions)| positions);
        let added = known.fold(evidence.unsupported, |rest, known| rest.subtract(known));
        let since = (time.saturating_sub(evidence.unsupported_age)).max(self.updated_at);
        (self.unsupported).extend((!added.is_empty()).then_some((since, added)));
        self.overdue_nodes.extend(evidence.overdue_nodes);
        self.overdue_nodes.sort_unstable();
        self.overdue_nodes.dedup();
        self.updated_at = time;
    }

    /// Returns the positions that have been unsupported for so long that the task must watch them by itself.
    pub fn collect_due_positions(&self, time: Duration) -> RangeSet {
        let due = (self.unsupported.iter()).filter(|(since, _)| time >= *since + HANDOVER_DELAY);
        due.flat_map(|(_, positions)| positions).collect()
    }

    /// Returns whether the evidence is so old that only a watch that starts now can report in time.
    pub fn is_expired(&self, time: Duration) -> bool {
        self.get_silence(time) >= INHERITED_REPORT_DEADLINE - INHERITED_FAILURE_TIMEOUT
    }

    /// Returns what a watch that starts at `time` takes over. It omits positions whose holders have not had
    /// the time to answer a ping: without schedulers, each idle holder is suspect for such a moment.
    pub fn get_evidence(&self, time: Duration) -> InheritedEvidence {
        let lasting = (self.unsupported.iter())
            .filter(|(since, _)| self.updated_at >= *since + PROMPT_REPLY_LIMIT);
        let unsupported = lasting.map(|(since, positions)| (time - *since, positions.clone()));
        InheritedEvidence {
            silence: self.get_silence(time),
            unsupported: unsupported.collect(),
            overdue_nodes: self.overdue_nodes.clone(),
        }
    }

    fn get_silence(&self, time: Duration) -> Duration {
        self.silence + time.saturating_sub(self.checked_at)
    }
}
