//! A read through the mount or the gateway is correct, or fails in time and for a recorded reason.
//! A mount without `--wait-for-holders` never fails one, and keeps reporting it instead.

use super::Verdict;
use super::facts::{RECOVERY_LIMIT_S, REPORT_LIMIT_S};
use super::history::{History, RequestHistory};
use super::losses::Sources;
use super::verdict::Promise;
use crate::blackbox::record::{FileRead, FileReadOutcome, Request};

/// Checks every recorded [`FileRead`].
pub fn check_reads(history: &History, verdict: &mut Verdict) {
    for (end_s, read) in &history.file_reads {
        verdict.add_count("file_reads", 1);
        verdict.update_maximum("file_read_s", end_s - read.start_s);
        if read.outcome != FileReadOutcome::Correct || *end_s > read.start_s + REPORT_LIMIT_S {
            check_read(history, read, *end_s, verdict);
        }
    }
}

fn check_read(history: &History, read: &FileRead, end_s: f64, verdict: &mut Verdict) {
    let request = RequestHistory {
        request: Request {
            host: read.host.clone(),
            version: read.version.clone(),
            ..Request::default()
        },
        requested: [read.range.clone()].into_iter().collect(),
        attempts: Vec::new(),
        output_checks: Vec::new(),
    };
    let (sources, ranges) = (Sources::new(history, &request), &request.requested);
    let subject = format!(
        "the read of {:?} of {} on {} at {:.1}",
        read.range, read.version, read.host, read.start_s
    );
    let report_times_s = read.report_times_s.as_deref().unwrap_or_default();
    verdict.add_count("file_read_reports", report_times_s.len() as u64);
    let times_s = [&[read.start_s], report_times_s, &[end_s]].concat();
    if times_s.windows(2).any(|pair| {
        let limit = pair[0]..pair[0] + REPORT_LIMIT_S;
        pair[1] > limit.end && !sources.list_lost_throughout(ranges, &limit).is_empty()
    }) {
        let description = format!("no error or report within {REPORT_LIMIT_S} s of a loss");
        verdict.add_violation(Promise::BoundedSilence, &subject, description);
    }
    match &read.outcome {
        FileReadOutcome::Correct | FileReadOutcome::Abandoned => {}
        FileReadOutcome::Failed if read.report_times_s.is_some() => {
            verdict.add_violation(Promise::NoFalseReport, subject, "it has not waited")
        }
        FileReadOutcome::Wrong(description) => {
            verdict.add_violation(Promise::Integrity, subject, description)
        }
        FileReadOutcome::Failed => {
            verdict.add_count("failed_file_reads", 1);
            let mut quorum_losses = history.list_quorum_losses(&read.host).into_iter();
            if !sources.may_report(ranges, end_s)
                && !quorum_losses
                    .any(|loss| loss.start <= end_s && loss.end >= end_s - RECOVERY_LIMIT_S)
            {
                verdict.add_violation(
                    Promise::NoFalseReport,
                    subject,
                    "it has failed with a holder and a quorum",
                );
            }
        }
    }
}
