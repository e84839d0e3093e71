//! Shows that each check passes on a correct record and fails on the defect that it targets.

mod detector;
mod file_reads;
mod revocation;
mod streams;

use serde_json::{Value, json};

use super::Verdict;
use super::history::History;
use super::verdict::Promise;

const REQUESTED_BYTES: u64 = 10_000_000;

/// Builds the record of one request for `[0, 10 MB)`, whose second half only `h1` holds.
struct Scenario {
    records: Vec<Value>,
    attempt_count: usize,
}

impl Scenario {
    fn new() -> Self {
        let mut scenario = Self {
            records: Vec::new(),
            attempt_count: 0,
        };
        let version = json!({
            "name": "a@1", "seed": 0, "files": {"f": {"start": 0, "end": 20_000_000}},
            "holders": {"h0": [[0, 5_000_000]], "h1": [[0, 20_000_000]]},
        });
        let request = json!({"name": "r", "host": "w", "version": "a@1", "selection": [[0, REQUESTED_BYTES]]});
        scenario
            .add(0.0, "schedulers", json!(["s0", "s1", "s2"]))
            .add(0.0, "version", version)
            .add(0.0, "request", request);
        scenario
    }

    fn add(&mut self, time_s: f64, kind: &str, content: Value) -> &mut Self {
        self.records.push(json!({"time_s": time_s, kind: content}));
        self
    }

    fn add_to_attempt(&mut self, time_s: f64, kind: &str, key: &str, content: Value) -> &mut Self {
        self.add(
            time_s,
            kind,
            json!({"attempt": self.attempt_count.to_string(), key: content}),
        )
    }

    fn add_line(&mut self, time_s: f64, line: Value) -> &mut Self {
        self.add_to_attempt(time_s, "line", "line", line)
    }

    fn add_fault(&mut self, start_s: f64, end_s: f64, target: &str, effect: Value) -> &mut Self {
        let id = self.records.len().to_string();
        self.add(
            start_s,
            "fault_started",
            json!({"id": id, "kind": "test", "target": target, "effect": effect}),
        );
        self.add(end_s, "fault_ended", json!({"fault": id}))
    }

    fn start_unacknowledged(&mut self, time_s: f64) -> &mut Self {
        self.attempt_count += 1;
        let attempt = json!({"attempt": self.attempt_count.to_string(), "request": "r", "is_duplicate": false});
        self.add(time_s, "attempt_started", attempt)
    }

    fn start(&mut self, time_s: f64) -> &mut Self {
        self.start_unacknowledged(time_s)
            .add_line(time_s, json!({"event": "acknowledged", "request_id": "id"}))
    }

    /// Adds one progress line per second, with `durable_bytes` growing by `bytes_per_s`.
    fn add_progress(&mut self, seconds: std::ops::Range<u64>, bytes_per_s: u64) -> &mut Self {
        for second in seconds {
            self.add_line(
                second as f64,
                json!({"event": "progress", "durable_bytes": second * bytes_per_s}),
            );
        }
        self
    }

    fn exit(&mut self, time_s: f64, exit: Value, output_status: Value) -> &mut Self {
        self.add_to_attempt(time_s, "attempt_ended", "exit", exit);
        self.add(
            time_s,
            "output_checked",
            json!({"request": "r", "status": output_status}),
        )
    }

    fn complete_with(
        &mut self,
        time_s: f64,
        received_bytes: u64,
        resumed_bytes: u64,
        output_status: Value,
    ) -> &mut Self {
        let line = json!({
            "state": "complete", "requested_bytes": REQUESTED_BYTES,
            "received_bytes": received_bytes, "resumed_bytes": resumed_bytes,
        });
        self.add_line(time_s, line)
            .exit(time_s, json!({"status": 0}), output_status)
    }

    fn complete(&mut self, time_s: f64) -> &mut Self {
        self.complete_with(time_s, REQUESTED_BYTES, 0, json!("correct"))
    }

    fn report_unavailable(&mut self, time_s: f64, offset: u64, length: u64) -> &mut Self {
        let line = json!({
            "state": "unavailable", "nodes": ["h1"], "requested_bytes": REQUESTED_BYTES, "received_bytes": REQUESTED_BYTES - length,
            "unavailable": [{"file": "f", "offset": offset, "length": length, "reason": "unreachable"}],
        });
        self.add_line(time_s, line)
            .exit(time_s, json!({"status": 3}), json!("absent"))
    }

    /// Adds an `unavailable` event for the 5 MB that only `h1` holds.
    fn add_report(&mut self, time_s: f64, reason: &str) -> &mut Self {
        let entry =
            json!({"file": "f", "offset": 5_000_000, "length": 5_000_000, "reason": reason});
        self.add_line(
            time_s,
            json!({"event": "unavailable", "unavailable": [entry], "nodes": ["h1"]}),
        )
    }

    fn add_stalled_event(&mut self, time_s: f64) -> &mut Self {
        self.add_line(
            time_s,
            json!({"event": "stalled", "reason": "slow", "nodes": ["h1"]}),
        )
    }

    fn set_request_flag(&mut self, name: &str) -> &mut Self {
        self.records[2]["request"][name] = json!(true);
        self
    }

    fn start_python_read(&mut self, time_s: f64) -> &mut Self {
        self.start_unacknowledged(time_s);
        self.records.last_mut().unwrap()["attempt_started"]["client"] = json!("python_read");
        self
    }

    fn answer_retry(&mut self, time_s: f64) -> &mut Self {
        self.add_line(time_s, json!({"state": "retry"})).exit(
            time_s,
            json!({"status": 4}),
            json!("absent"),
        )
    }

    fn answer_retry_with_ranges(&mut self, time_s: f64) -> &mut Self {
        self.add_report(time_s, "unreachable");
        let line = &mut self.records.last_mut().unwrap()["line"]["line"];
        (line["event"], line["state"]) = (Value::Null, json!("retry"));
        self.exit(time_s, json!({"status": 4}), json!("absent"))
    }

    /// Adds an attempt that is killed with 6 MB durable, and starts the next at 4 s.
    fn kill_and_restart(&mut self) -> &mut Self {
        self.start(1.0)
            .add_progress(2..4, 2_000_000)
            .exit(3.5, json!("killed"), json!("absent"))
            .start(4.0)
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let records = self
            .records
            .iter()
            .map(|record| serde_json::from_value(record.clone()).unwrap());
        let mut verdict = Verdict::default();
        verdict.check_history(&History::new(records.collect()).unwrap());
        let promises: Vec<Promise> = verdict.violation_counts.into_keys().collect();
        assert_eq!(promises, expected, "{:?}", verdict.violations);
    }
}

#[test]
fn output_must_be_correct_and_present() {
    for (status, expected) in [
        (json!("correct"), &[][..]),
        (json!({"wrong_byte": 5}), &[Promise::Integrity]),
        (json!("absent"), &[Promise::Integrity]),
        (json!({"wrong_shape": "1 byte"}), &[Promise::ExactCoverage]),
    ] {
        Scenario::new()
            .start(1.0)
            .complete_with(2.0, REQUESTED_BYTES, 0, status)
            .assert_violations(expected);
    }
}

#[test]
fn damaged_output_must_not_be_confirmed() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .complete(2.0)
        .add_fault(3.0, 3.0, "r", json!("output_damaged"));
    scenario
        .start_unacknowledged(4.0)
        .add_line(4.0, json!({"state": "invalid"}));
    scenario
        .exit(4.0, json!({"status": 2}), json!({"wrong_byte": 5}))
        .assert_violations(&[]);
    scenario
        .start(5.0)
        .complete_with(6.0, 0, REQUESTED_BYTES, json!({"wrong_byte": 5}));
    scenario.assert_violations(&[Promise::Integrity]);
}

#[test]
fn acknowledged_request_must_be_listed_by_later_audits() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .complete(2.0)
        .add(3.0, "audit", json!({"start_s": 0.5, "request_ids": []}));
    scenario
        .add(4.0, "audit", json!({"start_s": 3.0, "request_ids": ["id"]}))
        .assert_violations(&[]);
    scenario.add(
        5.0,
        "audit",
        json!({"start_s": 4.0, "request_ids": ["other"]}),
    );
    scenario.assert_violations(&[Promise::DurableRequests]);
}

#[test]
fn request_must_keep_its_id_and_be_answered() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .exit(2.0, json!("killed"), json!("absent"))
        .assert_violations(&[Promise::DurableRequests]);
    scenario
        .start_unacknowledged(3.0)
        .add_line(3.0, json!({"event": "acknowledged", "request_id": "other"}));
    scenario
        .complete(4.0)
        .assert_violations(&[Promise::DurableRequests]);
    scenario
        .add_fault(2.5, 2.5, "r", json!("state_damaged"))
        .assert_violations(&[]);
}

#[test]
fn retry_requires_the_loss_of_a_majority() {
    let mut scenario = Scenario::new();
    scenario
        .start_unacknowledged(1.0)
        .add_line(23.0, json!({"state": "retry"}));
    scenario
        .exit(23.0, json!({"status": 4}), json!("absent"))
        .start(24.0)
        .complete(25.0);
    scenario
        .add_fault(0.0, 23.0, "s0", json!("down"))
        .assert_violations(&[Promise::DurableRequests]);
    scenario
        .add_fault(0.0, 23.0, "s1", json!("paused"))
        .assert_violations(&[]);
}

#[test]
fn gap_and_unrequested_range_are_detected() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .complete_with(2.0, REQUESTED_BYTES - 1, 0, json!("correct"));
    scenario.assert_violations(&[Promise::ExactCoverage]);
    let mut scenario = Scenario::new();
    scenario
        .add_fault(0.0, 9.0, "h1", json!("down"))
        .start(1.0)
        .report_unavailable(2.0, 9_000_000, 2_000_000);
    scenario.assert_violations(&[Promise::ExactCoverage]);
}

#[test]
fn report_must_come_within_30_seconds() {
    for (report_s, expected) in [(31, &[][..]), (33, &[Promise::BoundedSilence])] {
        let mut scenario = Scenario::new();
        scenario
            .add_fault(2.0, 99.0, "h1", json!("down"))
            .start(1.0)
            .add_progress(2..report_s, 1);
        scenario
            .report_unavailable(report_s as f64, 5_000_000, 5_000_000)
            .assert_violations(expected);
    }
}

#[test]
fn silent_stall_is_excused_only_by_a_pause() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .add_progress(2..40, 0)
        .complete(40.0)
        .assert_violations(&[Promise::BoundedSilence]);
    scenario
        .add_fault(15.0, 25.0, "w", json!("paused"))
        .assert_violations(&[]);
}

#[test]
fn range_with_a_reachable_holder_must_not_be_reported() {
    let damage =
        |length| json!({"data_damaged": {"version": "a@1", "selection": [[5_000_000, length]]}});
    for (offset, effect, end_s, is_justified) in [
        (5_000_000, json!("down"), 99.0, true),
        (5_000_000, json!({"cut_from": "w"}), 99.0, false),
        (5_000_000, damage(1000), 99.0, true),
        (5_000_000, damage(999), 99.0, false),
        (5_000_000, json!({"cut_from": "other"}), 99.0, false),
        (5_000_000, json!("slow"), 99.0, false),
        (5_000_000, json!("down"), 10.0, false),
        (4_999_999, json!("down"), 99.0, false),
    ] {
        let mut scenario = Scenario::new();
        scenario
            .add_fault(0.0, end_s, "h1", effect)
            .start(1.0)
            .add_progress(2..23, 1);
        scenario.report_unavailable(23.0, offset, 1000);
        scenario.assert_violations(if is_justified {
            &[]
        } else {
            &[Promise::NoFalseReport]
        });
    }
}

#[test]
fn durable_bytes_must_be_resumed() {
    for (resumed_bytes, expected) in [(6_000_000, &[][..]), (5_999_999, &[Promise::NoResend])] {
        let mut scenario = Scenario::new();
        scenario.kill_and_restart().complete_with(
            6.0,
            REQUESTED_BYTES - resumed_bytes,
            resumed_bytes,
            json!("correct"),
        );
        scenario.assert_violations(expected);
    }
}

#[test]
fn interface_counter_exposes_a_resend_that_the_worker_denies() {
    for (received_bytes, expected) in [(4_300_000, &[][..]), (5_000_000, &[Promise::NoResend])] {
        let mut scenario = Scenario::new();
        let traffic = json!({"received_bytes": received_bytes, "sent_bytes": 0});
        scenario
            .kill_and_restart()
            .add_to_attempt(6.0, "traffic", "traffic", traffic);
        scenario
            .complete_with(6.0, 4_000_000, 6_000_000, json!("correct"))
            .assert_violations(expected);
    }
}

#[test]
fn crash_and_unexplained_error_are_detected() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .add_line(2.0, json!({"state": "error"}))
        .exit(2.0, json!({"status": 1}), json!("absent"));
    scenario
        .start(3.0)
        .complete(4.0)
        .assert_violations(&[Promise::Interface]);
    scenario
        .add_fault(0.5, 2.5, "r", json!("disk_full"))
        .assert_violations(&[]);
    scenario
        .add(5.0, "malfunction", json!("h0 exited"))
        .assert_violations(&[Promise::Interface]);
}

#[test]
fn partial_output_must_be_allowed_and_lack_exactly_the_reported_bytes() {
    let create_status = |end: u64| json!({"partial": [{"start": 5_000_000, "end": end}]});
    for (allows_partial, status, expected) in [
        (true, create_status(5_001_000), &[][..]),
        (true, create_status(5_001_001), &[Promise::ExactCoverage]),
        (true, json!("absent"), &[Promise::ExactCoverage]),
        (false, create_status(5_001_000), &[Promise::ExactCoverage]),
    ] {
        let mut scenario = Scenario::new();
        scenario.records[2]["request"]["allows_partial"] = json!(allows_partial);
        scenario
            .add_fault(0.0, 9.0, "h1", json!("down"))
            .start(1.0)
            .report_unavailable(2.0, 5_000_000, 1000);
        scenario.records.last_mut().unwrap()["output_checked"]["status"] = status;
        scenario.assert_violations(expected);
    }
}

#[test]
fn valid_request_is_refused_only_while_its_version_is_removed() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .add_line(2.0, json!({"state": "invalid"}))
        .exit(2.0, json!({"status": 2}), json!("absent"));
    scenario
        .start(3.0)
        .complete(4.0)
        .assert_violations(&[Promise::Interface]);
    scenario
        .add_fault(1.5, 2.5, "a@1", json!("removed"))
        .assert_violations(&[]);
}

#[test]
fn status_must_answer_in_time() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .complete(2.0)
        .add(3.0, "status", json!({"duration_s": 2.0}))
        .assert_violations(&[]);
    scenario
        .add(9.0, "status", json!({"duration_s": 4.0}))
        .assert_violations(&[Promise::Interface]);
}
