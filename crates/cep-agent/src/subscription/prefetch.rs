//! Fetches a small request like a direct read, while the host has large ones.
//!
//! A receiver that also pulls for those would get its bytes at any time up to their end, and one of its
//! own would queue behind them on the same connections. A task that has long waited for its turn
//! gets its next few leaves in the same way.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_core::source_choice::Source;
use cep_layout::{LEAF_BYTES, RangeSet};
use cep_messages::share::Share;
use cep_peer::internal::agent_protocol::ReadRequest;
use futures_util::future::join_all;
use tokio::time::{sleep, sleep_until, timeout_at};

use crate::credentials::Credential;
use crate::host::{MAX_SMALL_BYTES, Subscription};
use crate::reads::cache_leaves;

const MAX_READ_COUNT: usize = 64;
/// The span of one read.
const READ_LEAF_COUNT: u64 = MAX_SMALL_BYTES / LEAF_BYTES;
/// A request that still lacks bytes after this time gets a receiver, which also watches its holders.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A task that has got no byte for this long, while its receiver has, gets this many leaves.
const MAX_TURN_WAIT: Duration = Duration::from_secs(15);
const TURN_LEAF_COUNT: u64 = (4 << 10) / LEAF_BYTES;
/// The interval at which that is checked and repeated.
const TURN_CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Subscription {
    /// Returns when the request needs a receiver, which is at once unless it is small.
    pub(super) async fn prefetch(&self, credential: &Arc<Credential>, needed: &RangeSet) {
        let is_eligible = self.layout.requested_bytes() <= MAX_SMALL_BYTES
            && self.download_limit.is_none()
            && !self.is_monitor()
            && self.host.subscriptions.has_large_request();
        let reads = is_eligible.then(|| self.plan_reads(credential, needed));
        let Some(reads) = reads.flatten() else {
            return;
        };
        let deadline = self.started_at + PREFETCH_TIMEOUT;
        let reads = join_all(reads.into_iter().map(|read| cache_leaves(credential, read)));
        if (timeout_at(deadline, reads).await).is_ok_and(|results| !results.contains(&false)) {
            // Unless the cache evicts them first, the task takes the blocks meanwhile.
            sleep_until(deadline).await;
        }
    }

    /// Bounds the time for which the other tasks of its group keep a task without a byte.
    pub(super) async fn fetch_while_waiting(&self, credential: &Arc<Credential>) -> Infallible {
        sleep(MAX_TURN_WAIT).await;
        loop {
            if self.select_overdue_positions().is_some() {
                let _permit = self.host.fetches.turn_permits.acquire().await;
                let positions = self.select_overdue_positions().unwrap_or_default();
                for read in self.plan_reads(credential, &positions).unwrap_or_default() {
                    cache_leaves(credential, read).await;
                }
            }
            sleep(TURN_CHECK_INTERVAL).await;
        }
    }

    /// Returns the next few positions of a task that has waited for [`MAX_TURN_WAIT`].
    fn select_overdue_positions(&self) -> Option<RangeSet> {
        (!self.is_monitor()).then_some(())?;
        let state = self.state.lock();
        let status = state.status.as_ref()?;
        let is_overdue = state.sent_at.unwrap_or(self.started_at).elapsed() >= MAX_TURN_WAIT
            && !state.queue.has_admitted()
            && status.idle_time < TURN_CHECK_INTERVAL;
        is_overdue.then_some(())?;
        let missing = RangeSet::from_iter(state.queue.missing.iter().cloned());
        let supported = (missing.subtract(&status.uncached)).subtract(&state.queue.deferred);
        let mut parts = supported
            .iter()
            .flat_map(|range| self.positions.split(range));
        parts.find_map(|(segment, range)| {
            let leaves = segment.to_leaves(&range);
            let start = (self.layout).find_selected_leaf(segment.record.id, leaves.start)?;
            let end = leaves.end.min(start + TURN_LEAF_COUNT);
            (start < end).then(|| segment.to_positions(&(start..end)).into())
        })
    }

    fn plan_reads(&self, credential: &Credential, needed: &RangeSet) -> Option<Vec<ReadRequest>> {
        let owner = credential.client.endpoint().identity().get_owner();
        let (mut reads, mut leaf_count) = (Vec::new(), 0);
        for (segment, range) in needed.iter().flat_map(|range| self.positions.split(range)) {
            let (record, mut span) = (segment.record, segment.to_leaves(&range));
            let contacts = (record.holders.iter())
                .filter_map(|node| Some((*node, self.holders.0.get(node)?.address)));
            let mut holders = Vec::from_iter(contacts);
            let rotation = rand::random_range(0..holders.len().max(1));
            holders.rotate_left(rotation);
            holders.sort_by_cached_key(|&(node, address)| {
                let holder = Some(node);
                !(credential.pool).has_open_connection(Source { address, holder })
            });
            while let Some(start) = self.layout.find_selected_leaf(record.id, span.start)
                && start < span.end
            {
                span.start = span.end.min(start + READ_LEAF_COUNT);
                let leaves = (self.layout).get_selected_leaves(record.id, start..span.start);
                leaf_count += leaves.count();
                (leaf_count <= 2 * READ_LEAF_COUNT && reads.len() < MAX_READ_COUNT).then_some(())?;
                reads.push(ReadRequest {
                    id: 0,
                    version: self.layout.version().id,
                    name: self.layout.version().name.clone(),
                    catalog_id: self.layout.version().get_catalog_id(),
                    segment: record.clone(),
                    holders: holders.clone(),
                    leaves,
                    job: Share::new(owner, &self.job).job,
                });
            }
        }
        Some(reads)
    }
}
