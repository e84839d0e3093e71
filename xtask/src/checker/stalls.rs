//! Promise 4: a request never hangs silently, and a `stalled` event replaces no report.

use super::Verdict;
use super::availability::count_held_bytes;
use super::facts::REPORT_LIMIT_S;
use super::faults::{Interval, list_gaps, measure_longest_gap};
use super::history::{AttemptHistory, History, RequestHistory};
use super::losses::{Severity, Sources};
use super::verdict::Promise;
use crate::blackbox::ranges::{Ranges, count_bytes, subtract_ranges};
use crate::blackbox::record::{Client, Effect, Line};

/// A running worker must gain durable bytes, have an open report or print `stalled` every 30 s.
pub fn check_stalls(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    for attempt in request.list_primary_attempts() {
        let stall_check = StallCheck {
            history,
            request,
            attempt,
        };
        let events = attempt.lines.iter().filter(|(_, line)| is_stalled(line));
        let events: Vec<_> = events.map(|(time_s, _)| *time_s..*time_s).collect();
        verdict.add_count("stalled_events", events.len() as u64);
        for stall in stall_check.list_stalls() {
            let silence_s = measure_longest_gap(&stall, events.clone());
            verdict.update_maximum("stall_s", stall.end - stall.start);
            verdict.update_maximum("silent_stall_s", silence_s);
            let error = if silence_s > REPORT_LIMIT_S {
                Some(format!(
                    "no progress, report or `stalled` event for {silence_s:.1} s, in a stall from {:.1}",
                    stall.start
                ))
            } else {
                stall_check.find_overdue_report(&stall)
            };
            if let Some(error) = error {
                let subject = request.describe_attempt(attempt);
                verdict.add_violation(Promise::BoundedSilence, subject, error);
            }
        }
    }
}

pub fn is_stalled(line: &Line) -> bool {
    line.event.as_deref() == Some("stalled")
}

struct StallCheck<'a> {
    history: &'a History,
    request: &'a RequestHistory,
    attempt: &'a AttemptHistory,
}

impl StallCheck<'_> {
    /// Returns the times without progress, a report, or an open report that may remain open.
    fn list_stalls(&self) -> Vec<Interval> {
        let (faults, request) = (&self.history.faults, &self.request.request);
        let lifetime = self.attempt.lifetime.start..self.attempt.get_answer_time();
        let sources = std::cell::LazyCell::new(|| Sources::new(self.history, self.request));
        let mut excluded = faults.list_pauses(&request.host);
        excluded.extend(faults.list_intervals(&request.name, &Effect::ConsumerBlocked));
        let (mut previous_bytes, mut open_report) = (0, Ranges::new());
        let mut previous_wire_bytes = 0;
        for (time_s, line) in &self.attempt.lines {
            if line.event.as_deref() == Some("unavailable") {
                open_report = self.history.locate_entries(request, &line.unavailable);
            }
            let progress_bytes = match (&request.stream, self.attempt.client) {
                (None, Client::CommandLine) => line.durable_bytes,
                _ => line.received_bytes,
            };
            // These bytes may be corrupt, so they count only while a holder is slow.
            let has_direct_progress = line.direct_wire_bytes > Some(previous_wire_bytes)
                && sources.has_slowness(&(*time_s..*time_s));
            previous_wire_bytes = line.direct_wire_bytes.unwrap_or(previous_wire_bytes);
            let has_progress = (progress_bytes > Some(previous_bytes) || has_direct_progress)
                && (self.attempt.client == Client::CommandLine
                    || !self.is_report_expected(&sources, *time_s));
            if has_progress
                || !matches!(line.event.as_deref(), Some("progress" | "stalled"))
                || !open_report.is_empty() && self.may_stay_open(&sources, &open_report, *time_s)
            {
                excluded.push(*time_s..*time_s);
            }
            previous_bytes = progress_bytes.unwrap_or(previous_bytes);
        }
        list_gaps(&lifetime, excluded)
    }

    /// Returns whether no holder is slow at `time_s`, and some requested bytes then have no holder
    /// for over 30 s of the attempt.
    fn is_report_expected(&self, sources: &Sources, time_s: f64) -> bool {
        let (start_s, end_s) = (self.attempt.lifetime.start, self.attempt.get_answer_time());
        let lost = sources.list_sourceless(&self.request.requested, |loss| {
            loss.severity == Severity::Outage
                && loss.interval.contains(&time_s)
                && loss.interval.end.min(end_s) - loss.interval.start.max(start_s) > REPORT_LIMIT_S
        });
        !lost.is_empty() && !sources.has_slowness(&(time_s..time_s))
    }

    /// Returns whether the worker may neither withdraw `report` nor exit at `time_s`.
    fn may_stay_open(&self, sources: &Sources, report: &Ranges, time_s: f64) -> bool {
        sources.may_report(report, time_s)
            && (self.request.request.waits_for_holders || !sources.can_confirm_reports(time_s))
    }

    /// Describes requested bytes that had no holder for 30 s of `stall`, if they were missing.
    ///
    /// Which bytes a worker has cannot be seen. They count as missing if no slowness explains the
    /// stall, or else if no relay can have them and they exceed all that the worker has.
    fn find_overdue_report(&self, stall: &Interval) -> Option<String> {
        let due_interval = stall.start + REPORT_LIMIT_S..=stall.end;
        if due_interval.is_empty() {
            return None;
        }
        let sources = Sources::new(self.history, self.request);
        let lines = self.attempt.lines.iter();
        let mut lines = lines.filter(|(time_s, _)| due_interval.contains(time_s));
        lines.find_map(|(time_s, line)| {
            let window = time_s - REPORT_LIMIT_S..*time_s;
            let mut lost = sources.list_lost_throughout(&self.request.requested, &window);
            let mut held_bytes = 0;
            if sources.has_slowness(&window) {
                lost = subtract_ranges(&lost, &self.list_relayable(&window));
                held_bytes = count_held_bytes(line).unwrap_or(0);
            }
            let range = lost.first().filter(|_| count_bytes(&lost) > held_bytes)?;
            Some(format!(
                "stalled at {time_s:.1} without a report or an exit, but {range:?} has had no holder for 30 s"
            ))
        })
    }

    /// Returns the bytes that other workers which ran in `window` have requested.
    fn list_relayable(&self, window: &Interval) -> Ranges {
        let own = &self.request.request;
        let is_relay = |other: &&RequestHistory| {
            other.request.name != own.name
                && other.request.version == own.version
                && other.attempts.iter().any(|attempt| {
                    attempt.lifetime.start <= window.end && attempt.lifetime.end >= window.start
                })
        };
        let relays = self.history.requests.values().filter(is_relay);
        relays
            .flat_map(|relay| relay.requested.iter().cloned())
            .collect()
    }
}
