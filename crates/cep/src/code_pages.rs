//! Maps the code of this process with huge pages.
//!
//! A peer that wakes for each pull runs a few hundred pages of code with a cold TLB. The huge pages are
//! those of the page cache, so all processes of a host share them. See `journal/pull-cost.md`.

use std::ops::Range;
use std::time::Duration;

use cep_store::pages::collapse_pages;
use tokio::runtime::Handle;

/// The first process of a host reads and copies all the code, which a shorter run would not recover.
const MIN_RUN_DURATION: Duration = Duration::from_secs(1);

/// Asks for the huge pages once `runtime` has run for [`MIN_RUN_DURATION`].
pub fn schedule_collapse(runtime: &Handle) {
    runtime.spawn(async {
        tokio::time::sleep(MIN_RUN_DURATION).await;
        tokio::task::spawn_blocking(collapse_code);
    });
}

fn collapse_code() {
    let code = collapse_code as *const u8;
    let table = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(Range { start, end }) = find_mapping(&table, code.addr()) else {
        return;
    };
    if let Err(error) = collapse_pages(code.with_addr(start)..code.with_addr(end)) {
        tracing::debug!("the code stays in small pages: {error}");
    }
}

/// Returns the addresses of the line of the `/proc/self/maps` in `table` that contains `address`.
fn find_mapping(table: &str, address: usize) -> Option<Range<usize>> {
    let mut mappings = table.lines().filter_map(parse_addresses);
    mappings.find(|addresses| addresses.contains(&address))
}

/// Returns the addresses of a `line` of `/proc/self/maps`.
pub fn parse_addresses(line: &str) -> Option<Range<usize>> {
    let parse_address = |text| usize::from_str_radix(text, 16).ok();
    let (start, end) = line.split_once(' ')?.0.split_once('-')?;
    Some(parse_address(start)?..parse_address(end)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mapping_is_found_by_an_address_within_it() {
        let table =
            "1000-3000 r--p 00000000 fe:00 7 /a b-c\n3000-a000 r-xp 00002000 fe:00 7 /a b-c\n";
        assert_eq!(find_mapping(table, 0x3000), Some(0x3000..0xa000));
        assert_eq!(find_mapping(table, 0xa000), None);
    }
}
