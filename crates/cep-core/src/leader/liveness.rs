//! Leases, and the heartbeats in which the leader lists the silent holders.

use std::time::Duration;

use cep_layout::{NodeId, VersionId};
use cep_messages::dispatch::{SourceStatus, WorkerCommand};
use cep_messages::session::{CloseReason, HEARTBEAT_INTERVAL, Notice, Subject};

use super::{ConnectionId, Leader, Output, SessionKind};

/// A session closes after this much silence: a heartbeat interval, and time for a heartbeat to be
/// retransmitted four times on a congested link.
pub const LEASE_TIMEOUT: Duration = Duration::from_secs(6);
/// A holder counts as silent this long after its last message. The timeout is shorter than the
/// lease because it adds to the time until an unavailable range is reported, whereas a false alarm
/// costs only a probe.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(3500);
/// The time from a receiver's attachment to its first status.
pub(crate) const FIRST_STATUS_DELAY: Duration = Duration::from_secs(1);
/// How long a version's list of silent holders is reused for further heartbeats.
const SILENT_LIST_LIFETIME: Duration = Duration::from_millis(100);
/// The leader asks for a step at least this often. Twice as long a gap means that it was stalled.
pub(super) const MAX_STEP_INTERVAL: Duration = Duration::from_millis(500);
/// Timers are rounded up to a multiple of this, so that one wakeup serves many sessions.
const TIMER_RESOLUTION_MS: u64 = 50;
/// The most timers that one step handles.
const MAX_TIMERS_PER_STEP: usize = 128;

impl Leader {
    /// Expires leases and sends heartbeats. Returns whether more timers are due.
    pub(super) fn run_timers(&mut self, now: Duration) -> bool {
        if now > self.last_step + 2 * MAX_STEP_INTERVAL {
            // The renewals of this period may still be in socket buffers.
            self.grace_until = now + HEARTBEAT_INTERVAL;
        }
        self.last_step = now;
        for _ in 0..MAX_TIMERS_PER_STEP {
            match self.timers.first() {
                Some(&(time, connection)) if time <= now => self.run_timer(now, connection),
                _ => return false,
            }
        }
        true
    }

    /// Sets the timer of a session to its next heartbeat or the end of its lease.
    pub(super) fn schedule_timer(&mut self, connection: ConnectionId) {
        let Some(session) = self.sessions.get_mut(&connection) else {
            return;
        };
        let expiry = (session.last_heard + LEASE_TIMEOUT).max(self.grace_until);
        let time_ms = expiry.min(session.next_heartbeat).as_millis() as u64;
        self.timers.remove(&(session.timer, connection));
        session.timer = Duration::from_millis((time_ms + 1).next_multiple_of(TIMER_RESOLUTION_MS));
        self.timers.insert((session.timer, connection));
    }

    /// Returns whether `node` is attached, can read, and has been heard from recently.
    fn is_responsive(&self, now: Duration, node: NodeId) -> bool {
        self.get_session(Subject::Node(node))
            .is_some_and(|session| {
                matches!(&session.kind, SessionKind::Holder(holder) if holder.is_readable && holder.has_reported)
                    && now < session.last_heard + SILENCE_TIMEOUT
            })
    }

    fn run_timer(&mut self, now: Duration, connection: ConnectionId) {
        let session = self
            .sessions
            .get_mut(&connection)
            .expect("every timer has a session");
        if now >= (session.last_heard + LEASE_TIMEOUT).max(self.grace_until) {
            return self.close_session(now, connection, CloseReason::LeaseExpired);
        }
        if now >= session.next_heartbeat {
            session.next_heartbeat = now + HEARTBEAT_INTERVAL;
            if let SessionKind::Receiver {
                version,
                has_snapshot: true,
            } = session.kind
            {
                self.send_status(now, connection, version);
            }
        }
        self.schedule_timer(connection);
    }

    fn send_status(&mut self, now: Duration, connection: ConnectionId, version: VersionId) {
        let silent_holders = self.list_silent_holders(now, version);
        let session = self
            .sessions
            .get_mut(&connection)
            .expect("every timer has a session");
        let cells = self.planner.update_source_cells(session.peer);
        let had_lost_cells =
            std::mem::replace(&mut session.has_lost_cells, !cells.lost_cells.is_empty());
        // In one status, cells may be lost only because their holders have yet to attach.
        if had_lost_cells && session.has_lost_cells {
            self.planner.assign_lost_cells(now, session.peer);
        }
        let command = WorkerCommand::SourceStatus(SourceStatus {
            silent_holders,
            lost_cells: cells.lost_cells,
            relayed_cells: cells.relayed_cells,
            handshake_delays: self.planner.list_handshake_delays(session.peer),
        });
        self.outputs
            .push_back(Output::Notice(connection, Notice::Worker(command)));
    }

    fn list_silent_holders(&mut self, now: Duration, version: VersionId) -> Vec<NodeId> {
        let entry = &self.versions[&version];
        if let Some((_, silent)) = entry
            .silent_holders
            .as_ref()
            .filter(|(expiry, _)| now < *expiry)
        {
            return silent.clone();
        }
        let is_silent = |node: &NodeId| !self.is_responsive(now, *node);
        let silent: Vec<_> = entry.holders.iter().copied().filter(is_silent).collect();
        let cached = Some((now + SILENT_LIST_LIFETIME, silent.clone()));
        self.versions
            .entry(version)
            .and_modify(|entry| entry.silent_holders = cached);
        silent
    }
}
