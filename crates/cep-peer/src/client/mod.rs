//! The client API for applications: publish, seal, list, and read into memory or to a file.
//!
//! A read looks up its files in [`locations`], and pulls them [`direct`]ly from their holders if
//! it is small. What remains becomes a [`scheduled`] request. See `journal/direct-reads.md`.

mod buffers;
mod direct;
mod error;
mod failure_policy;
mod fallback;
mod locations;
mod loss_table;
mod losses;
mod packed;
mod partial;
mod read;
mod scheduled;
mod split;
mod state;
mod statistics;
mod stream;
mod transfer_guard;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cep_layout::{VersionInfo, VersionName};
use cep_messages::catalog::{Parent, PathEntry, SealOptions, VersionSummary};
use cep_messages::share::Share;
use cep_session::{Error, PeerOptions, SchedulerClient, catalog, resume_panic};
use cep_transport::{Config, RateLimiter, Role};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt};
use tokio_util::task::AbortOnDropHandle;

use crate::agent::AgentReads;
use crate::pool::Pool;
use crate::transfer::PriorWait;
use crate::{Destination, GetRequest, PublishOptions, PublishSummary, Query, Summary, Transfer};
use buffers::BufferCache;
pub use direct::create_direct_fetch;
pub use error::ClientError;
use failure_policy::FailurePolicy;
pub use failure_policy::IndexedResult;
use locations::Locations;
use loss_table::Losses;
pub use read::{ByteSelection, Read};
use scheduled::ScheduledReader;
use state::ClientState;
pub use statistics::ReadStatistics;
use statistics::SharedStatistics;
pub use stream::ByteStream;

/// A handle to one cluster. Clones share caches, and all clients with one configuration and runtime
/// share their connections to sources.
///
/// Every byte that it returns has been verified against the version's checksums. Dropping a future
/// cancels its operation.
///
/// ```no_run
/// use cep_peer::{Client, Config, Pattern, Read};
///
/// # async fn run() -> Result<(), Box<dyn std::error::Error>> {
/// let client = Client::new(Config::load("reader.toml")?)?;
/// let version = "ocean@v1".parse()?;
/// let header = client.read(&version, Read::range("snapshot.nc", 0..4096)).await?;
///
/// // 120 rows of 640 bytes, 2,880 bytes apart, in one request.
/// let rows = Pattern::new(354_716, 640, [(2880, 120)])?;
/// let basin = client.read(&version, Read::patterns("snapshot.nc", [rows])).await?;
/// assert_eq!((header.len(), basin.len()), (4096, 120 * 640));
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

impl Client {
    /// Starts to connect to the cluster of `config`. Must be called within a tokio runtime.
    ///
    /// Its options are [`PeerOptions::from_environment`].
    pub fn new(config: Config) -> Result<Self, ClientError> {
        Self::with_peer_options(
            config,
            PeerOptions::from_environment().map_err(Error::invalid)?,
        )
    }

    /// Like [`Self::new`]. `peer` applies to each scheduled request, which relays while it runs.
    pub fn with_peer_options(config: Config, peer: PeerOptions) -> Result<Self, ClientError> {
        let scheduler = SchedulerClient::for_task(&config, &peer)?;
        let share = Share::new(scheduler.endpoint().identity().get_owner(), &peer.job);
        let pool = Pool::get_shared(&config, &scheduler);
        let statistics = SharedStatistics::default();
        Ok(Self(Arc::new(ClientState {
            locations: Locations::new(scheduler.clone()),
            losses: Losses::default(),
            agent_reads: scheduler.get_agent().cloned().map(AgentReads::new),
            buffers: BufferCache::default(),
            download_limiter: RateLimiter::new(peer.download_limit),
            scheduled: ScheduledReader::new(
                scheduler.clone(),
                pool.clone(),
                peer.clone(),
                statistics.clone(),
            ),
            config,
            peer,
            share,
            scheduler,
            pool,
            statistics,
        })))
    }

    /// Publishes files in place, on the host of a running node. Returns when they are durable.
    pub async fn publish(&self, options: PublishOptions) -> Result<PublishSummary, ClientError> {
        self.publish_with_parent(options, None).await
    }

    /// Like [`Self::publish`], into a version that starts from the files of `parent`. All publications of
    /// one version must name the same.
    pub async fn publish_with_parent(
        &self,
        options: PublishOptions,
        parent: Option<Parent>,
    ) -> Result<PublishSummary, ClientError> {
        (self.publish_unless_interrupted(options, parent, std::future::pending())).await
    }

    /// Like [`Self::publish_with_parent`]. If `interruption` completes before the publication takes
    /// effect, it fails with that error. Dropping the future would leave the outcome unknown.
    pub async fn publish_unless_interrupted(
        &self,
        options: PublishOptions,
        parent: Option<Parent>,
        interruption: impl Future<Output = Error>,
    ) -> Result<PublishSummary, ClientError> {
        // The scheduler would refuse only after all files have been hashed.
        self.0
            .config
            .require_role(Role::Publisher, "publishing")
            .map_err(Error::other)?;
        Ok(crate::publish::publish(&self.0.scheduler, options, parent, interruption).await?)
    }

    /// Leaves the paths of `parent` out of the open or new `version`, without publishing a file.
    pub async fn remove_paths(
        &self,
        version: &VersionName,
        parent: Parent,
    ) -> Result<(), ClientError> {
        Ok(crate::publish::remove_paths(&self.0.scheduler, version.clone(), parent).await?)
    }

    /// Checks the parts of `version`, and makes it readable and immutable.
    pub async fn seal(
        &self,
        version: &VersionName,
        options: SealOptions,
    ) -> Result<VersionInfo, ClientError> {
        Ok(catalog::seal(&self.0.scheduler, version, options).await?)
    }

    /// Returns all open and sealed versions in the order of their names.
    pub async fn list_versions(&self) -> Result<Vec<VersionSummary>, ClientError> {
        Ok(catalog::list_versions(&self.0.scheduler).await?)
    }

    /// Returns the version that `NAME@latest` means now, and any other name as it is.
    ///
    /// Each method resolves the alias for itself. For several calls that must read the same version,
    /// pass them the result of this one.
    pub async fn resolve_version(&self, version: &VersionName) -> Result<VersionName, ClientError> {
        Ok(catalog::resolve_latest(&self.0.scheduler, version).await?)
    }

    /// Returns the children of the directory `path`, or with `is_recursive` all files below it. The
    /// empty path is the root directory, and a file lists itself.
    pub async fn list_directory(
        &self,
        version: &VersionName,
        path: &str,
        is_recursive: bool,
    ) -> Result<Vec<PathEntry>, ClientError> {
        let version = &self.resolve_version(version).await?;
        let list = || async {
            let location = self.0.locations.find_one(version, path).await?;
            let (scheduler, path) = (&self.0.scheduler, &location.entry.path);
            Ok(catalog::list_directory(scheduler, location.catalog_id, path, is_recursive).await?)
        };
        match list().await {
            // A version that was removed and sealed again has another ID than the cached one.
            Err(ClientError::Failed(error)) if error.kind() == cep_session::ErrorKind::NotFound => {
                self.0.locations.mark_stale(version, path);
                list().await
            }
            result => result,
        }
    }

    /// Returns the name and length of the file or directory `path`. If there is a leader, it tells
    /// whether the version still exists.
    pub async fn stat(&self, version: &VersionName, path: &str) -> Result<PathEntry, ClientError> {
        let version = &self.resolve_version(version).await?;
        let location = self.0.locations.find_current(version, path).await?;
        Ok(location.entry.clone())
    }

    /// Like [`Self::stat`], but relies on a cached location, as a read does.
    pub async fn stat_cached(
        &self,
        version: &VersionName,
        path: &str,
    ) -> Result<PathEntry, ClientError> {
        let version = &self.resolve_version(version).await?;
        let location = self.0.locations.find_one(version, path).await?;
        Ok(location.entry.clone())
    }

    /// Returns the digest of `version` in hexadecimal, from the cached location of `path`.
    pub async fn get_digest(
        &self,
        version: &VersionName,
        path: &str,
    ) -> Result<String, ClientError> {
        let location = self.0.locations.find_one(version, path).await?;
        Ok(location.digest.to_string())
    }

    /// Returns a hash of the checksums of `path`, from its cached location. Files with different
    /// content have different keys.
    pub async fn get_content_key(
        &self,
        version: &VersionName,
        path: &str,
    ) -> Result<String, ClientError> {
        let version = &self.resolve_version(version).await?;
        let mut hasher = blake3::Hasher::new();
        for segment in &self.0.locations.find_one(version, path).await?.segments {
            hasher.update(&segment.record.root);
            hasher.update(format!("{:?}", segment.record.extent).as_bytes());
        }
        Ok(hasher.finalize().to_string())
    }

    /// Reads some bytes of one file into memory.
    pub async fn read(&self, version: &VersionName, read: Read) -> Result<Bytes, ClientError> {
        self.read_many(version, vec![read]).await?.swap_remove(0)
    }

    /// Like [`Self::read`], for bytes that the caller may not need. If their holders fail, it returns
    /// `None` and waits for no other source or report.
    pub async fn try_read(
        &self,
        version: &VersionName,
        read: Read,
    ) -> Result<Option<Bytes>, ClientError> {
        let results = (self.0).read_many(version, vec![read], FailurePolicy::AbortWithoutFallback);
        results.await?.pop().transpose()
    }

    /// Returns whether each byte of `range` of `path` has a holder that answers this process. It
    /// pings them, and returns within milliseconds. Without a location of `path` it returns false.
    pub async fn are_holders_answering(
        &self,
        version: &VersionName,
        path: &str,
        range: Range<u64>,
    ) -> bool {
        self.0.are_holders_answering(version, path, range).await
    }

    /// Like [`Self::read`], and also returns the bytes of `optional` if they arrive no later.
    pub async fn read_with_optional(
        &self,
        version: &VersionName,
        read: Read,
        optional: Read,
    ) -> Result<(Bytes, Option<Bytes>), ClientError> {
        let results = (self.0).read_many(version, vec![read, optional], FailurePolicy::AwaitFirst);
        let mut results = results.await?;
        Ok((results.remove(0)?, results.remove(0).ok()))
    }

    /// Executes `reads` as one request, and returns their results in the same order. They may
    /// overlap. The outer error concerns the whole request.
    pub async fn read_many(
        &self,
        version: &VersionName,
        reads: Vec<Read>,
    ) -> Result<Vec<Result<Bytes, ClientError>>, ClientError> {
        self.0
            .read_many(version, reads, FailurePolicy::Continue)
            .await
    }

    /// Like [`Self::read_many`], but fails as soon as one of `reads` does.
    pub async fn read_all(
        &self,
        version: &VersionName,
        reads: Vec<Read>,
    ) -> Result<Vec<Bytes>, ClientError> {
        let results = self.0.read_many(version, reads, FailurePolicy::Abort);
        results.await?.into_iter().collect()
    }

    /// Executes `reads` as one ordered request with a window of `window_bytes`, and yields each
    /// result with its index as soon as it is complete. Must be called within a tokio runtime.
    ///
    /// The stream ends after the last result, or with an outer error. Any unavailable range causes
    /// one within the deadline of [`Self::read_all`].
    pub fn stream_results(
        &self,
        version: VersionName,
        reads: Vec<Read>,
        window_bytes: u64,
    ) -> BoxStream<'static, Result<Vec<IndexedResult>, ClientError>> {
        let (state, (sender, mut receiver)) = (self.0.clone(), tokio::sync::mpsc::channel(1));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            (state.send_results(version, reads, window_bytes, sender)).await
        }));
        let results = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
        let find_error = async |outcome| -> Option<Result<_, _>> {
            Result::err(resume_panic(outcome).await).map(Err)
        };
        let failure = task.into_stream().filter_map(find_error);
        results.map(Ok).chain(failure).boxed()
    }

    /// Writes `query` to `destination` as `cep get` does. The same call resumes after a failure.
    pub async fn download(
        &self,
        query: Query,
        destination: Destination,
    ) -> Result<Summary, ClientError> {
        let request = GetRequest {
            query,
            destination,
            peer: self.0.peer.clone(),
        };
        let mut transfer = Transfer::start_with(
            &self.0.scheduler,
            &self.0.pool,
            request,
            PriorWait::default(),
        );
        if transfer.take_reader().is_some() {
            return Err(Error::invalid("a stream needs a consumer; call `Client::stream`").into());
        }
        transfer_guard::follow_transfer(&mut transfer, &self.0.statistics).await;
        let summary = transfer.shutdown().await;
        ClientError::check_summary(&summary)?;
        Ok(summary)
    }

    /// Returns the scheduler client through which this client looks up names.
    pub fn get_scheduler(&self) -> &SchedulerClient {
        &self.0.scheduler
    }

    /// Returns the totals of all reads, streams and downloads so far.
    pub fn get_statistics(&self) -> ReadStatistics {
        *self.0.statistics.lock()
    }
}
