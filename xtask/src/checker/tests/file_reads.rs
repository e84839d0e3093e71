//! The checks of reads through the mount and the gateway.

use serde_json::{Value, json};

use super::{History, Promise, Scenario, Verdict};
use crate::checker::file_reads::check_reads;

#[test]
fn a_read_fails_only_for_a_loss_and_in_time() {
    for (faulty_hosts, outcome, end_s, expected) in [
        (&[][..], json!("correct"), 50.0, None),
        (
            &[],
            json!({"wrong": "ENOENT"}),
            11.0,
            Some(Promise::Integrity),
        ),
        (&["h0"], json!("failed"), 31.0, Some(Promise::NoFalseReport)),
        (&["h1"], json!("failed"), 31.0, None),
        (&["s0", "s1"], json!("failed"), 31.0, None),
        (
            &["h1"],
            json!("failed"),
            41.0,
            Some(Promise::BoundedSilence),
        ),
    ] {
        let promises = list_violations(faulty_hosts, &outcome, end_s, None);
        assert_eq!(promises, expected.as_slice(), "{faulty_hosts:?} {outcome}");
    }
}

#[test]
fn a_waiting_mount_keeps_reporting_a_read_and_never_fails_it() {
    for (outcome, end_s, report_times_s, expected) in [
        ("correct", 62.0, &[31.0, 51.0][..], None),
        ("abandoned", 55.0, &[31.0, 51.0], None),
        ("correct", 62.0, &[51.0], Some(Promise::BoundedSilence)),
        ("correct", 62.0, &[25.0], Some(Promise::BoundedSilence)),
        ("failed", 31.0, &[], Some(Promise::NoFalseReport)),
    ] {
        let promises = list_violations(&["h1"], &json!(outcome), end_s, Some(report_times_s));
        assert_eq!(
            promises,
            expected.as_slice(),
            "{outcome} {report_times_s:?}"
        );
    }
}

/// Checks a read from 10 s on of bytes of `h1`, while `faulty_hosts` are down from 5 to 60 s.
fn list_violations(
    faulty_hosts: &[&str],
    outcome: &Value,
    end_s: f64,
    report_times_s: Option<&[f64]>,
) -> Vec<Promise> {
    let (mut scenario, mut verdict) = (Scenario::new(), Verdict::default());
    for host in faulty_hosts {
        scenario.add_fault(5.0, 60.0, host, json!("down"));
    }
    let range = json!({"start": 6_000_000, "end": 6_001_000});
    let read = json!({
        "host": "w", "version": "a@1", "range": range, "start_s": 10.0, "outcome": outcome,
        "report_times_s": report_times_s,
    });
    let records = scenario.add(end_s, "file_read", read).records.clone();
    let records = serde_json::from_value(records.into()).unwrap();
    check_reads(&History::new(records).unwrap(), &mut verdict);
    Vec::from_iter(verdict.violation_counts.into_keys())
}
