//! The model of one run of `cep get`: resumption, syncs, the outcome, lingering and reruns.

use std::time::Duration;

use cep_core::worker::Completion;
use cep_layout::RequestId;
use cep_messages::session::{Outcome, Registration, WorkerRegistration};
use rangemap::RangeMap;

use super::cluster::VERSION;
use super::dataset::{Leaves, get_key_segment, get_segment_keys, select_segment_leaves};
use super::events::Event;
use super::host::{Job, get_address};
use super::ids::{NEVER, ProcessId};
use super::receiver_state::{Run, count_selected_bytes};
use super::world::World;
use super::{Counter, InjectedBug};

const SYNC_INTERVAL: Duration = Duration::from_millis(450);
/// The time to verify the resumed leaves of one segment.
const VERIFICATION_DURATION: Duration = Duration::from_millis(150);
/// The delay before a cancelled or unavailable request is run again.
const RERUN_DELAY: Duration = Duration::from_secs(1);

impl World {
    /// Starts a worker, which resumes from the journal of its host.
    pub fn start_worker(&mut self, process: ProcessId) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        let job = self.get_job(process);
        let (query, stream) = (job.query.clone(), job.stream.clone());
        let registration = WorkerRegistration {
            job: (host % 2)
                .to_string()
                .parse()
                .expect("a digit is a valid name"),
            request: RequestId(host as u64),
            version: VERSION,
            selection: query.selection.clone(),
            address: job.accepts_connections.then(|| get_address(host)),
            is_delegated: false,
        };
        self.start_receiver(process, query, Registration::Worker(registration));
        self.hosts[host].store.held = Leaves::new();
        let mut unverified = self.hosts[host].store.durable.clone();
        if stream.is_some() || self.has_bug(InjectedBug::IgnoreJournal) {
            unverified = Leaves::new();
        }
        if !unverified.is_empty() {
            self.increment(Counter::Resumptions);
        }
        let receiver = self.get_receiver(process);
        for segment in receiver.layout.segments() {
            receiver
                .worker
                .add_unverified(segment.id, &select_segment_leaves(segment.id, &unverified));
        }
        receiver.run = Some(Run {
            started_at: now,
            acknowledged_at: None,
            unverified,
            next_verification_at: now,
            next_sync_at: now + SYNC_INTERVAL,
            consumer: None,
            outcome: None,
            exit_at: NEVER,
            supplied_at: RangeMap::new(),
        });
        if let Some(stream) = stream {
            self.start_stream(process, stream);
        }
        self.last_progress = now;
    }

    pub fn record_acknowledgement(&mut self, process: ProcessId) {
        let now = self.network.now;
        if let Some(run) = &mut self.get_receiver(process).run {
            run.acknowledged_at = Some(now);
            self.get_job(process).is_acknowledged = true;
        }
    }

    /// Syncs a worker's store and verifies one resumed segment, if these are due.
    pub fn advance_store(&mut self, process: ProcessId) {
        let now = self.network.now;
        let receiver = self
            .receivers
            .get_mut(&process)
            .expect("the process is a live receiver");
        let Some(run) = &mut receiver.run else { return };
        let store = &mut self.hosts[self.network.get_host(process)].store;
        if now >= run.next_sync_at {
            run.next_sync_at = now + SYNC_INTERVAL;
            store.durable = store.durable.union(&store.held);
        }
        if let Some(bounds) = run
            .unverified
            .bounds()
            .filter(|_| now >= run.next_verification_at)
        {
            run.next_verification_at = now + VERIFICATION_DURATION;
            let segment = get_key_segment(bounds.start);
            let leaves = run.unverified.clip(get_segment_keys(segment));
            run.unverified.remove(get_segment_keys(segment));
            let (intact, damaged) = (
                leaves.subtract(&store.corrupt),
                leaves.intersect(&store.corrupt),
            );
            store.held = store.held.union(&intact);
            store.durable = store.durable.subtract(&damaged);
            store.corrupt = store.corrupt.subtract(&damaged);
            let selected_bytes = count_selected_bytes(&receiver.layout, &intact);
            receiver.worker.handle_verified(
                segment,
                &select_segment_leaves(segment, &intact),
                selected_bytes,
            );
            receiver
                .worker
                .handle_lost(segment, &select_segment_leaves(segment, &damaged));
        }
    }

    /// Finishes the request once the state machine has a completion, and exits after lingering.
    pub fn advance_run(&mut self, process: ProcessId) {
        let completion = self.receivers[&process].worker.get_completion();
        let now = self.network.now;
        let run = self.get_run(process);
        let (outcome, counter) = match completion {
            _ if now >= run.exit_at => return self.stop_process(process),
            _ if run.outcome.is_some() || run.acknowledged_at.is_none() => return,
            None => return,
            Some(Completion::Complete) => (Outcome::Complete, Counter::Completions),
            Some(Completion::Unavailable) => (Outcome::Unavailable, Counter::UnavailableAnswers),
        };
        run.outcome = Some(outcome);
        self.increment(counter);
        self.last_progress = now;
        self.check_outcome(process, outcome);
        let store = &mut self.hosts[self.network.get_host(process)].store;
        store.durable = store.durable.union(&store.held);
        if outcome == Outcome::Unavailable {
            self.disconnect_sources(process);
        }
        self.finish_session(process, outcome);
    }

    /// A complete worker lingers. One that was answered with unavailable ranges exits, and runs
    /// again if a fault may have caused that answer.
    pub fn handle_outcome_confirmed(&mut self, process: ProcessId) {
        let (now, faults_end_at) = (self.network.now, self.faults_end_at);
        let linger = self.get_job(process).linger;
        let run = self.get_run(process);
        run.exit_at = run.exit_at.min(now + linger);
        match run.outcome {
            Some(Outcome::Unavailable) if run.started_at < faults_end_at => {
                self.rerun_worker(process, faults_end_at);
            }
            outcome => {
                self.get_job(process).final_outcome = outcome;
                if outcome == Some(Outcome::Unavailable) {
                    self.stop_process(process);
                }
            }
        }
    }

    pub fn handle_cancellation(&mut self, process: ProcessId) {
        self.rerun_worker(process, self.network.now);
    }

    /// Ends a worker or a stage for good.
    pub fn handle_version_removal(&mut self, process: ProcessId) {
        assert!(
            self.cluster.state.catalog.get_sealed(VERSION).is_none(),
            "process {process} was told that the version is gone"
        );
        let host = &mut self.hosts[self.network.get_host(process)];
        host.is_lost |= host.job.is_some();
        self.stop_process(process);
    }

    fn rerun_worker(&mut self, process: ProcessId, time: Duration) {
        if self.get_job(process).final_outcome.is_none() {
            self.network.schedule(
                time.max(self.network.now) + RERUN_DELAY,
                Event::Start(self.network.get_host(process)),
            );
        }
        self.stop_process(process);
    }

    fn get_job(&mut self, process: ProcessId) -> &mut Job {
        self.hosts[self.network.get_host(process)]
            .job
            .as_mut()
            .expect("the process is a worker")
    }

    pub fn get_run(&mut self, process: ProcessId) -> &mut Run {
        self.get_receiver(process)
            .run
            .as_mut()
            .expect("the process is a worker")
    }
}
