//! The checks of reads through the mount and the gateway.

use serde_json::json;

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
        let (mut scenario, mut verdict) = (Scenario::new(), Verdict::default());
        for host in faulty_hosts {
            scenario.add_fault(5.0, 60.0, host, json!("down"));
        }
        let range = json!({"start": 6_000_000, "end": 6_001_000});
        let read = json!({"host": "w", "version": "a@1", "range": range, "start_s": 10.0, "outcome": outcome});
        let records = serde_json::from_value(
            scenario
                .add(end_s, "file_read", read)
                .records
                .clone()
                .into(),
        );
        check_reads(&History::new(records.unwrap()).unwrap(), &mut verdict);
        let promises = Vec::from_iter(verdict.violation_counts.into_keys());
        assert_eq!(promises, expected.as_slice(), "{faulty_hosts:?} {outcome}");
    }
}
