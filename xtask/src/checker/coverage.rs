//! Promise 3: received, resumed and unavailable bytes partition the request exactly.

use super::Verdict;
use super::history::{History, RequestHistory};
use super::verdict::Promise;
use crate::blackbox::output::OutputStatus;
use crate::blackbox::ranges::{Ranges, count_bytes, subtract_ranges};
use crate::blackbox::record::{Exit, Line, UnavailableRange};

/// A worker that has both received this much from relays and sent this much is inside a chain.
const MIN_CHAIN_BYTES: u64 = 1_000_000;

/// Checks the byte counts and the range lists of every line.
pub fn check_accounting(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let requested = &request.requested;
    let requested_bytes = count_bytes(requested);
    if request.get_completion_time().is_some() {
        verdict.add_count("completed_bytes", requested_bytes);
    }
    for attempt in &request.attempts {
        let relayed_bytes = attempt
            .lines
            .iter()
            .filter_map(|(_, line)| line.relayed_bytes);
        let relayed_bytes = relayed_bytes.max().unwrap_or(0);
        verdict.add_count("relayed_bytes", relayed_bytes);
        let sent_bytes = attempt.traffic.map_or(0, |traffic| traffic.sent_bytes);
        if attempt.get_answer().is_none() && relayed_bytes.min(sent_bytes) >= MIN_CHAIN_BYTES {
            verdict.add_count("relays_killed_within_a_chain", 1);
        }
        for (_, line) in &attempt.lines {
            let reported = history.locate_entries(&request.request, &line.unavailable);
            let error = if let Some(range) = subtract_ranges(&reported, requested).first() {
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
            } else if request.request.stream.is_some()
                && !reported.is_empty()
                && line.state.as_deref() == Some("unavailable")
            {
                // It ends at the first reported byte, which `check_streams` verifies.
                None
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

/// With `--allow-partial`, status 3 leaves an output that lacks exactly the unavailable bytes or,
/// in a directory tree, exactly the files that contain one.
pub fn check_partial_outputs(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let version = &history.versions[&request.request.version];
    for attempt in request.list_primary_attempts() {
        let Some((_, line)) = attempt
            .get_answer()
            .filter(|_| request.request.allows_partial && attempt.exit == Some(Exit::Status(3)))
        else {
            continue;
        };
        let mut missing = history.locate_entries(&request.request, &line.unavailable);
        if version.is_tree() {
            let files = version.list_files(&missing);
            missing = files
                .into_iter()
                .map(|(_, slice)| slice.clone())
                .collect::<Ranges>();
        }
        let expected = OutputStatus::Partial(missing.into_iter().collect());
        let status = request
            .output_checks
            .iter()
            .find(|(time_s, _)| *time_s >= attempt.lifetime.end)
            .map(|(_, status)| status);
        if status != Some(&expected) {
            let description = format!("the output is {status:?}, expected {expected:?}");
            verdict.add_violation(
                Promise::ExactCoverage,
                request.describe_attempt(attempt),
                description,
            );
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
