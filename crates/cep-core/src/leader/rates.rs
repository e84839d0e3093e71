//! The rates in the status: the bytes that peers have counted in the last seconds, over that time.
//!
//! The planner's estimates are capacities, and stay while nothing flows. None of them is an input.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use cep_layout::PeerId;
use cep_messages::dispatch::{DOWNLOAD_REPORT_INTERVAL, Download, UploadLoad};
use rustc_hash::FxHashMap;

use crate::counter_history::{CounterHistory, HISTORY_DURATION};

/// A rate is the mean over this long, or since the start of its counters.
const RATE_WINDOW: Duration = Duration::from_secs(5);
/// Every peer has reported what it counted this long ago.
const REPORT_DELAY: Duration = DOWNLOAD_REPORT_INTERVAL.saturating_add(Duration::from_millis(250));
/// A shorter window would show the size of one response.
const MIN_RATE_WINDOW: Duration = Duration::from_millis(500);
/// A node is saturated if responses have waited for its link or disk during half of this time.
const BUSY_WINDOW: Duration = Duration::from_secs(2);

/// The counters of requests and holders. They outlast a session, since its bytes have flowed too.
#[derive(Default)]
pub(super) struct Rates {
    downloads: FxHashMap<PeerId, DownloadSlot>,
    uploads: FxHashMap<PeerId, UploadCounters>,
    /// The peers whose sessions have ended, in order of that time.
    detached: VecDeque<(Duration, PeerId)>,
}

pub(super) struct DownloadCounters {
    pub held_bytes: u64,
    pub max_bytes_per_s: Option<u64>,
    pub path_bytes_per_s: Option<u64>,
    agent_receiver: Option<PeerId>,
    received_bytes: CounterHistory,
    reported_at: Duration,
}

impl DownloadCounters {
    /// Returns the bytes that arrive at `bytes_per_s` between the report and `now`, or until the next is due.
    pub fn estimate_unreported_bytes(&self, now: Duration, bytes_per_s: u64) -> u64 {
        let age = now.saturating_sub(self.reported_at).min(REPORT_DELAY);
        (age.as_secs_f64() * bytes_per_s as f64) as u64
    }
}

struct UploadCounters {
    sent_bytes: CounterHistory,
    busy_ms: CounterHistory,
    reported_at: Duration,
}

/// The last counters of one request. Any thread may replace them, which spares the leader's thread one
/// report per task and second.
#[derive(Clone, Default)]
pub struct DownloadSlot(Arc<Mutex<Option<Arc<DownloadCounters>>>>);

impl DownloadSlot {
    /// Stores a report that has arrived at `now`, on the leader's clock.
    pub fn record_download(&self, now: Duration, download: &Download) {
        if let Some(received_bytes) = CounterHistory::from_samples(now, &download.received_bytes) {
            let counters = Arc::new(DownloadCounters {
                held_bytes: download.held_bytes,
                max_bytes_per_s: download.max_bytes_per_s,
                path_bytes_per_s: download.path_bytes_per_s,
                agent_receiver: download.agent_receiver,
                received_bytes,
                reported_at: now,
            });
            *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(counters);
        }
    }

    fn get_counters(&self) -> Option<Arc<DownloadCounters>> {
        self.0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }
}

impl Rates {
    pub fn open_download_slot(&mut self, peer: PeerId) -> &DownloadSlot {
        self.downloads.entry(peer).or_default()
    }

    pub fn handle_upload(&mut self, now: Duration, peer: PeerId, load: UploadLoad) {
        let counters = self.uploads.entry(peer).or_insert_with(|| UploadCounters {
            sent_bytes: CounterHistory::new(now, load.sent_bytes),
            busy_ms: CounterHistory::new(now, load.busy_ms),
            reported_at: now,
        });
        counters.sent_bytes.record_value(now, load.sent_bytes);
        counters.busy_ms.record_value(now, load.busy_ms);
        counters.reported_at = now;
    }

    /// Notes the end of a session of `peer`, and drops the counters that no window includes.
    pub fn handle_detachment(
        &mut self,
        now: Duration,
        peer: PeerId,
        is_attached: impl Fn(PeerId) -> bool,
    ) {
        // A holder's next report includes all that it has sent in its absence.
        self.uploads.remove(&peer);
        let is_old = |time: Duration| time + HISTORY_DURATION < now;
        while let Some((_, peer)) = self.detached.pop_front_if(|(time, _)| is_old(*time)) {
            let counters = self.get_download(peer);
            if !is_attached(peer) && counters.is_none_or(|counters| is_old(counters.reported_at)) {
                self.downloads.remove(&peer);
            }
        }
        self.detached.push_back((now, peer));
    }

    /// Returns the receiver that pulls for the request `peer`: that of its agent, or itself.
    pub fn get_receiver(&self, peer: PeerId) -> PeerId {
        let counters = self.get_download(peer);
        (counters.and_then(|counters| counters.agent_receiver)).unwrap_or(peer)
    }

    pub fn get_download(&self, peer: PeerId) -> Option<Arc<DownloadCounters>> {
        self.downloads.get(&peer)?.get_counters()
    }

    /// Returns the bytes per second that `peers` receive together.
    pub fn measure_download_rate(&self, now: Duration, peers: impl Iterator<Item = PeerId>) -> f64 {
        let counters = Vec::from_iter(peers.filter_map(|peer| self.get_download(peer)));
        measure_rate(
            now,
            RATE_WINDOW,
            counters
                .iter()
                .map(|counters| (&counters.received_bytes, counters.reported_at)),
        )
    }

    /// Returns the bytes per second of all requests, including those that have just ended.
    pub fn measure_total_rate(&self, now: Duration) -> f64 {
        let mut peers = Vec::from_iter(self.downloads.keys().copied());
        peers.sort_unstable();
        self.measure_download_rate(now, peers.into_iter())
    }

    /// Returns the bytes per second that the holder `peer` sends.
    pub fn measure_upload_rate(&self, now: Duration, peer: PeerId) -> f64 {
        let counters = self.uploads.get(&peer).into_iter();
        measure_rate(
            now,
            RATE_WINDOW,
            counters.map(|counters| (&counters.sent_bytes, counters.reported_at)),
        )
    }

    /// Returns whether the link or the disk of the holder `peer` delays its receivers.
    pub fn is_saturated(&self, now: Duration, peer: PeerId) -> bool {
        let counters = self.uploads.get(&peer).into_iter();
        measure_rate(
            now,
            BUSY_WINDOW,
            counters.map(|counters| (&counters.busy_ms, counters.reported_at)),
        ) > 500.0
    }
}

/// Returns the growth per second of the sum of `counters`, each with the time of its report.
///
/// All are measured over one window, so that counters that grow in turn add up to the common rate.
fn measure_rate<'a>(
    now: Duration,
    length: Duration,
    counters: impl Iterator<Item = (&'a CounterHistory, Duration)>,
) -> f64 {
    let reported_until = now.saturating_sub(REPORT_DELAY);
    let mut counters = Vec::from_iter(counters);
    counters.retain(|(history, _)| {
        history.count_increase(&(reported_until.saturating_sub(length)..now)) > 0.0
    });
    let Some(start) = counters
        .iter()
        .map(|(history, _)| history.get_start())
        .min()
    else {
        return 0.0;
    };
    let measure = |history: &CounterHistory, start: Duration, end: Duration| {
        let window: Range<_> = start.max(end.saturating_sub(length))..end;
        let duration = window.end.saturating_sub(window.start).max(MIN_RATE_WINDOW);
        history.count_increase(&window).max(0.0) / duration.as_secs_f64()
    };
    let rates = counters.iter().map(|&(history, reported_at)| {
        // Counters that have only just started have no common window yet, and one needs none.
        if counters.len() == 1 || reported_until < start + MIN_RATE_WINDOW {
            measure(
                history,
                history.get_start(),
                reported_at.max(reported_until),
            )
        } else {
            measure(history, start, reported_until)
        }
    });
    rates.sum()
}
