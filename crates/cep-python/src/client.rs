//! The binding of [`cep_peer::Client`]. Each call returns an [`Operation`].

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use cep_peer::{
    Config, Destination, PeerOptions, PublicationSource, PublishOptions, Query, SealOptions,
    StreamOptions, Transfer,
};
use futures_util::StreamExt;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;

use crate::buffer::copy_to_python;
use crate::convert::{
    PatternFields, PeerFields, ReadFields, WaitFields, build_peer_settings, build_read,
    build_unnamed_patterns, build_wait_limits, convert_entry, convert_results, convert_seal,
    parse_version,
};
use crate::errors::{convert_error, reject_argument};
use crate::logging::collect_warnings;
use crate::operation::Operation;
use crate::runtime::{ProcessLocal, get_runtime};
use crate::stream::Stream;

/// Connects on first use, and again in a forked process.
#[pyclass(frozen, module = "cep._native")]
pub struct Client {
    config: Config,
    config_path: PathBuf,
    options: PeerOptions,
    client: Mutex<ProcessLocal<cep_peer::Client>>,
}

impl Client {
    fn get_client(&self, py: Python<'_>) -> PyResult<cep_peer::Client> {
        let mut client = self.client.lock().unwrap_or_else(PoisonError::into_inner);
        client.get_or_create(|parent| {
            let _guard = get_runtime(py)?.enter();
            let client =
                cep_peer::Client::with_peer_options(self.reload_addresses(), self.options.clone())
                    .map_err(|error| convert_error(&error))?;
            if let Some(parent) = parent {
                (client.get_scheduler()).inherit_digests(parent.get_scheduler());
            }
            Ok(client)
        })
    }

    /// Returns the configuration with the addresses that its file has now, if that still describes the
    /// same cluster. A forked process lacks those that its parent has learned from the schedulers.
    fn reload_addresses(&self) -> Config {
        let mut config = self.config.clone();
        // A pipe cannot be read twice.
        if self.config_path.is_file()
            && let Ok(current) = Config::load(&self.config_path)
            && current.parse_authority().ok() == config.parse_authority().ok()
        {
            config.schedulers = current.schedulers;
        }
        config
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        config_path: PathBuf,
        settings: PeerFields,
        wait_limits: WaitFields,
    ) -> PyResult<Self> {
        collect_warnings();
        let settings = build_peer_settings(settings);
        let options = PeerOptions {
            wait_limits: build_wait_limits(wait_limits)?,
            ..py.detach(|| settings.resolve()).map_err(reject_argument)?
        };
        Ok(Self {
            config: Config::load(&config_path).map_err(reject_argument)?,
            config_path,
            options,
            client: Mutex::new(ProcessLocal::EMPTY),
        })
    }

    /// Returns the certificate of the cluster's authority, in DER.
    fn get_authority(&self) -> PyResult<Vec<u8>> {
        let certificate = self.config.parse_authority().map_err(reject_argument)?;
        Ok(certificate.to_vec())
    }

    #[expect(
        clippy::too_many_arguments,
        reason = "these are the options of `cep publish`"
    )]
    fn publish(
        &self,
        py: Python<'_>,
        version: &str,
        path: PathBuf,
        node_directory: PathBuf,
        file_name: Option<String>,
        offset: Option<u64>,
        file_size: Option<u64>,
        patterns: Option<Vec<PatternFields>>,
        part: Option<&str>,
        follow_external_links: bool,
        appends: (bool, Option<String>),
        parent: Option<(String, Vec<String>)>,
        skip_unchanged: bool,
        remove_missing: bool,
    ) -> PyResult<Operation> {
        let client = self.get_client(py)?;
        let options = PublishOptions {
            name: parse_version(version)?,
            node_directory,
            source: PublicationSource {
                path,
                file_name,
                offset,
                file_size,
                selection: patterns.map(build_unnamed_patterns).transpose()?,
                part: part.map(str::parse).transpose().map_err(reject_argument)?,
                follow_external_links,
                skip_unchanged,
                remove_missing,
                appends: appends.0.then_some(cep_peer::Appends {
                    dimension: appends.1,
                }),
            },
        };
        let parent = match parent {
            Some((name, removed_paths)) => Some(cep_peer::Parent {
                name: parse_version(&name)?,
                removed_paths,
            }),
            None => None,
        };
        Ok(Operation::new(async move {
            let summary = client.publish_with_parent(options, parent).await?;
            Ok((
                summary.file_count,
                summary.byte_count,
                summary.is_replica,
                0,
            ))
        }))
    }

    fn seal(
        &self,
        py: Python<'_>,
        version: &str,
        expected_file_count: Option<u64>,
        expected_byte_count: Option<u64>,
        is_dry_run: bool,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        let options = SealOptions {
            expected_file_count,
            expected_byte_count,
            is_dry_run,
            ..SealOptions::default()
        };
        Ok(Operation::new(async move {
            client.seal(&version, options).await.map(convert_seal)
        }))
    }

    fn list_versions(&self, py: Python<'_>) -> PyResult<Operation> {
        let client = self.get_client(py)?;
        Ok(Operation::new(async move {
            let versions = client.list_versions().await?.into_iter();
            let fields = versions.map(|version| {
                (
                    version.name.to_string(),
                    version.sealed.map(convert_seal),
                    version.sealed_at,
                )
            });
            Ok(fields.collect::<Vec<_>>())
        }))
    }

    fn resolve_version(&self, py: Python<'_>, version: &str) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(Operation::new(async move {
            Ok(client.resolve_version(&version).await?.to_string())
        }))
    }

    fn list_directory(
        &self,
        py: Python<'_>,
        version: &str,
        path: String,
        is_recursive: bool,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(Operation::new(async move {
            let entries = client.list_directory(&version, &path, is_recursive).await?;
            Ok(entries.into_iter().map(convert_entry).collect::<Vec<_>>())
        }))
    }

    fn stat(
        &self,
        py: Python<'_>,
        version: &str,
        path: String,
        may_use_cache: bool,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(Operation::new(async move {
            let entry = match may_use_cache {
                true => client.stat_cached(&version, &path).await,
                false => client.stat(&version, &path).await,
            };
            entry.map(convert_entry)
        }))
    }

    fn get_digest(&self, py: Python<'_>, version: &str, path: String) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(Operation::new(async move {
            client.get_digest(&version, &path).await
        }))
    }

    /// Looks `path` up, which binds `version` to its digest. The result is whether it was found in time.
    fn find_path(
        &self,
        py: Python<'_>,
        version: &str,
        path: String,
        timeout: Duration,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(Operation::new(async move {
            let result = tokio::time::timeout(timeout, client.stat_cached(&version, &path)).await;
            Ok(matches!(result, Ok(Ok(_))))
        }))
    }

    fn get_bound_digest(&self, py: Python<'_>, version: &str) -> PyResult<Option<[u8; 32]>> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(client.get_scheduler().get_bound_digest(&version))
    }

    /// Returns the digest to which each version is bound. An unused client starts no thread for that.
    fn list_digests(&self, py: Python<'_>) -> PyResult<BTreeMap<String, [u8; 32]>> {
        if (self.client.lock().unwrap_or_else(PoisonError::into_inner)).is_empty() {
            return Ok(BTreeMap::new());
        }
        let digests = self.get_client(py)?.get_scheduler().list_bound_digests();
        Ok(digests
            .into_iter()
            .map(|(name, digest)| (name.to_string(), digest))
            .collect())
    }

    /// Returns `false` if `version` is bound to another digest.
    fn bind_digest(&self, py: Python<'_>, version: &str, digest: [u8; 32]) -> PyResult<bool> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(client.get_scheduler().bind_name(version, digest))
    }

    fn get_content_key(&self, py: Python<'_>, version: &str, path: String) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        Ok(Operation::new(async move {
            client.get_content_key(&version, &path).await
        }))
    }

    /// The result is `None` if the holders fail.
    fn try_read(&self, py: Python<'_>, version: &str, read: ReadFields) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        let read = build_read(read)?;
        Ok(Operation::with_conversion(
            async move { client.try_read(&version, read).await },
            |py, bytes| {
                bytes.map_or_else(|| Ok(py.None()), |bytes| copy_to_python(py, &bytes, false))
            },
        ))
    }

    /// The result has the bytes of `read`, followed by those of `optional` if they have arrived.
    fn read_with_optional(
        &self,
        py: Python<'_>,
        version: &str,
        read: ReadFields,
        optional: ReadFields,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        let (read, optional) = (build_read(read)?, build_read(optional)?);
        Ok(Operation::with_conversion(
            async move { client.read_with_optional(&version, read, optional).await },
            |py, (bytes, optional)| {
                let results = Vec::from_iter([bytes].into_iter().chain(optional).map(Ok));
                convert_results(py, results, false)
            },
        ))
    }

    /// Each block has a warning, all unavailable ranges as a JSON object of patterns, and whether
    /// their loss is confirmed.
    fn monitor_availability(
        &self,
        py: Python<'_>,
        version: &str,
        paths: Vec<String>,
    ) -> PyResult<Stream> {
        let query = Query {
            version: parse_version(version)?,
            paths,
            patterns: Vec::new(),
        };
        let _guard = get_runtime(py)?.enter();
        let reports = self.get_client(py)?.monitor_availability(query);
        Ok(Stream::new(reports.map(Ok), |py, report| {
            let patterns = report.ranges.encode_patterns();
            (report.message, patterns, report.is_confirmed).into_py_any(py)
        }))
    }

    /// The result has the exception of each failed read.
    fn read_many(
        &self,
        py: Python<'_>,
        version: &str,
        reads: Vec<ReadFields>,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        let reads = reads.into_iter().map(build_read).collect::<PyResult<_>>()?;
        Ok(Operation::with_conversion(
            async move { client.read_many(&version, reads).await },
            |py, results| convert_results(py, results, false),
        ))
    }

    /// Raises the exception of the first read that fails.
    fn read_all(
        &self,
        py: Python<'_>,
        version: &str,
        reads: Vec<ReadFields>,
        is_mutable: bool,
    ) -> PyResult<Operation> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        let reads = reads.into_iter().map(build_read).collect::<PyResult<_>>()?;
        Ok(Operation::with_conversion(
            async move { client.read_all(&version, reads).await },
            move |py, results| convert_results(py, results.into_iter().map(Ok), is_mutable),
        ))
    }

    fn download(
        &self,
        py: Python<'_>,
        version: &str,
        paths: Vec<String>,
        patterns: Vec<PatternFields>,
        output: PathBuf,
        overwrite_and_update: (bool, bool),
    ) -> PyResult<Operation> {
        let query = Query {
            version: parse_version(version)?,
            paths,
            patterns: build_unnamed_patterns(patterns)?,
        };
        let client = self.get_client(py)?;
        Ok(prepare_download(
            client,
            query,
            output,
            overwrite_and_update,
            false,
        ))
    }

    /// Downloads the patterns of each named file as one packed output with an index.
    fn download_patterns(
        &self,
        py: Python<'_>,
        version: &str,
        patterns: Vec<(String, Vec<PatternFields>)>,
        output: PathBuf,
        overwrite: bool,
    ) -> PyResult<Operation> {
        let query = build_named_query(version, patterns)?;
        let client = self.get_client(py)?;
        Ok(prepare_download(
            client,
            query,
            output,
            (overwrite, false),
            true,
        ))
    }

    /// Returns whether `output` has an unfinished request of [`Self::download_patterns`] for these arguments.
    fn is_download_unfinished(
        &self,
        py: Python<'_>,
        version: &str,
        patterns: Vec<(String, Vec<PatternFields>)>,
        output: PathBuf,
    ) -> PyResult<Operation> {
        let (client, query) = (self.get_client(py)?, build_named_query(version, patterns)?);
        Ok(Operation::new(async move {
            Ok(Transfer::is_unfinished(client.get_scheduler(), query, output).await?)
        }))
    }

    fn stream(
        &self,
        py: Python<'_>,
        version: &str,
        paths: Vec<String>,
        patterns: Vec<PatternFields>,
        window: Option<&str>,
        skip_bytes: &str,
    ) -> PyResult<Stream> {
        let query = Query {
            version: parse_version(version)?,
            paths,
            patterns: build_unnamed_patterns(patterns)?,
        };
        let parse_size = |text| cep_layout::parse_size(text).map_err(reject_argument);
        let default_bytes = StreamOptions::default().window_bytes;
        let options = StreamOptions {
            window_bytes: window.map_or(Ok(default_bytes), parse_size)?,
            skip_bytes: parse_size(skip_bytes)?,
        };
        let _guard = get_runtime(py)?.enter();
        let blocks = self.get_client(py)?.stream(query, options);
        Ok(Stream::new(blocks, |py, block| {
            copy_to_python(py, &block, false)
        }))
    }

    /// Each block has the indexes of some reads, and their results as in `read_many`.
    fn stream_results(
        &self,
        py: Python<'_>,
        version: &str,
        reads: Vec<ReadFields>,
        window_bytes: u64,
    ) -> PyResult<Stream> {
        let (client, version) = (self.get_client(py)?, parse_version(version)?);
        let reads = reads.into_iter().map(build_read).collect::<PyResult<_>>()?;
        let _guard = get_runtime(py)?.enter();
        let blocks = client.stream_results(version, reads, window_bytes);
        Ok(Stream::new(blocks, |py, block| {
            let (indexes, results): (Vec<_>, Vec<_>) = block.into_iter().unzip();
            (indexes, convert_results(py, results, false)?).into_py_any(py)
        }))
    }

    /// Returns the fields of [`cep_peer::ReadStatistics`] in their order.
    fn get_statistics(&self, py: Python<'_>) -> PyResult<[u64; 6]> {
        let statistics = self.get_client(py)?.get_statistics();
        Ok([
            statistics.direct_pull_count,
            statistics.direct_wire_bytes,
            statistics.busy_pull_count,
            statistics.scheduled_request_count,
            statistics.scheduled_bytes,
            statistics.relayed_bytes,
        ])
    }
}

fn build_named_query(
    version: &str,
    patterns: Vec<(String, Vec<PatternFields>)>,
) -> PyResult<Query> {
    let mut query = Query {
        version: parse_version(version)?,
        paths: Vec::new(),
        patterns: Vec::new(),
    };
    for (path, fields) in patterns {
        for mut pattern in build_unnamed_patterns(fields)? {
            pattern.file = Some(path.clone());
            query.patterns.push(pattern);
        }
    }
    Ok(query)
}

fn prepare_download(
    client: cep_peer::Client,
    query: Query,
    path: PathBuf,
    (overwrite, update): (bool, bool),
    has_index: bool,
) -> Operation {
    let destination = Destination::Path {
        path,
        overwrite,
        update,
        allow_partial: false,
        has_index,
    };
    Operation::new(async move {
        let summary = client.download(query, destination).await?;
        Ok((
            summary.requested_bytes,
            summary.received_bytes,
            summary.resumed_bytes,
            summary.version.map(|version| version.to_string()),
        ))
    })
}
