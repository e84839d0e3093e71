//! Fetches a small request like a direct read, while the host has large ones.
//!
//! A receiver that also pulls for those would get its bytes at any time up to their end, and one of its
//! own would queue behind them on the same connections.

use std::sync::Arc;
use std::time::Duration;

use cep_core::source_choice::Source;
use cep_layout::{LEAF_BYTES, RangeSet};
use cep_messages::share::Share;
use cep_peer::internal::agent_protocol::ReadRequest;
use futures_util::future::join_all;
use tokio::time::{sleep_until, timeout_at};

use crate::credentials::Credential;
use crate::host::{MAX_SMALL_BYTES, Subscription};
use crate::reads::cache_leaves;

const MAX_READ_COUNT: usize = 64;
/// The span of one read.
const READ_LEAF_COUNT: u64 = MAX_SMALL_BYTES / LEAF_BYTES;
/// A request that still lacks bytes after this time gets a receiver, which also watches its holders.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(2);

impl Subscription {
    /// Returns when the request needs a receiver, which is at once unless it is small.
    pub(super) async fn prefetch(&self, credential: &Arc<Credential>, needed: &RangeSet) {
        let Some(reads) = self.plan_reads(credential, needed) else {
            return;
        };
        let deadline = self.started_at + PREFETCH_TIMEOUT;
        let reads = join_all(reads.into_iter().map(|read| cache_leaves(credential, read)));
        if (timeout_at(deadline, reads).await).is_ok_and(|results| !results.contains(&false)) {
            // Unless the cache evicts them first, the task takes the blocks meanwhile.
            sleep_until(deadline).await;
        }
    }

    fn plan_reads(&self, credential: &Credential, needed: &RangeSet) -> Option<Vec<ReadRequest>> {
        let is_eligible = self.layout.requested_bytes() <= MAX_SMALL_BYTES
            && self.download_limit.is_none()
            && !self.is_monitor()
            && self.host.subscriptions.has_large_request();
        is_eligible.then_some(())?;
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
