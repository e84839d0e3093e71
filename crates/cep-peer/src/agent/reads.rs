//! Sends the blocks of a client's direct reads to its agent, on one connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_session::agent::{Agent, AgentReader, AgentService, AgentWriter};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::protocol::{ReadReply, ReadRequest};

/// The shortest interval between two attempts to connect.
const CONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// The same after a connection on which the agent has sent nothing. It refuses a credential only
/// after it has waited for a leader, which would delay every read.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(30);

type ReplySender = oneshot::Sender<(ReadReply, Bytes)>;

pub(crate) struct AgentReads {
    agent: Agent,
    next_id: AtomicU64,
    /// The last connection, and the earliest time of the next attempt.
    connection: tokio::sync::Mutex<(Option<Arc<OpenConnection>>, Option<Instant>)>,
}

struct OpenConnection {
    state: Arc<Connection>,
    _task: AbortOnDropHandle<()>,
}

struct Connection {
    writer: Mutex<AgentWriter>,
    /// Notified when the socket has not taken all of the queued requests.
    is_blocked: Notify,
    /// Whether the agent has sent anything.
    is_accepted: AtomicBool,
    /// `None` once the connection has ended.
    pending: Mutex<Option<FxHashMap<u64, ReplySender>>>,
}

impl AgentReads {
    pub fn new(agent: Agent) -> Self {
        Self {
            agent,
            next_id: AtomicU64::new(0),
            connection: Default::default(),
        }
    }

    /// Returns the reply to the request that `build_request` makes for an ID, and its data. Returns
    /// none if there is no agent, or if it fails.
    pub async fn read_block(
        &self,
        build_request: impl FnOnce(u64) -> ReadRequest,
    ) -> Option<(ReadReply, Bytes)> {
        let connection = self.get_connection().await?;
        let (state, id) = (
            &connection.state,
            self.next_id.fetch_add(1, Ordering::Relaxed),
        );
        let (sender, reply) = oneshot::channel();
        state.pending.lock().as_mut()?.insert(id, sender);
        {
            // A write from the caller's thread saves a wake-up.
            let mut writer = state.writer.lock();
            let was_idle = writer.get_queued_bytes() == 0;
            writer.queue(&build_request(id)).ok()?;
            if was_idle
                && !matches!(
                    futures_util::FutureExt::now_or_never(writer.flush()),
                    Some(Ok(()))
                )
            {
                state.is_blocked.notify_one();
            }
        }
        reply.await.ok()
    }

    async fn get_connection(&self) -> Option<Arc<OpenConnection>> {
        let (connection, retry_at) = &mut *self.connection.lock().await;
        let ended = connection.take_if(|connection| connection.state.pending.lock().is_none());
        if ended.is_some_and(|ended| !ended.state.is_accepted.load(Ordering::Relaxed)) {
            *retry_at = Some(Instant::now() + REFUSAL_INTERVAL);
        }
        if connection.is_none() && retry_at.is_none_or(|time| time <= Instant::now()) {
            *retry_at = Some(Instant::now() + CONNECT_INTERVAL);
            let (reader, writer) = self.agent.connect(AgentService::Reads).await?;
            let state = Arc::new(Connection {
                writer: Mutex::new(writer),
                is_blocked: Notify::new(),
                is_accepted: AtomicBool::new(false),
                pending: Mutex::new(Some(FxHashMap::default())),
            });
            let task = tokio::spawn(state.clone().run(self.agent.clone(), reader));
            let _task = AbortOnDropHandle::new(task);
            *connection = Some(Arc::new(OpenConnection { state, _task }));
        }
        connection.clone()
    }
}

impl Connection {
    async fn run(self: Arc<Self>, agent: Agent, mut reader: AgentReader) {
        let _guard = EndGuard(&self);
        let read_replies = async {
            while let Some((reply, data)) =
                agent.read_message::<Option<ReadReply>>(&mut reader).await
            {
                self.is_accepted.store(true, Ordering::Relaxed);
                if let Some(reply) = reply
                    && let Some(sender) = self
                        .pending
                        .lock()
                        .as_mut()
                        .and_then(|it| it.remove(&reply.id))
                {
                    // The read may have been cancelled.
                    let _ = sender.send((reply, data));
                }
            }
        };
        let write_requests = async {
            loop {
                self.is_blocked.notified().await;
                let flush = std::future::poll_fn(|context| {
                    std::pin::pin!(self.writer.lock().flush()).poll(context)
                });
                if flush.await.is_err() {
                    return;
                }
            }
        };
        tokio::select! {
            () = read_replies => {}
            () = write_requests => {}
        }
    }
}

/// Fails the pending reads, also if the task is dropped with its runtime.
struct EndGuard<'a>(&'a Connection);

impl Drop for EndGuard<'_> {
    fn drop(&mut self) {
        *self.0.pending.lock() = None;
    }
}
