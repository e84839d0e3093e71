//! What a worker knows from its leader: whether it plans, and whether it has a further source.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet};
use cep_messages::dispatch::{ThrottledSource, UnreachableNodes};

use crate::monitor::{QUERY_INTERVAL, SUSPICION_TIMEOUT, Scope};

#[derive(Default)]
pub(super) struct LeaderView {
    /// The time of the leader's last list of lost cells, or of the attachment.
    pub planned_at: Duration,
    /// The positions in the last of those lists, and those in the last two. In one list, cells may
    /// be lost only because their holders have yet to attach.
    lost: RangeSet,
    pub repeatedly_lost: RangeSet,
    /// The positions that have been unsupported since this leader last named all their holders.
    refreshed: RangeSet,
    next_refresh_at: Duration,
    /// When the leader last said that a relay has lost cells.
    pub relay_busy_at: Option<Duration>,
    /// See [`Scope::queued_nodes`].
    pub queued_nodes: BTreeMap<NodeId, ThrottledSource>,
    /// The holders that this worker cannot reach, as last sent in this session.
    announced: UnreachableNodes,
}

impl LeaderView {
    pub fn new(now: Duration) -> Self {
        Self {
            planned_at: now,
            ..Self::default()
        }
    }

    /// Returns whether a leader has recently been planning for this worker.
    pub fn has_leader(&self, now: Duration) -> bool {
        now < self.planned_at + SUSPICION_TIMEOUT
    }

    /// Returns whether the last list of lost cells is recent enough to rely on.
    pub fn is_current(&self, now: Duration) -> bool {
        now < self.planned_at + QUERY_INTERVAL
    }

    pub fn get_scope(&self, now: Duration) -> Scope<'_> {
        Scope {
            lost_by_leader: self.is_current(now).then_some(&self.repeatedly_lost),
            has_unplanned_positions: false,
            queued_nodes: Some(&self.queued_nodes),
        }
    }

    pub fn handle_attached(&mut self, now: Duration) {
        self.handle_lost_cells(now, RangeSet::new());
        self.refreshed = RangeSet::new();
        self.announced.current.clear();
        // A new leader learns of a busy relay only when that has attached too.
        self.relay_busy_at = self.relay_busy_at.map(|_| now);
    }

    /// Records the positions that no attached holder has announced to the leader.
    pub fn handle_lost_cells(&mut self, now: Duration, lost: RangeSet) {
        self.planned_at = now;
        self.repeatedly_lost = lost.intersect(&self.lost);
        // The holder that has ended their loss may be a new one.
        self.refreshed = self.refreshed.subtract(&self.lost.subtract(&lost));
        self.lost = lost;
    }

    /// Records that the holders of `unsupported` are those of a leader's current catalog.
    pub fn handle_refresh(&mut self, unsupported: &RangeSet) {
        self.refreshed.clone_from(unsupported);
    }

    /// A pause of this process is no time without a leader, but the catalog may have changed in it.
    pub fn skip_pause(&mut self, now: Duration, pause: Duration) {
        self.planned_at = now.min(self.planned_at + pause);
        if pause >= SUSPICION_TIMEOUT {
            self.refreshed = RangeSet::new();
        }
    }

    /// Returns whether the holders must be fetched again, because the leader may know another holder
    /// of `unsupported`.
    pub fn take_refresh(&mut self, now: Duration, unsupported: &RangeSet) -> bool {
        self.refreshed = self.refreshed.intersect(unsupported);
        let settled = self.lost.intersect(&self.refreshed);
        let is_due = now >= self.next_refresh_at
            && self.is_current(now)
            && !unsupported.subtract(&settled).is_empty();
        if is_due {
            self.next_refresh_at = now + SUSPICION_TIMEOUT;
        }
        is_due
    }

    /// Like [`Self::take_refresh`], for a request that no leader plans for.
    pub fn take_periodic_refresh(&mut self, now: Duration, unsupported: &RangeSet) -> bool {
        let is_due = now >= self.next_refresh_at && !unsupported.is_empty();
        if is_due {
            self.next_refresh_at = now + SUSPICION_TIMEOUT;
        }
        is_due
    }

    /// Returns whether the current leader has named no further holder of `positions`.
    pub fn has_named_holders(&self, now: Duration, positions: &RangeSet) -> bool {
        self.is_current(now) && positions.subtract(&self.refreshed).is_empty()
    }

    pub fn has_busy_relay(&self, now: Duration) -> bool {
        (self.relay_busy_at).is_some_and(|time| now < time + SUSPICION_TIMEOUT)
    }

    /// Returns the report that asks for routes around the holders `current`, unless the leader has
    /// had it. Holders that were in an earlier one stay listed while they are failing.
    pub fn take_unreachable_nodes(
        &mut self,
        current: &[NodeId],
        is_failing: impl Fn(NodeId) -> bool,
    ) -> Option<UnreachableNodes> {
        let announced = &mut self.announced;
        (current != announced.current).then(|| {
            (announced.earlier).extend(std::mem::replace(&mut announced.current, current.into()));
            (announced.earlier).retain(|&node| is_failing(node) && !current.contains(&node));
            announced.clone()
        })
    }
}
