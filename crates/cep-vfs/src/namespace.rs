//! The lookup of versions and paths.

use std::sync::Arc;

use cep_layout::{VersionInfo, VersionName};
use cep_messages::catalog::PathEntry;
use cep_messages::log::UnixSeconds;
use cep_peer::{Client, ClientError};
use cep_session::{ErrorKind, catalog};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::fetch::Fetcher;
use crate::page_cache::PageCache;
use crate::{Error, OpenFile, Version};

/// The least memory of a [`Namespace`]. Less would evict read-ahead before it is read.
pub const MIN_MEMORY_BYTES: u64 = 128 << 20;
/// The limit of the names that one process sees in its life. An index fits 20 bits of an inode number.
const MAX_VERSION_COUNT: usize = (1 << 20) - 1;

/// The file tree of one cluster. Its methods must be called within a tokio runtime.
pub struct Namespace {
    pub(crate) client: Client,
    pub(crate) pages: PageCache,
    versions: Mutex<FxHashMap<VersionName, Arc<Version>>>,
    pub(crate) fetcher: Arc<Fetcher>,
}

impl Namespace {
    /// Waits until a leader has accepted the credential of `client`. File data uses at most
    /// `memory_bytes`, which must be at least [`MIN_MEMORY_BYTES`].
    pub async fn connect(client: Client, memory_bytes: u64) -> Result<Self, cep_session::Error> {
        if memory_bytes < MIN_MEMORY_BYTES {
            return Err(cep_session::Error::invalid(format_args!(
                "the memory of {memory_bytes} bytes is below the minimum of {MIN_MEMORY_BYTES}"
            )));
        }
        client.get_scheduler().get_local_ip().await?;
        Ok(Self {
            fetcher: Arc::new(Fetcher::new(client.clone(), memory_bytes)),
            client,
            pages: PageCache::default(),
            versions: Mutex::default(),
        })
    }

    /// Returns the sealed versions that the credential may read, in the order of their names.
    pub async fn list_versions(&self) -> Result<Vec<Arc<Version>>, Error> {
        let summaries = (self.client.list_versions().await)
            .inspect_err(|error| tracing::warn!("cannot list the versions: {error}"))?;
        let sealed = summaries
            .into_iter()
            .filter_map(|summary| Some((summary.sealed?, summary.modified_at)));
        let scheduler = self.client.get_scheduler();
        let readable = sealed.filter(|(info, _)| scheduler.check_access(&info.name).is_ok());
        readable
            .map(|(info, modified_at)| self.register_version(info, modified_at))
            .collect()
    }

    /// Returns whether a leader has answered this process recently.
    pub fn has_leader(&self) -> bool {
        self.client.get_scheduler().has_leader()
    }

    /// Returns the version `name` if this process has seen it, even if it may no longer be read.
    pub fn get_known_version(&self, name: &str) -> Option<Arc<Version>> {
        let name: VersionName = name.parse().ok()?;
        self.versions.lock().get(&name).cloned()
    }

    /// Returns the sealed version `name`. A version that once existed is never [`Error::Absent`].
    pub async fn find_version(&self, name: &str) -> Result<Arc<Version>, Error> {
        if let Some(version) = self.get_known_version(name) {
            version.check().await?;
            return Ok(version);
        }
        let name: VersionName = name.parse().map_err(Error::absent)?;
        let scheduler = self.client.get_scheduler();
        let lookup = async {
            catalog::resolve(
                scheduler,
                &catalog::resolve_latest(scheduler, &name).await?,
                &[],
            )
            .await
        };
        match lookup.await {
            Ok(resolution) if resolution.version.name == name => {
                self.register_version(resolution.version, resolution.modified_at)
            }
            Ok(resolution) => {
                let message = format!(
                    "{name} is an alias, which can change between two reads; use {}",
                    resolution.version.name
                );
                tracing::warn!("{message}");
                Err(Error::Alias(message.into()))
            }
            Err(error) if error.kind() == ErrorKind::NotFound && !error.is_version_removed => {
                Err(Error::absent(error))
            }
            Err(error) => {
                tracing::warn!("cannot look up {name}: {error}");
                Err(error.into())
            }
        }
    }

    fn register_version(
        &self,
        info: VersionInfo,
        modified_at: Option<UnixSeconds>,
    ) -> Result<Arc<Version>, Error> {
        let mut versions = self.versions.lock();
        if let Some(version) = versions.get(&info.name) {
            return Ok(version.clone());
        }
        if versions.len() == MAX_VERSION_COUNT {
            return Err(Error::failed(format_args!(
                "this process has seen {MAX_VERSION_COUNT} versions, which is its limit; restart it"
            )));
        }
        let scheduler = self.client.get_scheduler().clone();
        let version = Arc::new(Version::new(
            versions.len() as u32,
            info,
            modified_at,
            scheduler,
        ));
        versions.insert(version.name().clone(), version.clone());
        Ok(version)
    }

    /// Returns the file or directory whose name is exactly `path`. The root is the empty path.
    pub async fn find_entry(&self, version: &Arc<Version>, path: &str) -> Result<PathEntry, Error> {
        version.check().await?;
        if path.is_empty() {
            return Ok(version.get_root());
        }
        let name = version.name();
        match self.client.stat_cached(name, path).await {
            Ok(entry) if entry.path == path => Ok(entry),
            Ok(_) | Err(ClientError::PathNotFound { .. }) => Err(Error::absent(format_args!(
                "version {name} has no file or directory {path:?}"
            ))),
            Err(error) => {
                tracing::warn!("cannot look up {path:?} in {name}: {error}");
                Err(version.classify_error(error).await)
            }
        }
    }

    /// Opens `entry`, which [`Self::find_entry`] or a listing of `version` has returned.
    pub fn open_file(
        self: &Arc<Self>,
        version: &Arc<Version>,
        entry: &PathEntry,
    ) -> Result<OpenFile, Error> {
        let length = entry.length.ok_or_else(|| {
            let (path, name) = (&entry.path, version.name());
            Error::absent(format_args!("{path:?} of version {name} is a directory"))
        })?;
        self.read_following_files(version, entry);
        Ok(OpenFile::new(self.fetcher.open(version, entry, length)))
    }
}
