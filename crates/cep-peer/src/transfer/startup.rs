//! Opens the store, the range server and the session of a transfer.

use std::borrow::Cow;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cep_core::monitor::SUSPICION_TIMEOUT;
use cep_core::worker::Worker;
use cep_layout::{Hash, RangeSet, RequestId, RequestLayout};
use cep_messages::session::{Registration, WorkerRegistration};
use cep_messages::share::Share;
use cep_proof::get_covering_leaves;
use cep_server::RangeServer;
use cep_session::address::{bind_worker_listener, find_advertised_ip};
use cep_session::agent::AgentService;
use cep_session::{EpochFile, Error, ErrorKind, SchedulerClient, Stopwatch};
use cep_store::worker::{
    Cancellation, OutputForm, OutputLock, StoredRequest, WorkerStore, get_state_directory,
};
use cep_transport::executor::Executor;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::delegation::Delegation;
use super::holders::HeldSegments;
use super::prior_wait::StartupWait;
use super::stages::Stages;
use super::waiting::LeaderWait;
use super::{AliasKey, Attachment, Destination, GetRequest, Holders, ResolvedQuery};
use crate::agent::{Feed, select_task_window};
use crate::pool::Pool;
use crate::pull::Receiver;

/// A request of this size runs on the process's executor, which can use every core. A smaller one is
/// over before further threads and connections pay off.
const PARALLEL_REQUEST_BYTES: u64 = 128 << 20;
/// How long a rerun on a complete output waits for the cluster before it only verifies it.
const RERUN_TIMEOUT: Duration = Duration::from_secs(3);

/// What a transfer shares with its task.
#[derive(Clone, Default)]
pub(super) struct StoreCell {
    /// Empty until the store has been opened.
    pub(super) store: Arc<OnceLock<Arc<WorkerStore>>>,
    pub(super) cancellation: Cancellation,
}

static USES_WRITE_MONITOR: AtomicBool = AtomicBool::new(false);

/// Lets later downloads of this process skip reading a large payload again if no other process has
/// written to it. Only `cep get` calls this: a write by any of its own threads then goes undetected.
pub fn enable_write_monitor() {
    USES_WRITE_MONITOR.store(true, Ordering::Relaxed);
}

/// A transfer whose request is valid.
pub(super) struct Started {
    pub request_id: RequestId,
    pub layout: Arc<RequestLayout>,
    pub store: Arc<WorkerStore>,
    /// None if an existing output has been verified without a cluster.
    pub attachment: Option<Attachment>,
    /// Whether a leader has acknowledged the request in an earlier run.
    pub was_acknowledged: bool,
    /// Stores later cluster epochs in the state directory.
    pub _epoch_task: Option<AbortOnDropHandle<()>>,
}

/// The store of a request, or the end of a rerun that needs no cluster.
enum Opened {
    Store(ResolvedQuery, Arc<WorkerStore>),
    /// An acknowledged request, with the records that an earlier run has stored.
    ResumedOffline(ResolvedQuery, Arc<WorkerStore>),
    VerifiedOffline(Box<Started>),
    /// A stream without any byte.
    Empty,
}

/// Returns none for a stream without any byte.
pub(super) async fn start(
    (client, pool): (SchedulerClient, Pool),
    request: &GetRequest,
    prior_wait: &StartupWait,
    wait: &LeaderWait<'_>,
    store_cell: &StoreCell,
) -> Result<Option<Started>, Error> {
    let endpoint = client.endpoint().clone();
    let startup_client = client.limit_total_wait(wait.get_waited());
    let is_alias = request.query.version.is_latest() && prior_wait.alias_key.is_none();
    let mut resumed_output = request.destination.get_path().filter(|_| is_alias);
    let opened = loop {
        let (mut request, mut alias_key) = (Cow::Borrowed(request), prior_wait.alias_key);
        if is_alias {
            request.destination.check_alias(&request.query.version)?;
            let (query, output) = (&mut request.to_mut().query, resumed_output.cloned());
            let lookup = query.resolve_latest(&startup_client, &prior_wait.titles, output);
            alias_key = wait.wait_for_call(lookup).await?;
        }
        let opened = open_store(
            &startup_client,
            &endpoint.identity().name,
            &request,
            (&prior_wait.titles, alias_key),
            wait,
            store_cell.cancellation.clone(),
        );
        match opened.await {
            // The version of the unfinished request may have been removed, or lost in a restore.
            Err(error)
                if error.kind() == ErrorKind::NotFound && resumed_output.take().is_some() => {}
            result => break result?,
        }
    };
    let (query, store, has_leader) = match opened {
        Opened::Store(query, store) => (query, store, true),
        Opened::ResumedOffline(query, store) => (query, store, false),
        Opened::VerifiedOffline(started) => return Ok(Some(*started)),
        Opened::Empty => return Ok(None),
    };
    store_cell.store.get_or_init(|| store.clone());
    let layout = query.layout.clone();
    let request_id = store.get_request_id();
    let (was_acknowledged, saved_segments, epoch_file) = match request.destination.clone() {
        Destination::Path { path, .. } => {
            let client = client.clone();
            let load = move || {
                let epoch_file = get_epoch_file(&client, &path);
                // A short transfer could end before the task below, which also repeats a failure.
                let _ = epoch_file.as_ref().map(EpochFile::save);
                let segments = (!has_leader).then(|| HeldSegments::load(&path));
                (
                    Holders::load(&path, request_id).is_some(),
                    segments.flatten(),
                    epoch_file,
                )
            };
            wait.wait_for_disk(load).await?
        }
        Destination::Memory | Destination::Stream(_) => (false, None, None),
    };
    // Without a leader, an agent could not know the holders that an earlier run has saved.
    let mut delegation = None;
    if let Some(agent) = client.get_agent().filter(|_| has_leader) {
        let connection = agent.connect(AgentService::Subscription).await;
        delegation = connection.map(|connection| (agent.clone(), connection));
    }
    let is_delegated = delegation.is_some();
    let direct_links = (!is_delegated).then(|| client.require_direct_links());
    let runtime = match is_delegated {
        true => Handle::current(),
        false => select_runtime(layout.requested_bytes()),
    };
    let (receiver, events) = Receiver::new(
        layout.clone(),
        store.clone(),
        pool.clone(),
        runtime.clone(),
        request.peer.download_limit,
        Share::new(endpoint.identity().get_owner(), &request.peer.job),
        wait.get_waited(),
    );
    let window_bytes = match &request.destination {
        Destination::Stream(options) => Some(options.window_bytes),
        Destination::Path { .. } | Destination::Memory => None,
    };
    receiver.update(|worker, _| {
        let mut max_window_bytes = u64::MAX;
        if is_delegated {
            worker.delegate_pulls();
            max_window_bytes = select_task_window(layout.requested_bytes());
        }
        match window_bytes {
            Some(window_bytes) => {
                worker.start_stream(window_bytes.min(max_window_bytes));
                worker.set_consumer_busy(true);
            }
            None => declare_resumed_leaves(worker, &store, &layout),
        }
    });
    let (mut server, mut address) = (None, None);
    // The address to advertise is that of the connection to a leader.
    let mut advertised_ip = None;
    if has_leader && !request.peer.no_relay && !is_delegated {
        let lookup = Box::pin(find_advertised_ip(&startup_client, &request.peer));
        let limit = was_acknowledged.then_some(RERUN_TIMEOUT);
        advertised_ip = match wait.wait_for_call(limit_call(&client, lookup, limit)).await {
            Err(error) if was_acknowledged && error.kind() == ErrorKind::Retry => None,
            result => Some(result?),
        };
    }
    if let Some(advertised_ip) = advertised_ip {
        let _guard = runtime.enter();
        let (listener, advertised_address) = bind_worker_listener(&request.peer, advertised_ip)?;
        let relay_server = RangeServer::start(endpoint, listener, &request.peer);
        relay_server.add_relay(None, receiver.clone());
        address = Some(advertised_address);
        server = Some(relay_server);
    }
    let registration = WorkerRegistration {
        request: request_id,
        version: layout.version().get_catalog_id(),
        selection: layout.selection().clone(),
        address,
        job: request.peer.job.clone(),
        is_delegated,
    };
    // A stage would exceed a download limit, or the memory that a read or a stream promises.
    let can_stage = request.peer.download_limit.is_none()
        && matches!(request.destination, Destination::Path { .. });
    let relay = server.clone().zip(address).filter(|_| can_stage);
    let stages = relay.map(|relay| Stages::spawn_for_worker(&runtime, client.clone(), pool, relay));
    let mut attachment = Attachment::new(
        client.clone(),
        Registration::Worker(registration.clone()),
        &query,
        (receiver, events),
        server,
    );
    (attachment.stage_commands, attachment.direct_links) = (stages, direct_links);
    if let Some((agent, connection)) = delegation {
        let feed = Feed {
            agent,
            receiver: attachment.receiver.clone(),
            store: store.clone(),
            holders: query.holders,
            job: request.peer.job.clone(),
            download_limit: request.peer.download_limit,
            window_bytes,
            task_window_bytes: select_task_window(layout.requested_bytes()),
            age: Stopwatch::start_at(wait.get_waited()),
        };
        let delegation = Delegation::new(feed, client, registration, &request.peer);
        (attachment.delegation).spawn(delegation.follow_agents(connection));
    }
    if let Some(saved) = saved_segments {
        attachment.add_holders(&saved.replace_holders(layout.segments()));
    }
    Ok(Some(Started {
        request_id,
        layout,
        store,
        attachment: Some(attachment),
        was_acknowledged,
        _epoch_task: epoch_file.map(EpochFile::start_saving),
    }))
}

fn get_epoch_file(client: &SchedulerClient, output: &Path) -> Option<EpochFile> {
    Some(EpochFile::new(client, &get_state_directory(output).ok()?))
}

/// Resolves the request and opens its store, for the credential named `owner`.
async fn open_store(
    client: &SchedulerClient,
    owner: &str,
    request: &GetRequest,
    (titles, alias_key): (&[String], Option<AliasKey>),
    wait: &LeaderWait<'_>,
    cancellation: Cancellation,
) -> Result<Opened, Error> {
    // Each enclosing future has several copies of this one, which would cost a process 100 page faults.
    let resolve_query = |limit| {
        wait.wait_for_call(limit_call(
            client,
            Box::pin(request.query.resolve(client)),
            limit,
        ))
    };
    if let Destination::Stream(options) = &request.destination {
        let query = options.skip_prefix(resolve_query(None).await?)?;
        return Ok(query.map_or(Opened::Empty, |query| {
            let store = WorkerStore::for_stream(query.layout.clone());
            Opened::Store(query, Arc::new(store))
        }));
    }
    let Destination::Path {
        path,
        overwrite,
        update,
        allow_partial,
        has_index,
    } = &request.destination
    else {
        let query = resolve_query(None).await?;
        let store = WorkerStore::in_memory(query.layout.clone())?;
        return Ok(Opened::Store(query, Arc::new(store)));
    };
    if *update && (*overwrite || *allow_partial) {
        return Err(Error::invalid(
            "an update can neither overwrite nor be partial",
        ));
    }
    let key = alias_key.map_or_else(|| request.query.compute_key(client, titles), |key| key.0);
    let (output, overwrite, name) = (path.clone(), *overwrite, owner.to_owned());
    let shared_cancellation = cancellation.clone();
    let shared_client = client.clone();
    let acquire = move || {
        lock_output(&output, overwrite, key, &name, shared_cancellation).inspect(|_| {
            get_epoch_file(&shared_client, &output)
                .iter()
                .for_each(EpochFile::load)
        })
    };
    let LockedOutput {
        lock,
        previous,
        acknowledged,
    } = wait.wait_for_disk(acquire).await??;
    let lock = lock
        .with_index(*has_index)
        .with_update(*update)
        .with_uncached_payload(request.peer.is_output_uncached);
    let limit = previous
        .as_ref()
        .map(|_| RERUN_TIMEOUT)
        .or(acknowledged.as_ref().map(|_| SUSPICION_TIMEOUT));
    let result = resolve_query(limit).await;
    let is_offline = result.is_err();
    let result = match (result, previous) {
        (Err(error), Some(previous)) if error.kind() == ErrorKind::Retry => {
            if let Some(started) = verify_offline(lock, previous, wait).await? {
                return Ok(Opened::VerifiedOffline(Box::new(started)));
            }
            // The state now has a payload, like that of any unfinished request.
            return Box::pin(open_store(
                client,
                owner,
                request,
                (titles, alias_key),
                wait,
                cancellation,
            ))
            .await;
        }
        (Err(error), None) if error.kind() == ErrorKind::Retry => acknowledged.ok_or(error),
        (result, _) => result,
    };
    let query = match result {
        Ok(query) if !*has_index || query.form == OutputForm::Packed => query,
        result => {
            // Releasing the lock accesses the disk. The first error is the one to report.
            let _ = wait.wait_for_disk(move || drop(lock)).await;
            result?;
            return Err(Error::invalid(
                "only a packed output has an index, and this request yields a directory",
            ));
        }
    };
    let stored = StoredRequest {
        id: RequestId(rand::random()),
        owner: owner.to_owned(),
        key,
        form: query.form.clone(),
        layout: query.layout.clone(),
    };
    let is_reduction = match lock.get_request().filter(|_| *update) {
        Some(earlier) => {
            let check = Box::pin(super::mirror::is_mirror_reduced(client, earlier, &stored));
            wait.wait_for_call(check).await
        }
        None => Ok(false),
    };
    let is_reduction = match is_reduction {
        Ok(is_reduction) => is_reduction,
        Err(error) => {
            let _ = wait.wait_for_disk(move || drop(lock)).await;
            return Err(error);
        }
    };
    let store = wait
        .wait_for_disk(move || WorkerStore::open(lock.with_reduction(is_reduction), stored))
        .await??;
    let open = if is_offline {
        Opened::ResumedOffline
    } else {
        Opened::Store
    };
    Ok(open(query, Arc::new(store)))
}

/// A locked output, and what earlier runs of the same command have stored there.
struct LockedOutput {
    lock: OutputLock,
    /// The request, if a run has finished it.
    previous: Option<StoredRequest>,
    /// The query, if a leader has acknowledged it.
    acknowledged: Option<ResolvedQuery>,
}

/// Locks `path` for the command with `key`, and the credential named `owner`. Blocks on disk I/O.
fn lock_output(
    path: &Path,
    overwrite: bool,
    key: Hash,
    owner: &str,
    cancellation: Cancellation,
) -> Result<LockedOutput, Error> {
    let lock = OutputLock::acquire_cancellable(path, overwrite, cancellation)?
        .with_write_monitor(USES_WRITE_MONITOR.load(Ordering::Relaxed));
    let previous = lock
        .get_finished_request()
        .filter(|stored| stored.key == key)
        .cloned();
    let acknowledged = lock
        .get_request()
        .filter(|stored| stored.key == key && stored.owner == owner);
    let acknowledged = acknowledged.and_then(|stored| {
        Some(ResolvedQuery {
            holders: Holders::load(path, stored.id)?,
            layout: stored.layout.clone(),
            form: stored.form.clone(),
        })
    });
    Ok(LockedOutput {
        lock,
        previous,
        acknowledged,
    })
}

/// Tells `worker` which leaves `store` has from earlier runs.
fn declare_resumed_leaves(worker: &mut Worker, store: &WorkerStore, layout: &RequestLayout) {
    if store.is_finished() {
        for segment in layout.segments() {
            let bytes = segment.extent.bounds();
            let leaves = RangeSet::from(get_covering_leaves(bytes.clone()));
            let selected_bytes = layout.count_selected_bytes(segment.id, bytes);
            worker.handle_verified(segment.id, &leaves, selected_bytes);
        }
    }
    for (segment, leaves) in store.get_unverified_leaves() {
        worker.add_unverified(segment, &leaves);
    }
}

async fn limit_call<T>(
    client: &SchedulerClient,
    call: impl Future<Output = Result<T, Error>>,
    limit: Option<Duration>,
) -> Result<T, Error> {
    let Some(limit) = limit else {
        return call.await;
    };
    let result = tokio::time::timeout(limit, call).await;
    result.unwrap_or_else(|_| Err(client.describe_timeout(limit)))
}

/// Accepts the output of the same command if it is complete. Otherwise releases `lock`.
async fn verify_offline(
    lock: OutputLock,
    stored: StoredRequest,
    wait: &LeaderWait<'_>,
) -> Result<Option<Started>, Error> {
    let (request_id, layout) = (stored.id, stored.layout.clone());
    let store = wait
        .wait_for_disk(move || WorkerStore::open(lock, stored))
        .await??;
    if store.is_finished() {
        Ok(Some(Started {
            request_id,
            layout,
            store: Arc::new(store),
            attachment: None,
            was_acknowledged: true,
            _epoch_task: None,
        }))
    } else {
        wait.wait_for_disk(move || drop(store)).await?;
        Ok(None)
    }
}

/// Returns the runtime for the connections of a request of `requested_bytes`.
fn select_runtime(requested_bytes: u64) -> Handle {
    let executor = (requested_bytes >= PARALLEL_REQUEST_BYTES).then(Executor::get_shared);
    match executor {
        Some(Ok(executor)) => executor.handle().clone(),
        None | Some(Err(_)) => Handle::current(),
    }
}
