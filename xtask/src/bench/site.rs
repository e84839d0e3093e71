//! `bench site`: the main job at full size in the link model, on machines that their cores limit.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use cep_layout::{parse_duration, parse_size};
use cep_sim::links::{
    Dataset, Fault, FaultAction, MachineOptions, MachineSummary, Options, SchedulerOptions,
    Summary, Workload, simulate,
};

use super::schedule::{PlannerArguments, read_workload};

/// The rate of every link, which exceeds that of the cores.
const LINK_BYTES_PER_S: NonZeroU64 = NonZeroU64::new(100_000_000_000).unwrap();
/// The tasks of a host are acknowledged within this last share of `--startup`.
const ACKNOWLEDGEMENT_SHARE: f64 = 0.1;
/// The leader's work grows with this power of the number of hosts, since that for the holders is constant.
/// See `journal/full-size-model.md`.
const LEADER_SCALE_EXPONENT: f64 = 0.75;
/// `--fault-at` kills one of this many hosts, and one of this many holders.
const FAILED_HOST_INTERVAL: usize = 100;
const FAILED_HOLDER_INTERVAL: usize = 50;

#[derive(clap::Args)]
pub struct Arguments {
    /// A workload file of the testbed with shared hosts. Its rates of links are ignored.
    workload: PathBuf,
    /// The number of hosts that the workload's hosts stand for. The holders and the leader are slower accordingly.
    #[arg(long, default_value_t = 400)]
    hosts: u32,
    /// The size of each agent's cache.
    #[arg(long, default_value = "1GB", value_parser = parse_size)]
    cache_size: u64,
    /// The time between two new slabs of a cache beyond a third of its size. With 0, memory is cheap.
    #[arg(long, default_value = "500ms", value_parser = parse_duration)]
    cache_growth_interval: Duration,
    /// The bytes per second that a machine sends if its cores do nothing else.
    #[arg(long, default_value = "310MB", value_parser = parse_size)]
    send_rate: u64,
    /// The same for receiving.
    #[arg(long, default_value = "280MB", value_parser = parse_size)]
    receive_rate: u64,
    /// The same for the tasks' writes.
    #[arg(long, default_value = "200MB", value_parser = parse_size)]
    write_rate: u64,
    /// The time from the start of a task until it is acknowledged, at most.
    #[arg(long, default_value = "12s", value_parser = parse_duration)]
    startup: Duration,
    /// The leader's time for one CPU second of this machine. With 0, runs are deterministic.
    #[arg(long, default_value_t = 1.0)]
    leader_slowdown: f64,
    /// Kill the leader, 1% of the hosts and 2% of the holders at this time, for good.
    #[arg(long, value_parser = parse_duration)]
    fault_at: Option<Duration>,
    /// Make 3% of the holders slower by this factor.
    #[arg(long, default_value_t = 1.0)]
    holder_slowdown: f64,
    /// Stall the paths between 1.5% of the hosts and a tenth of the machines for this long, with gaps of 2 s.
    #[arg(long, default_value = "0", value_parser = parse_duration)]
    stall_duration: Duration,
    /// Count the time that responses wait for the cores as busy time of the uplink.
    #[arg(long)]
    report_busy_cores: bool,
    /// The shortest interval between two updates of an agent's demand.
    #[arg(long, default_value = "200ms", value_parser = parse_duration)]
    demand_interval: Duration,
    /// End the run at this virtual time.
    #[arg(long, default_value = "300s", value_parser = parse_duration)]
    time_limit: Duration,
    /// The interval of the timeline.
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    timeline_interval: Duration,
    #[command(flatten)]
    planner: PlannerArguments,
}

pub fn run_benchmark(arguments: &Arguments) -> anyhow::Result<()> {
    let workload = prepare_workload(read_workload(&arguments.workload)?, arguments)?;
    let scale = f64::from(arguments.hosts.max(1)) / workload.hosts.len() as f64;
    let options = Options {
        time_limit: arguments.time_limit,
        timeline_interval: Some(arguments.timeline_interval),
        scheduler: SchedulerOptions {
            cpu_time_factor: arguments.leader_slowdown * scale.powf(LEADER_SCALE_EXPONENT),
            ..arguments.planner.build_options(true)?
        },
        machines: Some(MachineOptions {
            send_rate: arguments.send_rate,
            holder_send_rate: (arguments.send_rate as f64 / scale) as u64,
            receive_rate: arguments.receive_rate,
            write_rate: arguments.write_rate,
            cache_bytes: arguments.cache_size,
            cache_growth_interval: arguments.cache_growth_interval,
            holder_slowdown: arguments.holder_slowdown,
            stall_duration: arguments.stall_duration,
            demand_interval: arguments.demand_interval,
            reports_busy_cores: arguments.report_busy_cores,
        }),
        ..Options::default()
    };
    let summary = simulate(&workload, &Dataset::seal(&workload, vec![0])?, &options)?;
    let machines = summary.machines.as_ref().expect("the run has machines");
    print_timeline(machines, scale);
    print_table(&summary, machines, scale);
    Ok(())
}

/// Delays the tasks until their acknowledgements, removes the limits of links, and adds the faults.
fn prepare_workload(mut workload: Workload, arguments: &Arguments) -> anyhow::Result<Workload> {
    anyhow::ensure!(
        workload.workers.iter().all(|task| task.host.is_some()),
        "every worker of {} must have a `host`",
        arguments.workload.display()
    );
    for task in &mut workload.workers {
        let mut hasher = std::hash::DefaultHasher::new();
        std::hash::Hash::hash(&task.id, &mut hasher);
        let share = std::hash::Hasher::finish(&hasher) as f64 / u64::MAX as f64;
        task.start += (arguments.startup).mul_f64(1.0 - ACKNOWLEDGEMENT_SHARE * share);
    }
    let mut workload = workload.merge_hosts()?;
    for node in workload.holders.iter_mut().chain(&mut workload.workers) {
        (node.upload_bytes_per_s, node.download_bytes_per_s) = (LINK_BYTES_PER_S, LINK_BYTES_PER_S);
    }
    if let Some(at) = arguments.fault_at {
        let holders = workload.holders.iter().skip(FAILED_HOLDER_INTERVAL / 2);
        let hosts = workload.hosts.iter().step_by(FAILED_HOST_INTERVAL);
        let hosts = Vec::from_iter(hosts.map(|host| Some(&host.id)));
        let receivers = (workload.workers.iter()).filter(|it| hosts.contains(&it.host.as_ref()));
        let nodes = holders.step_by(FAILED_HOLDER_INTERVAL).chain(receivers);
        let targets = nodes.map(|node| node.id.clone()).chain(["leader".into()]);
        let faults = Vec::from_iter(targets.map(|target| Fault {
            at,
            action: FaultAction::Kill,
            target,
            duration_s: None,
        }));
        workload.faults.extend(faults);
    }
    Ok(workload)
}

/// Returns the value at `share` of the ascending `values`.
fn get_quantile(values: &[f64], share: f64) -> f64 {
    let index = (values.len().saturating_sub(1) as f64 * share).round() as usize;
    values.get(index).copied().unwrap_or(f64::NAN)
}

fn collect_sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

/// Counts and bytes are multiplied by `scale`.
fn print_timeline(machines: &MachineSummary, scale: f64) {
    println!(
        "until s  leader %  reports/s  snapshots/s  holders GB/s  hosts GB/s  \
         holder MB/s: median  busiest  hosts' cores %  incomplete"
    );
    for [start, end] in machines.samples.array_windows() {
        let duration_s = end.time_s - start.time_s;
        if duration_s == 0.0 {
            continue;
        }
        let get_rate = |start: u64, end: u64| scale * (end - start) as f64 / duration_s;
        let counters = start.holder_sent_bytes.iter().zip(&end.holder_sent_bytes);
        let rates = collect_sorted(counters.map(|(&start, &end)| get_rate(start, end)));
        println!(
            "{:7.1} {:9.0} {:10.0} {:12.0} {:13.1} {:11.1} {:20.0} {:8.0} {:15.0} {:11}",
            end.time_s,
            100.0 * (end.leader_busy_s - start.leader_busy_s) / duration_s,
            get_rate(start.report_count, end.report_count),
            get_rate(start.snapshot_count, end.snapshot_count),
            rates.iter().sum::<f64>() / 1e9,
            get_rate(start.host_sent_bytes, end.host_sent_bytes) / 1e9,
            get_quantile(&rates, 0.5) / 1e6,
            get_quantile(&rates, 1.0) / 1e6,
            100.0 * (end.host_busy_s - start.host_busy_s) / duration_s,
            end.incomplete_count,
        );
    }
}

fn print_table(summary: &Summary, machines: &MachineSummary, scale: f64) {
    let last = machines.samples.last().cloned().unwrap_or_default();
    let ends_s = collect_sorted(summary.completion_s.values().copied());
    let holder_gb = collect_sorted(
        last.holder_sent_bytes
            .iter()
            .map(|&it| scale * it as f64 / 1e9),
    );
    let [median_gb, busiest_gb] = [0.5, 1.0].map(|share| get_quantile(&holder_gb, share));
    let format_quantiles = |values: &[f64], shares: &[f64]| {
        let quantiles = shares
            .iter()
            .map(|&it| format!("{:.1}", get_quantile(values, it)));
        Vec::from_iter(quantiles).join(" / ")
    };
    match summary.makespan_s {
        Some(makespan_s) => println!("makespan: {makespan_s:.1} s"),
        None => println!(
            "makespan: none; {} hosts are incomplete",
            summary.incomplete_count
        ),
    }
    println!(
        "hosts complete, 50% / 90%: {} s",
        format_quantiles(&ends_s, &[0.5, 0.9])
    );
    println!(
        "hosts wait for sources, up to the 90%: {:.0}%; their cores are busy for {:.1} s",
        100.0 * machines.wait_share,
        last.host_busy_s
    );
    println!(
        "sent by holders; by hosts: {:.0}; {:.0} GB",
        holder_gb.iter().sum::<f64>(),
        scale * last.host_sent_bytes as f64 / 1e9
    );
    println!(
        "busiest holder over the median: {:.2} ({busiest_gb:.1} and {median_gb:.1} GB)",
        busiest_gb / median_gb
    );
    println!(
        "a task's first byte; its last, p50 / p99: {}; {} s after its acknowledgement",
        format_quantiles(&machines.first_byte_s, &[0.5, 0.99]),
        format_quantiles(&machines.task_duration_s, &[0.5, 0.99]),
    );
    let usage = &summary.scheduler;
    println!(
        "pulls: {}, {} of them empty; assignments: {}; reports: {}",
        summary.pull_count, summary.empty_pull_count, usage.assignment_count, usage.report_count
    );
    println!("leader: {:.1} CPU s of this machine", usage.planner_cpu_s);
    super::schedule::print_planner_calls(usage);
}
