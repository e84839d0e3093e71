//! A request whose bytes come from the agent of its host.
//!
//! It pulls nothing, and reports only its counters to the leader. It watches its holders only while the
//! agent serves bytes whose holders do not answer. Such a report stays pending, and outlasts the agent.
//! [`Worker::end_delegation`] makes it an ordinary request, which goes on with what it has, until
//! [`Worker::resume_delegation`].

use std::time::Duration;

use cep_layout::{PeerId, RangeSet, SegmentId};

use super::leader_view::LeaderView;
use super::{Action, Delegation, Stall, StallReason, Worker};
use crate::monitor::{AvailabilityWatch, HolderMonitor, InheritedEvidence, Scope};

/// The positions of a block from the agent, which are in flight while it is stored.
pub struct AcceptedBlock(RangeSet);

impl Worker {
    /// Leaves the pulls to an agent. It must have none.
    pub fn delegate_pulls(&mut self) {
        let (reason, nodes) = (StallReason::Queued, Vec::new());
        self.delegation = Some(Delegation {
            stall: Stall { reason, nodes },
            receiver: None,
            lost: RangeSet::new(),
            is_watching: false,
        });
    }

    pub fn is_delegated(&self) -> bool {
        self.delegation.is_some()
    }

    /// Makes the request pull by itself. Its watch continues with the `evidence` of its agents.
    pub fn end_delegation(&mut self, now: Duration, evidence: InheritedEvidence) {
        self.start_watching(now, evidence);
        if self.delegation.take().is_some() {
            self.leader = LeaderView::new(now);
            self.first_ping_at = Some(now);
            self.reporter.set_attached(false);
        }
    }

    /// Makes the delegated request watch its holders, unless it does. `evidence` is as in [`Worker::end_delegation`].
    pub fn start_watching(&mut self, now: Duration, mut evidence: InheritedEvidence) {
        if let Some(delegation) = &mut self.delegation
            && !std::mem::replace(&mut delegation.is_watching, true)
        {
            // An agent knows only the missing positions, and not the compared ones that wait for them.
            let lacking = (self.coverage.get_missing()).union(&self.coverage.get_blocked());
            for (_, positions) in self.coverage.iter_compared_segments() {
                let holders = self.watch.iter_holders(&positions);
                evidence.extend_unsupported(&lacking.intersect(&positions), holders);
            }
            self.watch.inherit_evidence(now, evidence);
            self.request_check(now);
        }
    }

    /// The agent has vouched for the holders of all missing leaves, which withdraws any report.
    pub fn stop_watching(&mut self, now: Duration) {
        if let Some(delegation) = &mut self.delegation
            && std::mem::take(&mut delegation.is_watching)
        {
            self.watch.suspend(now);
            self.update_report(now, &self.coverage.get_missing());
        }
    }

    /// The periodic check of a delegated request.
    pub(super) fn check_delegated_holders(&mut self, now: Duration, monitor: &mut HolderMonitor) {
        if !self.delegation.as_ref().is_some_and(|it| it.is_watching) {
            return;
        }
        let (missing, positions) = (self.coverage.get_missing(), &self.coverage.positions);
        (self.watch).update(
            now,
            monitor,
            positions,
            &missing.union(&self.coverage.get_blocked()),
            Scope::default(),
        );
        if (self.leader).take_periodic_refresh(now, &self.watch.get_verdict().unsupported) {
            self.actions.push_back(Action::RefreshHolders);
        }
        if self.is_acknowledged {
            self.update_report(now, &missing);
        }
    }

    /// Returns whether the request pulls by itself for a leader, and each missing leaf has a holder that
    /// is not suspect and that it can reach.
    pub fn is_supported(&self) -> bool {
        let verdict = self.watch.get_verdict();
        self.delegation.is_none()
            && !self.coverage.is_complete()
            && self.leader.has_leader(self.checked_at)
            && verdict.unsupported.is_empty()
            && verdict.cut_off_nodes.is_empty()
            && self.get_report_age().is_none()
    }

    /// Returns whether [`Worker::resume_delegation`] would succeed.
    pub fn can_delegate(&self) -> bool {
        self.is_supported() && !self.is_storing()
    }

    /// Drops all pulls and leaves the rest to an agent, if that is possible now. The driver must then
    /// attach again, and call [`Worker::set_holders`].
    pub fn resume_delegation(&mut self, now: Duration) -> bool {
        if !self.can_delegate() {
            return false;
        }
        self.assignments.clear();
        for address in self.sources.list_addresses() {
            self.drop_pulls(address);
            self.sources.remove(address);
            self.actions.push_back(Action::Disconnect(address));
        }
        self.watch = AvailabilityWatch::new(self.coverage.positions.layout().version().id, now);
        self.reporter.set_attached(false);
        self.delegate_pulls();
        true
    }

    /// Returns all positions that a new agent must send.
    pub fn take_needed(&mut self) -> RangeSet {
        self.take_lost();
        let missing = self.coverage.get_missing();
        missing.subtract(&self.coverage.intersect_in_flight(&missing))
    }

    /// Returns the positions that the agent must send again.
    pub fn take_lost(&mut self) -> RangeSet {
        let delegation = self.delegation.as_mut();
        delegation.map_or_else(RangeSet::new, |it| std::mem::take(&mut it.lost))
    }

    /// The agent's `receiver` for this request has had no byte for `idle_time`, because of `stall`. A request
    /// that waits for its turn there does not reach its stall timeout, unless it also waits for its own output.
    pub fn handle_agent_status(
        &mut self,
        now: Duration,
        stall: Stall,
        receiver: Option<PeerId>,
        idle_time: Option<Duration>,
    ) {
        let Some(delegation) = &mut self.delegation else {
            return;
        };
        (delegation.stall, delegation.receiver) = (stall, receiver);
        if let Some(idle_time) = idle_time
            && !self.is_storing()
            && self.coverage.find_missing(0).is_some()
        {
            let advance = now.saturating_sub(self.progress_at + idle_time);
            self.progress_at += advance;
            self.turn_wait += advance;
        }
    }

    /// Returns what the agent's `stall` means for the `missing` positions. It may concern only other tasks.
    pub(super) fn describe_agent_stall(&self, stall: &Stall, missing: &RangeSet) -> Stall {
        let holders = Vec::from_iter(self.watch.iter_holders(missing));
        let (mut reason, mut nodes) = (stall.reason, stall.nodes.clone());
        nodes.retain(|node| holders.contains(node));
        if nodes.is_empty() {
            (reason, nodes) = (StallReason::Queued, holders);
        }
        Stall { reason, nodes }
    }

    /// Returns a value if the driver may store `leaves` from the agent. It must then pass that to
    /// [`Worker::handle_agent_block`], or fail.
    pub fn accept_agent_block(
        &mut self,
        segment: SegmentId,
        leaves: &RangeSet,
    ) -> Option<AcceptedBlock> {
        self.delegation.as_ref()?;
        let positions = self.coverage.positions.absorb_gaps(segment, leaves);
        self.coverage.reclaim(&positions);
        self.accepted_block_count += 1;
        Some(AcceptedBlock(positions))
    }

    /// The driver has stored `block`, which has `selected_bytes`.
    pub fn handle_agent_block(&mut self, now: Duration, block: AcceptedBlock, selected_bytes: u64) {
        self.skip_pause(now);
        for range in block.0 {
            self.coverage.release_positions(range.clone());
            self.coverage.resolve(range);
        }
        self.accepted_block_count -= 1;
        self.held_bytes += selected_bytes;
        self.download_reporter.record_delivery(now, selected_bytes);
        self.record_progress(now);
        self.relay_revision += 1;
        self.may_pull = true;
    }
}
