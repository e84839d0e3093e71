//! Runs a receiver's pings, each on a connection of its own.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;

use cep_core::worker::PathError;
use cep_layout::NodeId;
use cep_transport::send_ping;
use rustix::io::Errno;
use tokio_util::task::AbortOnDropHandle;

use super::Receiver;

/// The limit of the unanswered pings. Only hundreds of silent holders reach it.
const MAX_PING_COUNT: usize = 128;

/// The unanswered pings, oldest first. A late reply is still evidence, so none has a timeout.
#[derive(Default)]
pub(super) struct Pings(VecDeque<(SocketAddr, AbortOnDropHandle<()>)>);

impl Pings {
    /// Keeps the earlier pings of `address`, apart from those between the oldest and this one: a
    /// slow holder answers the oldest first, and a path that has returned carries the newest.
    pub fn start_ping(&mut self, receiver: &Arc<Receiver>, node: NodeId, address: SocketAddr) {
        let mut is_oldest = true;
        self.0.retain(|(other, task)| {
            !task.is_finished() && (*other != address || std::mem::take(&mut is_oldest))
        });
        if self.0.len() >= MAX_PING_COUNT {
            self.0.pop_front();
        }
        let (owner, sent_at) = (receiver.clone(), receiver.origin.elapsed());
        let task = receiver.runtime.spawn(async move {
            let located = owner
                .endpoint
                .locator()
                .locate_node(Some(node), address)
                .await;
            let result = send_ping(located).await;
            owner.update_monitor(|monitor, now| {
                if result
                    .as_ref()
                    .is_err_and(|error| classify_error(error) == PathError::Timeout)
                {
                    monitor.handle_path_timeout(now, Some(node));
                }
                monitor.handle_ping_result(now, node, sent_at, result.ok());
            });
        });
        self.0.push_back((address, AbortOnDropHandle::new(task)));
    }
}

/// Returns what `error` says about the path to a source.
pub(super) fn classify_error(error: &cep_transport::Error) -> PathError {
    let cep_transport::Error::Io(error) = error else {
        return PathError::Rejection;
    };
    match (error.kind(), Errno::from_io_error(error)) {
        (ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable, _) => {
            PathError::Timeout
        }
        (ErrorKind::OutOfMemory | ErrorKind::AddrNotAvailable, _)
        | (_, Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS)) => PathError::Local,
        _ => PathError::Rejection,
    }
}
