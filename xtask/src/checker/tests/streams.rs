//! The checks of ordered streams.

use serde_json::{Value, json};

use super::{REQUESTED_BYTES, Scenario};
use crate::checker::Promise::{BoundedSilence, ExactCoverage, Integrity, Interface};

/// Returns a stream that starts at 1 s, and whose consumer has read `output` at `end_s`.
fn create_stream(end_s: f64, output: Value) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.records[2]["request"]["stream"] = json!({});
    scenario
        .start(1.0)
        .add_to_attempt(end_s, "stream_ended", "output", output);
    scenario
}

#[test]
fn complete_stream_must_have_exactly_the_requested_bytes() {
    for (output, expected) in [
        (json!({"byte_count": REQUESTED_BYTES}), &[][..]),
        (json!({"byte_count": REQUESTED_BYTES - 1}), &[ExactCoverage]),
        (json!({"byte_count": REQUESTED_BYTES + 1}), &[ExactCoverage]),
        (
            json!({"byte_count": REQUESTED_BYTES, "wrong_offset": 5}),
            &[Integrity],
        ),
    ] {
        create_stream(2.0, output)
            .complete(2.0)
            .assert_violations(expected);
    }
}

#[test]
fn unavailable_stream_must_end_at_the_first_reported_byte() {
    for (byte_count, expected) in [
        (5_000_000, &[][..]),
        (4_999_999, &[ExactCoverage]),
        (5_000_001, &[ExactCoverage]),
    ] {
        create_stream(3.0, json!({"byte_count": byte_count}))
            .add_fault(0.0, 9.0, "h1", json!("down"))
            .report_unavailable(3.0, 5_000_000, 1_000)
            .assert_violations(expected);
    }
}

#[test]
fn blocked_consumer_is_no_stall_and_delays_no_report() {
    let create_scenario = |blocked_until_s| {
        let mut scenario = create_stream(40.0, json!({"byte_count": REQUESTED_BYTES}));
        scenario
            .add_fault(2.0, blocked_until_s, "r", json!("consumer_blocked"))
            .add_progress(2..40, 0)
            .complete(40.0);
        scenario
    };
    create_scenario(39.0).assert_violations(&[]);
    create_scenario(5.0).assert_violations(&[BoundedSilence]);
    create_scenario(39.0)
        .add_stalled_event(28.0)
        .assert_violations(&[Interface]);
    create_scenario(39.0)
        .add_fault(3.0, 38.0, "h1", json!("down"))
        .add_report(35.0, "unreachable")
        .assert_violations(&[BoundedSilence]);
}
