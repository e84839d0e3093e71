//! Publication of files on the host of a running node.
//!
//! This process has the leader record its start, hashes the files, and leaves the result in the
//! node's data directory. The leader, which checks the publisher role, then has the node adopt it.
//! A seal includes the publication once this process has confirmed its [`PublicationMarker`].

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, Selection, SelectionItem, VersionName, trim_path};
use cep_messages::catalog::{
    CatalogCall, CatalogReply, MAX_RECORDED_RUN_COUNT, Parent, PublishRequest, RecordPage,
};
use cep_messages::publication::PublicationId;
use cep_session::{EpochFile, Error, ErrorKind, SchedulerClient, catalog, wait_unless_stalled};
use cep_store::holder::{
    HolderError, NodeDirectory, ProgressClock, PublicationMarker, PublicationSource, Scan,
    SealedRecords, StagedPublication,
};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// How long a publication waits for a node that is just starting.
const NODE_START_TIMEOUT: Duration = Duration::from_secs(5);
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A publisher warns when its own disk operations make no progress for this long.
const STALL_WARNING_DELAY: Duration = Duration::from_secs(20);

/// The limit of the paths that one publication removes. They are in one entry of the log.
const MAX_REMOVED_PATH_BYTES: usize = 256 << 10;

/// What to publish, and where.
#[derive(Clone, Debug)]
pub struct PublishOptions {
    pub name: VersionName,
    pub source: PublicationSource,
    /// The data directory of the node that will serve the files.
    pub node_directory: PathBuf,
}

/// What a publication has added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishSummary {
    pub file_count: u64,
    pub byte_count: u64,
    /// Whether the version was sealed already, so that the bytes were compared with it.
    pub is_replica: bool,
}

/// A publication that the node has stored.
struct SubmittedPublication {
    request: PublishRequest,
    summary: PublishSummary,
    /// A node that has bound a replica by itself needs these files to answer the second call.
    _staged: StagedPublication,
}

/// Publishes files in place, and returns when their bytes and hashes are durable. Fails with the
/// result of `interruption` only if that precedes the confirmation, so that a failure has no effect.
pub(crate) async fn publish(
    client: &SchedulerClient,
    options: PublishOptions,
    parent: Option<Parent>,
    interruption: impl Future<Output = Error>,
) -> Result<PublishSummary, Error> {
    let mut interruption = std::pin::pin!(interruption);
    let confirmed = tokio::select! {
        result = confirm_publication(client, options, parent) => result?,
        error = &mut interruption => return Err(error),
    };
    if confirmed.summary.is_replica {
        let request = PublishRequest {
            is_confirmed: true,
            ..confirmed.request
        };
        let result = tokio::select! {
            result = client.call_catalog(CatalogCall::Publish(request)) => result,
            error = interruption => Err(error),
        };
        if let Err(error) = result {
            tracing::warn!("the replica is stored, and its node has yet to record it: {error}");
        }
    }
    Ok(confirmed.summary)
}

async fn confirm_publication(
    client: &SchedulerClient,
    options: PublishOptions,
    parent: Option<Parent>,
) -> Result<SubmittedPublication, Error> {
    let PublishOptions {
        name,
        source,
        node_directory,
    } = options;
    check_parent_options(&source, parent.as_ref())?;
    let directory = NodeDirectory::new(node_directory);
    let node = wait_for_node(&directory).await?;
    EpochFile::new(client, directory.root()).load();
    let parent = match parent {
        Some(parent) => Some(resolve_parent(client, parent).await?),
        None => None,
    };
    let (publication, shared_directory) = (PublicationId(rand::random()), directory.clone());
    let create_marker = move || PublicationMarker::create(&shared_directory, publication);
    let mut marker = run_disk_operation(directory.root(), create_marker).await?;
    let part = source.part;
    let removals = parent.as_ref().map(describe_removals).unwrap_or_default();
    let create_request = |description| PublishRequest {
        name: name.clone(),
        node,
        publication,
        source: format!("{description}{removals}"),
        part,
        parent: parent.clone(),
        is_confirmed: false,
    };
    let result = record_publication(client, create_request, directory, source).await;
    let submitted = match result {
        Ok(recorded) => recorded,
        Err(error) => {
            marker.withdraw();
            return Err(error);
        }
    };
    let preparation = marker.prepare_confirmation();
    if preparation.is_ok() {
        // The caller could not handle a signal during that sync.
        tokio::task::yield_now().await;
    }
    // No await follows a confirmation, so a cancelled publication is never confirmed.
    if let Err(error) = preparation.and_then(|()| marker.confirm()) {
        // A failing disk may keep the confirmation. The marker's lock delays any seal meanwhile.
        let call = CatalogCall::DiscardPublication(submitted.request);
        if let Err(error) = client.call_catalog(call).await {
            tracing::warn!("a seal may include the failed publication: {error}");
        }
        return Err(error.into());
    }
    Ok(submitted)
}

/// Opens `name` as a child of `parent`, without the paths that it removes.
pub(crate) async fn remove_paths(
    client: &SchedulerClient,
    name: VersionName,
    parent: Parent,
) -> Result<(), Error> {
    let parent = resolve_parent(client, parent).await?;
    (client
        .call_catalog(CatalogCall::RemovePaths { name, parent })
        .await)
        .map(drop)
}

fn check_parent_options(source: &PublicationSource, parent: Option<&Parent>) -> Result<(), Error> {
    match parent {
        None if source.skip_unchanged || source.remove_missing => Err(Error::invalid(
            "--skip-unchanged and --remove-missing require --parent",
        )),
        Some(parent) if source.remove_missing && !parent.removed_paths.is_empty() => {
            Err(Error::invalid(
                "--remove-missing excludes --remove; pass that to a command without a path",
            ))
        }
        _ => Ok(()),
    }
}

/// Returns a suffix for the description of a source. A seal applies the removals of only the last
/// publication with each description, so publications with other removals need other descriptions.
fn describe_removals(parent: &Parent) -> String {
    let paths = BTreeSet::from_iter(parent.removed_paths.iter().map(|path| trim_path(path)));
    if paths.is_empty() {
        return String::new();
    }
    let digest = blake3::hash(&cep_messages::encode(&paths)).to_hex();
    format!(" with removals {}", &digest[..16])
}

fn check_removed_paths(paths: &[String], remedy: &str) -> Result<(), Error> {
    let byte_count: usize = paths.iter().map(|path| path.len() + 1).sum();
    if byte_count > MAX_REMOVED_PATH_BYTES {
        return Err(Error::invalid(format_args!(
            "the paths to remove have {byte_count} bytes, which exceeds the limit of \
             {MAX_REMOVED_PATH_BYTES} for one publication; {remedy}"
        )));
    }
    Ok(())
}

/// Checks the paths of `parent`, and replaces `latest` in its name.
async fn resolve_parent(client: &SchedulerClient, parent: Parent) -> Result<Parent, Error> {
    let Parent {
        name,
        removed_paths,
    } = parent;
    check_removed_paths(&removed_paths, "remove directories, or repeat the command")?;
    let name = catalog::resolve_latest(client, &name).await?;
    Ok(Parent {
        name,
        removed_paths,
    })
}

/// Hashes the files of `source`, and returns when the log has recorded them. `create_request` takes
/// the description of `source`.
async fn record_publication(
    client: &SchedulerClient,
    create_request: impl Fn(String) -> PublishRequest,
    directory: NodeDirectory,
    source: PublicationSource,
) -> Result<SubmittedPublication, Error> {
    let record_start = async |request| {
        client
            .call_catalog(CatalogCall::StartPublication(request))
            .await
            .map(drop)
    };
    let (shared_source, shared_directory) = (source.clone(), directory.clone());
    let (sender, receiver) = oneshot::channel();
    let scan = move || {
        shared_source.scan_and_report(&shared_directory, |description| {
            drop(sender.send(description))
        })
    };
    let record_early_start = async {
        match receiver.await {
            Ok(description) => record_start(create_request(description)).await,
            Err(_) => Ok(()),
        }
    };
    let (scan, ()) = tokio::try_join!(run_disk_operation(&source.path, scan), record_early_start)?;
    let request = create_request(scan.description.clone());
    record_start(request.clone()).await?;
    let result = submit_files(client, request.clone(), directory, scan, &source).await;
    if result
        .as_ref()
        .is_err_and(|error| error.kind() != ErrorKind::Retry)
    {
        // The marker records the failure too, but only a running node can report it.
        let _ = client
            .call_catalog(CatalogCall::WithdrawPublication(request))
            .await;
    }
    result
}

/// Applies `skip_unchanged` of `source` to its `scan`, and `remove_missing` to `parent`. Also returns the
/// parent's files that it has omitted.
async fn compare_with_parent(
    client: &SchedulerClient,
    parent: &mut Parent,
    directory: NodeDirectory,
    mut scan: Scan,
    source: &PublicationSource,
) -> Result<(Scan, RangeSet), Error> {
    let prefix = trim_path(source.file_name.as_deref().unwrap_or_default()).to_owned();
    let resolution = catalog::resolve(client, &parent.name, std::slice::from_ref(&prefix)).await?;
    let (id, entries) = (resolution.version.get_catalog_id(), resolution.entries);
    let items = (entries.into_iter().flatten()).map(|entry| SelectionItem::new(entry.files, None));
    let page = match Selection::new(items) {
        Ok(selection) => catalog::fetch_records(client, id, &selection.into()).await?,
        Err(_) => RecordPage::new(resolution.version),
    };
    let layers = catalog::list_layers(client, Some(id)).await?;
    let (skip_unchanged, remove_missing) = (source.skip_unchanged, source.remove_missing);
    let republished =
        catalog::call_catalog!(client, CatalogCall::ListRepublishedSegments(id) => Segments);
    let mut removed_paths = std::mem::take(&mut parent.removed_paths);
    let compare = move || {
        let records = SealedRecords {
            version: &page.version,
            files: &page.files,
            segments: &page.segments,
        };
        if remove_missing {
            removed_paths = scan.list_missing_paths(&records, &prefix);
        }
        let inherited = match skip_unchanged {
            true => scan.skip_unchanged_files(
                &records,
                &removed_paths,
                &directory,
                &layers,
                &republished,
            )?,
            false => RangeSet::new(),
        };
        Ok((scan, removed_paths, inherited))
    };
    let inherited;
    (scan, parent.removed_paths, inherited) = run_disk_operation(&source.path, compare).await?;
    check_removed_paths(
        &parent.removed_paths,
        "publish this version without --parent",
    )?;
    Ok((scan, inherited))
}

/// Hashes `scan`, the files of `source`, and has the node adopt them.
async fn submit_files(
    client: &SchedulerClient,
    mut request: PublishRequest,
    directory: NodeDirectory,
    mut scan: Scan,
    source: &PublicationSource,
) -> Result<SubmittedPublication, Error> {
    if let Some(parent) = &mut request.parent
        && (source.skip_unchanged || source.remove_missing)
    {
        let inherited;
        (scan, inherited) =
            compare_with_parent(client, parent, directory.clone(), scan, source).await?;
        for runs in inherited.ranges().chunks(MAX_RECORDED_RUN_COUNT) {
            let call = CatalogCall::RecordInheritedFiles {
                name: request.name.clone(),
                publication: request.publication,
                files: runs.iter().cloned().collect(),
            };
            client.call_catalog(call).await?;
        }
    }
    let stage = move || StagedPublication::create(&directory, request.publication, scan);
    let staged = run_disk_operation(&source.path, stage).await?;
    let reply = client
        .call_catalog(CatalogCall::Publish(request.clone()))
        .await?;
    let summary = PublishSummary {
        file_count: staged.file_count,
        byte_count: staged.byte_count,
        is_replica: matches!(reply, CatalogReply::Replicated),
    };
    Ok(SubmittedPublication {
        request,
        summary,
        _staged: staged,
    })
}

/// Runs the blocking `operation` on the files of `path`, and warns if a disk blocks.
async fn run_disk_operation<T: Send + 'static>(
    path: &Path,
    operation: impl FnOnce() -> Result<T, HolderError> + Send + 'static,
) -> Result<T, Error> {
    let clock = ProgressClock::start();
    let (shared_clock, _cancellation) = (clock.clone(), clock.cancel_on_drop());
    let operation = move || shared_clock.observe_steps(operation);
    let mut task = std::pin::pin!(cep_transport::run_on_thread("publish", operation));
    let result = match wait_unless_stalled(&mut task, &clock, STALL_WARNING_DELAY).await {
        Some(result) => result,
        None => {
            tracing::warn!(
                "reading or syncing {path:?} has been blocked for {STALL_WARNING_DELAY:?}; still waiting"
            );
            task.await
        }
    };
    Ok(result.map_err(Error::other)??)
}

/// Returns the ID of the node that runs in `directory`.
async fn wait_for_node(directory: &NodeDirectory) -> Result<NodeId, Error> {
    let deadline = Instant::now() + NODE_START_TIMEOUT;
    loop {
        let identity = directory.read_identity()?;
        let root = directory.root();
        match identity {
            Some(identity) if directory.is_node_running() => return Ok(identity.node),
            _ if Instant::now() < deadline => sleep(NODE_POLL_INTERVAL).await,
            Some(_) => {
                return Err(Error::retry(format_args!(
                    "the node of data directory {root:?} is not running; start it with `cep node`"
                )));
            }
            None => {
                return Err(Error::invalid(format_args!(
                    "{root:?} is not the data directory of a node; start one with `cep node --data`"
                )));
            }
        }
    }
}
