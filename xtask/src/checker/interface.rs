//! The documented lines and exit statuses of `cep get`, and the absence of crashes.

use super::Verdict;
use super::faults::measure_longest_gap;
use super::history::{AttemptHistory, History, RequestHistory};
use super::verdict::Promise;
use crate::blackbox::record::{Effect, Exit, Line};

/// Progress is documented to appear every second. The remainder allows for a loaded machine.
const PROGRESS_INTERVAL_LIMIT_S: f64 = 5.0;
/// `cep status` is documented to answer within 2 s. The remainder allows for the process's start.
const STATUS_LIMIT_S: f64 = 3.0;

/// Checks the duration of every `cep status`.
pub fn check_status_durations(history: &History, verdict: &mut Verdict) {
    for (time_s, duration_s) in &history.status_durations {
        verdict.update_maximum("status_duration_s", *duration_s);
        if *duration_s > STATUS_LIMIT_S {
            let description = format!("`cep status` took {duration_s:.1} s");
            verdict.add_violation(Promise::Interface, format!("at {time_s:.1}"), description);
        }
    }
}

/// Reports every crash and failed operation.
pub fn check_malfunctions(history: &History, verdict: &mut Verdict) {
    for (time_s, description) in &history.malfunctions {
        verdict.add_violation(Promise::Interface, format!("at {time_s:.1}"), description);
    }
}

/// Checks the final line and the exit status of each attempt, and the interval between lines.
pub fn check_exits(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    for attempt in &request.attempts {
        if let Some(error) = find_exit_error(history, request, attempt) {
            verdict.add_violation(Promise::Interface, request.describe_attempt(attempt), error);
        }
        let is_malformed = |line: &Line| {
            line.event.as_deref() == Some("stalled")
                && (line.reason.as_ref().is_none_or(String::is_empty) || line.nodes.is_none())
        };
        if attempt.lines.iter().any(|(_, line)| is_malformed(line)) {
            let description = "a `stalled` event lacks `reason` or `nodes`";
            verdict.add_violation(
                Promise::Interface,
                request.describe_attempt(attempt),
                description,
            );
        }
        let Some((start_s, _)) = attempt.get_acknowledgement() else {
            continue;
        };
        let mut excluded = history.faults.list_pauses(&request.request.host);
        excluded.extend(attempt.lines.iter().map(|(time_s, _)| *time_s..*time_s));
        let interval_s = measure_longest_gap(&(*start_s..attempt.get_answer_time()), excluded);
        verdict.update_maximum("progress_interval_s", interval_s);
        if interval_s > PROGRESS_INTERVAL_LIMIT_S {
            let description = format!("no line for {interval_s:.1} s");
            verdict.add_violation(
                Promise::Interface,
                request.describe_attempt(attempt),
                description,
            );
        }
    }
}

fn find_exit_error(
    history: &History,
    request: &RequestHistory,
    attempt: &AttemptHistory,
) -> Option<String> {
    let status = match attempt.exit? {
        Exit::Status(status) => status,
        Exit::Signal(signal) => return Some(format!("ended by signal {signal}")),
        Exit::Killed | Exit::Timeout => return None,
    };
    let has_fault = |effect, start_s| {
        history.faults.has_fault(
            &request.request.name,
            &effect,
            &(start_s..attempt.lifetime.end),
        )
    };
    let may_refuse = attempt.is_duplicate || has_fault(Effect::OutputDamaged, 0.0);
    let is_removed = history.faults.has_fault(
        &request.request.version,
        &Effect::Removed,
        &attempt.lifetime,
    );
    let is_expected = match (attempt.get_state(), status) {
        (Some("complete"), 0) | (Some("retry"), 4) => true,
        (Some("unavailable"), 3) => !request.request.waits_for_holders,
        (Some("invalid"), 2) => may_refuse || is_removed,
        (Some("cancelled"), 1) => has_fault(Effect::Cancelled, attempt.lifetime.start),
        (Some("error"), 1) => {
            may_refuse
                || has_fault(Effect::DiskFull, attempt.lifetime.start)
                || has_fault(Effect::Revoked, attempt.lifetime.start)
        }
        _ => false,
    };
    (!is_expected).then(|| {
        format!(
            "unexpected state {:?} with exit status {status}",
            attempt.get_state()
        )
    })
}
