//! Notices that other programs send over this host's link, from the counters of its interfaces.
//!
//! A link serves its queue in order, so a sender's share of the link is its share of the queue.

use std::time::Duration;

use tokio::time::Instant;

const COUNTERS_PATH: &str = "/proc/self/net/dev";
/// The least duration of one sample. A sample of more than four times that is discarded.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// The link is shared if it has sent this many times the process's own bytes, and this many more.
const MIN_SHARED_RATIO: f64 = 1.2;
const MIN_FOREIGN_BYTES: f64 = 65_536.0;
/// The requests and acknowledgements of a download are at most this fraction of it.
const DOWNLOAD_OVERHEAD: f64 = 0.05;

#[derive(Default)]
pub(super) struct InterfaceMeter {
    sample: Option<Sample>,
    shared_bytes_per_s: Option<f64>,
}

struct Sample {
    started_at: Instant,
    own_bytes: u64,
    interface_bytes: Vec<(String, u64)>,
}

impl InterfaceMeter {
    /// Returns the rate of the whole link if it was shared during the last sample.
    pub fn get_shared_rate(&self, now: Instant) -> Option<f64> {
        let sample = self.sample.as_ref()?;
        self.shared_bytes_per_s
            .filter(|_| now - sample.started_at < 4 * SAMPLE_DURATION)
    }

    /// Ends the current sample if it is due. The process has sent `own_bytes` since its start.
    pub fn update(&mut self, now: Instant, own_bytes: u64, download_bytes_per_s: u64) {
        if self
            .sample
            .as_ref()
            .is_none_or(|sample| now - sample.started_at >= SAMPLE_DURATION)
        {
            let counters = std::fs::read_to_string(COUNTERS_PATH).unwrap_or_default();
            self.record_counters(now, &counters, own_bytes, download_bytes_per_s);
        }
    }

    fn record_counters(
        &mut self,
        now: Instant,
        counters: &str,
        own_bytes: u64,
        download_bytes_per_s: u64,
    ) {
        let sample = Sample {
            started_at: now,
            own_bytes,
            interface_bytes: counters.lines().filter_map(parse_sent_bytes).collect(),
        };
        let previous = self.sample.take();
        let previous = previous.filter(|previous| now - previous.started_at < 4 * SAMPLE_DURATION);
        self.shared_bytes_per_s = previous.and_then(|previous| {
            let seconds = (now - previous.started_at).as_secs_f64();
            let pairs = sample.interface_bytes.iter().zip(&previous.interface_bytes);
            let pairs = pairs.filter(|(new, old)| new.0 == old.0);
            // A sum would count a packet once for each of a VLAN, its bond and its port.
            let link_bytes = pairs.map(|(new, old)| new.1.saturating_sub(old.1)).max()? as f64;
            let expected_bytes = (own_bytes - previous.own_bytes) as f64 * MIN_SHARED_RATIO
                + download_bytes_per_s as f64 * seconds * DOWNLOAD_OVERHEAD;
            (link_bytes >= expected_bytes + MIN_FOREIGN_BYTES).then_some(link_bytes / seconds)
        });
        self.sample = Some(sample);
    }
}

/// Returns the name and the sent bytes of the interface in `line`, unless it is the loopback.
fn parse_sent_bytes(line: &str) -> Option<(String, u64)> {
    let (name, counters) = line.trim_start().split_once(':')?;
    let sent_bytes = counters.split_whitespace().nth(8)?.parse().ok()?;
    (name != "lo").then(|| (name.to_owned(), sent_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_of_other_programs_on_a_real_interface_make_the_link_shared() {
        let measure_rate = |loopback_bytes: u64, link_bytes: u64| {
            let (mut meter, start) = (InterfaceMeter::default(), Instant::now());
            for step in 0..2 {
                let counters = [
                    ("lo", loopback_bytes),
                    ("bond0", link_bytes),
                    ("eth0", link_bytes),
                ]
                .map(|(name, bytes)| format!(" {name}: 9 9 0 0 0 0 0 0 {} 9\n", bytes * step));
                let now = start + Duration::from_secs(step);
                meter.record_counters(now, &counters.concat(), 1_000_000 * step, 0);
            }
            meter.get_shared_rate(start + Duration::from_secs(1))
        };
        assert_eq!(measure_rate(9_000_000, 1_060_000), None);
        assert_eq!(measure_rate(0, 2_000_000), Some(2e6));
    }
}
