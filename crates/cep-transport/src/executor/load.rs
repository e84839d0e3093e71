//! Derives the number of threads from the time that they are busy.
//!
//! Busy time is CPU time, and the duration of jobs that sleep. The wait for a core does not count, so
//! a process on an overloaded machine starts no further threads.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// A sample ends after this duration and this busy time, so that a few handshakes start no thread.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(4);
const MIN_SAMPLE_BUSY_TIME: Duration = Duration::from_millis(10);
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// The further threads per busy one. Their number doubles with each sample while all are busy.
const THREADS_PER_LOAD: f64 = 1.5;
/// The interval at which a thread reads its CPU clock, which takes a system call.
const CLOCK_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct LoadMeter {
    core_count: usize,
    thread_target: usize,
    sample_start: Instant,
    busy_time: Duration,
}

impl LoadMeter {
    pub fn new(now: Instant, core_count: usize) -> Self {
        Self {
            core_count,
            thread_target: 1,
            sample_start: now,
            busy_time: Duration::ZERO,
        }
    }

    pub fn get_thread_target(&self) -> usize {
        self.thread_target
    }

    /// Lowers the target until the next sample, because no further thread can start.
    pub fn limit_thread_target(&mut self, thread_count: usize) {
        self.thread_target = thread_count.max(1);
    }

    pub fn add_busy_time(&mut self, now: Instant, busy_time: Duration) {
        self.busy_time += busy_time;
        let duration = now.saturating_duration_since(self.sample_start);
        if duration >= MAX_SAMPLE_DURATION
            || duration >= MIN_SAMPLE_DURATION && self.busy_time >= MIN_SAMPLE_BUSY_TIME
        {
            let load = self.busy_time.div_duration_f64(duration);
            self.thread_target = self.core_count.min(1 + (load * THREADS_PER_LOAD) as usize);
            (self.sample_start, self.busy_time) = (now, Duration::ZERO);
        }
    }
}

/// The CPU clock of the thread that has created it.
pub(super) struct ThreadClock {
    read_at: Instant,
    cpu_time: Duration,
}

impl ThreadClock {
    pub fn new() -> Self {
        Self {
            read_at: Instant::now(),
            cpu_time: read_cpu_time(),
        }
    }

    /// Returns the CPU time since the previous result, unless that is recent.
    pub fn take_cpu_time(&mut self, now: Instant) -> Option<Duration> {
        (now >= self.read_at + CLOCK_INTERVAL).then(|| {
            let previous = std::mem::replace(&mut self.cpu_time, read_cpu_time());
            self.read_at = now;
            self.cpu_time.saturating_sub(previous)
        })
    }

    /// Leaves the CPU time since the previous result out of the next.
    pub fn skip_cpu_time(&mut self) {
        *self = Self::new();
    }
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Returns how often this thread has slept, which excludes its waits for a core.
#[expect(unsafe_code, reason = "no safe binding has getrusage")]
pub(super) fn count_sleeps() -> libc::c_long {
    // SAFETY: `rusage` has only integers, and the kernel writes no more than its size.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nvcsw
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the targets after each 10 ms in which `demand` cores' worth of work arrives.
    fn list_targets(core_count: usize, demands: &[f64]) -> Vec<usize> {
        let (mut now, interval) = (Instant::now(), Duration::from_millis(10));
        let mut meter = LoadMeter::new(now, core_count);
        let add_interval = |demand: &f64| {
            now += interval;
            meter.add_busy_time(
                now,
                interval.mul_f64(demand.min(meter.thread_target as f64)),
            );
            meter.thread_target
        };
        demands.iter().map(add_interval).collect()
    }

    #[test]
    fn target_follows_the_load_up_to_the_core_count() {
        assert_eq!(list_targets(16, &[0.5; 20]), [1; 20]);
        assert_eq!(list_targets(16, &[99.0; 6]), [2, 4, 7, 11, 16, 16]);
        assert_eq!(list_targets(16, &[3.0; 4]), [2, 4, 5, 5]);
        assert_eq!(list_targets(16, &[1.0, 2.0, 0.5, 0.5]), [2, 4, 4, 1]);
    }
}
