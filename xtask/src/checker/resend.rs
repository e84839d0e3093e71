//! Promise 5: durably received bytes are not sent again, by the worker's and the network's count.

use super::Verdict;
use super::history::{AttemptHistory, History, RequestHistory};
use super::verdict::Promise;
use crate::blackbox::ranges::count_bytes;
use crate::blackbox::record::{Client, Effect};

/// The allowance for headers, TLS records, proofs and acknowledgements, per payload byte.
const WIRE_OVERHEAD_FRACTION: f64 = 0.05;
/// The allowance for the edge leaves and sibling hashes of one run of requested bytes.
const RUN_OVERHEAD_BYTES: f64 = 600.0;
/// The allowance for handshakes and metadata.
const FIXED_OVERHEAD_BYTES: f64 = 400_000.0;
/// The allowance for heartbeats, probes and reconnections.
const CONTROL_BYTES_PER_S: f64 = 10_000.0;
/// A fault of a source can discard one window of pulls in flight, which were not durable.
const WINDOW_BYTES_PER_FAULT: f64 = 64_000.0;

/// Checks each attempt against the most durable bytes that earlier attempts had reported.
pub fn check_resumption(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    let requested = &request.requested;
    let requested_bytes = count_bytes(requested);
    let wire_ratio = 1.0
        + WIRE_OVERHEAD_FRACTION
        + requested.len() as f64 * RUN_OVERHEAD_BYTES / requested_bytes as f64;
    let (mut durable_bytes, mut previous_start_s) = (0, 0.0);
    // A read into memory does not use the state of a download.
    let attempts = request.list_primary_attempts();
    for attempt in attempts.filter(|attempt| attempt.client != Client::PythonRead) {
        let since_previous = previous_start_s..attempt.lifetime.start;
        if history.is_state_lost(&request.request, &since_previous) {
            durable_bytes = 0;
        }
        verdict.add_count("resumed_attempts", (durable_bytes > 0).into());
        let missing_bytes = requested_bytes.saturating_sub(durable_bytes);
        let error = find_count_error(attempt, durable_bytes, missing_bytes).or_else(|| {
            find_wire_error(history, attempt, missing_bytes as f64 * wire_ratio, verdict)
        });
        if let Some(error) = error {
            let description =
                format!("{error}, after {durable_bytes} of {requested_bytes} bytes were durable");
            verdict.add_violation(
                Promise::NoResend,
                request.describe_attempt(attempt),
                description,
            );
        }
        let reported_bytes = attempt
            .lines
            .iter()
            .filter_map(|(_, line)| line.durable_bytes);
        durable_bytes = reported_bytes.fold(durable_bytes, u64::max);
        if attempt.get_state() == Some("complete") {
            durable_bytes = requested_bytes;
        }
        previous_start_s = attempt.lifetime.start;
    }
}

fn find_count_error(
    attempt: &AttemptHistory,
    durable_bytes: u64,
    missing_bytes: u64,
) -> Option<String> {
    let (_, line) = attempt.get_answer()?;
    let (received_bytes, resumed_bytes) = (
        line.received_bytes.unwrap_or(0),
        line.resumed_bytes.unwrap_or(0),
    );
    let has_verified_state = matches!(attempt.get_state(), Some("complete" | "unavailable"));
    (received_bytes > missing_bytes || has_verified_state && resumed_bytes < durable_bytes)
        .then(|| format!("received_bytes={received_bytes} and resumed_bytes={resumed_bytes}"))
}

fn find_wire_error(
    history: &History,
    attempt: &AttemptHistory,
    payload_bytes: f64,
    verdict: &mut Verdict,
) -> Option<String> {
    let traffic = attempt.traffic?;
    let interval = attempt.lifetime.start..attempt.get_answer_time();
    let is_source_fault = |target: &String| !history.schedulers.iter().any(|name| name == target);
    let fault_count = history
        .faults
        .list_during(&interval)
        .filter(|(_, fault)| is_source_fault(&fault.target))
        .filter(|(_, fault)| {
            matches!(
                fault.effect,
                Effect::Down | Effect::Paused | Effect::CutFrom(_) | Effect::OutputDamaged
            )
        })
        .count();
    let limit_bytes = payload_bytes
        + FIXED_OVERHEAD_BYTES
        + (interval.end - interval.start) * CONTROL_BYTES_PER_S
        + traffic.sent_bytes as f64 * WIRE_OVERHEAD_FRACTION
        + fault_count as f64 * WINDOW_BYTES_PER_FAULT;
    verdict.add_count("wire_checked_attempts", 1);
    verdict.add_count("wire_received_bytes", traffic.received_bytes);
    verdict.update_maximum(
        "wire_bytes_over_limit",
        traffic.received_bytes as f64 / limit_bytes,
    );
    (traffic.received_bytes as f64 > limit_bytes).then(|| {
        format!(
            "the interface received {} bytes, limit {limit_bytes:.0}",
            traffic.received_bytes
        )
    })
}
