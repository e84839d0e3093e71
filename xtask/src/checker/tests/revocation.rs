//! The checks of revoked credentials.

use serde_json::json;

use super::Scenario;
use crate::checker::Promise::Revocation;

#[test]
fn revoked_request_must_fail_within_10_s() {
    for (exit_s, expected) in [(11, &[][..]), (13, &[Revocation])] {
        Scenario::new()
            .add_fault(2.0, 20.0, "r", json!("revoked"))
            .start(1.0)
            .add_progress(2..exit_s, 0)
            .add_line(exit_s as f64, json!({"state": "error"}))
            .exit(exit_s as f64, json!({"status": 1}), json!("absent"))
            .start(21.0)
            .complete(22.0)
            .assert_violations(expected);
    }
}

#[test]
fn rerun_with_a_revoked_credential_must_receive_nothing() {
    Scenario::new()
        .add_fault(2.0, 20.0, "r", json!("revoked"))
        .start(15.0)
        .complete(16.0)
        .assert_violations(&[Revocation]);
}
