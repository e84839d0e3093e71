//! A segment that the node serves: its blocks, and the record of its damaged groups.

mod unsaved_hashes;
mod verified_source;

use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use cep_layout::{Hash, RangeSet, SegmentId};
use cep_messages::pull::{Absence, BlockOutcome, BlockRequest};
use cep_proof::{Block, GROUP_LEVEL, Node, Tree, TreeSource};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(super) use self::unsaved_hashes::UnsavedHashes;
use self::verified_source::VerifiedSource;
use super::binding::BoundSegment;
use super::check_lock::CheckLock;
use super::file_cache::FileCache;
use super::file_names::EDGES_EXTENSION;
use super::fragment::Fragment;
use super::groups::get_covering_groups;
use super::known_file::KnownFile;
use super::missing_since::MissingSince;
use super::open_file::{ModalReader, ReadMode, is_disk_error};
use super::source_file::{Fingerprint, SourceFile, SourceReader};
use super::stored_tree::{HashPage, StoredTree};

/// The reads of a segment's checks that have failed, and may succeed later.
#[derive(Default)]
pub(super) struct FailedReads {
    pub(super) groups: RangeSet,
    pub(super) includes_tree: bool,
}

/// Identifies a node's copy of a segment by the segment and the number of its binding. A node has
/// several copies if it has fragments, or the same bytes in several files.
pub(super) type CopyKey = (SegmentId, u64);

/// What the latest checks of a segment have found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Health {
    /// The file's fingerprint before the last check of the whole segment, if it had one.
    pub fingerprint: Option<Fingerprint>,
    /// Whether the last `stat` of the file failed. Nothing is served then, and the other fields
    /// stay valid for the file's return.
    #[serde(skip)]
    pub is_source_missing: bool,
    /// The groups that are not served.
    pub damaged_groups: RangeSet,
    /// The groups of reads that have failed with `EIO`. None is served until it has been read alone.
    #[serde(skip)]
    pub untested_groups: RangeSet,
}

/// A bound segment and its current health.
pub(super) struct HeldSegment {
    pub bound: BoundSegment,
    /// The number of its binding, and that binding's tree file.
    pub binding_number: u64,
    pub trees_path: Arc<Path>,
    /// Set if the edges of a fragment are in the binding's edge file.
    pub edge_source: Option<Box<SourceFile>>,
    pub health: Mutex<Health>,
    /// Set once the published file has been examined.
    pub known_file: Mutex<Option<KnownFile>>,
    /// Whether a reboot would lose its file or its index.
    pub is_volatile: AtomicBool,
    /// Whether the node cannot see what stores its file.
    pub is_unidentified: AtomicBool,
    /// Whether it is a published file on FUSE, which may show another copy under another inode number.
    pub may_be_view: AtomicBool,
    pub missing_since: MissingSince,
    /// Whether the last scrub has found its file changed, and could not sync it.
    pub is_unsynced: AtomicBool,
    /// Whether a path above its missing file has appeared since the last check.
    pub may_have_returned: AtomicBool,
    pub check_lock: CheckLock,
    pub failed_reads: Mutex<FailedReads>,
    /// If set, reads use it in place of the tree file.
    pub unsaved_hashes: Mutex<Option<Arc<UnsavedHashes>>>,
    tree: OnceLock<StoredTree>,
}

impl HeldSegment {
    pub(super) fn new(bound: BoundSegment, binding_number: u64, trees_path: Arc<Path>) -> Self {
        let health = Mutex::new(get_initial_health(&bound));
        let edge_position = bound
            .fragment
            .as_deref()
            .and_then(Fragment::get_edge_file_position);
        let edge_source = edge_position.map(|offset| {
            Box::new(SourceFile {
                path: trees_path.with_extension(EDGES_EXTENSION),
                offset,
                fingerprint: bound.source.fingerprint,
                packed_extent: Some(Arc::new(bound.extent.clone())),
            })
        });
        Self {
            bound,
            binding_number,
            trees_path,
            edge_source,
            health,
            known_file: Mutex::default(),
            is_volatile: AtomicBool::default(),
            is_unidentified: AtomicBool::default(),
            may_be_view: AtomicBool::default(),
            missing_since: MissingSince::default(),
            is_unsynced: AtomicBool::default(),
            may_have_returned: AtomicBool::default(),
            check_lock: CheckLock::default(),
            failed_reads: Mutex::default(),
            unsaved_hashes: Mutex::default(),
            tree: OnceLock::new(),
        }
    }

    pub(super) fn get_key(&self) -> CopyKey {
        (self.bound.id, self.binding_number)
    }

    pub(super) fn is_pinned(&self) -> bool {
        self.bound.source.packed_extent.is_some()
    }

    /// Returns the groups of the segment that are damaged, untested or absent, or all if its file is missing.
    pub(super) fn list_unserved_groups(&self) -> RangeSet {
        let health = self.health.lock();
        if health.is_source_missing {
            return super::groups::list_groups(&self.bound.extent);
        }
        let failed_groups = health.damaged_groups.union(&health.untested_groups);
        failed_groups.union(self.bound.get_absent_groups())
    }

    pub(super) fn is_source_missing(&self) -> bool {
        self.health.lock().is_source_missing
    }

    /// Returns whether the file is present and has no known damage.
    pub(super) fn is_intact(&self) -> bool {
        let health = self.health.lock();
        !health.is_source_missing
            && health.damaged_groups.is_empty()
            && health.untested_groups.is_empty()
    }

    /// Returns the positions of the stored hashes, which are computed on first use.
    pub(super) fn get_tree(&self) -> &StoredTree {
        self.tree.get_or_init(|| self.bound.locate_tree())
    }

    /// Returns the health, if a check has changed it since the binding.
    pub(super) fn get_changed_health(&self) -> Option<Health> {
        Some(self.health.lock().clone()).filter(|health| *health != get_initial_health(&self.bound))
    }

    /// Appends the payload of the leaves of `request` that are in no unserved group. After an `EIO`
    /// for the published bytes, their groups are untested.
    pub(super) fn read_block(
        &self,
        files: &FileCache,
        request: &BlockRequest,
        mode: ReadMode,
        payload: &mut Vec<u8>,
    ) -> io::Result<BlockOutcome> {
        let outcome = self.select_intact_leaves(&request.leaves);
        let served = outcome.get_served(request);
        if served.is_empty() {
            return Ok(outcome);
        }
        let tree = Tree::new(&self.bound.extent);
        let Ok(block) = Block::new(tree, &request.leaves, &request.anchors, served) else {
            return Ok(BlockOutcome::absent(Absence::NotHeld));
        };
        let is_whole = block.offsets().count() == self.bound.extent.byte_count();
        let is_single_use = mode == ReadMode::Batched && is_whole;
        let mode = match mode {
            ReadMode::Batched => ReadMode::Cached,
            mode => mode,
        };
        let data_mode = if is_single_use {
            ReadMode::Batched
        } else {
            mode
        };
        let data_file = files.open(&self.bound.source.path, data_mode)?;
        let tree = self.get_tree();
        let unsaved_hashes = self.unsaved_hashes.lock().clone();
        let trees_file = (!tree.get_levels().is_empty() && unsaved_hashes.is_none())
            .then(|| files.open(&self.trees_path, mode))
            .transpose()?;
        // Hashes are 0.4% of the data, so the kernel's read-ahead suffices for them.
        let trees_mode = match mode {
            ReadMode::Cached => ReadMode::Blocking,
            mode => mode,
        };
        let data_reader = data_file.with_mode(mode);
        // Without the edge file, the groups of the published file are still served.
        let has_edges = |fragment: &Fragment| {
            served
                .iter()
                .any(|run| fragment.copied_groups.overlaps(&get_covering_groups(run)))
        };
        let edge_source = self
            .edge_source
            .as_deref()
            .filter(|_| self.bound.fragment.as_deref().is_some_and(has_edges));
        let edge_file = edge_source
            .map(|source| files.open(&source.path, mode))
            .transpose()?;
        let edge_file = edge_file.as_ref().map(|file| file.with_mode(trees_mode));
        let edges = edge_file.as_ref().zip(edge_source);
        let has_disk_error = Cell::new(false);
        let mut source = SegmentSource {
            has_disk_error: &has_disk_error,
            reader: SourceReader::new(&data_reader, &self.bound.source),
            edge_reader: edges.map(|(file, source)| SourceReader::new(file, source)),
            fragment: self.bound.fragment.as_deref(),
            tree,
            trees_reader: trees_file.as_ref().map(|file| file.with_mode(trees_mode)),
            unsaved_hashes,
            hash_page: HashPage::default(),
        };
        let result =
            if !self.is_pinned() && !data_file.is_original(self.bound.source.fingerprint.inode) {
                if mode == ReadMode::Nonblocking {
                    return Err(io::ErrorKind::WouldBlock.into());
                }
                VerifiedSource::load(source, &self.bound, served)
                    .and_then(|mut verified| block.encode(&mut verified, payload))
            } else {
                block.encode(&mut source, payload)
            };
        // The read that waits for the disk needs the file again.
        if is_single_use
            && result
                .as_ref()
                .is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        {
            files.insert(data_file.clone());
        }
        if has_disk_error.get() {
            files.close(&self.bound.source.path);
            self.add_untested_groups(&served.iter().map(get_covering_groups).collect());
        }
        result.map(|_| outcome)
    }

    /// Stops serving those of `groups` that are in a file, until each has been read alone.
    pub(super) fn add_untested_groups(&self, groups: &RangeSet) {
        let groups = groups.intersect(&self.bound.list_file_groups());
        let mut health = self.health.lock();
        health.untested_groups = health
            .untested_groups
            .union(&groups.subtract(&health.damaged_groups));
    }

    /// Returns which of `leaves` this copy serves. Does no I/O.
    pub(super) fn select_intact_leaves(&self, leaves: &RangeSet) -> BlockOutcome {
        if self.bound.get_absent_groups().is_empty() && self.is_intact() {
            return BlockOutcome::Complete;
        }
        if self.health.lock().is_source_missing {
            // `NotHeld` covers the whole segment, of which the node may have other fragments.
            return BlockOutcome::absent(match self.bound.fragment {
                _ if self.may_have_returned.load(Ordering::Relaxed) => Absence::Untested,
                Some(_) => Absence::NotPublished,
                None => Absence::NotHeld,
            });
        }
        let bounds = leaves.bounds().unwrap_or_default();
        let window = bounds.start >> GROUP_LEVEL..(bounds.end >> GROUP_LEVEL) + 1;
        let find_leaves = |groups: &RangeSet| {
            let runs = groups.iter_within(window.clone());
            let runs = runs.map(|run| run.start << GROUP_LEVEL..run.end << GROUP_LEVEL);
            runs.collect::<RangeSet>().intersect(leaves)
        };
        let health = self.health.lock();
        let (damaged, untested) = (
            find_leaves(&health.damaged_groups),
            find_leaves(&health.untested_groups),
        );
        drop(health);
        let absent = find_leaves(self.bound.get_absent_groups());
        let reason = match (damaged.is_empty(), absent.is_empty()) {
            // The reason stands for all unserved leaves, so it is final only if each one is.
            _ if !untested.is_empty() => Absence::Untested,
            (true, true) => return BlockOutcome::Complete,
            (true, false) => Absence::NotPublished,
            (false, _) => Absence::Damaged,
        };
        let served = leaves.subtract(&damaged.union(&absent).union(&untested));
        BlockOutcome::Partial { served, reason }
    }
}

/// Orders the reasons of several copies for the same leaves. The first stands for all: one that is
/// not final, or else that of a copy that has published the leaves.
pub(super) fn rank_reason(reason: Absence) -> impl Ord {
    (reason.is_final(), reason == Absence::NotPublished)
}

fn get_initial_health(bound: &BoundSegment) -> Health {
    let fingerprint = bound.is_verified.then_some(bound.source.fingerprint);
    Health {
        fingerprint,
        is_source_missing: false,
        damaged_groups: RangeSet::new(),
        untested_groups: RangeSet::new(),
    }
}

/// The open files of a segment, as the proof encoder reads them.
struct SegmentSource<'a> {
    /// Set once `reader` or `edge_reader` has failed with `EIO`.
    has_disk_error: &'a Cell<bool>,
    reader: SourceReader<'a>,
    edge_reader: Option<SourceReader<'a>>,
    fragment: Option<&'a Fragment>,
    tree: &'a StoredTree,
    trees_reader: Option<ModalReader<'a>>,
    unsaved_hashes: Option<Arc<UnsavedHashes>>,
    hash_page: HashPage,
}

impl TreeSource for SegmentSource<'_> {
    type Error = io::Error;

    fn get_stored_hash(&mut self, node: Node) -> io::Result<Option<Hash>> {
        if !self.tree.get_levels().contains(&node.level) {
            return Ok(None);
        }
        if let Some(hashes) = &self.unsaved_hashes {
            return Ok(Some(hashes.get_hash(node)));
        }
        let file = self.trees_reader.as_ref();
        file.map(|file| self.tree.read_hash(file, node, &mut self.hash_page))
            .transpose()
    }

    fn read_bytes(&mut self, offsets: &RangeSet, output: &mut Vec<u8>) -> io::Result<()> {
        let result = match self.fragment {
            Some(fragment) => {
                fragment.read_bytes(&mut self.reader, self.edge_reader.as_mut(), offsets, output)
            }
            None => self.reader.read_bytes(offsets, output),
        };
        result.inspect_err(|error| self.has_disk_error.set(is_disk_error(error)))
    }
}
