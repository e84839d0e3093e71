//! The pulls that wait at a source.

use std::time::Duration;

use cep_core::fair_queue::FairQueue;
use cep_core::worker::{MAX_DEFERRAL, RelayState, UNASSIGNED_GRACE};
use cep_messages::dispatch::{Rank, UploadLoad};
use cep_messages::pull::Pull;

use super::ids::PeerIndex;
use super::messages::Connection;

/// The time for which the average of the device's delay is valid.
const DELAY_LIFETIME: Duration = Duration::from_millis(300);

/// A pull that has not been answered.
pub(super) struct PendingPull {
    pub(super) connection: Connection,
    pub(super) pull: Pull,
    /// The worker or stage that serves it, or `None` for a holder's files.
    pub(super) relay: Option<PeerIndex>,
    pub(super) arrived_at: Duration,
}

/// A pull that waits for data that its relay has yet to receive.
pub(super) struct DeferredPull {
    pub(super) pending: PendingPull,
    pub(super) unassigned_since: Option<Duration>,
}

#[derive(Default)]
pub(super) struct SendQueue {
    /// Within a share, by priority, rank and arrival.
    pub(super) pulls: FairQueue<(u8, Option<Rank>, u64), PendingPull>,
    pub(super) arrival_count: u64,
    pub timer: Option<Duration>,
    pub(super) sent_bytes: u64,
    pub(super) busy_since: Option<Duration>,
    pub(super) busy_time: Duration,
    /// The moving average of the device's delay, and the time of its last sample.
    pub(super) device_delay: (Duration, Duration),
}

impl SendQueue {
    pub fn get_load(&self, now: Duration) -> UploadLoad {
        UploadLoad {
            sent_bytes: self.sent_bytes,
            busy_ms: (self.busy_time + self.get_busy_duration(now)).as_millis() as u64,
        }
    }

    pub fn get_device_delay(&self, now: Duration) -> Duration {
        let (delay, sampled_at) = self.device_delay;
        delay * u32::from(now < sampled_at + DELAY_LIFETIME)
    }

    pub(super) fn get_busy_duration(&self, now: Duration) -> Duration {
        now - self.busy_since.unwrap_or(now)
    }
}

impl DeferredPull {
    /// Returns whether it has waited long enough, given its current `state`.
    pub(super) fn update_state(&mut self, now: Duration, state: RelayState) -> bool {
        self.unassigned_since =
            (state == RelayState::Unassigned).then(|| self.unassigned_since.unwrap_or(now));
        state == RelayState::Ready
            || now >= self.pending.arrived_at + MAX_DEFERRAL
            || now >= self.unassigned_since.unwrap_or(now) + UNASSIGNED_GRACE
    }
}
