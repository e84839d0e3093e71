//! Serves pulls from a receiver's store, also for leaves that it is still receiving.

use cep_core::worker::{MAX_DEFERRAL, RelayState, UNASSIGNED_GRACE};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest, Pull};
use tokio::time::{Instant, timeout_at};

use super::connection::Response;
use crate::pull::Receiver;

fn get_state(receiver: &Receiver, pull: &Pull, blocks: &[BlockRequest]) -> RelayState {
    match pull.rank {
        Some(rank) if pull.version == receiver.get_version() => {
            receiver.inspect(|worker| worker.get_relay_state(rank, blocks))
        }
        _ => RelayState::Ready,
    }
}

/// Returns whether `receiver` has yet to receive some leaves of `pull`.
pub(super) fn must_wait(receiver: &Receiver, pull: &Pull) -> bool {
    get_state(receiver, pull, &pull.blocks) != RelayState::Ready
}

/// Waits until `receiver` has all that it will have of `pull`, or no longer may be waited for.
pub(super) async fn wait_for_leaves(receiver: &Receiver, pull: &Pull) {
    let deadline = Instant::now() + MAX_DEFERRAL;
    let mut unassigned_since = None;
    loop {
        let change = receiver.wait_for_change();
        let limit = match get_state(receiver, pull, &pull.blocks) {
            RelayState::Ready => return,
            RelayState::Receiving => {
                unassigned_since = None;
                deadline
            }
            RelayState::Unassigned => {
                deadline.min(*unassigned_since.get_or_insert_with(Instant::now) + UNASSIGNED_GRACE)
            }
        };
        if timeout_at(limit, change).await.is_err() {
            return;
        }
    }
}

/// Reads what `receiver` holds of `pull`, and marks the blocks of which it expects more.
pub(super) fn read_blocks(receiver: &Receiver, pull: &Pull) -> Response {
    // The state is taken first: leaves that arrive during the read must not count as never held.
    let states: Vec<_> = pull
        .blocks
        .chunks(1)
        .map(|block| get_state(receiver, pull, block))
        .collect();
    let mut response = Response::read(&**receiver.get_store(), pull);
    for (header, state) in response.headers.iter_mut().zip(states) {
        if let BlockOutcome::Partial { reason, .. } = &mut header.outcome
            && (state != RelayState::Ready || *reason == Absence::Damaged)
        {
            *reason = Absence::Unready;
        }
    }
    receiver.record_service();
    response
}
