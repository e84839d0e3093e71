//! The sending side of a client's connection, and the route to one of its sessions.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use cep_core::leader::{DownloadSlot, SessionId};
use cep_messages::node_secret::SecretHash;
use cep_messages::session::{CallError, CallId, FromScheduler, Reply, SessionKey};
use cep_transport::Identity;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, OwnedSemaphorePermit, mpsc};

/// Where the output of a session goes.
pub(super) struct SessionRoute {
    pub id: SessionId,
    pub client: Arc<Client>,
    pub key: SessionKey,
    /// Set when a request attaches, before the reply is sent.
    pub download_slot: Mutex<Option<DownloadSlot>>,
    pub(super) is_closed: AtomicBool,
}

impl SessionRoute {
    /// A session can close while its registration is being committed, and must then not attach.
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::SeqCst)
    }
}

/// A queued message. A reply keeps its call's slot, so unread replies cannot accumulate.
#[derive(Serialize)]
#[serde(transparent)]
pub(super) struct Outgoing {
    message: FromScheduler,
    #[serde(skip)]
    _call_slot: Option<OwnedSemaphorePermit>,
}

/// The recipient of the reply to one call.
pub(super) struct Caller {
    pub client: Arc<Client>,
    pub id: CallId,
    pub slot: Option<OwnedSemaphorePermit>,
}

impl Caller {
    pub(super) fn send_reply(self, result: Result<Reply, CallError>) {
        let Self { client, id, slot } = self;
        client.send_with_slot(FromScheduler::Reply { id, result }, slot);
    }
}

/// The identity and the sending side of a connection.
pub(super) struct Client {
    pub identity: Identity,
    pub address: SocketAddr,
    pub node_secret: OnceLock<SecretHash>,
    pub(super) queue: mpsc::Sender<Outgoing>,
    pub(super) overflow: Notify,
}

impl Client {
    /// Queues `message` without waiting. A full queue closes the connection.
    pub(super) fn send(&self, message: FromScheduler) {
        self.send_with_slot(message, None);
    }

    fn send_with_slot(&self, message: FromScheduler, slot: Option<OwnedSemaphorePermit>) {
        if self
            .queue
            .try_send(Outgoing {
                message,
                _call_slot: slot,
            })
            .is_err()
        {
            self.overflow.notify_one();
        }
    }
}
