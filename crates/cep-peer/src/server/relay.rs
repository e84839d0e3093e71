//! Serves pulls from a receiver's store, also for leaves that it is still receiving.

use cep_core::worker::{MAX_DEFERRAL, RelayState, UNASSIGNED_GRACE};
use cep_messages::dispatch::Rank;
use cep_messages::pull::{Absence, BlockOutcome, Pull};
use cep_store::BlockSource;
use tokio::time::{Instant, timeout_at};

use super::response::Response;
use crate::pull::Receiver;

/// Returns whether `receiver` lacks leaves of `pull` that it may yet receive.
pub(super) fn must_wait(receiver: &Receiver, pull: &Pull) -> bool {
    get_rank(receiver, pull).is_some_and(|rank| {
        receiver.inspect(|worker| worker.get_relay_state(rank, &pull.blocks)) != RelayState::Ready
    })
}

fn get_rank(receiver: &Receiver, pull: &Pull) -> Option<Rank> {
    pull.rank.filter(|_| pull.version == receiver.get_version())
}

/// Waits until `receiver` has all that it will have of `pull`, or may no longer be waited for.
/// Returns the indexes of the blocks of which it expects more.
pub(super) async fn wait_for_leaves(receiver: &Receiver, pull: &Pull) -> Vec<usize> {
    let Some(rank) = get_rank(receiver, pull) else {
        return Vec::new();
    };
    let deadline = Instant::now() + MAX_DEFERRAL;
    let mut unassigned_since = None;
    loop {
        let change = receiver.wait_for_change();
        let limit = match receiver.inspect(|worker| worker.get_relay_state(rank, &pull.blocks)) {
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
                receiver.inspect(|worker| worker.get_relay_state(rank, block)) != RelayState::Ready
            };
            return (0..pull.blocks.len()).filter(is_lacking).collect();
        }
    }
}

/// Reads what `receiver` holds of `pull`. It may yet receive more of the blocks `lacking`.
pub(super) fn read_blocks(receiver: &Receiver, pull: &Pull, lacking: &[usize]) -> Response {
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
