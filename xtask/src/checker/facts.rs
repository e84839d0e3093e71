//! Derives from the recorded faults which losses are facts. Only those may end a request with 3.

use super::faults::{Interval, merge_intervals};
use super::history::History;
use crate::blackbox::ranges::{Ranges, expand_selection};
use crate::blackbox::record::{Effect, Fault};

/// The default of `cep node --disk-timeout`.
pub const DISK_TIMEOUT_S: f64 = 60.0;
/// A lease lasts for 20 s from the last heartbeat, which a starved holder sends up to 5 s earlier.
const MIN_LEASE_S: f64 = 15.0;

/// The limit for a report, and for any other silence.
pub const REPORT_LIMIT_S: f64 = 30.0;

/// A holder that has been reachable for this long must have been found by the worker.
pub const RECOVERY_LIMIT_S: f64 = 10.0;

/// Returns the bytes of `version` that `holder` can be known not to serve at `time_s`: it has said
/// so, or its lease has expired. A fault of a worker or of a worker's path is no such fact.
pub fn list_known_losses(history: &History, version: &str, holder: &str, time_s: f64) -> Ranges {
    let faults = &history.faults;
    let all_bytes = || Ranges::from_iter(std::iter::once(0..u64::MAX));
    if has_expired_lease(history, holder, time_s) {
        return all_bytes();
    }
    let mut known = Ranges::new();
    for (interval, fault) in faults.list_during(&(time_s - RECOVERY_LIMIT_S..time_s)) {
        let is_on_holder = faults.covers(&fault.target, holder);
        match &fault.effect {
            // Such a holder may have restarted with an empty disk, and then says so at once.
            Effect::Down if is_on_holder => return all_bytes(),
            Effect::Removed if fault.target == version => return all_bytes(),
            Effect::DataDamaged {
                version: damaged,
                selection,
            } if is_on_holder && damaged == version => known.extend(expand_selection(selection)),
            _ if is_blocked(fault, version, holder)
                && interval.end.min(time_s) >= interval.start + DISK_TIMEOUT_S =>
            {
                return all_bytes();
            }
            _ => {}
        }
    }
    known
}

/// Returns whether reads of `version` block on `holder` in `window`, and need not be final at its end.
pub fn has_recent_blockage(
    history: &History,
    version: &str,
    holder: &str,
    window: &Interval,
) -> bool {
    history.faults.list_during(window).any(|(interval, fault)| {
        is_blocked(fault, version, holder)
            && window.end < interval.start + DISK_TIMEOUT_S + REPORT_LIMIT_S
    })
}

/// Returns whether `fault` blocks the reads of `version` on `holder`.
pub fn is_blocked(fault: &Fault, version: &str, holder: &str) -> bool {
    fault.target == holder
        && match &fault.effect {
            Effect::FileBlocked { version: blocked } => blocked == version,
            effect => *effect == Effect::DiskBlocked,
        }
}

fn has_expired_lease(history: &History, holder: &str, time_s: f64) -> bool {
    let faults = &history.faults;
    let is_scheduler =
        |target: &str| (history.schedulers.iter()).any(|name| faults.covers(target, name));
    let silences = faults.select_intervals(|fault| {
        let is_on_holder = faults.covers(&fault.target, holder);
        match &fault.effect {
            Effect::Down | Effect::Paused => is_on_holder,
            Effect::CutFrom(peer) => {
                is_on_holder && is_scheduler(peer)
                    || faults.covers(peer, holder) && is_scheduler(&fault.target)
            }
            _ => false,
        }
    });
    // A holder may fail again before its first heartbeat.
    let extend = |silence: Interval| silence.start..silence.end + RECOVERY_LIMIT_S;
    let silences = merge_intervals(silences.into_iter().map(extend).collect());
    silences.iter().any(|silence| {
        let expiry_s = silence.start + MIN_LEASE_S;
        expiry_s <= silence.end - RECOVERY_LIMIT_S && (expiry_s..=silence.end).contains(&time_s)
    })
}
