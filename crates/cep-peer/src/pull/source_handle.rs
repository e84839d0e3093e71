//! A receiver's channel to one source.

use tokio_util::task::TaskTracker;

use crate::pool::Channel;

/// The channels to one address: for a node's files, and for its cache and stages. They fail together.
#[derive(Default)]
pub(super) struct SourceHandle {
    pub(super) channels: Vec<Channel>,
    /// The responses that are being stored. Once it is closed, the events of the channels are ignored.
    pub(super) responses: TaskTracker,
}

impl SourceHandle {
    pub fn cancel_pull(&self, id: u64) {
        (self.channels.iter()).for_each(|channel| channel.cancel_pull(id));
    }

    /// Returns false if the source owes no answer.
    pub fn send_probe(&self) -> bool {
        let mut channels = self.channels.iter();
        let waiting = channels.find(|channel| channel.has_requests());
        waiting.inspect(|channel| channel.send_probe()).is_some()
    }

    pub fn disconnect(self) {
        self.responses.close();
        self.channels.into_iter().for_each(Channel::disconnect);
    }
}
