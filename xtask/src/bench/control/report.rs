//! Prints the measurements of a run.

use std::time::Duration;

use super::Arguments;
use super::fleet::Fleet;
use super::links::Link;
use super::measurements::SAMPLE_INTERVAL;

/// Prints one line of the timeline. `usage` describes the leader's CPU time since the last one.
pub fn print_sample(fleet: &mut Fleet<'_>, now: Duration, usage: &str) {
    let (incomplete_count, measurements) = (fleet.count_incomplete(), &mut fleet.measurements);
    let counts = [measurements.report_count, measurements.assignment_count];
    let earlier = std::mem::replace(&mut measurements.sampled_counts, counts);
    let [reports, assignments] =
        [0, 1].map(|it| (counts[it] - earlier[it]) / SAMPLE_INTERVAL.as_secs());
    println!(
        "{:4} s: {incomplete_count:6} incomplete, round {:5.2} s, {reports:6} reports/s, \
         {assignments:6} assignments/s; {usage}",
        now.as_secs(),
        measurements.report_interval.as_secs_f64(),
    );
}

pub fn print_summary(fleet: &Fleet<'_>, arguments: &Arguments) {
    let measurements = &fleet.measurements;
    let (task_count, holder_count) = (
        arguments.hosts * arguments.tasks_per_host,
        arguments.holders,
    );
    let list_times = |times: &[Option<Duration>]| Vec::from_iter(times.iter().flatten().copied());
    print_quantiles("acknowledged", list_times(&measurements.acknowledged_at));
    print_quantiles(
        "first assignment after that",
        list_times(&measurements.first_assignment_delays),
    );
    let delays = measurements.small_request_delays.values();
    print_quantiles("small request assigned", delays.copied().collect());
    print_quantiles("new source", measurements.reassignment_delays.clone());
    if let (Some(killed_at), Some(&first)) = (
        measurements.leader_killed_at,
        measurements.reattachment_times.first(),
    ) {
        println!("election: {:.2} s", (first - killed_at).as_secs_f64());
        let times = measurements.reattachment_times.iter();
        print_quantiles("attached after that", times.map(|&it| it - first).collect());
        let times = measurements.replanned_at.values().flatten();
        print_quantiles("assigned after that", times.map(|&it| it - first).collect());
    }
    print_quantiles("complete", measurements.completion_times.clone());
    let links = fleet.get_links();
    let get_mean_s = |links: &[Link]| {
        let times = links.iter().map(|link| link.busy_time.as_secs_f64());
        times.sum::<f64>() / links.len() as f64
    };
    println!(
        "transmission time: holders {:.1} s, hosts {:.1} s down and {:.1} s up, busiest link {:.1} s",
        get_mean_s(&links.uplinks[..holder_count]),
        get_mean_s(&links.downlinks[holder_count..]),
        get_mean_s(&links.uplinks[holder_count..]),
        links.get_max_busy_time().as_secs_f64(),
    );
    println!(
        "per request: {:.1} assignments, {:.1} reports; {} repeated attachments, {} incomplete",
        measurements.assignment_count as f64 / task_count as f64,
        measurements.report_count as f64 / task_count as f64,
        measurements.repeated_attachment_count,
        fleet.count_incomplete(),
    );
}

fn print_quantiles(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    if let Some(last) = times.len().checked_sub(1) {
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|it| times[last * it / 100].as_secs_f64());
        println!(
            "{name}: p50 {p50:.2} s, p90 {p90:.2} s, p99 {p99:.2} s, last {max:.2} s, of {}",
            times.len()
        );
    }
}
