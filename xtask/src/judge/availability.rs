//! Promise 4: ranges without a reachable holder are reported in time, and no others are.

use std::collections::BTreeMap;

use super::faults::{Interval, measure_longest_gap, merge_intervals};
use super::history::{AttemptHistory, History, RequestHistory};
use super::{Promise, Verdict};
use crate::blackbox::ranges::{Ranges, expand_selection, intersect_ranges, subtract_ranges};
use crate::blackbox::record::Effect;

const REPORT_LIMIT_S: f64 = 30.0;
/// A holder that has been reachable for this long must have been found by the worker.
const RECOVERY_LIMIT_S: f64 = 10.0;

/// Checks every report of unavailable ranges, and every period without progress or a report.
pub fn check_reports(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    for attempt in request.list_primary_attempts() {
        check_stalls(history, request, attempt, verdict);
        let mut earlier = Ranges::new();
        for (time_s, line) in attempt
            .lines
            .iter()
            .filter(|(_, line)| !line.unavailable.is_empty())
        {
            let reported = history.locate_entries(&request.request, &line.unavailable);
            let report = Report {
                history,
                request,
                attempt,
                time_s: *time_s,
            };
            verdict.add_count("unavailability_reports", 1);
            report.check_justification(&reported, verdict);
            report.check_delay(&subtract_ranges(&reported, &earlier), verdict);
            earlier.extend(reported);
        }
    }
}

/// A running worker must gain durable bytes or report unavailable ranges every 30 s.
fn check_stalls(
    history: &History,
    request: &RequestHistory,
    attempt: &AttemptHistory,
    verdict: &mut Verdict,
) {
    let mut excluded = history.faults.list_pauses(&request.request.host);
    excluded.extend(
        history
            .faults
            .select_intervals(|fault| fault.effect == Effect::Slow),
    );
    let mut durable_bytes = 0;
    for (time_s, line) in &attempt.lines {
        if line.durable_bytes > Some(durable_bytes) || line.event.as_deref() != Some("progress") {
            excluded.push(*time_s..*time_s);
        }
        durable_bytes = line.durable_bytes.unwrap_or(durable_bytes);
    }
    let stall_s = measure_longest_gap(
        &(attempt.lifetime.start..attempt.get_answer_time()),
        excluded,
    );
    verdict.update_maximum("silent_stall_s", stall_s);
    if stall_s > REPORT_LIMIT_S {
        let description = format!("neither progress nor a report for {stall_s:.1} s");
        verdict.add_violation(
            Promise::BoundedSilence,
            request.describe_attempt(attempt),
            description,
        );
    }
}

/// One line with unavailable ranges.
struct Report<'a> {
    history: &'a History,
    request: &'a RequestHistory,
    attempt: &'a AttemptHistory,
    time_s: f64,
}

impl Report<'_> {
    /// Every holder of each `reported` byte must have been impaired shortly before the report.
    fn check_justification(&self, reported: &Ranges, verdict: &mut Verdict) {
        for (holder, mut stored) in self.list_holders(reported) {
            for (outage, ranges) in self.list_losses(holder, &stored) {
                if outage.end >= self.time_s - RECOVERY_LIMIT_S {
                    stored = subtract_ranges(&stored, &ranges);
                }
            }
            if let Some(range) = stored.first() {
                let description = format!(
                    "{range:?} is reported at {:.1}, but {holder} serves it",
                    self.time_s
                );
                verdict.add_violation(
                    Promise::NoFalseReport,
                    self.request.describe_attempt(self.attempt),
                    description,
                );
                return;
            }
        }
    }

    /// The first report of each byte must come within 30 s of the loss of its last source.
    fn check_delay(&self, reported: &Ranges, verdict: &mut Verdict) {
        // Each entry is a time at which some of the bytes may still have had a source.
        let mut losses: Vec<(f64, Ranges)> = self.list_relay_losses(reported);
        for (holder, stored) in self.list_holders(reported) {
            let outages = self.list_losses(holder, &stored);
            losses.extend(
                outages
                    .into_iter()
                    .map(|(outage, ranges)| (outage.start, ranges)),
            );
        }
        let pauses = self.history.faults.list_pauses(&self.request.request.host);
        let acknowledgement_s = self
            .attempt
            .get_acknowledgement()
            .map(|(time_s, _)| *time_s);
        let starts = pauses
            .iter()
            .map(|pause| pause.end)
            .chain(acknowledgement_s);
        let start_s = starts
            .filter(|time_s| *time_s <= self.time_s)
            .fold(self.attempt.lifetime.start, f64::max);
        losses.push((start_s, reported.clone()));
        losses.sort_by(|left, right| right.0.total_cmp(&left.0));
        let mut remaining = reported.clone();
        for (loss_s, ranges) in losses {
            let Some(range) = remaining.intersection(&ranges).next() else {
                continue;
            };
            let delay_s = self.time_s - loss_s;
            verdict.update_maximum("report_delay_s", delay_s);
            if delay_s > REPORT_LIMIT_S {
                let description = format!(
                    "{range:?} is reported {delay_s:.1} s after the loss of its last source"
                );
                verdict.add_violation(
                    Promise::BoundedSilence,
                    self.request.describe_attempt(self.attempt),
                    description,
                );
                return;
            }
            remaining = subtract_ranges(&remaining, &ranges);
        }
    }

    /// Returns the part of `ranges` that each holder stores.
    fn list_holders(&self, ranges: &Ranges) -> BTreeMap<&str, Ranges> {
        let holders = &self.history.versions[&self.request.request.version].holders;
        holders
            .iter()
            .map(|(holder, extents)| {
                (
                    holder.as_str(),
                    intersect_ranges(&expand_selection(extents), ranges),
                )
            })
            .filter(|(_, stored)| !stored.is_empty())
            .collect()
    }

    /// Returns when, before the report, this worker could not get which of `stored` from `holder`.
    fn list_losses(&self, holder: &str, stored: &Ranges) -> Vec<(Interval, Ranges)> {
        let (faults, request) = (&self.history.faults, &self.request.request);
        let outages = merge_intervals(faults.list_outages(&request.host, holder));
        let mut losses: Vec<_> = outages
            .into_iter()
            .map(|outage| (outage, stored.clone()))
            .collect();
        for (interval, fault) in faults.list_during(&(0.0..self.time_s)) {
            if fault.effect == Effect::Removed && fault.target == request.version {
                losses.push((interval.clone(), stored.clone()));
            }
            if let Effect::DataDamaged { version, selection } = &fault.effect
                && fault.target == holder
                && *version == request.version
            {
                losses.push((
                    interval.clone(),
                    intersect_ranges(&expand_selection(selection), stored),
                ));
            }
        }
        losses.retain(|(interval, _)| interval.start <= self.time_s);
        losses
    }

    /// Returns when other workers that may have held some of `reported` ceased to be sources.
    fn list_relay_losses(&self, reported: &Ranges) -> Vec<(f64, Ranges)> {
        let (own, window) = (
            &self.request.request,
            self.attempt.lifetime.start..self.time_s,
        );
        let others = self
            .history
            .requests
            .values()
            .filter(|other| other.request.name != own.name);
        let mut losses = Vec::new();
        for other in others.filter(|other| other.request.version == own.version) {
            if !reported.iter().any(|range| other.requested.overlaps(range)) {
                continue;
            }
            let overlap = intersect_ranges(&other.requested, reported);
            for attempt in other.list_primary_attempts() {
                let outages = self
                    .history
                    .faults
                    .list_outages(&own.host, &other.request.host);
                let outage_starts = outages
                    .iter()
                    .map(|outage| outage.start)
                    .filter(|start_s| attempt.lifetime.contains(start_s));
                let end_s = outage_starts
                    .chain([attempt.lifetime.end])
                    .filter(|time_s| window.contains(time_s));
                let Some(loss_s) = end_s.reduce(f64::max) else {
                    continue;
                };
                if attempt
                    .lines
                    .iter()
                    .all(|(_, line)| line.durable_bytes.max(line.received_bytes) <= Some(0))
                {
                    continue;
                }
                let mut held = overlap.clone();
                for (_, line) in &attempt.lines {
                    held = subtract_ranges(
                        &held,
                        &self
                            .history
                            .locate_entries(&other.request, &line.unavailable),
                    );
                }
                losses.push((loss_s, held));
            }
        }
        losses
    }
}
