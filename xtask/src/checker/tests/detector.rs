//! The checks of stalls, open reports and overload.

use serde_json::json;

use super::Scenario;
use crate::checker::Promise::{BoundedSilence, DurableRequests, Interface, NoFalseReport};

/// Returns a request without a byte from 1 to 60 s, with `stalled` events at `times_s`.
fn create_stall(times_s: &[f64]) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.start(1.0).add_progress(2..60, 0).complete(60.0);
    for time_s in times_s {
        scenario.add_stalled_event(*time_s);
    }
    scenario
}

#[test]
fn stalled_event_replaces_progress_if_it_is_repeated() {
    create_stall(&[26.0, 50.0]).assert_violations(&[]);
    create_stall(&[26.0]).assert_violations(&[BoundedSilence]);
    create_stall(&[32.0, 50.0]).assert_violations(&[BoundedSilence]);
}

#[test]
fn stalled_event_must_have_a_reason_and_nodes() {
    for line in [
        json!({"event": "stalled", "nodes": []}),
        json!({"event": "stalled", "reason": "slow"}),
    ] {
        create_stall(&[26.0, 50.0])
            .add_line(55.0, line)
            .assert_violations(&[Interface]);
    }
}

#[test]
fn stalled_event_replaces_no_report_that_is_due() {
    for (effect, end_s, expected) in [
        (json!("down"), 30.0, &[][..]),
        (json!("down"), 40.0, &[BoundedSilence]),
        (
            json!({"file_blocked": {"version": "a@1"}}),
            40.0,
            &[BoundedSilence],
        ),
        (json!("overloaded"), 59.0, &[]),
        (json!("large_packets_lost"), 59.0, &[]),
    ] {
        create_stall(&[26.0, 50.0])
            .add_fault(2.0, end_s, "h1", effect)
            .assert_violations(expected);
    }
}

#[test]
fn overload_excuses_no_report_of_bytes_that_the_worker_must_lack() {
    for (durable_bytes, expected) in [(5_000_000, &[][..]), (4_999_999, &[BoundedSilence])] {
        let mut scenario = Scenario::new();
        scenario.start(1.0).complete(60.0);
        for second in 2..60 {
            let line = json!({"event": "stalled", "reason": "slow", "nodes": [], "durable_bytes": durable_bytes});
            scenario.add_line(second.into(), line);
        }
        scenario
            .add_fault(0.0, 59.0, "h0", json!("overloaded"))
            .add_fault(2.0, 40.0, "h1", json!("down"))
            .assert_violations(expected);
    }
}

#[test]
fn overload_does_not_extend_the_limit_of_a_report() {
    let mut scenario = Scenario::new();
    scenario
        .start(1.0)
        .add_progress(2..50, 1)
        .add_report(40.0, "unreachable")
        .complete(50.0)
        .add_fault(0.0, 49.0, "w", json!("overloaded"))
        .assert_violations(&[]);
    scenario
        .add_fault(2.0, 45.0, "h1", json!("down"))
        .assert_violations(&[BoundedSilence]);
}

#[test]
fn progress_of_other_bytes_replaces_no_report_although_the_holder_returns() {
    for (outage_end_s, expected) in [(31.0, &[][..]), (40.0, &[BoundedSilence])] {
        Scenario::new()
            .add_fault(2.0, outage_end_s, "h1", json!("down"))
            .start(1.0)
            .add_progress(2..50, 1)
            .complete(50.0)
            .assert_violations(expected);
    }
}

#[test]
fn relay_does_not_extend_the_limit_of_a_report() {
    let relay = json!({"name": "relay", "host": "w2", "version": "a@1", "selection": [[0, super::REQUESTED_BYTES]]});
    for (report_s, expected) in [(31.0, &[][..]), (40.0, &[BoundedSilence])] {
        let mut scenario = Scenario::new();
        scenario
            .add(0.0, "request", relay.clone())
            .start_unacknowledged(0.0);
        scenario.records.last_mut().unwrap()["attempt_started"]["request"] = json!("relay");
        scenario
            .add_line(0.0, json!({"event": "acknowledged", "request_id": "other"}))
            .add_progress(1..20, 1)
            .complete(20.0);
        scenario.records.last_mut().unwrap()["output_checked"]["request"] = json!("relay");
        scenario
            .add_fault(2.0, 45.0, "h1", json!("down"))
            .start(1.0)
            .add_progress(2..50, 1)
            .add_report(report_s, "unreachable")
            .complete(50.0)
            .assert_violations(expected);
    }
}

/// Returns a request that is cut off from both holders, and receives relayed bytes until 60 s.
fn create_relayed_request(connection_s: Option<f64>) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.start(1.0).add_progress(2..60, 1).complete(60.0);
    for holder in ["h0", "h1"] {
        scenario.add_fault(0.0, 99.0, "w", json!({"cut_from": holder}));
    }
    if let Some(time_s) = connection_s {
        scenario.add_to_attempt(time_s, "first_connection", "peer", json!("h1"));
    }
    scenario
}

#[test]
fn first_connection_does_not_postpone_the_report_of_a_partition() {
    for (report_s, expected) in [(30.0, &[][..]), (40.0, &[BoundedSilence])] {
        let entry = json!({"file": "f", "offset": 0, "length": super::REQUESTED_BYTES, "reason": "unreachable"});
        let report = json!({"event": "unavailable", "unavailable": [entry], "nodes": ["h0", "h1"]});
        create_relayed_request(Some(15.0))
            .add_line(report_s, report)
            .assert_violations(expected);
    }
}

#[test]
fn first_connection_does_not_postpone_the_report_of_a_dead_holder() {
    create_relayed_request(Some(20.0))
        .add_fault(2.0, 99.0, "h1", json!("down"))
        .add_report(40.0, "unreachable")
        .assert_violations(&[BoundedSilence]);
}

#[test]
fn first_connection_across_a_partition_makes_a_report_due() {
    create_relayed_request(Some(29.0)).assert_violations(&[BoundedSilence]);
    create_relayed_request(Some(31.0)).assert_violations(&[BoundedSilence]);
}

#[test]
fn only_a_fact_confirms_a_report() {
    let blocked = json!({"file_blocked": {"version": "a@1"}});
    for (target, effect, fault_s, is_fact) in [
        ("h1", json!("overloaded"), 0.0, false),
        ("w", json!("overloaded"), 0.0, false),
        ("w", json!("large_packets_lost"), 0.0, false),
        ("w", json!("down"), 0.0, false),
        ("w", json!({"cut_from": "h1"}), 0.0, false),
        ("h1", json!("down"), 0.0, true),
        ("h1", json!("paused"), 0.0, true),
        ("h1", json!("paused"), 12.0, false),
        ("h1", blocked.clone(), 0.0, false),
        ("h1", blocked, -40.0, true),
        ("h1", json!("disk_blocked"), 0.0, false),
        ("h1", json!("disk_blocked"), -40.0, true),
    ] {
        let expected: &[_] = if is_fact { &[] } else { &[NoFalseReport] };
        let create_scenario = || {
            let mut scenario = Scenario::new();
            scenario.add_fault(100.0 + fault_s, 124.0, target, effect.clone());
            scenario.start(101.0).add_progress(102..123, 1);
            scenario
        };
        create_scenario()
            .report_unavailable(123.0, 5_000_000, 1000)
            .assert_violations(expected);
        let mut scenario = create_scenario();
        scenario.add_report(123.0, "unreachable");
        scenario.records.last_mut().unwrap()["line"]["line"]["confirmed"] = json!(true);
        scenario.complete(125.0).assert_violations(expected);
    }
}

#[test]
fn report_of_a_blocked_file_stays_open_only_until_the_disk_timeout() {
    for (end_s, expected) in [(110, &[][..]), (130, &[BoundedSilence])] {
        Scenario::new()
            .add_fault(0.0, end_s as f64, "h1", json!("disk_blocked"))
            .start(1.0)
            .add_progress(2..end_s, 0)
            .add_report(22.0, "unreachable")
            .complete(end_s as f64)
            .assert_violations(expected);
    }
}

#[test]
fn temporary_report_needs_a_fault_that_explains_its_reason() {
    let block = |version| json!({"file_blocked": {"version": version}});
    for (target, effect, reason, is_justified) in [
        ("h1", json!("overloaded"), "unreachable", true),
        ("h0", json!("overloaded"), "unreachable", false),
        ("s0", json!("overloaded"), "unreachable", false),
        ("h1", json!("slow"), "unreachable", false),
        ("h1", block("a@1"), "unreachable", true),
        ("h1", block("other@1"), "unreachable", false),
        ("h1", json!("down"), "corrupt", true),
        ("h1", json!("overloaded"), "corrupt", false),
        ("h1", json!("paused"), "missing", false),
        ("h1", block("a@1"), "corrupt", false),
    ] {
        Scenario::new()
            .add_fault(0.0, 24.0, target, effect)
            .start(1.0)
            .add_progress(2..25, 1)
            .add_report(22.0, reason)
            .complete(25.0)
            .assert_violations(if is_justified { &[] } else { &[NoFalseReport] });
    }
}

/// Returns a request without a byte from 1 to 90 s, and with a report at 22 s.
fn create_open_report(outage_end_s: f64) -> Scenario {
    let mut scenario = Scenario::new();
    scenario
        .add_fault(0.0, outage_end_s, "h1", json!("down"))
        .start(1.0)
        .add_progress(2..90, 0)
        .add_report(22.0, "unreachable")
        .complete(90.0);
    scenario
}

#[test]
fn report_stays_open_only_if_it_is_unconfirmed_or_the_request_waits() {
    create_open_report(85.0).assert_violations(&[BoundedSilence]);
    create_open_report(85.0)
        .add_stalled_event(45.0)
        .add_stalled_event(70.0)
        .assert_violations(&[BoundedSilence]);
    create_open_report(85.0)
        .set_request_flag("waits_for_holders")
        .assert_violations(&[]);
    create_open_report(85.0)
        .add_fault(5.0, 85.0, "s0", json!("down"))
        .add_fault(5.0, 85.0, "s1", json!("overloaded"))
        .assert_violations(&[]);
}

#[test]
fn open_report_excuses_no_stall_after_the_holder_is_back() {
    create_open_report(40.0)
        .set_request_flag("waits_for_holders")
        .assert_violations(&[BoundedSilence]);
}

#[test]
fn request_with_a_flag_must_not_end_as_unavailable() {
    for (flag, expected) in [
        ("waits_for_holders", Interface),
        ("must_complete", DurableRequests),
    ] {
        Scenario::new()
            .set_request_flag(flag)
            .add_fault(0.0, 9.0, "h1", json!("down"))
            .start(1.0)
            .report_unavailable(2.0, 5_000_000, 1000)
            .assert_violations(&[expected]);
    }
}

#[test]
fn in_memory_read_gives_up_only_for_a_report_that_it_cannot_confirm() {
    let false_report = &[DurableRequests, NoFalseReport][..];
    for (target, effect, expected) in [
        ("h1", json!("overloaded"), &[][..]),
        ("h1", json!({"cut_from": "w"}), &[]),
        ("h1", json!("disk_blocked"), &[]),
        ("h0", json!("overloaded"), false_report),
        ("h1", json!("slow"), false_report),
        ("h1", json!("down"), &[DurableRequests]),
    ] {
        Scenario::new()
            .add_fault(0.0, 24.0, target, effect)
            .start_python_read(1.0)
            .answer_retry_with_ranges(23.0)
            .start_python_read(24.0)
            .complete(25.0)
            .assert_violations(expected);
    }
}

#[test]
fn in_memory_read_that_gives_up_must_list_its_ranges() {
    Scenario::new()
        .add_fault(0.0, 24.0, "h1", json!("overloaded"))
        .start_python_read(1.0)
        .answer_retry(23.0)
        .start_python_read(24.0)
        .complete(25.0)
        .assert_violations(&[DurableRequests]);
}

#[test]
fn command_line_does_not_give_up_for_overload() {
    Scenario::new()
        .add_fault(0.0, 24.0, "h1", json!("overloaded"))
        .start_unacknowledged(1.0)
        .answer_retry(23.0)
        .start(24.0)
        .complete(25.0)
        .assert_violations(&[DurableRequests]);
}

#[test]
fn python_call_must_show_progress() {
    for (effect, counter, expected) in [
        ("overloaded", "resumed_bytes", &[BoundedSilence][..]),
        ("overloaded", "direct_wire_bytes", &[]),
        ("overloaded", "received_bytes", &[]),
        ("large_packets_lost", "resumed_bytes", &[BoundedSilence]),
        ("large_packets_lost", "direct_wire_bytes", &[BoundedSilence]),
    ] {
        Scenario::new()
            .add_fault(0.0, 39.0, "w", json!(effect))
            .start_python_read(1.0)
            .add_line(20.0, json!({"event": "progress", counter: 1}))
            .complete(40.0)
            .assert_violations(expected);
    }
}

#[test]
fn progress_of_a_python_call_replaces_no_report() {
    for (received_bytes, wire_bytes) in [(40, 0), (4_999_999, 0), (5_000_000, 0), (1000, 5_000_000)]
    {
        let mut scenario = Scenario::new();
        scenario
            .add_fault(0.0, 49.0, "h1", json!("down"))
            .start_python_read(1.0);
        for time_s in 2..49u32 {
            let line = json!({
                "event": "progress",
                "received_bytes": received_bytes * time_s.min(22) / 22,
                "direct_wire_bytes": wire_bytes,
            });
            scenario.add_line(time_s.into(), line);
        }
        scenario.complete(50.0).assert_violations(&[BoundedSilence]);
    }
}

#[test]
fn slow_holder_excuses_no_silence() {
    create_stall(&[])
        .add_fault(0.0, 59.0, "h1", json!("slow"))
        .assert_violations(&[BoundedSilence]);
}

#[test]
fn report_must_name_the_holders_of_its_ranges() {
    for (nodes, expected) in [
        (json!(["h1"]), &[][..]),
        (json!([]), &[Interface]),
        (json!(["h0"]), &[Interface]),
        (json!(["h0", "h1"]), &[Interface]),
    ] {
        let mut scenario = Scenario::new();
        scenario
            .add_fault(0.0, 9.0, "h1", json!("down"))
            .start(1.0)
            .add_report(2.0, "unreachable");
        scenario.records.last_mut().unwrap()["line"]["line"]["nodes"] = nodes;
        scenario.complete(3.0).assert_violations(expected);
    }
}

#[test]
fn rerun_of_an_acknowledged_request_needs_no_quorum() {
    let mut scenario = Scenario::new();
    scenario
        .add_fault(2.0, 25.0, "s0", json!("down"))
        .add_fault(2.0, 25.0, "s1", json!("down"))
        .start(1.0)
        .exit(2.0, json!("killed"), json!("absent"))
        .start_unacknowledged(3.0)
        .answer_retry(24.0)
        .start(26.0)
        .complete(27.0)
        .assert_violations(&[DurableRequests]);
    scenario
        .add_fault(2.5, 2.5, "r", json!("state_damaged"))
        .assert_violations(&[]);
}

#[test]
fn waiting_python_read_must_log_its_report() {
    let mut scenario = Scenario::new();
    scenario
        .set_request_flag("waits_for_holders")
        .add_fault(0.0, 59.0, "h1", json!("down"))
        .start_python_read(1.0)
        .add_stalled_event(26.0)
        .add_stalled_event(46.0)
        .complete(60.0)
        .assert_violations(&[BoundedSilence]);
    scenario
        .add_report(21.0, "unreachable")
        .assert_violations(&[]);
}

#[test]
fn verification_of_a_complete_output_needs_no_quorum() {
    Scenario::new()
        .add_fault(2.0, 25.0, "s0", json!("down"))
        .add_fault(2.0, 25.0, "s1", json!("down"))
        .start(1.0)
        .complete(2.0)
        .start_unacknowledged(3.0)
        .add_line(24.0, json!({"state": "retry"}))
        .exit(24.0, json!({"status": 4}), json!("correct"))
        .assert_violations(&[DurableRequests]);
}
