//! Turns `NAME@latest` into one version for the whole life of a request.

use std::path::{Path, PathBuf};

use cep_layout::{Hash, VersionName};
use cep_session::{Error, SchedulerClient, catalog};
use cep_store::worker::read_unfinished_request;

use super::{AliasKey, Destination, Query};

impl Query {
    /// Replaces `NAME@latest` by the name of a version, and does nothing for any other name.
    ///
    /// If the same query has an unfinished request at `output`, that keeps its version. Otherwise
    /// the leader resolves the alias. Pass the result to
    /// [`Transfer::start_checked`](super::Transfer::start_checked), which stores it for a rerun.
    /// If the version then is not found, as after a removal or a restore, resolve the alias again without `output`.
    pub async fn resolve_latest(
        &mut self,
        client: &SchedulerClient,
        titles: &[String],
        output: Option<PathBuf>,
    ) -> Result<Option<AliasKey>, Error> {
        if !self.version.is_latest() {
            return Ok(None);
        }
        let find_unfinished = {
            let (query, client, titles) = (self.clone(), client.clone(), titles.to_vec());
            move || query.find_unfinished_version(&client, &titles, &output?)
        };
        // The output's disk may be blocked.
        let unfinished = cep_transport::run_on_thread("cep-state", find_unfinished).await;
        let version = match unfinished.map_err(Error::other)? {
            Some(version) => version,
            None => catalog::resolve_latest(client, &self.version).await?,
        };
        let key = self.compute_alias_key(client, titles, &version);
        self.version = version;
        Ok(Some(AliasKey(key)))
    }

    /// Returns the version of this query's unfinished request at `output`. Blocks on disk I/O.
    pub fn find_unfinished_version(
        &self,
        client: &SchedulerClient,
        titles: &[String],
        output: &Path,
    ) -> Option<VersionName> {
        let stored = read_unfinished_request(output)?;
        let version = &stored.layout.version().name;
        (stored.key == self.compute_alias_key(client, titles, version)).then(|| version.clone())
    }

    /// The key includes `version`, so that no rerun takes an output of another version for its own.
    pub(super) fn compute_alias_key(
        &self,
        client: &SchedulerClient,
        titles: &[String],
        version: &VersionName,
    ) -> Hash {
        let key = self.compute_key(client, titles);
        if *version == self.version {
            return key;
        }
        blake3::keyed_hash(&key, version.as_str().as_bytes()).into()
    }
}

impl Destination {
    /// Fails if this continues the stream of an earlier request, which `version` cannot identify.
    pub fn check_alias(&self, version: &VersionName) -> Result<(), Error> {
        match self {
            Self::Stream(options) if options.skip_bytes > 0 && version.is_latest() => {
                Err(Error::invalid(format_args!(
                    "cannot skip bytes of {version}, which may have changed since they were read; \
                     name the version that the first stream has reported"
                )))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn get_path(&self) -> Option<&PathBuf> {
        match self {
            Self::Path { path, .. } => Some(path),
            Self::Memory | Self::Stream(_) => None,
        }
    }
}
