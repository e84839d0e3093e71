//! The changes that publication, seal and removal make to a holder's files, one at a time.

mod index_check;
mod merge;
mod policy;
mod preserved_copies;
mod release;
mod reload;
mod removal;
mod replicas;
mod surplus;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

use cep_layout::{Extent, Hash, RangeSet, VersionId, VersionInfo};
use cep_messages::publication::{
    ChainEnd, LayoutHash, PartIndex, PartPage, PublicationId, PublicationState,
};
use cep_messages::repair::PinnedBinding;
use cep_messages::replication::RunId;
use rayon::prelude::*;

use super::binding::{Assignments, Binding, SealedRecords, check_binding_space};
use super::error::HolderError;
use super::file_sync::sync_changed_file;
use super::index_file::{read_index, write_index};
use super::layer_table::CHAIN_FILE_NAME;
use super::part_tree::PartTree;
use super::parts::{
    HASHES_EXTENSION, PartEntry, PartTable, Publication, adopt_publication, discard_publications,
    has_publications, list_publications, remove_publications,
};
use super::pinned::StagedCopies;
use super::preserved::read_preserved_indexes;
use super::progress::record_progress;
use super::recent_change::has_reliable_timestamps;
use super::scrub::page_cache::evict_pages;
use super::store::HolderStore;
use super::version::HeldVersion;
use super::{marker, replica, run_on_all_cores};
use crate::files::create_directories;
use crate::io_error::IoContext;

/// A page of parts ends with the part that exceeds this size.
const PART_PAGE_BYTES: usize = 2 << 20;

pub(super) struct PreparedDeletion {
    version: VersionId,
    segments: RangeSet,
    run: RunId,
}

/// The sealed version of each directory in `orphaned` that has been read, if it has one.
pub(super) type Orphans = BTreeMap<PathBuf, Option<VersionInfo>>;

/// The bindings of one version that each run has checked. An index can describe the segments of
/// hundreds of tasks, so only the first of them reads all of it.
pub(super) type CheckedBindings = BTreeMap<RunId, BTreeSet<u64>>;

/// The only writer of a store's publications and bindings.
pub struct HolderWriter {
    store: Arc<HolderStore>,
    checked_bindings: BTreeMap<VersionId, CheckedBindings>,
    orphans: Orphans,
    prepared_deletion: Option<PreparedDeletion>,
    /// The parts of the versions that are being sealed. A [`PartIndex`] refers to this table.
    tables: BTreeMap<VersionId, PartTable>,
    /// The versions with publications of an earlier process. A power loss since then may have kept a
    /// write to a published file, and lost the change of its timestamps.
    inherited_versions: BTreeSet<VersionId>,
}

impl HolderWriter {
    pub fn new(store: Arc<HolderStore>) -> Self {
        let inherited_versions = store.unbound_versions.lock().clone();
        Self {
            store,
            checked_bindings: BTreeMap::new(),
            orphans: Orphans::new(),
            prepared_deletion: None,
            tables: BTreeMap::new(),
            inherited_versions,
        }
    }

    /// Returns the versions of which the node has files, each with its sealed identity if known: all
    /// of them, or those among `selected`.
    pub fn list_versions(
        &self,
        selected: Option<BTreeSet<VersionId>>,
    ) -> Result<Vec<(VersionId, Option<VersionInfo>)>, HolderError> {
        let mut ids = match selected {
            Some(_) => Vec::new(),
            None => self.store.directory.list_versions()?,
        };
        for id in selected.into_iter().flatten() {
            record_progress();
            let path = self.get_version_directory(id);
            ids.extend(fs::exists(&path).context("access", &path)?.then_some(id));
        }
        let describe = |id| (id, self.store.get_version_info(id));
        Ok(ids.into_iter().map(describe).collect())
    }

    /// Durably adds a staged publication to the open `version`.
    pub fn adopt_publication(
        &mut self,
        version: VersionId,
        publication: PublicationId,
    ) -> Result<(), HolderError> {
        self.tables.remove(&version);
        let directory = &self.store.directory;
        let incoming_path = directory.get_incoming_path(publication);
        adopt_publication(&incoming_path, &directory.get_version_directory(version))?;
        self.store.unbound_versions.lock().insert(version);
        Ok(())
    }

    /// Durably records that the open `version`, which has a publication, will continue a chain at or
    /// after `end`. Until the node has bound it, such segments are not ready instead of not held.
    pub fn record_chain(&mut self, version: VersionId, end: ChainEnd) -> Result<(), HolderError> {
        if self.store.open_children.lock().get(&version).is_none() {
            write_index(
                &self.get_version_directory(version).join(CHAIN_FILE_NAME),
                &end,
            )?;
            self.store.open_children.lock().insert(version, end);
        }
        Ok(())
    }

    /// Durably discards the publications of the open `version` that have failed or are not in
    /// `recorded`. Returns the states of the others, and of all unconfirmed ones.
    pub fn retain_publications(
        &mut self,
        version: VersionId,
        recorded: &[PublicationId],
    ) -> Result<BTreeMap<PublicationId, PublicationState>, HolderError> {
        let recorded: BTreeSet<_> = recorded.iter().copied().collect();
        let mut states = self.store.markers.wait_for_outcomes(&recorded)?;
        self.discard_publications(version, |id| {
            !recorded.contains(id) || states.get(id).is_some_and(|state| state.has_failed())
        })?;
        for (id, _) in &self.get_table(version)?.publications {
            states.entry(*id).or_insert(PublicationState::Confirmed);
        }
        Ok(states)
    }

    /// Changes the `states` of the confirmed publications that have no current part.
    pub fn mark_replaced_publications(
        &mut self,
        version: VersionId,
        states: &mut BTreeMap<PublicationId, PublicationState>,
    ) -> Result<(), HolderError> {
        let table = self.get_table(version)?;
        let paths = BTreeSet::from_iter(
            table
                .entries
                .iter()
                .map(|entry| entry.hashes_path.as_os_str()),
        );
        let current = (table.publications.iter())
            .filter(|(_, path)| paths.contains(path.with_extension(HASHES_EXTENSION).as_os_str()));
        let current = BTreeSet::from_iter(current.map(|(id, _)| id));
        for (id, state) in states {
            if *state == PublicationState::Confirmed && !current.contains(id) {
                *state = match table.last_publications.contains(id) {
                    true => PublicationState::Replaced,
                    false => PublicationState::Superseded,
                };
            }
        }
        Ok(())
    }

    pub fn hash_staged_layout(
        &self,
        publication: PublicationId,
    ) -> Result<LayoutHash, HolderError> {
        let (mut hasher, mut bytes) = (blake3::Hasher::new(), [0; 8]);
        let staged: Publication = read_index(&self.store.directory.get_incoming_path(publication))?;
        hasher.update(&cep_messages::encode(&staged.description));
        for part in staged.parts.into_iter().map(|part| part.summary) {
            hasher.update(&cep_messages::encode(&(
                part.name,
                part.file_length,
                part.extent,
            )));
        }
        hasher.finalize_xof().fill(&mut bytes);
        Ok(LayoutHash(u64::from_le_bytes(bytes)))
    }

    /// Returns the publications whose markers record a failure.
    pub fn list_failed_publications(&self) -> Result<BTreeSet<PublicationId>, HolderError> {
        let mut states = self.store.markers.list_unconfirmed()?;
        states.retain(|_, state| state.has_failed());
        Ok(states.into_keys().collect())
    }

    /// Removes the markers of the `failed` publications. Their parts go first, because a
    /// publication without a marker counts as confirmed. An undecided one may have been sealed, so it
    /// stays for as long as it has parts.
    pub fn forget_publications(
        &mut self,
        failed: &BTreeSet<PublicationId>,
    ) -> Result<(), HolderError> {
        if failed.is_empty() {
            return Ok(());
        }
        let mut states = self.store.markers.list_unconfirmed()?;
        states.retain(|id, _| failed.contains(id));
        states
            .keys()
            .try_for_each(|&id| self.remove_pending_replica(id))?;
        for version in self.store.directory.list_versions()? {
            self.discard_publications(version, |id| {
                states
                    .get(id)
                    .is_some_and(|&state| state != PublicationState::Undecided)
            })?;
            for (id, _) in &self.get_table(version)?.publications {
                states.remove(id);
            }
            self.tables.remove(&version);
        }
        states
            .into_keys()
            .try_for_each(|id| marker::remove_marker(&self.store.directory, id))
    }

    fn discard_publications(
        &mut self,
        version: VersionId,
        is_discarded: impl Fn(&PublicationId) -> bool,
    ) -> Result<(), HolderError> {
        record_progress();
        let publications = self.get_table(version)?.publications.iter();
        let discarded = publications.filter(|(id, _)| is_discarded(id));
        let paths: Vec<_> = discarded.map(|(_, path)| path.clone()).collect();
        if paths.is_empty() {
            return Ok(());
        }
        self.tables.remove(&version);
        discard_publications(&paths)?;
        let remaining = list_publications(&self.get_version_directory(version))?;
        self.remove_unused_copies(version, &remaining)
    }

    /// Lists the current parts from `start` on. Fails if the node lacks the space to bind them.
    pub fn list_parts(
        &mut self,
        version: VersionId,
        start: PartIndex,
    ) -> Result<UncheckedParts, HolderError> {
        let directory = self.store.directory.get_version_directory(version);
        let is_inherited = self.inherited_versions.contains(&version);
        let table = self.get_table(version)?;
        let remaining = table.entries.get(start as usize..).unwrap_or_default();
        let mut page_bytes = 0;
        let entries = remaining.iter().take_while(|entry| {
            let has_capacity = page_bytes < PART_PAGE_BYTES;
            page_bytes += cep_messages::encode(&entry.part.summary).len();
            has_capacity
        });
        let entries = &remaining[..entries.count()];
        if start == 0 {
            check_binding_space(table, &directory)?;
        }
        Ok(UncheckedParts {
            entries: entries.to_vec(),
            is_last: entries.len() == remaining.len(),
            is_inherited,
        })
    }

    /// Returns the root of each segment, computed from the part that covers it.
    pub fn compute_roots(
        &mut self,
        version: VersionId,
        segments: &[(PartIndex, Extent)],
    ) -> Result<Vec<Hash>, HolderError> {
        let table = self.get_table(version)?;
        let compute = |queries: &[(PartIndex, Extent)]| {
            let index = queries[0].0;
            let is_covered = |entry: &&PartEntry| {
                let extent = &entry.part.summary.extent;
                queries
                    .iter()
                    .all(|(_, segment)| !segment.is_empty() && extent.covers(segment))
            };
            let entry = table
                .entries
                .get(index as usize)
                .filter(is_covered)
                .ok_or_else(|| {
                    HolderError::Invalid(format!("part {index} has changed during the seal"))
                })?;
            let tree = PartTree::load(entry)?;
            queries
                .par_iter()
                .map(|(_, segment)| tree.compute_root(segment))
                .collect()
        };
        let batches = segments.par_chunk_by(|left, right| left.0 == right.0);
        let roots: Result<Vec<Vec<Hash>>, _> = run_on_all_cores(|| batches.map(compute).collect());
        Ok(roots?.concat())
    }

    /// Returns whether `version` has publications that [`Self::bind_parts`] has yet to convert.
    pub fn has_unbound_parts(&self, version: VersionId) -> Result<bool, HolderError> {
        has_publications(&self.store.directory.get_version_directory(version))
    }

    /// Starts to serve the segments in `records`, which the seal has placed on this node.
    pub fn bind_parts(&mut self, records: &SealedRecords) -> Result<(), HolderError> {
        let version = records.version.id;
        let result = self.add_part_bindings(records);
        // After a failure, receivers must not wait for the segments, although the node tries again.
        self.store.unbound_versions.lock().remove(&version);
        self.store.open_children.lock().remove(&version);
        self.confirm_layer(records.version);
        self.remove_unused_copies(version, &result?)?;
        remove_publications(&self.store.directory.get_version_directory(version))
    }

    /// Returns the numbers of the publications without a readable index. Their copies may be the only ones.
    fn add_part_bindings(&mut self, records: &SealedRecords) -> Result<BTreeSet<u64>, HolderError> {
        let version = records.version.id;
        self.get_table(version)?;
        let mut table = self.tables.remove(&version).unwrap_or_default();
        table.has_unconfirmed_parts =
            self.store
                .markers
                .list_unconfirmed()
                .map_or(true, |states| {
                    table
                        .publications
                        .iter()
                        .any(|(id, _)| states.contains_key(id))
                });
        for assignments in run_on_all_cores(|| Ok(records.assign_segments(&table)))? {
            self.add_binding(&assignments, records)?;
        }
        Ok(table.unreadable_numbers)
    }

    /// Discards the failed publications of `version`, and returns the file names of the others.
    pub fn list_unbound_files(&mut self, version: VersionId) -> Result<Vec<String>, HolderError> {
        let states = self.store.markers.list_unconfirmed()?;
        self.discard_publications(version, |id| {
            states
                .get(id)
                .is_some_and(|&state| state != PublicationState::Undecided)
        })?;
        Ok(self.get_table(version)?.list_file_names())
    }

    /// Like [`Self::bind_parts`], for a node on which the catalog places nothing, as after the loss of
    /// its identity. Serves those segments in `records` whose sealed roots its parts yield.
    pub fn bind_matching_parts(&mut self, records: &SealedRecords) -> Result<(), HolderError> {
        let table = self.get_table(records.version.id)?;
        let segments = run_on_all_cores(|| Ok(records.select_matching_segments(table)))?;
        self.bind_parts(&SealedRecords {
            segments: &segments,
            ..*records
        })
    }

    /// Returns the names of the files of a staged publication.
    pub fn list_staged_files(
        &self,
        publication: PublicationId,
    ) -> Result<Vec<String>, HolderError> {
        Ok(self.load_staged(publication)?.list_file_names())
    }

    /// Fails unless each file of a staged publication is in `records`, with its length, and is unchanged.
    pub fn check_staged_files(
        &self,
        publication: PublicationId,
        records: &SealedRecords,
    ) -> Result<(), HolderError> {
        if read_preserved_indexes(&self.store.directory.get_incoming_path(publication))?.is_some() {
            return Err(HolderError::Invalid(format!(
                "version {} is sealed, and --appendable adds no replica; use `cep replicate`",
                records.version.name
            )));
        }
        let table = self.load_staged(publication)?;
        replica::check_files(&table, records)?;
        run_on_all_cores(|| {
            table
                .entries
                .par_iter()
                .try_for_each(|entry| check_part(entry, |_| true))
        })
    }

    /// Durably binds `staged` to `info`, and starts to serve it. Returns the binding if repair may
    /// delete it.
    pub fn add_pinned_copies(
        &mut self,
        info: &VersionInfo,
        mut staged: StagedCopies,
    ) -> Result<Option<PinnedBinding>, HolderError> {
        if staged.is_empty() {
            return Ok(None);
        }
        let segments = staged.list_segments();
        self.cancel_deletion(info.id, &segments);
        let mut version = self.prepare_version(info)?;
        staged.is_repair =
            staged.is_repair && !self.restores_protected_copy(&version, &segments)?;
        let (number, trees_path) = version.allocate_binding()?;
        let create_binding = |segments| Binding {
            version: info.clone(),
            segments,
        };
        staged
            .move_files(&trees_path)
            .and_then(|segments| version.commit_binding(number, create_binding(segments)))
            .inspect_err(|_| version.remove_binding_files(number))?;
        self.store.set_version(info.id, Some(version));
        Ok((staged.is_repair).then_some(PinnedBinding { number, segments }))
    }

    /// Stops serving `version`.
    fn close_version(&mut self, version: VersionId) {
        self.cancel_deletion(version, &(0..u64::MAX).into());
        self.checked_bindings.remove(&version);
        self.tables.remove(&version);
        self.store.set_version(version, None);
        self.store.unbound_versions.lock().remove(&version);
        self.store.open_children.lock().remove(&version);
    }

    /// Creates the directory of `info`, and returns a copy of its segments for a new binding.
    fn prepare_version(&self, info: &VersionInfo) -> Result<HeldVersion, HolderError> {
        let directory = self.store.directory.get_version_directory(info.id);
        create_directories(&directory).context("create", &directory)?;
        Ok(match self.store.get_version(info.id) {
            Some(version) if version.info != *info => {
                return Err(HolderError::Invalid(format!(
                    "{directory:?} belongs to {}, not to {}",
                    version.info.name, info.name
                )));
            }
            Some(version) => HeldVersion::clone(&version),
            None => HeldVersion::new(info.clone(), directory),
        })
    }

    fn load_staged(&self, publication: PublicationId) -> Result<PartTable, HolderError> {
        PartTable::load_publication(&self.store.directory.get_incoming_path(publication))
    }

    fn get_table(&mut self, version: VersionId) -> Result<&PartTable, HolderError> {
        if !self.tables.contains_key(&version) {
            let directory = self.store.directory.get_version_directory(version);
            self.tables
                .insert(version, PartTable::load_version(&directory)?);
        }
        Ok(&self.tables[&version])
    }

    fn add_binding(
        &self,
        assignments: &Assignments,
        records: &SealedRecords,
    ) -> Result<(), HolderError> {
        let id = records.version.id;
        let mut version = self.prepare_version(records.version)?;
        let (number, trees_path) = version.allocate_binding()?;
        let binding = run_on_all_cores(|| records.write_trees(assignments, &trees_path))
            .inspect_err(|_| {
                // A process that has taken the directory over may have used this number.
                if self.store.check_directory().is_ok() {
                    let _ = fs::remove_file(&trees_path);
                }
            })?;
        self.store.check_directory()?;
        version.commit_binding(number, binding)?;
        self.store.set_version(id, Some(version));
        Ok(())
    }
}

/// A page of parts. Their check may read all their bytes, so it does not occupy the writer.
pub struct UncheckedParts {
    entries: Vec<PartEntry>,
    is_last: bool,
    is_inherited: bool,
}

impl UncheckedParts {
    /// Returns the page, unless the bytes of a part have changed.
    pub fn check_files(self) -> Result<PartPage, HolderError> {
        let trusts_fingerprint = |file: &File| !self.is_inherited && has_reliable_timestamps(file);
        let check = |entry| check_part(entry, trusts_fingerprint);
        run_on_all_cores(|| self.entries.par_iter().try_for_each(check))?;
        let entries = (0..).zip(&self.entries);
        let preserved = entries.filter(|(_, entry)| entry.is_preserved());
        let preserved_parts = preserved.map(|(index, _)| index..index + 1).collect();
        let parts = self.entries.into_iter().map(|entry| entry.part.summary);
        Ok(PartPage {
            preserved_parts,
            parts: parts.collect(),
            is_last: self.is_last,
        })
    }
}

/// Fails if the bytes of a part differ from its publication. They are read unless the file has its
/// earlier fingerprint, and `trusts_fingerprint` accepts that as proof.
fn check_part(
    entry: &PartEntry,
    trusts_fingerprint: impl Fn(&File) -> bool,
) -> Result<(), HolderError> {
    record_progress();
    let source = &entry.part.source;
    let file = File::open(&source.path).context("open", &source.path)?;
    let metadata = file.metadata().context("access", &source.path)?;
    if source.fingerprint == (&metadata).into() && trusts_fingerprint(&file) {
        return Ok(());
    }
    let (published_length, length) = (source.fingerprint.length, metadata.len());
    // The version's file would lack the new bytes, without a gap that shows it.
    if length > published_length
        && source.offset + published_length == entry.part.summary.file_length
    {
        let path = source.path.clone();
        return Err(HolderError::Extended {
            path,
            published_length,
            length,
        });
    }
    if sync_changed_file(source)? {
        // After a failed sync, the pages stay cached and every later sync succeeds.
        let positions = source.get_positions(entry.part.summary.extent.bounds());
        evict_pages(&source.path, vec![positions]);
    }
    PartTree::load(entry)?.verify_bytes(&file)
}
