//! The selection of a request, and its resolution against a version.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use cep_layout::{
    Extent, FileId, Hash, NamedPattern, Pattern, RequestLayout, Selection, SelectionItem,
    VersionName,
};
use cep_messages::catalog::{PathEntry, RecordPage};
use cep_session::{Error, SchedulerClient, catalog};
use cep_store::worker::{OutputForm, read_request};
use itertools::Itertools;
use serde::Serialize;

use super::Holders;

/// Identifies the stored request of a query that the user has spelled with `NAME@latest`.
#[derive(Clone, Copy, Debug)]
pub struct AliasKey(pub(super) Hash);

/// Bytes of one version.
#[derive(Clone, Debug, Serialize)]
pub struct Query {
    pub version: VersionName,
    /// Files and directories. It may be empty for the whole version.
    pub paths: Vec<String>,
    /// Ranges. One without a file name applies to each file of `paths`. Without any, the query
    /// selects whole files.
    pub patterns: Vec<NamedPattern>,
}

/// A query with everything that is needed to pull it.
#[derive(Clone)]
pub struct ResolvedQuery {
    pub layout: Arc<RequestLayout>,
    pub holders: Holders,
    pub form: OutputForm,
}

impl ResolvedQuery {
    /// Checks `selection` against its `records`.
    pub fn new(
        selection: Arc<Selection>,
        records: RecordPage,
        form: OutputForm,
    ) -> Result<Self, Error> {
        let layout =
            RequestLayout::new(records.version, selection, records.files, records.segments);
        Ok(Self {
            layout: Arc::new(layout.map_err(Error::invalid)?),
            holders: Holders(records.holders),
            form,
        })
    }
}

impl Query {
    /// Looks up the query's files and segments. Fails with [`cep_session::ErrorKind::NotFound`] if the
    /// version is unknown or not sealed.
    pub async fn resolve(&self, client: &SchedulerClient) -> Result<ResolvedQuery, Error> {
        let mut patterns = self.group_patterns();
        let shared_patterns = patterns.remove(&None);
        let mut paths = self.list_paths(shared_patterns.is_some() || patterns.is_empty())?;
        let path_count = paths.len();
        paths.extend(patterns.keys().flatten().map(|&file| file.to_owned()));
        let has_shared_patterns = shared_patterns.is_some();
        let mut extents = vec![shared_patterns.map(build_extent).transpose()?; path_count];
        for patterns in patterns.into_values() {
            extents.push(Some(build_extent(patterns)?));
        }
        let common_extent = (extents.iter().all_equal_value().ok())
            .map(|extent| extent.as_ref().unwrap_or(Extent::everything()));
        let resolution =
            catalog::resolve_extent(client, &self.version, &paths, common_extent).await?;
        let entries = paths
            .iter()
            .zip(resolution.entries)
            .map(|(path, entry)| entry.ok_or_else(|| Error::from_absent_path(&self.version, path)));
        let entries = entries.collect::<Result<Vec<PathEntry>, Error>>()?;

        let file_count = resolution.version.file_count;
        if has_shared_patterns && self.paths.is_empty() && file_count != 1 {
            return Err(Error::invalid(format_args!(
                "version {} has {file_count} files, so a range needs a file name",
                self.version
            )));
        }
        let items = entries
            .iter()
            .zip(extents)
            .map(|(entry, extent)| SelectionItem::new(entry.files.clone(), extent));
        let selection = Arc::new(Selection::new(items).map_err(Error::invalid)?);
        let records = match resolution.records {
            Some(records) => records,
            None => {
                catalog::fetch_records(client, resolution.version.get_catalog_id(), &selection)
                    .await?
            }
        };
        ResolvedQuery::new(
            selection,
            records,
            self.get_output_form(&entries[..path_count], file_count),
        )
    }

    /// Returns whether an earlier run of this query and `titles`, in the cluster of `client`, has stored the state
    /// of `output`. `alias_key` is the result of [`Self::resolve_latest`]. Blocks on disk I/O.
    pub fn has_state(
        &self,
        client: &SchedulerClient,
        (titles, alias_key): (&[String], Option<AliasKey>),
        output: &Path,
    ) -> bool {
        read_request(output).is_some_and(|stored| match alias_key {
            // That key precedes the expansion of globs, so it does not show that the paths are names.
            Some(key) => {
                stored.key == key.0 && self.paths.iter().all(|path| has_path(&stored.layout, path))
            }
            None => stored.key == self.compute_key(client, titles),
        })
    }

    /// Like [`Self::has_state`], but only if a leader has acknowledged a run.
    pub fn has_acknowledged_state(
        &self,
        client: &SchedulerClient,
        titles: &[String],
        output: &Path,
    ) -> bool {
        read_request(output).is_some_and(|stored| {
            let is_same = match self.version.is_latest() {
                true => self
                    .find_unfinished_version(client, titles, output)
                    .is_some(),
                false => stored.key == self.compute_key(client, titles),
            };
            is_same
                && stored.owner == client.endpoint().identity().name
                && Holders::load(output, stored.id).is_some()
        })
    }

    /// Returns the key of its stored request. Only within one cluster does a version's name determine
    /// its bytes.
    pub(super) fn compute_key(&self, client: &SchedulerClient, titles: &[String]) -> Hash {
        let authority = client.endpoint().get_authority();
        let mut bytes = cep_messages::encode(&(authority, self));
        bytes.extend(titles.iter().flat_map(cep_messages::encode));
        *blake3::hash(&bytes).as_bytes()
    }

    /// Returns the patterns by their file name.
    fn group_patterns(&self) -> BTreeMap<Option<&str>, Vec<Pattern>> {
        let mut patterns: BTreeMap<Option<&str>, Vec<Pattern>> = BTreeMap::new();
        for named in &self.patterns {
            patterns
                .entry(named.file.as_deref())
                .or_default()
                .push(named.pattern.clone());
        }
        patterns
    }

    /// Returns the paths whose files are selected whole, or by the patterns without a file name.
    fn list_paths(&self, uses_paths: bool) -> Result<Vec<String>, Error> {
        match (uses_paths, self.paths.first()) {
            (true, None) => Ok(vec![String::new()]),
            (false, Some(path)) => Err(Error::invalid(format_args!(
                "file {path:?} has no range: every range names its own file"
            ))),
            _ => Ok(self.paths.clone()),
        }
    }

    fn get_output_form(&self, entries: &[PathEntry], file_count: FileId) -> OutputForm {
        match entries {
            _ if !self.patterns.is_empty() || (self.paths.is_empty() && file_count == 1) => {
                OutputForm::Packed
            }
            [entry] if entry.length.is_some() => OutputForm::Packed,
            [entry] if !entry.path.is_empty() => OutputForm::Tree {
                strip_prefix: format!("{}/", entry.path),
            },
            _ => OutputForm::Tree {
                strip_prefix: String::new(),
            },
        }
    }
}

/// Returns whether `layout` has the file `path`, or one in that directory.
fn has_path(layout: &RequestLayout, path: &str) -> bool {
    let find_next = |start: &str| {
        let files = layout.files();
        let index = files.partition_point(|file| file.name.as_str() < start);
        files.get(index).map_or("", |file| &file.name)
    };
    let prefix = format!("{}/", path.trim_end_matches('/'));
    path.is_empty() || find_next(path) == path || find_next(&prefix).starts_with(&prefix)
}

fn build_extent(patterns: Vec<Pattern>) -> Result<Extent, Error> {
    Extent::from_patterns(patterns).map_err(Error::invalid)
}
