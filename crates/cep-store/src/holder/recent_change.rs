//! The rule that makes a fingerprint prove that a file is unchanged.
//!
//! A write in the same timestamp interval as the previous one leaves the fingerprint as it is; git
//! calls such a file *racily clean*. A fingerprint therefore vouches only for bytes that were read
//! after its interval. See `journal/recent-fingerprints.md` for the choice to wait for that.
//!
//! A write sets the timestamps at its start, and may last for any time. A fingerprint therefore also
//! vouches for nothing if the file is open for writing at the end of that interval.

use std::fs::File;
use std::time::{Duration, SystemTime};

use super::source_file::{Fingerprint, SourceFile};
use crate::filesystem::has_other_writer;

/// The longest tick of a clock from which a file system takes timestamps with fractions.
const CLOCK_TICK: Duration = Duration::from_millis(20);
/// The resolution of timestamps without fractions: 1 s on Lustre and sshfs, and 2 s on FAT.
const COARSE_RESOLUTION: Duration = Duration::from_secs(2);
/// The longest time by which a file server's clock may be behind this host's.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// Returns whether each write to `file` after a sync shows in its timestamps at once. Network and
/// FUSE file systems may cache attributes, and tmpfs does not notice writes to mapped pages.
pub(super) fn has_reliable_timestamps(file: &File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|status| {
        matches!(
            status.f_type,
            libc::EXT4_SUPER_MAGIC | libc::XFS_SUPER_MAGIC | libc::BTRFS_SUPER_MAGIC
        )
    })
}

/// Returns once any write changes each of `fingerprints`, which the caller has read before.
pub(super) fn wait_for_timestamp_intervals(fingerprints: impl Iterator<Item = Fingerprint>) {
    let now = get_unix_time();
    let delays = fingerprints.map(|fingerprint| compute_delay(fingerprint.change_time, now));
    std::thread::sleep(delays.max().unwrap_or_default());
}

/// Returns whether the write that has set the reliable timestamps of `source` may not have ended.
pub(super) fn may_have_running_write(source: &SourceFile) -> bool {
    let is_recent = || !compute_delay(source.fingerprint.change_time, get_unix_time()).is_zero();
    File::open(&source.path).is_ok_and(|file| {
        has_reliable_timestamps(&file) && has_other_writer(&file).unwrap_or_else(is_recent)
    })
}

fn get_unix_time() -> Duration {
    let time = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
    time.unwrap_or_default()
}

/// Returns the whole interval unless it has certainly ended, since the two clocks may differ.
fn compute_delay((seconds, nanoseconds): (i64, i64), now: Duration) -> Duration {
    let interval = match nanoseconds {
        0 => COARSE_RESOLUTION + CLOCK_TICK,
        _ => CLOCK_TICK,
    };
    let change_time = Duration::new(seconds.max(0) as u64, nanoseconds as u32);
    if now > change_time + interval + MAX_CLOCK_SKEW {
        Duration::ZERO
    } else {
        interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_timestamp_interval_unless_the_change_is_old() {
        for (change_time, expected_milliseconds) in [
            ((1_000, 0), 2_020),
            ((999, 123), 20),
            ((938, 0), 2_020),
            ((937, 0), 0),
            ((939, 123), 0),
            ((-1, 0), 0),
            ((i64::MAX, 0), 2_020),
        ] {
            let delay = compute_delay(change_time, Duration::from_secs(1_000));
            assert_eq!(delay.as_millis(), expected_milliseconds, "{change_time:?}");
        }
    }
}
