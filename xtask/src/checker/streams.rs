//! A stream delivers a correct prefix of its request, and ends early only at a reported byte.

use super::Verdict;
use super::facts::RECOVERY_LIMIT_S;
use super::history::{AttemptHistory, History, RequestHistory};
use super::losses::Sources;
use super::stalls::is_stalled;
use super::verdict::Promise;
use crate::blackbox::ranges::{Ranges, count_bytes};
use crate::blackbox::record::Effect;

/// The documented time without a byte that precedes a `stalled` event.
const STALL_DURATION_S: f64 = 25.0;

/// Checks what the consumer of each attempt has read, if `request` is a stream.
pub fn check_streams(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    if request.request.stream.is_none() {
        return;
    }
    for attempt in &request.attempts {
        let subject = request.describe_attempt(attempt);
        let output = attempt.stream_output.unwrap_or_default();
        verdict.add_count("streams", 1);
        if let Some(offset) = output.wrong_offset {
            let description = format!("the streamed byte of dataset offset {offset} is wrong");
            verdict.add_violation(Promise::Integrity, &subject, description);
        }
        let mut expected = request.requested.clone();
        let reported = match attempt.get_answer() {
            Some((_, line)) if attempt.get_state() == Some("unavailable") => {
                history.locate_entries(&request.request, &line.unavailable)
            }
            _ => Ranges::new(),
        };
        if let Some(range) = reported.first() {
            verdict.add_count("unavailable_streams", 1);
            expected.remove(range.start..u64::MAX);
        }
        let (byte_count, expected_count) = (output.byte_count, count_bytes(&expected));
        let is_final = matches!(attempt.get_state(), Some("complete" | "unavailable"));
        if byte_count > expected_count || is_final && byte_count < expected_count {
            let description =
                format!("the stream has {byte_count} bytes, expected {expected_count}");
            verdict.add_violation(Promise::ExactCoverage, &subject, description);
        }
        if let Some(time_s) = find_false_stall(history, request, attempt) {
            let description =
                format!("`stalled` at {time_s:.1}, but only the consumer was blocked");
            verdict.add_violation(Promise::Interface, &subject, description);
        }
    }
}

/// Returns the time of a `stalled` event that no other fault than a blocked consumer explains.
fn find_false_stall(
    history: &History,
    request: &RequestHistory,
    attempt: &AttemptHistory,
) -> Option<f64> {
    let events = attempt.lines.iter().filter(|(_, line)| is_stalled(line));
    events.map(|(time_s, _)| *time_s).find(|&time_s| {
        let stall = time_s - STALL_DURATION_S..time_s;
        let sources = Sources::new(history, request);
        let mut losses = sources.by_holder.values().flat_map(|source| &source.losses);
        history
            .faults
            .has_fault(&request.request.name, &Effect::ConsumerBlocked, &stall)
            && losses.all(|loss| {
                loss.interval.start > stall.end
                    || loss.interval.end < stall.start - RECOVERY_LIMIT_S
            })
    })
}
