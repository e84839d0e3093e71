//! The agent of a host: it pulls, verifies and caches for all tasks there. See `docs/agent.md`.
//!
//! ```text
//! task ──▶ subscription ──demand──▶ receiver ──pulls──▶ holders, relays
//!   ▲           │                      │
//!   └──blocks───┴────── cache ◀────────┘──▶ range server ──▶ other hosts
//! ```
//!
//! It keeps nothing that a task depends on, so it may end at any time.

mod cache;
mod connection;
mod credentials;
mod fetches;
mod host;
mod memory_limit;
mod read_versions;
mod reads;
mod receivers;
mod removals;
mod subscription;

use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cep_server::RangeServer;
use cep_session::address::{bind_worker_listener, find_advertised_ip};
use cep_session::{Error, ErrorKind, PeerOptions, SchedulerClient};
use cep_transport::Config;
use cep_transport::executor::Executor;
use tokio::time::{Instant, sleep};

use cache::Cache;
pub use cache::{DiskOptions, MIN_CACHE_BYTES};
pub use cep_session::agent::AgentAddress;
use credentials::Credentials;
use fetches::Fetches;
use host::{Host, Subscriptions};
pub use memory_limit::select_cache_memory;

/// The longest interval at which it checks whether it is idle.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct AgentOptions {
    /// The size of the cache in memory.
    pub memory_bytes: u64,
    /// Where it keeps what memory has evicted.
    pub disk: Option<DiskOptions>,
    /// The agent ends once it has had no task, and has relayed nothing, for this long.
    pub idle_timeout: Option<Duration>,
    /// Whether it accepts the tasks of other users.
    pub serves_all_users: bool,
    pub peer: PeerOptions,
}

/// Serves the tasks that connect to `listener`. Returns after the idle timeout, and fails if the
/// schedulers refuse the credential of `config`.
pub async fn run(
    config: &Config,
    listener: UnixListener,
    options: AgentOptions,
) -> Result<(), Error> {
    let executor =
        Executor::get_shared().map_err(|error| Error::failed("start the data threads", error))?;
    let directory = options.disk.as_ref().map(|disk| disk.directory.clone());
    let cache = Cache::new(options.memory_bytes, options.disk).map_err(|error| {
        Error::failed(
            format_args!(
                "use the cache directory {:?}",
                directory.unwrap_or_default()
            ),
            error,
        )
    })?;
    let host = Arc::new(Host {
        cache,
        data_runtime: executor.handle().clone(),
        subscriptions: Subscriptions::default(),
        fetches: Fetches::new(options.peer.download_limit),
        read_versions: Default::default(),
        relay: Default::default(),
        active_receiver_count: AtomicUsize::new(0),
        peer: options.peer,
    });
    let credentials = Arc::new(Credentials::new(host.clone(), config)?);
    let client = credentials.get_own().client.clone();
    let listener = (listener.set_nonblocking(true))
        .and_then(|()| tokio::net::UnixListener::from_std(listener));
    let listener = listener.map_err(|error| Error::failed("listen for tasks", error))?;
    let address = AgentAddress::new(config);
    tracing::info!(
        "serving tasks at @{} with a cache of {} bytes",
        address.name(),
        options.memory_bytes
    );
    let activity = Arc::new(connection::Activity::default());
    let accepts = |socket: &_| options.serves_all_users || address.is_own_user(socket);
    tokio::select! {
        never = connection::accept_tasks(listener, accepts, credentials.clone(), activity.clone()) => match never {},
        never = credentials.remove_unused() => match never {},
        never = removals::forget_removed_versions(&host, &client) => match never {},
        Err(error) = start_relaying(&host, &client) => Err(error),
        error = client.wait_for_rejection() => Err(error),
        () = wait_until_idle(&host, &activity, options.idle_timeout) => Ok(()),
    }
}

/// Starts the range server. Its address is that of the connection to a leader.
async fn start_relaying(host: &Host, client: &SchedulerClient) -> Result<(), Error> {
    let mut relay = None;
    while relay.is_none() && !host.peer.no_relay {
        let ip = match find_advertised_ip(client, &host.peer).await {
            Err(error) if error.kind() == ErrorKind::Retry => continue,
            result => result?,
        };
        let _context = host.data_runtime.enter();
        let (listener, address) = bind_worker_listener(&host.peer, ip)?;
        tracing::info!("relaying at {address}");
        relay = Some((
            RangeServer::start(client.endpoint().clone(), listener, &host.peer),
            address,
        ));
    }
    let _ = host.relay.set(relay);
    Ok(())
}

async fn wait_until_idle(host: &Host, activity: &connection::Activity, timeout: Option<Duration>) {
    let Some(timeout) = timeout else {
        return std::future::pending().await;
    };
    let (mut previous, mut active_at) = (None, Instant::now());
    while active_at.elapsed() < timeout || previous.is_none() {
        sleep(
            IDLE_CHECK_INTERVAL
                .min(timeout / 4)
                .max(Duration::from_millis(50)),
        )
        .await;
        let relay = host.relay.get().and_then(Option::as_ref);
        let sent_bytes = relay.map_or(0, |(server, _)| server.get_upload_load().sent_bytes);
        let counters = (activity.accepted_count.load(Ordering::Relaxed), sent_bytes);
        if previous.replace(counters) != Some(counters) || !activity.connections.is_empty() {
            active_at = Instant::now();
        }
    }
    tracing::info!("exiting after {timeout:?} without a task");
}
