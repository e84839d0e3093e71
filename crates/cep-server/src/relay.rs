//! Serves pulls from a receiver's store, also for leaves that it is still receiving.

use std::sync::Arc;

use cep_core::worker::{MAX_DEFERRAL, RelayState, UNASSIGNED_GRACE};
use cep_messages::dispatch::Rank;
use cep_messages::pull::{Absence, BlockOutcome, Pull};
use tokio::time::{Instant, timeout_at};

use super::origin::RelayOrigin;
use super::response::Response;

/// Returns whether `receiver` lacks leaves of `pull` that it may yet receive.
pub(super) fn must_wait(receiver: &dyn RelayOrigin, pull: &Pull) -> bool {
    get_rank(receiver, pull)
        .is_some_and(|rank| receiver.get_relay_state(rank, &pull.blocks) != RelayState::Ready)
}

fn get_rank(receiver: &dyn RelayOrigin, pull: &Pull) -> Option<Rank> {
    pull.rank.filter(|_| pull.version == receiver.get_version())
}

/// Waits until `receiver` has all that it will have of `pull`, or may no longer be waited for.
/// Returns the indexes of the blocks of which it expects more.
pub(super) async fn wait_for_leaves(receiver: &dyn RelayOrigin, pull: &Pull) -> Vec<usize> {
    let Some(rank) = get_rank(receiver, pull) else {
        return Vec::new();
    };
    let deadline = Instant::now() + MAX_DEFERRAL;
    let mut unassigned_since = None;
    loop {
        let change = receiver.wait_for_change();
        let limit = match receiver.get_relay_state(rank, &pull.blocks) {
            RelayState::Ready => return Vec::new(),
            RelayState::Receiving => {
                unassigned_since = None;
                deadline
            }
            RelayState::Unassigned => {
                deadline.min(*unassigned_since.get_or_insert_with(Instant::now) + UNASSIGNED_GRACE)
            }
        };
        if timeout_at(limit, change).await.is_err() {
            let is_lacking = |index: &usize| {
                let block = &pull.blocks[*index..=*index];
                receiver.get_relay_state(rank, block) != RelayState::Ready
            };
            return (0..pull.blocks.len()).filter(is_lacking).collect();
        }
    }
}

/// Runs [`read_blocks`] as a job, for a store that is on a disk.
pub(super) async fn read_from_disk(
    receiver: Arc<dyn RelayOrigin>,
    pull: Arc<Pull>,
    lacking: Vec<usize>,
) -> Response {
    let origin = receiver.clone();
    let read = move || read_blocks(&*origin, &pull, &lacking);
    receiver.get_job_queue().run(read).await
}

/// Reads what `receiver` holds of `pull`. It may yet receive more of the blocks `lacking`.
pub(super) fn read_blocks(receiver: &dyn RelayOrigin, pull: &Pull, lacking: &[usize]) -> Response {
    let store = receiver.get_store();
    let blocks = pull.blocks.iter().map(|block| {
        let mut payload = Vec::new();
        (store.read_block(pull.version, block, &mut payload), payload)
    });
    let mut response: Response = blocks.collect();
    for (index, header) in response.headers.iter_mut().enumerate() {
        if let BlockOutcome::Partial { reason, .. } = &mut header.outcome
            && (lacking.contains(&index) || *reason == Absence::Damaged)
        {
            *reason = Absence::Unready;
        }
    }
    receiver.record_service();
    response
}
