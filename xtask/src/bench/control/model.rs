//! Runs the fleet against one leader in this thread, whose CPU time advances a virtual clock.

use std::time::Duration;

use anyhow::Result;
use cep_messages::session::Notice;
use cep_sim::links::{ELECTION_TIME, Scheduler, SessionInput, SessionOutput};

use super::Arguments;
use super::fleet::{Action, Event, Fleet, PeerIndex};
use super::measurements::SAMPLE_INTERVAL;
use super::report;
use super::workload::Site;

struct Model<'a> {
    fleet: Fleet<'a>,
    scheduler: Scheduler,
    /// The number of earlier processes of each peer, since a session's index is never reused.
    generations: Vec<usize>,
    election_at: Duration,
    now: Duration,
}

pub fn run_model(arguments: &Arguments, site: &Site) -> Result<()> {
    let versions = site.jobs.iter().map(|job| job.version.info.id);
    let fleet = Fleet::new(arguments, site, versions.collect());
    let mut model = Model {
        generations: vec![0; fleet.count_peers()],
        fleet,
        scheduler: Scheduler::with_log(site.log.clone(), arguments.planner.build_options(true)?),
        election_at: Duration::MAX,
        now: Duration::ZERO,
    };
    model.scheduler.elect_leader(Duration::ZERO);
    (0..arguments.holders).for_each(|holder| model.register_peer(holder));
    for peer in model.fleet.start_tasks() {
        model.register_peer(peer);
    }
    let (mut now, mut sample_at, mut sampled_cpu_s) = (Duration::ZERO, SAMPLE_INTERVAL, 0.0);
    while model.fleet.count_incomplete() > 0 && now < arguments.time_limit {
        now = model.run_event(now);
        if now >= sample_at {
            sample_at += SAMPLE_INTERVAL;
            let cpu_s = model.scheduler.usage.planner_cpu_s;
            let load = (cpu_s - sampled_cpu_s) / SAMPLE_INTERVAL.as_secs_f64();
            sampled_cpu_s = cpu_s;
            report::print_sample(&mut model.fleet, now, &format!("leader {load:.2} cores"));
        }
    }
    report::print_summary(&model.fleet, arguments);
    let usage = &model.scheduler.usage;
    println!(
        "leader: {:.1} CPU s in {:.1} s, {:.0} us per request",
        usage.planner_cpu_s,
        now.as_secs_f64(),
        usage.planner_cpu_s * 1e6 / (arguments.hosts * arguments.tasks_per_host) as f64,
    );
    crate::bench::schedule::print_planner_calls(usage);
    Ok(())
}

impl Model<'_> {
    fn get_session(&self, peer: PeerIndex) -> usize {
        self.generations[peer] * self.generations.len() + peer
    }

    fn send_input(&mut self, peer: PeerIndex, input: SessionInput) {
        if self.scheduler.get_term().is_some() {
            self.scheduler
                .push_input(self.now, self.get_session(peer), input);
        }
    }

    fn register_peer(&mut self, peer: PeerIndex) {
        let location = self.fleet.get_location(self.fleet.get_machine(peer));
        let request = Box::new((self.fleet.create_registration(peer), location));
        self.send_input(peer, SessionInput::Register(request));
    }

    /// Handles the next event, and returns its time.
    fn run_event(&mut self, now: Duration) -> Duration {
        self.now = now;
        while let Some(action) = self.fleet.poll_action() {
            self.run_action(now, action);
        }
        let step_at = self.scheduler.poll_timeout().unwrap_or(self.election_at);
        let mut now = step_at.min(self.fleet.poll_timeout()).max(now);
        if self.fleet.poll_timeout() <= now {
            self.fleet.handle_timeout(now);
        } else if self.scheduler.get_term().is_none() {
            self.scheduler.elect_leader(now);
            for peer in 0..self.generations.len() {
                if self.fleet.is_running(peer) {
                    self.register_peer(peer);
                }
            }
        } else {
            self.scheduler.run_step(now);
            while let Some((time, session, output)) = self.scheduler.poll_output() {
                let peer = session % self.generations.len();
                let event = match output {
                    _ if session != self.get_session(peer) => continue,
                    SessionOutput::Attached(_) => Event::Attached,
                    SessionOutput::Notice(Notice::Worker(command)) => Event::Command(command),
                    SessionOutput::Notice(_) => continue,
                };
                now = now.max(time);
                self.fleet.handle_event(now, peer, event);
            }
        }
        now
    }

    fn run_action(&mut self, now: Duration, action: Action) {
        match action {
            Action::Open(peer) => self.register_peer(peer),
            Action::Report(peer, report) => self.send_input(peer, SessionInput::Report(report)),
            Action::ReportAll(peers, report) => {
                peers.for_each(|peer| self.send_input(peer, SessionInput::Report(report.clone())));
            }
            Action::Finish(_) => {}
            Action::Close(peer) => {
                self.send_input(peer, SessionInput::Close);
                self.generations[peer] += 1;
            }
            Action::KillLeader => {
                self.scheduler.kill_leader();
                self.election_at = now + ELECTION_TIME;
                for peer in 0..self.generations.len() {
                    self.fleet.handle_event(now, peer, Event::Detached);
                }
            }
        }
    }
}
