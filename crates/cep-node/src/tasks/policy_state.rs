//! The node's policy as the leader has sent it, and as it is stored.

use cep_messages::copy_policy::NodePolicy;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct PolicyState {
    pub current: Mutex<NodePolicy>,
    /// Locked during a write.
    pub stored: tokio::sync::Mutex<NodePolicy>,
    pub has_changed: Notify,
}

impl PolicyState {
    pub fn get_current(&self) -> NodePolicy {
        *self.current.lock()
    }

    /// Takes the policy of a leader. A deposed one may lack the last target.
    pub fn follow_leader(&self, mut policy: NodePolicy) {
        let mut current = self.current.lock();
        policy.target_revision = policy.target_revision.max(current.target_revision);
        if std::mem::replace(&mut *current, policy) != policy {
            self.has_changed.notify_one();
        }
    }
}
