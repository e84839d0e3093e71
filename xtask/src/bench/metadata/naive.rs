//! The baseline: one interval map that is split at every boundary of every holding and request.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cep_sim::links::Workload;
use serde_json::{Value, json};

use crate::usage::{read_peak_rss_bytes, read_thread_cpu_time};

/// The measurement stops at either limit.
const MAX_RSS_BYTES: u64 = 2_000_000_000;
const MAX_CPU_TIME: Duration = Duration::from_secs(60);
/// The number of ranges between two checks of the limits.
const CHECK_INTERVAL: u64 = 1 << 16;

/// The start of each interval, and the nodes that hold or request it.
struct IntervalMap(BTreeMap<u64, Vec<u32>>);

impl IntervalMap {
    fn insert(&mut self, range: Range<u64>, node: u32) {
        for offset in [range.start, range.end] {
            let previous = self.0.range(..=offset).next_back();
            let nodes = previous.map(|(_, nodes)| nodes.clone()).unwrap_or_default();
            self.0.insert(offset, nodes);
        }
        self.0
            .range_mut(range)
            .for_each(|(_, nodes)| nodes.push(node));
    }
}

/// Inserts the holders and then the requests, as far as the limits allow. It plans nothing.
pub fn measure_interval_map(workload: &Workload) -> anyhow::Result<Value> {
    let mut map = IntervalMap(BTreeMap::new());
    let (mut node_count, mut range_count, mut max_stall) = (0usize, 0u64, Duration::ZERO);
    let start = read_thread_cpu_time();
    let mut is_at_limit = false;
    for (index, node) in (0..).zip(workload.holders.iter().chain(&workload.workers)) {
        let join_start = read_thread_cpu_time();
        for run in node.extent.iter_runs(node.extent.bounds()) {
            map.insert(run, index);
            range_count += 1;
            is_at_limit = range_count % CHECK_INTERVAL == 0
                && (read_peak_rss_bytes(std::process::id())? > MAX_RSS_BYTES
                    || read_thread_cpu_time() - start > MAX_CPU_TIME);
            if is_at_limit {
                break;
            }
        }
        max_stall = max_stall.max(read_thread_cpu_time() - join_start);
        if is_at_limit {
            break;
        }
        node_count += 1;
    }
    Ok(json!({
        "structure": "split interval map",
        "indexed_request_count": node_count.saturating_sub(workload.holders.len()),
        "request_count": workload.workers.len(),
        "inserted_range_count": range_count,
        "interval_count": map.0.len(),
        "cpu_s": (read_thread_cpu_time() - start).as_secs_f64(),
        "max_stall_ms": max_stall.as_secs_f64() * 1e3,
    }))
}
