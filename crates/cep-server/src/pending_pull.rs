//! A pull that a connection has not answered yet, and the stage that it has reached.

use std::sync::Arc;
use std::time::Duration;

use cep_messages::cache::is_cache_peer;
use cep_messages::pull::{FromSource, Pull};
use futures_util::future::AbortHandle;
use tokio::time::Instant;

use crate::demand::Addresses;
use crate::memory::Reservation;
use crate::origin::RelayOrigin;
use crate::response::Response;
use crate::send_queue::TicketKey;

/// A busy cache refuses only a pull that has waited this long. Its readers are already spread over
/// the idle nodes, and a scheduled request costs more than a short queue.
const MAX_CACHE_WAIT: Duration = Duration::from_millis(500);

/// How far a pull is from its response.
pub(crate) enum Stage {
    /// It waits for a relay's own source, or for a disk.
    Waiting(AbortHandle),
    /// It waits for the link. The relay may yet receive more of the blocks with these indexes.
    Relayed(Arc<dyn RelayOrigin>, Vec<usize>),
    /// It has been read, and waits for the link.
    Read(Response, Option<Reservation>),
}

pub(crate) struct PendingPull {
    pub(crate) pull: Arc<Pull>,
    pub(crate) key: TicketKey,
    pub(crate) received_at: Instant,
    /// When to report it as deferred, unless that has been done.
    pub(crate) defer_at: Option<Instant>,
    /// Whether `defer_at` is set only after a relay has read the response, which it may send at once.
    pub(crate) is_deferral_postponed: bool,
    pub(crate) stage: Stage,
    pub(crate) is_cancelled: bool,
}

impl PendingPull {
    pub(crate) fn is_refusable(&self, now: Instant) -> bool {
        let is_cached = self.pull.source.is_some_and(is_cache_peer);
        self.pull.is_optional && (!is_cached || now >= self.received_at + MAX_CACHE_WAIT)
    }
}

/// The result of an operation that runs concurrently with its connection.
pub(crate) enum Outcome {
    Advanced(TicketKey, Stage),
    /// The leader has named the caches of a pull that is not pending, or has named none.
    Referred(Arc<Pull>, Option<Addresses>),
    Reply(FromSource),
}
