//! The holder process: a store, its range server, its session with the leader, and its tasks.

mod address;
mod cache;
mod fetcher;
mod grants;
mod heartbeats;
mod revocations;
mod session;
mod tasks;

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use cep_layout::NodeId;
use cep_messages::session::HolderRegistration;
use cep_peer::internal::Pool;
use cep_server::{Demand, RangeServer};
use cep_session::address::{bind_node_listener, find_advertised_ip, get_advertised_port};
use cep_session::{EpochFile, Error, ErrorKind, PeerOptions, PeerSettings, SchedulerClient};
use cep_store::cache::{CacheLocation, CacheStore};
use cep_store::holder::{HolderStore, MissingFileMonitor, Monitor, NodeDirectory, NodeIdentity};
use cep_transport::{Config, Endpoint, Role};
use tokio::net::TcpListener;

use crate::address::AddressMonitor;
use crate::cache::Cache;
pub use tasks::ScrubOptions;
use tasks::TaskRunner;

/// The limit of the open published files. They get at most an eighth of the descriptors, since
/// connections get half and blocked reads a quarter.
const MAX_OPEN_FILE_COUNT: u64 = 4096;
/// The least pause between two steps of the search for changed files.
const MONITOR_INTERVAL: Duration = Duration::from_millis(500);

/// The settings of a node.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// Holds the node's identity and the hashes of its files. It is created if necessary.
    pub data_directory: PathBuf,
    /// The label in status output and errors. The default is the host name and the directory.
    pub name: Option<String>,
    /// A publication or a seal fails when its disk operations make no progress for this long,
    /// and a file counts as lost while one read of it has lasted this long.
    pub disk_timeout: Duration,
    /// Whether copies on storage that a reboot clears count as copies.
    pub trusts_volatile_storage: bool,
    pub cache: CacheOptions,
    /// Without it, the node hashes only what has changed or has failed a proof.
    pub scrub: Option<ScrubOptions>,
    pub peer: PeerOptions,
    /// The source of `peer`, which is resolved again if the host loses its address.
    pub peer_settings: PeerSettings,
}

/// The settings of a node's cache of other nodes' bytes.
#[derive(Clone, Debug)]
pub struct CacheOptions {
    /// The node uses a subdirectory with its ID. The default is `cache` in the data directory.
    pub directory: Option<PathBuf>,
    /// The limit of the files. The default is a tenth of the free space, at most 64 GiB.
    pub disk_bytes: Option<u64>,
    /// The limit of the verified bytes in memory.
    pub memory_bytes: u64,
}

/// Runs a holder until the future is dropped, the schedulers reject it, or another process takes its
/// data directory over. After an error with [`Error::is_secret_mismatch`], the directory has a new node
/// ID, and the process must restart.
pub async fn run(config: &Config, options: NodeOptions) -> Result<(), Error> {
    config
        .require_role(Role::Node, "running a node")
        .map_err(Error::invalid)?;
    let endpoint = Endpoint::new(config).map_err(Error::other)?;
    let directory = NodeDirectory::new(&options.data_directory);
    let store = open_store(directory.clone(), &options).await?;
    tokio::select! {
        error = store.wait_for_takeover() => Err(error.into()),
        result = serve_store(config, options, endpoint, directory, store.clone()) => result,
    }
}

async fn serve_store(
    config: &Config,
    options: NodeOptions,
    endpoint: Endpoint,
    directory: NodeDirectory,
    store: Arc<HolderStore>,
) -> Result<(), Error> {
    let (NodeIdentity { node, port }, listener) = establish_identity(&directory, &options.peer)?;
    directory.bind_to_cluster(&config.parse_authority().map_err(Error::invalid)?)?;
    let secret = directory.establish_secret()?;
    let _revocations = revocations::persist_revocations(&directory, &endpoint);
    let grant_file = grants::GrantFile::load(directory.clone(), endpoint.grants().clone());
    let _grants = grant_file.clone().start_storing();
    let server = RangeServer::start(endpoint.clone(), listener, &options.peer);
    server
        .set_holder(node, store.clone(), options.disk_timeout)
        .map_err(|error| Error::failed("start the thread of the absence list", error))?;
    let _monitor = start_monitor(store.clone())?;

    let client = SchedulerClient::for_node(config, endpoint.clone(), secret)
        .with_location(options.peer.location.clone());
    let epoch_file = EpochFile::new(&client, directory.root());
    epoch_file.load();
    let _epoch_task = epoch_file.start_saving();
    let _heartbeats = heartbeats::start_heartbeats(&client, server.clone(), node)?;
    let pool = Pool::new(&client);
    let cache = Cache::new(
        Demand::new(store.clone()),
        open_cache_store(&options, node).await?,
        options.cache.memory_bytes,
        client.clone(),
        pool.clone(),
        options.peer.download_limit,
    );
    server.set_cache(cache.clone());
    let ip = wait_for_advertised_ip(&client, &options.peer).await?;
    let address = SocketAddr::new(ip, get_advertised_port(&options.peer, port));
    let name = options
        .name
        .unwrap_or_else(|| get_default_name(&options.data_directory));
    tracing::info!(%node, name, %address, "serving");
    let stages = cep_peer::internal::Stages::for_node(
        client.clone(),
        pool.clone(),
        server.clone(),
        options.peer.download_limit,
    );
    let tasks = TaskRunner::new(
        client.clone(),
        pool,
        node,
        store.clone(),
        grant_file,
        options.disk_timeout,
        options.peer.download_limit,
    );
    let missing_files = MissingFileMonitor::new(store.clone());
    let mut holder = session::NodeServices {
        store,
        server,
        stages,
        cache: cache.clone(),
        address,
    };
    let settings = (options.peer_settings, options.peer);
    let mut monitor = AddressMonitor::new(client.clone(), node, settings, port, address);
    let run_sessions = async {
        loop {
            let (name, address) = (name.clone(), holder.address);
            let registration = HolderRegistration {
                node,
                name,
                address,
            };
            holder.address = tokio::select! {
                error = holder.run_session(&client, registration, &tasks) => return error,
                result = monitor.wait_for_new_address() => match result {
                    Ok(address) => address,
                    Err(error) => return error,
                },
            };
            tracing::warn!(
                "the address {address} is outdated; advertising {}",
                holder.address
            );
            cache.set_attached(false);
            holder.server.record_detachment();
        }
    };
    let error = tokio::select! {
        never = tasks.run() => match never {},
        never = tasks.scrub_forever(options.scrub) => match never {},
        never = monitor_missing_files(missing_files) => match never {},
        never = cache.monitor_disk() => match never {},
        error = run_sessions => error,
    };
    if error.is_secret_mismatch {
        if let Some(drain) = &error.drain {
            tasks.store_drain(**drain).await?;
        }
        let new_node = NodeId(rand::random());
        directory.write_identity(NodeIdentity {
            node: new_node,
            port,
        })?;
        tracing::warn!(
            "{error}, so this directory takes the ID {new_node}; if it replaces the other one, run \
             `cep forget-node {node}`"
        );
    }
    Err(error)
}

async fn open_store(
    directory: NodeDirectory,
    options: &NodeOptions,
) -> Result<Arc<HolderStore>, Error> {
    let file_limit = (cep_transport::get_descriptor_limit() / 8).min(MAX_OPEN_FILE_COUNT) as usize;
    let file_limit = NonZeroUsize::new(file_limit).unwrap_or(NonZeroUsize::MIN);
    let store = tokio::task::spawn_blocking(move || HolderStore::open(directory, file_limit));
    let mut store = store.await.map_err(Error::other)??;
    store.set_disk_timeout(options.disk_timeout);
    if options.trusts_volatile_storage {
        store.trust_volatile_storage();
    }
    if let Err(error) = store.check_durable_directory() {
        tracing::warn!("{error}");
    }
    Ok(Arc::new(store))
}

/// Returns the cache's files, or `None` if its size is 0 or its default directory is unusable.
async fn open_cache_store(
    options: &NodeOptions,
    node: NodeId,
) -> Result<Option<CacheStore>, Error> {
    let root = options.cache.directory.as_deref();
    let location = CacheLocation::new(&options.data_directory, root, node);
    let disk_bytes = options.cache.disk_bytes;
    let store = tokio::task::spawn_blocking(move || CacheStore::open(location, disk_bytes));
    match store.await.map_err(Error::other)? {
        Ok(store) => Ok(Some(store).filter(|store| store.capacity_bytes() > 0)),
        Err(error) if options.cache.directory.is_some() => Err(Error::other(error)),
        Err(error) => {
            tracing::warn!("running without a cache: {error}");
            Ok(None)
        }
    }
}

/// Returns the node's stored or new ID, and listens on its previous port if `options` name none.
///
/// Workers keep the addresses of holders, and use them when there is no leader.
fn establish_identity(
    directory: &NodeDirectory,
    options: &PeerOptions,
) -> Result<(NodeIdentity, TcpListener), Error> {
    let stored = directory.read_identity()?;
    let (listener, port) = bind_node_listener(options, stored.map(|stored| stored.port))?;
    let identity = NodeIdentity {
        node: stored.map_or_else(|| NodeId(rand::random()), |stored| stored.node),
        port,
    };
    if stored.is_none() {
        directory.write_identity(identity)?;
    } else if stored != Some(identity)
        && let Err(error) = directory.write_identity(identity)
    {
        // The port is only a preference, and a full disk still has its data.
        tracing::warn!("cannot store the new port {port}: {error}");
    }
    Ok((identity, listener))
}

/// Starts the thread that looks for changed files. It ends when the result is dropped.
fn start_monitor(store: Arc<HolderStore>) -> Result<mpsc::Sender<()>, Error> {
    let (sender, receiver) = mpsc::channel();
    let mut monitor = Monitor::new(store);
    let run_steps = move || loop {
        let start = Instant::now();
        monitor.run_step();
        // A file that never stops changing takes at most half of the disk's time.
        let pause = MONITOR_INTERVAL.max(start.elapsed());
        if receiver.recv_timeout(pause) != Err(mpsc::RecvTimeoutError::Timeout) {
            return;
        }
    };
    let thread = std::thread::Builder::new()
        .name("monitor".to_owned())
        .spawn(run_steps);
    thread.map_err(|error| Error::failed("start the monitor thread", error))?;
    Ok(sender)
}

/// Runs beside the search for changed files, one step of which can take minutes.
async fn monitor_missing_files(mut monitor: MissingFileMonitor) -> std::convert::Infallible {
    loop {
        let start = Instant::now();
        if monitor.has_missing_files() {
            let run_step = move || {
                monitor.run_step();
                monitor
            };
            monitor = cep_session::run_blocking(run_step).await;
        }
        tokio::time::sleep(MONITOR_INTERVAL.max(start.elapsed())).await;
    }
}

/// Returns the address to advertise, however long the schedulers take to elect a leader.
async fn wait_for_advertised_ip(
    client: &SchedulerClient,
    options: &PeerOptions,
) -> Result<IpAddr, Error> {
    loop {
        match find_advertised_ip(client, options).await {
            Err(error) if error.kind() == ErrorKind::Retry => tracing::warn!("{error}"),
            result => return result,
        }
    }
}

fn get_default_name(data_directory: &Path) -> String {
    let system = rustix::system::uname();
    let directory = data_directory.file_name().unwrap_or_default();
    format!(
        "{}:{}",
        system.nodename().to_string_lossy(),
        directory.display()
    )
}
