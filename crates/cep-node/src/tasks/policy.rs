//! Keeps the node's drain, and the revision of the last target, in its data directory.

use std::convert::Infallible;
use std::time::Duration;

use cep_messages::copy_policy::{NodePolicy, StoredDrain};
use cep_session::Error;
use tokio::time::{sleep, timeout};

use super::{RETRY_DELAY, TaskRunner};

/// The time between two attempts to write to a disk that refuses it.
const STORE_RETRY_DELAY: Duration = Duration::from_secs(60);

impl TaskRunner {
    /// Must precede the first poll, which shows the policy to the leader.
    pub(super) async fn load_policy(&self) {
        let policy = loop {
            match self.write(|writer| writer.read_policy()).await {
                Ok(policy) => break policy,
                Err(error) => tracing::warn!("cannot read whether the node is draining: {error}"),
            }
            sleep(RETRY_DELAY).await;
        };
        *self.policy.stored.lock().await = policy;
        *self.policy.current.lock() = policy;
    }

    pub(super) async fn store_policy_forever(&self) -> Infallible {
        loop {
            let _ = timeout(STORE_RETRY_DELAY, self.policy.has_changed.notified()).await;
            self.store_policy().await;
        }
    }

    /// Only logs a failure, since a node whose disk has become read-only must be drainable.
    pub(super) async fn store_policy(&self) {
        let mut stored = self.policy.stored.lock().await;
        let policy = self.policy.get_current();
        if policy != *stored {
            match self.write(move |writer| writer.write_policy(policy)).await {
                Ok(()) => *stored = policy,
                Err(error) => tracing::warn!("cannot store the drain or the targets: {error}"),
            }
        }
    }

    /// Durably adds the `drain` of the node's ID to the stored policy, before the node takes a new ID.
    pub(crate) async fn store_drain(&self, drain: StoredDrain) -> Result<(), Error> {
        self.write(move |writer| {
            let (drain, policy) = (Some(drain), writer.read_policy()?);
            writer.write_policy(NodePolicy { drain, ..policy })
        })
        .await
    }

    pub(super) fn is_draining(&self) -> bool {
        self.policy.get_current().drain.is_some()
    }

    pub(super) fn check_not_draining(&self) -> Result<(), Error> {
        match self.is_draining() {
            true => Err(Error::invalid("the node is draining and accepts no data")),
            false => Ok(()),
        }
    }
}
