//! Promise 4: ranges without a reachable holder are reported in time, and no others are.

use super::Verdict;
use super::facts::{RECOVERY_LIMIT_S, REPORT_LIMIT_S, list_known_losses};
use super::history::{AttemptHistory, History, RequestHistory};
use super::losses::{Loss, Severity, Sources};
use super::verdict::Promise;
use crate::blackbox::ranges::{
    Ranges, count_bytes, expand_selection, intersect_ranges, subtract_ranges,
};
use crate::blackbox::record::{Effect, Line, UnavailableRange};

/// A report that takes longer is printed, since such reports precede late ones.
const WARNING_DELAY_S: f64 = 28.0;

/// Checks every report of unavailable ranges.
pub fn check_reports(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let sources = std::cell::LazyCell::new(|| Sources::new(history, request));
    for attempt in request.list_primary_attempts() {
        let mut earlier = Ranges::new();
        for (time_s, line) in attempt
            .lines
            .iter()
            .filter(|(_, line)| !line.unavailable.is_empty())
        {
            let reported = history.locate_entries(&request.request, &line.unavailable);
            let report = ReportLine {
                history,
                request,
                attempt,
                sources: &sources,
                time_s: *time_s,
            };
            verdict.add_count("unavailability_reports", 1);
            report.check_justification(line, &reported, verdict);
            report.check_nodes(line, &reported, verdict);
            report.check_delay(&subtract_ranges(&reported, &earlier), verdict);
            earlier.extend(reported);
        }
        if let Some((start_s, _)) = attempt.first_connection
            && is_report_missing(&sources, request, attempt, start_s)
        {
            let description = format!(
                "no report within {REPORT_LIMIT_S} s of its first connection across the partition, at {start_s:.1}"
            );
            let subject = request.describe_attempt(attempt);
            verdict.add_violation(Promise::BoundedSilence, subject, description);
        } else if let Some(description) = find_unreported_loss(history, &sources, request, attempt)
        {
            let subject = request.describe_attempt(attempt);
            verdict.add_violation(Promise::BoundedSilence, subject, description);
        }
    }
}

/// Describes bytes that `attempt` never reported, although it lacked them after they had had no
/// holder for 30 s. Progress of other bytes is no excuse.
///
/// Which bytes a worker has cannot be seen, so they must exceed all that it has.
fn find_unreported_loss(
    history: &History,
    sources: &Sources,
    request: &RequestHistory,
    attempt: &AttemptHistory,
) -> Option<String> {
    let lines = attempt.lines.iter();
    // A Python call does not show its acknowledgement, which precedes its first byte.
    let find_first_byte = || {
        lines
            .clone()
            .find(|(_, line)| line.received_bytes > Some(0))
    };
    let (start_s, _) = attempt.get_acknowledgement().or_else(find_first_byte)?;
    let reported: Ranges = lines
        .clone()
        .flat_map(|(_, line)| history.locate_entries(&request.request, &line.unavailable))
        .collect();
    let unreported = subtract_ranges(&request.requested, &reported);
    lines.filter(|(time_s, _)| *time_s > start_s + REPORT_LIMIT_S).find_map(|(time_s, line)| {
        let window = time_s - REPORT_LIMIT_S..*time_s;
        if history.faults.has_fault(&request.request.host, &Effect::Paused, &window) {
            return None;
        }
        let lost = sources.list_lost_throughout(&unreported, &window);
        let held_bytes = count_held_bytes(line)?;
        let range = lost.first().filter(|_| count_bytes(&lost) > held_bytes)?;
        Some(format!("{range:?} has had no holder for {REPORT_LIMIT_S} s at {time_s:.1}, and is never reported"))
    })
}

/// Returns the most bytes that the worker has according to `line`, if that has any count.
pub fn count_held_bytes(line: &Line) -> Option<u64> {
    let counted_bytes = line
        .received_bytes
        .map(|bytes| bytes + line.resumed_bytes.unwrap_or(0) + line.direct_wire_bytes.unwrap_or(0));
    counted_bytes.max(line.durable_bytes)
}

/// Returns whether `attempt` neither reported nor answered by 30 s after `start_s`, although no
/// requested byte had a holder in that time. Relays do not postpone such a report.
fn is_report_missing(
    sources: &Sources,
    request: &RequestHistory,
    attempt: &AttemptHistory,
    start_s: f64,
) -> bool {
    let due_s = start_s + REPORT_LIMIT_S;
    let lost = sources.list_lost_throughout(&request.requested, &(start_s..due_s));
    let mut lines = attempt.lines.iter();
    lost == request.requested
        && attempt.get_answer_time() > due_s
        && !lines.any(|(time_s, line)| *time_s <= due_s && !line.unavailable.is_empty())
}

/// One line with unavailable ranges.
struct ReportLine<'a> {
    history: &'a History,
    request: &'a RequestHistory,
    attempt: &'a AttemptHistory,
    sources: &'a Sources<'a>,
    time_s: f64,
}

impl ReportLine<'_> {
    /// Every holder of each `reported` byte must have been impaired shortly before the report.
    /// A confirmed report also needs a fact about each of them.
    fn check_justification(&self, line: &Line, reported: &Ranges, verdict: &mut Verdict) {
        let is_confirmed =
            line.state.as_deref() == Some("unavailable") || line.confirmed == Some(true);
        let error = match self.find_serving_holder(reported, Severity::PartialOutage) {
            Some(error) if is_confirmed => Some(error),
            Some(_) => {
                verdict.add_count("overload_reports", 1);
                self.find_serving_holder(reported, Severity::Overload)
            }
            None if is_confirmed => {
                verdict.add_count("confirmed_reports", 1);
                self.find_holder_without_fact(reported)
            }
            None => None,
        };
        if let Some(error) = error.or_else(|| self.find_wrong_reason(line)) {
            let subject = self.request.describe_attempt(self.attempt);
            let kind = line.state.as_ref().map_or("report", |_| "final report");
            let description = format!("{kind} at {:.1}: {error}", self.time_s);
            verdict.add_violation(Promise::NoFalseReport, subject, description);
        }
    }

    /// The report must name a holder of each `reported` byte, and no node that holds none of them.
    fn check_nodes(&self, line: &Line, reported: &Ranges, verdict: &mut Verdict) {
        let names = line.nodes.as_deref().unwrap_or_default();
        let (mut unnamed, mut has_other_node) =
            (intersect_ranges(reported, &self.request.requested), false);
        for name in names {
            let source = self.sources.by_holder.get(name.as_str());
            let stored = source.map_or_else(Ranges::new, |source| {
                intersect_ranges(&source.stored, reported)
            });
            has_other_node |= stored.is_empty();
            unnamed = subtract_ranges(&unnamed, &stored);
        }
        if has_other_node || !unnamed.is_empty() {
            let description = format!(
                "the report at {:.1} has nodes {names:?}, which are not its holders",
                self.time_s
            );
            verdict.add_violation(
                Promise::Interface,
                self.request.describe_attempt(self.attempt),
                description,
            );
        }
    }

    /// Describes a holder of some of `reported` that has no recent loss of at least `severity`.
    fn find_serving_holder(&self, reported: &Ranges, severity: Severity) -> Option<String> {
        self.sources.by_holder.iter().find_map(|(holder, source)| {
            let lost =
                source.list_lost(|loss| loss.severity >= severity && loss.is_recent(self.time_s));
            let served = subtract_ranges(&intersect_ranges(&source.stored, reported), &lost);
            Some(format!("{holder} serves {:?}", served.first()?))
        })
    }

    /// Describes a holder of some of `reported` that runs, and has no reason to deny those bytes.
    fn find_holder_without_fact(&self, reported: &Ranges) -> Option<String> {
        let version = &self.request.request.version;
        self.sources.by_holder.iter().find_map(|(holder, source)| {
            let known = list_known_losses(self.history, version, holder, self.time_s);
            let suspected = subtract_ranges(&intersect_ranges(&source.stored, reported), &known);
            let range = suspected.first()?;
            Some(format!(
                "confirmed, but {holder} has its lease and has not lost {range:?}"
            ))
        })
    }

    /// Describes bytes that are said to be missing or corrupt, although no copy can have been.
    fn find_wrong_reason(&self, line: &Line) -> Option<String> {
        let (faults, request) = (&self.history.faults, &self.request.request);
        let is_denial = |entry: &&UnavailableRange| entry.reason != "unreachable";
        let denials: Vec<_> = line.unavailable.iter().filter(is_denial).cloned().collect();
        let mut unexplained = self.history.locate_entries(request, &denials);
        let window = self.attempt.lifetime.start - RECOVERY_LIMIT_S..self.time_s;
        for (_, fault) in faults.list_during(&window) {
            for (holder, source) in &self.sources.by_holder {
                let is_on_holder = faults.covers(&fault.target, holder);
                let damaged = match &fault.effect {
                    Effect::Down if is_on_holder => source.stored.clone(),
                    Effect::Removed if fault.target == request.version => source.stored.clone(),
                    Effect::DataDamaged { version, selection }
                        if is_on_holder && *version == request.version =>
                    {
                        expand_selection(selection)
                    }
                    _ => continue,
                };
                unexplained = subtract_ranges(&unexplained, &damaged);
            }
        }
        let range = unexplained.first()?;
        Some(format!(
            "{range:?} is intact, but its reason is not `unreachable`"
        ))
    }

    /// The first report of each byte must come within 30 s of the loss of its last holder.
    fn check_delay(&self, reported: &Ranges, verdict: &mut Verdict) {
        // Each entry is a time at which some of the bytes may still have had a holder.
        let mut losses: Vec<(f64, Ranges)> = Vec::new();
        for source in self.sources.by_holder.values() {
            let is_outage = |loss: &Loss| loss.severity == Severity::Outage;
            let outages = source.losses.iter().filter(|loss| is_outage(loss));
            losses.extend(
                outages
                    .filter(|loss| loss.interval.start <= self.time_s)
                    .map(|loss| (loss.interval.start, loss.ranges.clone())),
            );
            // A holder that is impaired but has no outage is still a source, so no report is due.
            let impaired = source.list_lost(|loss| loss.is_recent(self.time_s));
            let lost = source.list_lost(|loss| is_outage(loss) && loss.is_recent(self.time_s));
            losses.push((self.time_s, subtract_ranges(&impaired, &lost)));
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
            if delay_s > WARNING_DELAY_S {
                let subject = self.request.describe_attempt(self.attempt);
                let description = format!(
                    "{range:?} is reported {delay_s:.1} s after the loss of its last holder"
                );
                if delay_s > REPORT_LIMIT_S {
                    verdict.add_violation(Promise::BoundedSilence, subject, description);
                } else {
                    verdict.warnings.push(format!("{subject}: {description}"));
                }
                return;
            }
            remaining = subtract_ranges(&remaining, &ranges);
        }
    }
}
