//! The records of one cluster, grouped by request and attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use anyhow::Context;

use super::faults::{FaultLog, Interval, merge_intervals};
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Traffic;
use crate::blackbox::output::OutputStatus;
use crate::blackbox::ranges::{Ranges, expand_selection};
use crate::blackbox::record::{
    Client, Effect, Event, Exit, FileRead, Line, Record, Request, UnavailableRange,
};
use crate::blackbox::stream::StreamOutput;

/// Everything that the checker knows about one cluster.
#[derive(Default)]
pub struct History {
    pub schedulers: Vec<String>,
    pub versions: BTreeMap<String, Version>,
    pub requests: BTreeMap<String, RequestHistory>,
    pub faults: FaultLog,
    /// The start time and the listed request IDs of each audit.
    pub audits: Vec<(f64, BTreeSet<String>)>,
    /// The end time and the duration of each `cep status`.
    pub status_durations: Vec<(f64, f64)>,
    /// Each read through the mount or the gateway, with its end time.
    pub file_reads: Vec<(f64, FileRead)>,
    pub malfunctions: Vec<(f64, String)>,
}

/// A request and what became of it.
pub struct RequestHistory {
    pub request: Request,
    pub requested: Ranges,
    /// In the order of their starts.
    pub attempts: Vec<AttemptHistory>,
    pub output_checks: Vec<(f64, OutputStatus)>,
}

/// One run of `cep get`.
#[derive(Default)]
pub struct AttemptHistory {
    pub name: String,
    pub is_duplicate: bool,
    pub client: Client,
    /// From the start to the last record.
    pub lifetime: Range<f64>,
    pub lines: Vec<(f64, Line)>,
    pub traffic: Option<Traffic>,
    /// When it first tried to reach the named holder, if that was observed.
    pub first_connection: Option<(f64, String)>,
    pub stream_output: Option<StreamOutput>,
    /// `None` if the recorder died together with the process.
    pub exit: Option<Exit>,
}

impl History {
    /// Groups `records`, which may be in any order.
    pub fn new(mut records: Vec<Record>) -> anyhow::Result<Self> {
        records.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        let (mut history, mut request_by_attempt) = (Self::default(), BTreeMap::new());
        for record in records {
            history.add_record(record, &mut request_by_attempt)?;
        }
        for name in history
            .requests
            .values()
            .map(|request| &request.request.version)
        {
            history
                .versions
                .get(name)
                .with_context(|| format!("version {name} is not recorded"))?;
        }
        Ok(history)
    }

    fn add_record(
        &mut self,
        record: Record,
        request_by_attempt: &mut BTreeMap<String, String>,
    ) -> anyhow::Result<()> {
        let time_s = record.time_s;
        match record.event {
            Event::Schedulers(names) => self.schedulers = names,
            Event::Machine { name, hosts } => self.faults.add_machine(&name, hosts),
            Event::Version(version) => drop(self.versions.insert(version.name.clone(), version)),
            Event::Request(request) => {
                let (attempts, output_checks) = (Vec::new(), Vec::new());
                let entry = self.requests.entry(request.name.clone());
                entry.or_insert(RequestHistory {
                    requested: expand_selection(&request.selection),
                    request,
                    attempts,
                    output_checks,
                });
            }
            Event::AttemptStarted {
                attempt: name,
                request,
                is_duplicate,
                client,
            } => {
                request_by_attempt.insert(name.clone(), request.clone());
                let attempt = AttemptHistory {
                    name,
                    is_duplicate,
                    client,
                    lifetime: time_s..time_s,
                    ..Default::default()
                };
                self.get_request(&request)?.attempts.push(attempt);
            }
            Event::Line { attempt, line } => {
                self.extend_attempt(request_by_attempt, &attempt, time_s)?
                    .lines
                    .push((time_s, line));
            }
            Event::Traffic { attempt, traffic } => {
                self.extend_attempt(request_by_attempt, &attempt, time_s)?
                    .traffic = Some(traffic);
            }
            Event::FirstConnection { attempt, peer } => {
                self.extend_attempt(request_by_attempt, &attempt, time_s)?
                    .first_connection = Some((time_s, peer));
            }
            Event::AttemptEnded { attempt, exit } => {
                self.extend_attempt(request_by_attempt, &attempt, time_s)?
                    .exit = Some(exit);
            }
            Event::StreamEnded { attempt, output } => {
                self.extend_attempt(request_by_attempt, &attempt, time_s)?
                    .stream_output = Some(output);
            }
            Event::OutputChecked { request, status } => {
                self.get_request(&request)?
                    .output_checks
                    .push((time_s, status));
            }
            Event::FaultStarted(fault) => self.faults.start_fault(time_s, fault),
            Event::FaultEnded { fault } => self.faults.end_fault(time_s, &fault),
            Event::Audit {
                start_s,
                request_ids,
            } => self.audits.push((start_s, request_ids)),
            Event::Status { duration_s } => self.status_durations.push((time_s, duration_s)),
            Event::FileRead(read) => self.file_reads.push((time_s, read)),
            Event::Malfunction(description) => self.malfunctions.push((time_s, description)),
            Event::Published { .. }
            | Event::Sealed { .. }
            | Event::Usage { .. }
            | Event::Failover { .. } => {}
        }
        Ok(())
    }

    fn get_request(&mut self, name: &str) -> anyhow::Result<&mut RequestHistory> {
        self.requests
            .get_mut(name)
            .with_context(|| format!("request {name} is not recorded"))
    }

    /// Returns the attempt `name`, with its lifetime extended to `time_s`.
    fn extend_attempt(
        &mut self,
        request_by_attempt: &BTreeMap<String, String>,
        name: &str,
        time_s: f64,
    ) -> anyhow::Result<&mut AttemptHistory> {
        let request = request_by_attempt
            .get(name)
            .with_context(|| format!("{name} has no start"))?;
        let attempts = &mut self.get_request(request)?.attempts;
        let attempt = attempts.iter_mut().rfind(|attempt| attempt.name == name);
        let attempt = attempt.expect("an indexed attempt belongs to its request");
        attempt.lifetime.end = time_s;
        Ok(attempt)
    }

    /// Returns when `worker` had no majority of schedulers that were reachable and not overloaded.
    pub fn list_quorum_losses(&self, worker: &str) -> Vec<Interval> {
        let list_outages = |scheduler: &String| {
            let mut outages = self.faults.list_outages(worker, scheduler);
            outages.extend(self.faults.select_intervals(|fault| {
                fault.effect == Effect::Overloaded && fault.target == *scheduler
            }));
            merge_intervals(outages)
        };
        let mut changes: Vec<(f64, isize)> = self
            .schedulers
            .iter()
            .flat_map(list_outages)
            .flat_map(|outage| [(outage.start, 1), (outage.end, -1)])
            .collect();
        changes.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (mut losses, mut unreachable_count) = (Vec::new(), 0);
        for pair in changes.windows(2) {
            unreachable_count += pair[0].1;
            if unreachable_count * 2 >= self.schedulers.len() as isize {
                losses.push(pair[0].0..pair[1].0);
            }
        }
        losses
    }

    /// Returns whether an attempt after `interval` may lack the state of one before it.
    pub fn is_state_lost(&self, request: &Request, interval: &Interval) -> bool {
        let has_fault = |effect| self.faults.has_fault(&request.name, &effect, interval);
        request.stream.is_some()
            || has_fault(Effect::StateDamaged)
            || has_fault(Effect::OutputDamaged)
    }

    /// Returns the dataset offsets of `entries`. Entries of unknown files map past the end.
    pub fn locate_entries(&self, request: &Request, entries: &[UnavailableRange]) -> Ranges {
        let version = &self.versions[&request.version];
        let locate_entry = |entry: &UnavailableRange| {
            let file_start = version
                .files
                .get(&entry.file)
                .map_or_else(|| version.get_byte_count(), |slice| slice.start);
            file_start + entry.offset..file_start + entry.offset + entry.length
        };
        entries
            .iter()
            .filter(|entry| entry.length > 0)
            .map(locate_entry)
            .collect()
    }
}

impl RequestHistory {
    /// Returns the attempts other than second processes on an output in use.
    pub fn list_primary_attempts(&self) -> impl DoubleEndedIterator<Item = &AttemptHistory> {
        self.attempts.iter().filter(|attempt| !attempt.is_duplicate)
    }

    /// Returns the time at which the request was first reported as complete.
    pub fn get_completion_time(&self) -> Option<f64> {
        let attempt = self
            .attempts
            .iter()
            .find(|attempt| attempt.get_state() == Some("complete"))?;
        Some(attempt.get_answer_time())
    }

    /// Names `attempt` in a violation.
    pub fn describe_attempt(&self, attempt: &AttemptHistory) -> String {
        format!(
            "{} of {self}, started at {:.1}",
            attempt.name, attempt.lifetime.start
        )
    }
}

impl fmt::Display for RequestHistory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} on {}", self.request.name, self.request.host)
    }
}

impl AttemptHistory {
    /// Returns the final line and its time.
    pub fn get_answer(&self) -> Option<&(f64, Line)> {
        self.lines.iter().find(|(_, line)| line.state.is_some())
    }

    /// Returns the `state` of the final line.
    pub fn get_state(&self) -> Option<&str> {
        self.get_answer()?.1.state.as_deref()
    }

    /// Returns the time of the final line or, without one, of the last record.
    pub fn get_answer_time(&self) -> f64 {
        self.get_answer()
            .map_or(self.lifetime.end, |(time_s, _)| *time_s)
    }

    /// Returns the first `acknowledged` line and its time.
    pub fn get_acknowledgement(&self) -> Option<&(f64, Line)> {
        self.lines
            .iter()
            .find(|(_, line)| line.event.as_deref() == Some("acknowledged"))
    }
}
