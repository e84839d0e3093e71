//! Tells from timestamps whether a payload has changed during a pass of the final check.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rustix::fs::Stat;
use rustix::time::{ClockId, clock_gettime};

use crate::filesystem::is_local_filesystem;

/// The longest wait for the clock of timestamps, which ticks every 1 to 10 ms.
const MAX_WAIT_MILLISECONDS: usize = 30;

/// Seconds and nanoseconds.
pub(super) type Timestamp = (i64, i64);

/// The attributes of some files that change when one is written or replaced.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Fingerprint {
    hash: u64,
    latest_change_time: Timestamp,
}

impl Fingerprint {
    pub fn of_file(status: &Stat) -> Self {
        let mut hasher = DefaultHasher::new();
        let change_time = get_change_time(status);
        let modification_time = (status.st_mtime, status.st_mtime_nsec);
        (status.st_ino, modification_time, change_time).hash(&mut hasher);
        Self {
            hash: hasher.finish(),
            latest_change_time: change_time,
        }
    }

    /// Returns the fingerprint of the files of both, in any order.
    pub fn combine(self, other: Self) -> Self {
        Self {
            hash: self.hash.wrapping_add(other.hash),
            latest_change_time: self.latest_change_time.max(other.latest_change_time),
        }
    }
}

#[allow(
    clippy::unnecessary_cast,
    reason = "the types depend on the architecture"
)]
fn get_change_time(status: &Stat) -> Timestamp {
    (status.st_ctime as i64, status.st_ctime_nsec as i64)
}

/// The state of a payload before a pass.
pub(super) enum Baseline {
    Fingerprint(Fingerprint),
    /// The result of [`start_timestamp_interval`].
    Time(Timestamp),
}

impl Baseline {
    pub fn matches(&self, current: Fingerprint) -> bool {
        match *self {
            Self::Fingerprint(earlier) => current == earlier,
            Self::Time(time) => current.latest_change_time < time,
        }
    }
}

/// Returns a time after that of every earlier change on the file system of `directory`, and not after
/// that of any later one. Returns `None` unless its timestamps are those of this host's clock.
pub(super) fn start_timestamp_interval(directory: &File) -> Option<Timestamp> {
    let has_fractions = get_change_time(&rustix::fs::fstat(directory).ok()?).1 != 0;
    if !has_fractions || !is_local_filesystem(directory) {
        return None;
    }
    let read_clock = |id| {
        let time = clock_gettime(id);
        (time.tv_sec, time.tv_nsec)
    };
    let start = read_clock(ClockId::Realtime);
    (0..MAX_WAIT_MILLISECONDS).find_map(|_| {
        std::thread::sleep(Duration::from_millis(1));
        Some(read_clock(ClockId::RealtimeCoarse)).filter(|&time| time > start)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_separates_earlier_writes_from_later_ones() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let (root, path) = (File::open(&directory).unwrap(), directory.path().join("a"));
        let read_fingerprint = || Fingerprint::of_file(&rustix::fs::stat(&path).unwrap());
        for _ in 0..10 {
            std::fs::write(&path, "earlier").unwrap();
            let baseline = Baseline::Time(start_timestamp_interval(&root).unwrap());
            assert!(baseline.matches(read_fingerprint()));
            std::fs::write(&path, "later").unwrap();
            assert!(!baseline.matches(read_fingerprint()));
        }
    }
}
