//! Tells each receiver periodically which of its cells have no attached holder, and which nodes are
//! throttled. It also maintains the receiver's routes around a partition.

use std::time::Duration;

use cep_messages::admin::ATTACHMENT_PERIOD;
use cep_messages::dispatch::{Snapshot, WorkerCommand};
use cep_messages::session::{HEARTBEAT_INTERVAL, Notice};

use super::{Leader, Output, SessionId, SessionKind};

/// Timers are rounded up to a multiple of this, so that one wakeup serves many sessions.
const TIMER_RESOLUTION_MS: u64 = 50;
/// The most timers that one step handles.
const MAX_TIMERS_PER_STEP: usize = 128;

impl Leader {
    /// Sends [`WorkerCommand::Unrelayed`] if it holds, unless relays may have yet to attach.
    pub(super) fn answer_snapshot(
        &mut self,
        now: Duration,
        session_id: SessionId,
        snapshot: &Snapshot,
    ) {
        let peer = self.sessions[&session_id].peer;
        if now >= self.started_at + ATTACHMENT_PERIOD
            && self.planner.is_unrelayed(peer, &snapshot.missing_cells)
        {
            let notice = Notice::Worker(WorkerCommand::Unrelayed);
            self.outputs.push_back(Output::Notice(session_id, notice));
        }
    }

    /// Schedules the next list for the receiver `session_id`.
    pub(super) fn schedule_lost_cells(&mut self, now: Duration, session_id: SessionId) {
        let time_ms = (now + HEARTBEAT_INTERVAL).as_millis() as u64;
        let time = Duration::from_millis(time_ms.next_multiple_of(TIMER_RESOLUTION_MS));
        if let Some(session) = self.sessions.get_mut(&session_id) {
            session.timer = time;
            self.timers.push_back((time, session_id));
        }
    }

    /// Sends some of the lists that are due. Returns whether more may be.
    pub(super) fn send_lost_cells(&mut self, now: Duration) -> bool {
        if self.planner.has_orphans() {
            return true;
        }
        for _ in 0..MAX_TIMERS_PER_STEP {
            let Some((time, session_id)) = self.timers.pop_front_if(|(time, _)| *time <= now)
            else {
                return false;
            };
            // The session may have ended, or have been replaced by one with another timer.
            let session = self.sessions.get_mut(&session_id);
            let Some(session) = session.filter(|session| session.timer == time) else {
                continue;
            };
            let mut needs_search = false;
            if matches!(
                session.kind,
                SessionKind::Receiver {
                    has_snapshot: true,
                    ..
                }
            ) {
                let cells = self.planner.get_lost_cells(session.peer);
                let had_lost_cells =
                    std::mem::replace(&mut session.has_lost_cells, !cells.is_empty());
                // In one list, cells may be lost only because their holders have yet to attach.
                needs_search = had_lost_cells && session.has_lost_cells;
                if needs_search {
                    self.planner.assign_lost_cells(now, session.peer);
                }
                if session.has_lost_cells && self.planner.has_busy_relay(session.peer) {
                    let notice = Notice::Worker(WorkerCommand::RelayBusy);
                    self.outputs.push_back(Output::Notice(session_id, notice));
                }
                self.planner.update_direct_slots(now, session.peer);
                let sources = self.planner.list_throttled(now, session.peer);
                let had_any =
                    std::mem::replace(&mut session.has_throttled_nodes, !sources.is_empty());
                if had_any || session.has_throttled_nodes {
                    let notice = Notice::Worker(WorkerCommand::Throttled(sources));
                    self.outputs.push_back(Output::Notice(session_id, notice));
                }
                let notice = Notice::Worker(WorkerCommand::LostCells(cells));
                self.outputs.push_back(Output::Notice(session_id, notice));
                self.planner.reroute_cells(now, session.peer);
            }
            self.schedule_lost_cells(now, session_id);
            // One search can take milliseconds.
            if needs_search {
                break;
            }
        }
        true
    }
}
