//! Counts the bytes that arrive, and decides when the leader is told, for the status.
//!
//! The planner's reports do not suffice: they follow whole cells, which may take a minute.

use std::time::Duration;

use cep_messages::dispatch::{DOWNLOAD_REPORT_INTERVAL, Download};

use crate::counter_history::CounterHistory;

/// The path limits the rate if pulls spend this many times as long on it as in their sources.
const PATH_DELAY_FACTOR: u32 = 2;

pub(super) struct DownloadReporter {
    received_bytes: CounterHistory,
    /// The moving averages of the times that a pull spends outside its source, and in it.
    round_trip: Duration,
    source_wait: Duration,
    /// The time and the held bytes of the last report of this session.
    last_report: Option<(Duration, u64)>,
}

impl DownloadReporter {
    pub fn new(now: Duration) -> Self {
        Self {
            received_bytes: CounterHistory::new(now, 0),
            round_trip: Duration::ZERO,
            source_wait: Duration::ZERO,
            last_report: None,
        }
    }

    pub fn record_delivery(&mut self, now: Duration, selected_bytes: u64) {
        let value = self.received_bytes.get_value() + selected_bytes;
        self.received_bytes.record_value(now, value);
    }

    pub fn record_delays(&mut self, round_trip: Duration, source_wait: Duration) {
        self.round_trip = (self.round_trip * 7 + round_trip) / 8;
        self.source_wait = (self.source_wait * 7 + source_wait) / 8;
    }

    pub fn handle_attached(&mut self) {
        self.last_report = None;
    }

    /// Returns the time of the next report. The last one does not wait, since the process may exit.
    pub fn get_report_time(&self, held_bytes: u64, is_complete: bool) -> Option<Duration> {
        match self.last_report {
            Some((_, reported_bytes)) if reported_bytes == held_bytes => None,
            Some((time, _)) if !is_complete => Some(time + DOWNLOAD_REPORT_INTERVAL),
            _ => Some(Duration::ZERO),
        }
    }

    pub fn take_report(
        &mut self,
        now: Duration,
        held_bytes: u64,
        limit: Option<u64>,
        peak_bytes_per_s: u64,
    ) -> Download {
        let is_path_limited = self.round_trip > self.source_wait * PATH_DELAY_FACTOR;
        self.last_report = Some((now, held_bytes));
        Download {
            held_bytes,
            received_bytes: self.received_bytes.list_samples(now),
            max_bytes_per_s: limit,
            agent_receiver: None,
            path_bytes_per_s: is_path_limited.then_some(peak_bytes_per_s),
        }
    }
}
