//! Counts the users of a client that need its own links to the replicas, in place of that through its agent.

use tokio::sync::watch;

#[derive(Clone, Default)]
pub(super) struct DirectLinkUsers(watch::Sender<usize>);

impl DirectLinkUsers {
    pub fn add_user(&self) -> DirectLinkGuard {
        self.0.send_modify(|count| *count += 1);
        DirectLinkGuard(self.clone())
    }

    pub fn is_empty(&self) -> bool {
        *self.0.borrow() == 0
    }

    /// Returns once [`Self::is_empty`] is `expected`.
    pub async fn wait_until_empty(&self, expected: bool) {
        let mut count = self.0.subscribe();
        // This value has a sender.
        let _ = count.wait_for(|&count| (count == 0) == expected).await;
    }
}

/// While it exists, its client connects to the replicas by itself.
#[must_use]
pub struct DirectLinkGuard(DirectLinkUsers);

impl Drop for DirectLinkGuard {
    fn drop(&mut self) {
        (self.0.0).send_modify(|count| *count -= 1);
    }
}
