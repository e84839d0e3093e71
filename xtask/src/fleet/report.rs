//! Checks the records of all machines, and summarizes the timings.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::blackbox::record::{Event, Record};
use crate::checker::history::History;
use crate::checker::{Verdict, read_cluster_records};

/// Prints the timings and then the verdict. Returns whether there is no violation.
pub fn print_report(directories: &[PathBuf]) -> anyhow::Result<bool> {
    let records = read_cluster_records(directories)?;
    let services = summarize_services(&records);
    let history = History::new(records)?;
    println!(
        "{}",
        json!({"requests": summarize_requests(&history), "services": services})
    );
    let mut verdict = Verdict::default();
    verdict.check_history(&history);
    verdict.print_report()
}

fn round_to_hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// The makespan counts from the start of the first worker, and is null unless all completed.
fn summarize_requests(history: &History) -> Value {
    let intervals: Vec<(f64, f64)> = history
        .requests
        .values()
        .filter_map(|request| {
            Some((
                request.attempts.first()?.lifetime.start,
                request.get_completion_time()?,
            ))
        })
        .collect();
    let mut waits_s: Vec<f64> = intervals
        .iter()
        .map(|(start_s, end_s)| end_s - start_s)
        .collect();
    waits_s.sort_by(f64::total_cmp);
    let get_percentile = |percent: usize| {
        waits_s
            .get(waits_s.len() * percent / 100)
            .copied()
            .map(round_to_hundredths)
    };
    let start_s = intervals
        .iter()
        .map(|(start_s, _)| *start_s)
        .fold(f64::INFINITY, f64::min);
    let end_s = intervals
        .iter()
        .map(|(_, end_s)| *end_s)
        .fold(start_s, f64::max);
    json!({
        "completed_count": intervals.len(),
        "makespan_s": (intervals.len() == history.requests.len()).then(|| round_to_hundredths(end_s - start_s)),
        "p50_wait_s": get_percentile(50),
        "p99_wait_s": get_percentile(99),
        "durable_mb_by_second": compute_throughput(history, start_s),
    })
}

/// Returns the megabytes that became durable in each second after `start_s`.
fn compute_throughput(history: &History, start_s: f64) -> Vec<u64> {
    let mut byte_counts = Vec::<u64>::new();
    for request in history.requests.values() {
        let mut durable_bytes = 0;
        for (time_s, line) in request.attempts.iter().flat_map(|attempt| &attempt.lines) {
            let is_complete = line.state.as_deref() == Some("complete");
            let byte_count = if is_complete {
                line.requested_bytes
            } else {
                line.durable_bytes
            };
            let Some(byte_count) = byte_count.filter(|byte_count| *byte_count > durable_bytes)
            else {
                continue;
            };
            let second = (time_s - start_s) as usize;
            byte_counts.resize(byte_counts.len().max(second + 1), 0);
            byte_counts[second] += byte_count - durable_bytes;
            durable_bytes = byte_count;
        }
    }
    byte_counts
        .into_iter()
        .map(|byte_count| byte_count / 1_000_000)
        .collect()
}

/// The usage of one scheduler over all of its restarts.
#[derive(Default, serde::Serialize)]
struct Usage {
    cpu_s: f64,
    /// The highest utilization between two samples.
    peak_cores: f64,
    peak_rss_bytes: u64,
    #[serde(skip)]
    previous_sample: (f64, f64),
}

fn summarize_services(records: &[Record]) -> Value {
    let (mut schedulers, mut failovers_s) = (BTreeMap::<&str, Usage>::new(), Vec::new());
    let (mut last_publication_s, mut seal_s) = (0.0_f64, None);
    for Record { time_s, event } in records {
        match event {
            Event::Usage {
                host,
                cpu_s,
                peak_rss_bytes,
            } => {
                let usage = schedulers.entry(host).or_default();
                let (previous_time_s, previous_cpu_s) =
                    std::mem::replace(&mut usage.previous_sample, (*time_s, *cpu_s));
                let added_cpu_s = if *cpu_s >= previous_cpu_s {
                    cpu_s - previous_cpu_s
                } else {
                    *cpu_s
                };
                usage.cpu_s = round_to_hundredths(usage.cpu_s + added_cpu_s);
                usage.peak_cores = usage.peak_cores.max(round_to_hundredths(
                    added_cpu_s / (time_s - previous_time_s).max(1.0),
                ));
                usage.peak_rss_bytes = usage.peak_rss_bytes.max(*peak_rss_bytes);
            }
            Event::Failover { duration_s } => failovers_s.push(round_to_hundredths(*duration_s)),
            Event::Published { .. } => last_publication_s = last_publication_s.max(*time_s),
            Event::Sealed { .. } => seal_s = Some(*time_s),
            _ => {}
        }
    }
    json!({
        "schedulers": schedulers,
        "failovers_s": failovers_s,
        "last_publication_to_seal_s": seal_s.map(|seal_s| round_to_hundredths(seal_s - last_publication_s)),
    })
}
