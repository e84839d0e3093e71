//! The CPU time and the memory that a process or a thread has used.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};

/// `USER_HZ`, the unit of the times in `/proc/PID/stat`. The Linux ABI fixes it.
const TICKS_PER_S: f64 = 100.0;

/// Returns the CPU time of this thread, which other load on the machine does not lengthen.
pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("CPU time is not negative")
}

/// Returns the user and system time of all threads of `process_id`, in seconds.
pub fn read_cpu_seconds(process_id: u32) -> anyhow::Result<f64> {
    Ok(read_statistics(format!("/proc/{process_id}/stat").as_ref())?.1)
}

/// Returns the user and system time of the running threads of `process_id` by name, in seconds.
pub fn read_thread_cpu_seconds(process_id: u32) -> anyhow::Result<BTreeMap<String, f64>> {
    let mut times = BTreeMap::new();
    for thread in fs::read_dir(format!("/proc/{process_id}/task"))? {
        // The thread may have ended.
        if let Ok((name, seconds)) = read_statistics(&thread?.path().join("stat")) {
            *times.entry(name).or_default() += seconds;
        }
    }
    Ok(times)
}

/// Returns the name and the CPU seconds in a `stat` file.
fn read_statistics(path: &Path) -> anyhow::Result<(String, f64)> {
    let statistics = fs::read_to_string(path)?;
    let (name, fields) = (statistics.split_once('('))
        .and_then(|(_, rest)| rest.rsplit_once(')'))
        .with_context(|| format!("{} has no command", path.display()))?;
    let user_and_system_ticks = fields.split_whitespace().skip(11).take(2);
    let tick_count: Result<f64, _> = user_and_system_ticks.map(str::parse::<f64>).sum();
    Ok((name.to_owned(), tick_count? / TICKS_PER_S))
}

/// Returns the largest resident set that `process_id` has had.
pub fn read_peak_rss_bytes(process_id: u32) -> anyhow::Result<u64> {
    read_status_bytes(process_id, "VmHWM:")
}

/// Returns the current resident set of `process_id`.
pub fn read_rss_bytes(process_id: u32) -> anyhow::Result<u64> {
    read_status_bytes(process_id, "VmRSS:")
}

fn read_status_bytes(process_id: u32, field: &str) -> anyhow::Result<u64> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status"))?;
    let size_kib = status
        .lines()
        .find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"))
        .with_context(|| format!("the status of process {process_id} has no field {field}"))?;
    Ok(1024 * size_kib.trim().parse::<u64>()?)
}
