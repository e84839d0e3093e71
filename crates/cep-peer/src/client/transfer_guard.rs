//! Follows a client's transfer, and cancels it when its caller is dropped.

use std::ops::{Deref, DerefMut};

use tokio::runtime::Handle;

use super::statistics::SharedStatistics;
use crate::{Summary, Transfer, TransferEvent};

/// Cancels its transfer when it is dropped. The request of an aborted one would stay active.
pub(super) struct TransferGuard {
    pub(super) transfer: Option<Transfer>,
    runtime: Handle,
}

impl TransferGuard {
    pub fn new(transfer: Transfer) -> Self {
        let (transfer, runtime) = (Some(transfer), Handle::current());
        Self { transfer, runtime }
    }

    pub fn into_inner(mut self) -> Transfer {
        self.transfer.take().expect("a guard has its transfer")
    }
}

impl Deref for TransferGuard {
    type Target = Transfer;

    fn deref(&self) -> &Transfer {
        self.transfer.as_ref().expect("a guard has its transfer")
    }
}

impl DerefMut for TransferGuard {
    fn deref_mut(&mut self) -> &mut Transfer {
        self.transfer.as_mut().expect("a guard has its transfer")
    }
}

impl Drop for TransferGuard {
    fn drop(&mut self) {
        if let Some(transfer) = self.transfer.take() {
            self.runtime.spawn(transfer.cancel());
        }
    }
}

/// Logs the warnings of `transfer`, counts it in `statistics`, and returns its last summary.
pub(super) async fn follow_transfer(
    transfer: &mut Transfer,
    statistics: &SharedStatistics,
) -> Summary {
    statistics.lock().scheduled_request_count += 1;
    let mut summary = Summary::default();
    loop {
        let event = transfer.next_event().await;
        let is_finished = matches!(event, TransferEvent::Finished(_));
        let current = event.log_warning(&summary);
        statistics.lock().record_traffic(&summary, &current);
        summary = current;
        if is_finished {
            return summary;
        }
    }
}
