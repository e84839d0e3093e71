//! Accepts the connections of tasks, and passes each to its service.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cep_session::Error;
use cep_session::agent::{AGENT_HEARTBEAT_INTERVAL, AgentHello, AgentService, split_agent_socket};
use cep_transport::FrameReader;
use tokio::net::{UnixListener, UnixStream};
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use crate::credentials::Credentials;
use crate::{reads, subscription};

/// The limit of the first frame, which has a configuration.
const MAX_HELLO_BYTES: usize = 64 << 10;
/// A task sends that frame at once, unless it is paused.
const HELLO_TIMEOUT: Duration = Duration::from_secs(60);
/// The pause after a failure to accept, as at the limit of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Activity {
    pub connections: TaskTracker,
    pub accepted_count: AtomicU64,
}

/// Serves the connections of the users that `accepts` admits.
pub(crate) async fn accept_tasks(
    listener: UnixListener,
    accepts: impl Fn(&UnixStream) -> bool,
    credentials: Arc<Credentials>,
    activity: Arc<Activity>,
) -> Infallible {
    loop {
        match listener.accept().await {
            Ok((socket, _)) if accepts(&socket) => {
                activity.accepted_count.fetch_add(1, Ordering::Relaxed);
                let credentials = credentials.clone();
                activity.connections.spawn(async move {
                    if let Err(error) = serve_connection(socket, &credentials).await {
                        tracing::debug!("a connection of a task has ended: {error}");
                    }
                });
            }
            Ok(_) => tracing::debug!("refusing a task of another user, without --all-users"),
            Err(error) => {
                tracing::warn!("cannot accept a task: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(mut socket: UnixStream, credentials: &Credentials) -> Result<(), Error> {
    let hello = timeout(
        HELLO_TIMEOUT,
        FrameReader::new(&mut socket, MAX_HELLO_BYTES).read(),
    )
    .await;
    let hello: AgentHello = hello.map_err(Error::other)?.map_err(Error::other)?;
    let credential = credentials.find(&hello.config)?;
    if !matches!(hello.service, AgentService::Scheduler) {
        // A task that is refused here goes on by itself.
        let acceptance = timeout(
            2 * AGENT_HEARTBEAT_INTERVAL,
            credential.wait_for_acceptance(),
        );
        acceptance.await.map_err(Error::other)??;
    }
    let serve = async {
        if let AgentService::Blocks(token) = hello.service {
            return subscription::send_blocks(&credential.host, token, socket).await;
        }
        let (reader, writer) = split_agent_socket(socket);
        match hello.service {
            AgentService::Scheduler => credential.client.serve_task(reader, writer).await,
            AgentService::Subscription => {
                subscription::serve_subscription(&credential, reader, writer).await
            }
            _ => reads::serve_reads(&credential, reader, writer).await,
        }
    };
    tokio::select! {
        biased;
        () = credential.refusal.cancelled() => Err(Error::other("its credential is refused")),
        result = serve => result.map_err(Error::other),
    }
}
