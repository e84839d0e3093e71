//! Promise 3: received, resumed and unavailable bytes partition the request exactly.

use super::history::{History, RequestHistory};
use super::{Promise, Verdict};
use crate::blackbox::ranges::{count_bytes, subtract_ranges};
use crate::blackbox::record::{Line, UnavailableRange};

/// Checks the byte counts and the range lists of every line.
pub fn check_accounting(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let requested = request.expand_selection();
    let requested_bytes = count_bytes(&requested);
    if request.get_completion_time().is_some() {
        verdict.add_count("completed_bytes", requested_bytes);
    }
    for attempt in &request.attempts {
        let relayed_bytes = attempt
            .lines
            .iter()
            .filter_map(|(_, line)| line.relayed_bytes);
        verdict.add_count("relayed_bytes", relayed_bytes.max().unwrap_or(0));
        for (_, line) in &attempt.lines {
            let reported = history.locate_entries(&request.request, &line.unavailable);
            let error = if let Some(range) = subtract_ranges(&reported, &requested).first() {
                Some(format!(
                    "{range:?} is reported as unavailable but was not requested"
                ))
            } else if !line.unavailable.is_sorted_by(is_separate) {
                Some("the unavailable list is not sorted and merged".to_owned())
            } else if line.durable_bytes > Some(requested_bytes) {
                Some(format!(
                    "durable_bytes={:?} exceeds {requested_bytes}",
                    line.durable_bytes
                ))
            } else {
                find_total_error(line, requested_bytes, count_bytes(&reported))
            };
            if let Some(error) = error {
                verdict.add_violation(
                    Promise::ExactCoverage,
                    request.describe_attempt(attempt),
                    error,
                );
                break;
            }
        }
    }
}

/// Returns whether `right` follows `left` and could not have been merged with it.
fn is_separate(left: &UnavailableRange, right: &UnavailableRange) -> bool {
    let minimum_gap = u64::from(left.reason == right.reason);
    (&left.file, left.offset + left.length + minimum_gap) <= (&right.file, right.offset)
}

fn find_total_error(line: &Line, requested_bytes: u64, unavailable_bytes: u64) -> Option<String> {
    let state = line
        .state
        .as_deref()
        .filter(|state| ["complete", "unavailable"].contains(state))?;
    let (received_bytes, resumed_bytes) = (
        line.received_bytes.unwrap_or(0),
        line.resumed_bytes.unwrap_or(0),
    );
    let is_exact = line.requested_bytes == Some(requested_bytes)
        && received_bytes + resumed_bytes + unavailable_bytes == requested_bytes
        && (state == "complete") == (unavailable_bytes == 0);
    (!is_exact).then(|| {
        format!(
            "state {state} with requested_bytes={:?}, received_bytes={received_bytes}, \
             resumed_bytes={resumed_bytes} and {unavailable_bytes} unavailable; \
             expected a total of {requested_bytes}",
            line.requested_bytes
        )
    })
}
