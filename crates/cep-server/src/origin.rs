//! What the server needs of the relays and the cache whose bytes it serves.

use std::sync::Arc;

use cep_core::worker::RelayState;
use cep_layout::{VersionId, VersionName};
use cep_messages::dispatch::Rank;
use cep_messages::pull::{BlockOutcome, BlockRequest, Pull};
use cep_store::BlockStore;
use cep_transport::executor::JobQueue;
use futures_util::future::BoxFuture;
use tokio::sync::futures::Notified;

use crate::demand::Demand;

/// A worker or stage that serves the bytes that it has received.
pub trait RelayOrigin: Send + Sync {
    fn get_version(&self) -> VersionId;

    fn get_store(&self) -> &dyn BlockStore;

    /// Returns whether a pull of `blocks` by a child with `rank` must wait for further leaves.
    fn get_relay_state(&self, rank: Rank, blocks: &[BlockRequest]) -> RelayState;

    /// Returns a future that ends when the relay state of any pull may have changed.
    fn wait_for_change(&self) -> Notified<'_>;

    /// Returns the queue of the jobs that access the store's disk.
    fn get_job_queue(&self) -> &JobQueue;

    /// Records that a child's pull has been answered.
    fn record_service(&self);
}

/// A node's cache of other nodes' bytes.
pub trait CacheOrigin: Send + Sync {
    /// Returns the record of the demand for the node's published files.
    fn get_demand(&self) -> &Demand;

    /// Returns the name of the `version` of a pull, if [`Self::read_blocks`] has recently found it.
    fn find_version_name(&self, version: VersionId) -> Option<VersionName>;

    /// Returns the outcome and the payload of each block of `pull`.
    fn read_blocks(self: Arc<Self>, pull: &Pull) -> BoxFuture<'_, Vec<(BlockOutcome, Vec<u8>)>>;
}
