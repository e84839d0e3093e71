//! Shows the progress and the outcome of `cep drain`, `cep replicate` and `cep scrub`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use cep_messages::replication::RangeSummary;
use cep_peer::replication::{NodeFindings, Outcome, Progress};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::exit::{convert_error, get_state_name};
use crate::standard_streams::is_writable;
use crate::terminal::{
    create_progress_bar, format_bytes, print_diagnostic, print_json, print_line,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// Without a terminal, one in this many intervals has a line on stderr.
const INTERVALS_PER_LINE: u64 = 20;

/// Runs `job` and shows its progress. The text form of a good outcome starts with `success`.
pub async fn report_job(
    is_json: bool,
    success: &str,
    job: impl AsyncFnOnce(&Mutex<Progress>) -> Result<Outcome>,
) -> Result<()> {
    let progress = Mutex::default();
    let result = tokio::select! {
        result = job(&progress) => result,
        never = show_progress(is_json, &progress) => match never {},
    };
    let progress = progress.into_inner();
    let outcome = result.unwrap_or_else(|error| Outcome {
        error: Some(convert_error(&error)),
        ..Outcome::default()
    });
    if is_json {
        print_json(&convert_to_json(progress, &outcome));
    } else {
        print_findings(&outcome);
        if outcome.error.is_none() {
            let [total, copied] = [progress.total_bytes, progress.copied_bytes].map(format_bytes);
            print_line(format_args!("{success}: {total} verified, {copied} copied"));
        }
    }
    outcome.error.map_or(Ok(()), |error| Err(error.into()))
}

async fn show_progress(is_json: bool, progress: &Mutex<Progress>) -> Infallible {
    let (bar, mut interval_count) = (create_progress_bar(), 0);
    loop {
        let current = *progress.lock();
        let processed_bytes = current.completed_bytes + current.in_flight_bytes;
        if is_json {
            let mut line = json!(current);
            line["event"] = "progress".into();
            // Blocking on a pipe that nobody reads would stall the job.
            if is_writable(std::io::stdout()) {
                print_json(&line);
            }
        } else if !bar.is_hidden() {
            bar.set_length(current.total_bytes);
            bar.set_position(processed_bytes);
        } else if interval_count % INTERVALS_PER_LINE == 1 && is_writable(std::io::stderr()) {
            let [processed, total, copied] =
                [processed_bytes, current.total_bytes, current.copied_bytes].map(format_bytes);
            print_diagnostic(format_args!(
                "{processed} of {total} verified, {copied} copied"
            ));
        }
        interval_count += 1;
        sleep(PROGRESS_INTERVAL).await;
    }
}

fn convert_to_json(progress: Progress, outcome: &Outcome) -> Value {
    let unavailable = outcome.unavailable.iter().map(|(version, ranges)| {
        json!({
            "version": version.to_string(),
            "byte_count": ranges.byte_count,
            "ranges": convert_ranges(ranges),
        })
    });
    let mut line = json!(progress);
    line["state"] = get_state_name(outcome.error.as_ref()).into();
    line["error"] = outcome.error.as_ref().map(ToString::to_string).into();
    line["damaged"] = convert_findings(&outcome.damage);
    line["untested"] = convert_findings(&outcome.untested);
    line["unavailable"] = unavailable.collect();
    line
}

fn convert_findings(findings: &NodeFindings) -> Value {
    let entries = findings.iter().map(|((version, node), finding)| {
        json!({
            "version": version.to_string(),
            "node_id": node.to_string(),
            "node_name": finding.node_name,
            "byte_count": finding.ranges.byte_count,
            "ranges": convert_ranges(&finding.ranges),
        })
    });
    entries.collect()
}

fn convert_ranges(summary: &RangeSummary) -> Value {
    let ranges = summary.first_ranges.iter().map(|range| {
        let length = range.offsets.end - range.offsets.start;
        json!({"file": range.file, "offset": range.offsets.start, "length": length})
    });
    ranges.collect()
}

fn print_findings(outcome: &Outcome) {
    let kinds = [
        ("damaged or missing", &outcome.damage),
        ("untested", &outcome.untested),
    ];
    let findings = kinds.into_iter().flat_map(|(state, findings)| {
        findings.iter().map(move |((version, _), finding)| {
            (
                version,
                format!("{state} on node {:?}", finding.node_name),
                &finding.ranges,
            )
        })
    });
    let unavailable = outcome.unavailable.iter();
    let unavailable =
        unavailable.map(|(version, ranges)| (version, "unavailable".to_owned(), ranges));
    for (version, state, ranges) in findings.chain(unavailable) {
        let byte_count = ranges.byte_count;
        print_line(format_args!(
            "{byte_count} bytes of {version} are {state}, first within:"
        ));
        for range in &ranges.first_ranges {
            print_line(format_args!("  {:?} {:?}", range.file, range.offsets));
        }
    }
}
