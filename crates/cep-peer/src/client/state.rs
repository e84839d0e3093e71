//! The state that the clones of a client share.

use cep_messages::share::Share;
use cep_session::{PeerOptions, SchedulerClient};
use cep_transport::{Config, RateLimiter};

use super::buffers::BufferCache;
use super::locations::Locations;
use super::loss_table::Losses;
use super::scheduled::ScheduledReader;
use super::statistics::SharedStatistics;
use crate::agent::AgentReads;
use crate::pool::Pool;

pub(super) struct ClientState {
    pub(super) config: Config,
    pub(super) peer: PeerOptions,
    /// The share that pays for the direct reads.
    pub(super) share: Share,
    pub(super) scheduler: SchedulerClient,
    pub(super) locations: Locations,
    pub(super) losses: Losses,
    pub(super) pool: Pool,
    pub(super) agent_reads: Option<AgentReads>,
    pub(super) buffers: BufferCache,
    /// Limits the direct reads. Each scheduled request has a limiter of its own.
    pub(super) download_limiter: RateLimiter,
    pub(super) scheduled: ScheduledReader,
    pub(super) statistics: SharedStatistics,
}
