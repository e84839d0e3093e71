//! Moves the heap of a busy scheduler into huge pages.
//!
//! The planner follows pointers through hundreds of megabytes, and nearly each one misses the TLB. A
//! scheduler that is not busy keeps its small pages, which need less memory. See `journal/report-differences.md`.

use std::ops::Range;
use std::ptr::without_provenance;
use std::time::Duration;

use cep_store::pages::collapse_pages;
use rustix::time::{ClockId, clock_gettime};

use crate::code_pages::parse_addresses;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The CPU time of the process within one interval from which it is busy.
const MIN_BUSY_TIME: Duration = Duration::from_millis(400);
/// Smaller mappings are stacks, or heaps that the TLB covers.
const MIN_MAPPING_BYTES: usize = 16 << 20;

/// Collapses the heap's new pages after each interval in which the process was busy. It never returns.
pub async fn collapse_heap_while_busy() {
    let read_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    loop {
        let start = read_cpu_time();
        tokio::time::sleep(CHECK_INTERVAL).await;
        if read_cpu_time() >= start + MIN_BUSY_TIME {
            let _ = tokio::task::spawn_blocking(collapse_heap).await;
        }
    }
}

fn collapse_heap() {
    let table = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for Range { start, end } in iter_heap_mappings(&table) {
        // It also fails if a huge page has no used byte, and has then collapsed the others.
        let _ = collapse_pages(without_provenance::<u8>(start)..without_provenance(end));
    }
}

/// Iterates over the large mappings of private memory in the `/proc/self/maps` in `table`.
fn iter_heap_mappings(table: &str) -> impl Iterator<Item = Range<usize>> {
    let lines = table.lines().filter(|line| {
        let mut fields = line.split_whitespace();
        fields.nth(1) == Some("rw-p") && matches!(fields.nth(3), None | Some("[heap]"))
    });
    (lines.filter_map(parse_addresses)).filter(|addresses| addresses.len() >= MIN_MAPPING_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_private_memory_is_heap() {
        let table = "1000000-2000000 rw-p 00000000 fe:00 7 /data\n\
            2000000-3000000 rw-p 00000000 00:00 0      [heap]\n\
            4000000-6000000 rw-p 00000000 00:00 0 \n\
            6000000-8000000 ---p 00000000 00:00 0 \n\
            8000000-8800000 rw-p 00000000 00:00 0 \n";
        let expected = [0x200_0000..0x300_0000, 0x400_0000..0x600_0000];
        assert_eq!(Vec::from_iter(iter_heap_mappings(table)), expected);
    }
}
