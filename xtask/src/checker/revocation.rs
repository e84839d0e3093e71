//! A revoked credential receives no byte after 10 s, and its commands fail.

use super::Verdict;
use super::faults::Interval;
use super::history::{AttemptHistory, History, RequestHistory};
use super::verdict::Promise;
use crate::blackbox::record::Effect;

const REVOCATION_LIMIT_S: f64 = 10.0;

/// Checks each attempt that ran with a revoked credential.
pub fn check_refusal(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let faults = &history.faults;
    for revocation in faults.list_intervals(&request.request.name, &Effect::Revoked) {
        for attempt in &request.attempts {
            let interval = revocation.start.max(attempt.lifetime.start)
                ..revocation.end.min(attempt.get_answer_time());
            if interval.is_empty() {
                continue;
            }
            verdict.add_count("revoked_attempts", 1);
            let subject = request.describe_attempt(attempt);
            let byte_count = count_late_bytes(attempt, &revocation);
            if byte_count > 0 {
                let description = format!(
                    "{byte_count} bytes arrived over {REVOCATION_LIMIT_S} s after the revocation"
                );
                verdict.add_violation(Promise::Revocation, &subject, description);
            }
            // A worker that reaches no scheduler may not learn why its sources refuse it.
            if faults.has_path_fault(&request.request.host, &interval) {
                continue;
            }
            let delay_s = interval.end - interval.start;
            verdict.update_maximum("revocation_delay_s", delay_s);
            if delay_s > REVOCATION_LIMIT_S {
                let description = format!("it ran for {delay_s:.1} s with a revoked credential");
                verdict.add_violation(Promise::Revocation, &subject, description);
            }
        }
    }
}

/// Returns the bytes that `attempt` has received after the limit for `revocation`.
fn count_late_bytes(attempt: &AttemptHistory, revocation: &Interval) -> u64 {
    let count_until = |end_s: f64| {
        let lines = attempt.lines.iter().filter(|(time_s, _)| *time_s <= end_s);
        lines
            .filter_map(|(_, line)| line.received_bytes)
            .max()
            .unwrap_or(0)
    };
    count_until(revocation.end).saturating_sub(count_until(revocation.start + REVOCATION_LIMIT_S))
}
