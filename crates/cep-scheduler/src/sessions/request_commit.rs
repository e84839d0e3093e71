//! Commits one batch of the [request queues](super::request_queue), and answers or attaches its callers.

use cep_core::leader::RequestedSession;
use cep_messages::log::{Applied, CommandResult};
use cep_messages::session::Reply;

use super::Sessions;
use super::client::Caller;
use super::leader_thread::add_request_time;
use super::request_queue::{PendingAttachment, QueuedCall};

impl Sessions {
    pub(super) async fn commit_batch(&self, batch: Vec<QueuedCall>) {
        // A late registration of an ended process would replace the incarnation of its rerun.
        let is_open =
            |call: &QueuedCall| (call.0.attachment.iter()).all(|it| !it.route.is_closed());
        let (commands, callers): (Vec<_>, Vec<_>) = (batch.into_iter().filter(is_open))
            .map(|call| {
                let (change, caller) = *call;
                let command = add_request_time(&self.0.raft, change.command);
                (command, (caller, change.attachment))
            })
            .unzip();
        let results = self.0.raft.propose_batch(commands).await;
        let results = results.unwrap_or_else(|error| vec![Err(error); callers.len()]);
        for ((caller, attachment), result) in callers.into_iter().zip(results) {
            self.answer_call(caller, attachment, result);
        }
    }

    fn answer_call(
        &self,
        caller: Caller,
        attachment: Option<PendingAttachment>,
        result: CommandResult,
    ) {
        match (result, attachment) {
            (Ok(Applied::Registered(peer)), Some(mut attachment)) => {
                if let RequestedSession::Worker(worker) = &mut attachment.session {
                    worker.peer = peer;
                }
                self.attach_session(attachment);
            }
            (result, _) => caller.send_reply(result.map(|_| Reply::Finished)),
        }
    }

    /// Passes `attachment` to the leader thread, which answers it in order with the notices of its session.
    pub(super) fn attach_session(&self, attachment: PendingAttachment) {
        let PendingAttachment {
            route,
            session,
            origin,
        } = attachment;
        let identity = &route.client.identity;
        match (&session, origin) {
            (RequestedSession::Holder { node, location, .. }, _) => {
                (self.0.catalog).set_node_location(&identity.name, *node, location);
            }
            (RequestedSession::Worker(worker), Some(origin)) => self.0.raft.read(|state| {
                let mut origins = self.0.origins.lock();
                origins.insert(
                    &state.requests,
                    &identity.name,
                    worker.stored.request,
                    &origin,
                );
            }),
            _ => {}
        }
        let session = session.with_weight(identity.weight);
        self.0.leader.attach(route, session);
    }
}
