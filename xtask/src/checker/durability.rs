//! Promise 2: an acknowledged request is never lost, and is completed or answered.

use super::Verdict;
use super::faults::measure_longest_gap;
use super::history::{AttemptHistory, History, RequestHistory};
use super::losses::Sources;
use super::verdict::Promise;
use crate::blackbox::record::{Client, Effect, Exit};

/// A request must be acknowledged once a majority has been reachable for this long.
const ACKNOWLEDGEMENT_LIMIT_S: f64 = 12.0;

/// Checks that each audit lists every request that was acknowledged before the audit began.
pub fn check_audits(history: &History, verdict: &mut Verdict) {
    verdict.add_count("audits", history.audits.len() as u64);
    for request in history.requests.values() {
        for attempt in &request.attempts {
            let Some((time_s, line)) = attempt.get_acknowledgement() else {
                continue;
            };
            let id = line.request_id.clone().unwrap_or_default();
            let mut later_audits = history
                .audits
                .iter()
                .filter(|(start_s, _)| start_s > time_s)
                .peekable();
            verdict.add_count(
                "audited_acknowledgements",
                later_audits.peek().is_some().into(),
            );
            if let Some((start_s, _)) = later_audits.find(|(_, ids)| !ids.contains(&id)) {
                let description = format!(
                    "ID {id:?}, acknowledged at {time_s:.1}, is not listed at {start_s:.1}"
                );
                verdict.add_violation(
                    Promise::DurableRequests,
                    request.describe_attempt(attempt),
                    description,
                );
            }
        }
    }
}

/// Checks that the request keeps its ID, is refused only without a quorum, and gets an answer.
pub fn check_answers(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    check_identity(history, request, verdict);
    for attempt in request.list_primary_attempts() {
        let subject = request.describe_attempt(attempt);
        if attempt.exit == Some(Exit::Timeout) {
            verdict.add_violation(
                Promise::DurableRequests,
                &subject,
                "no answer or no exit in time",
            );
        }
        if let Some(state) = attempt.get_state()
            && request.request.must_complete
            && state != "complete"
        {
            let description = format!("state {state}, although it had a working source");
            verdict.add_violation(Promise::DurableRequests, &subject, description);
        }
        if attempt.get_state() == Some("retry") && attempt.exit != Some(Exit::Killed) {
            verdict.add_count("retry_answers", 1);
            if is_resumable(history, request, attempt) {
                let description = "state retry, although an earlier attempt was acknowledged";
                verdict.add_violation(Promise::DurableRequests, &subject, description);
            }
            let quorum_s = measure_quorum_duration(history, request, attempt);
            if quorum_s > ACKNOWLEDGEMENT_LIMIT_S && !may_give_up(history, request, attempt) {
                let description =
                    format!("state retry, although a majority was reachable for {quorum_s:.1} s");
                verdict.add_violation(Promise::DurableRequests, &subject, description);
            }
        }
    }
    let last_state = request
        .list_primary_attempts()
        .next_back()
        .and_then(AttemptHistory::get_state);
    if request.get_completion_time().is_none() && last_state != Some("unavailable") {
        let description = format!("never completed; the last state is {last_state:?}");
        verdict.add_violation(Promise::DurableRequests, request, description);
    }
}

/// Returns whether `attempt` has the stored state of an acknowledged request, and so needs no leader.
fn is_resumable(history: &History, request: &RequestHistory, attempt: &AttemptHistory) -> bool {
    let acknowledgements = request
        .attempts
        .iter()
        .filter_map(AttemptHistory::get_acknowledgement);
    let mut times_s = acknowledgements.map(|(time_s, _)| *time_s);
    times_s
        .rfind(|time_s| *time_s < attempt.lifetime.start)
        .is_some_and(|time_s| {
            let (request, interval) = (&request.request, time_s..attempt.lifetime.end);
            !history.is_state_lost(request, &interval)
                && !history
                    .faults
                    .has_fault(&request.version, &Effect::Removed, &interval)
        })
}

/// An in-memory read answers `retry`, with the ranges, if it cannot confirm a report.
fn may_give_up(history: &History, request: &RequestHistory, attempt: &AttemptHistory) -> bool {
    let (sources, time_s) = (Sources::new(history, request), attempt.get_answer_time());
    attempt.client == Client::PythonRead
        && (attempt.get_answer()).is_some_and(|(_, line)| !line.unavailable.is_empty())
        && sources.may_report(&request.requested, time_s)
        && !sources.can_confirm_reports(time_s)
}

fn check_identity(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let acknowledgements: Vec<_> = request
        .attempts
        .iter()
        .filter_map(AttemptHistory::get_acknowledgement)
        .collect();
    for pair in acknowledgements.windows(2) {
        let ((previous_s, previous), (time_s, line)) = (pair[0], pair[1]);
        let is_state_lost = history.is_state_lost(&request.request, &(*previous_s..*time_s));
        // A removal answers the request. A version that is sealed again gets new requests.
        let is_removed = history.faults.has_fault(
            &request.request.version,
            &Effect::Removed,
            &(*previous_s..*time_s),
        );
        if line.request_id != previous.request_id && !is_state_lost && !is_removed {
            let description = format!(
                "the ID changed from {:?} to {:?}",
                previous.request_id, line.request_id
            );
            verdict.add_violation(Promise::DurableRequests, request, description);
        }
    }
}

/// Returns the longest time for which the running attempt could reach a majority of schedulers.
fn measure_quorum_duration(
    history: &History,
    request: &RequestHistory,
    attempt: &AttemptHistory,
) -> f64 {
    let worker = &request.request.host;
    let mut excluded = history.faults.list_pauses(worker);
    excluded.extend(history.list_quorum_losses(worker));
    measure_longest_gap(
        &(attempt.lifetime.start..attempt.get_answer_time()),
        excluded,
    )
}
