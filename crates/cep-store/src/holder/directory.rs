//! A node's data directory: its lock, its identity, and the names of its files.
//!
//! | Path | Writer | Content |
//! |---|---|---|
//! | `lock`, `lock.owner-MOUNT` | node | the [`DirectoryLock`] |
//! | `incoming.lock` | node | shared by publishers, and exclusive while `incoming` is cleaned |
//! | `authority` | node | the certificate of the cluster's authority |
//! | `identity` | node | the node ID and the last port |
//! | `identity.secret/value{,.mirror}` | node | the proof that a connection comes from this directory |
//! | `incoming/ID.{parts,hashes}` | publisher | a publication that awaits adoption |
//! | `incoming/ID.marker` | publisher | the state of a publication that is not confirmed |
//! | `versions/VERSION/N.{parts,hashes}` | node | a publication of an open version |
//! | `versions/VERSION/chain` | node | the chain of a version with a parent, for use until it is bound |
//! | `versions/VERSION/N.{segments,trees}` | node | a binding to a sealed version |
//! | `versions/VERSION/N.{data,mirror}` | node | the bytes of pinned copies, and their index again |
//! | `versions/replica-ID*` | node | a verified replica whose publisher has not confirmed it |
//! | `pinning.{data,trees}` | node | pinned copies that are being downloaded |
//! | `versions/VERSION/health` | node | the results of checks of changed files |
//! | `versions/VERSION/missing` | node | the segments whose files are inaccessible |

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cep_layout::{NodeId, VersionId};
use cep_messages::publication::PublicationId;
use serde::{Deserialize, Serialize};
use walkdir::{DirEntry, WalkDir};

use super::error::HolderError;
use super::file_names::{
    COPY_PREFIX, DATA_EXTENSION, PRESERVE_EXTENSION, TREES_EXTENSION, parse_marker_path,
};
use super::index_file::{list_numbered, read_optional_index, write_index};
use crate::directory_lock::{DirectoryLock, is_local_filesystem};
use crate::file_lock::{LockMode, lock_file, try_lock_file};
use crate::files::{create_directories, restrict_to_owner, run_in_parallel};
use crate::filesystem::{Durability, DurabilityCache};
use crate::io_error::IoContext;
use crate::ownership::{find_foreign_file, is_empty_file, starts_with_record};

/// The name is unusual, since a directory of an earlier release may have a user's file with any other.
pub(super) const SECRET_DIRECTORY: &str = "identity.secret";

/// The entries that a node writes to, except those of its [`DirectoryLock`] and its cache.
const RESERVED_NAMES: [&str; 14] = [
    "authority",
    "cluster-epoch",
    "cluster-epoch.mirror",
    "grants",
    "grants.mirror",
    "identity",
    "incoming",
    "incoming.lock",
    "orphaned",
    "pinning.data",
    "pinning.trees",
    "revocations",
    SECRET_DIRECTORY,
    "versions",
];

/// What a node keeps across restarts, so that the catalog and cached addresses stay valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub node: NodeId,
    pub port: u16,
}

/// The paths in a node's data directory.
#[derive(Clone, Debug)]
pub struct NodeDirectory {
    root: PathBuf,
}

impl NodeDirectory {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Returns the stored identity, unless the directory is new or the file is damaged.
    pub fn read_identity(&self) -> Result<Option<NodeIdentity>, HolderError> {
        read_optional_index(&self.root.join("identity"))
    }

    /// Durably stores `identity`.
    pub fn write_identity(&self, identity: NodeIdentity) -> Result<(), HolderError> {
        write_index(&self.root.join("identity"), &identity)
    }

    /// Ties the directory to the cluster with the certificate `authority`, or fails if it belongs
    /// to another. Version IDs are valid only within one cluster.
    pub fn bind_to_cluster(&self, authority: &[u8]) -> Result<(), HolderError> {
        let path = self.root.join("authority");
        match read_optional_index::<Vec<u8>>(&path)? {
            None => write_index(&path, &authority),
            Some(stored) if stored == authority => Ok(()),
            Some(_) => Err(HolderError::Invalid(format!(
                "data directory {:?} belongs to a cluster with another certificate authority; use \
                 that cluster's configuration, or an empty directory",
                self.root
            ))),
        }
    }

    /// Returns whether `path` is the root, or a directory that the node has created in it.
    pub(super) fn is_own_directory(&self, path: &Path) -> bool {
        let names = [
            "cache",
            "incoming",
            "orphaned",
            SECRET_DIRECTORY,
            "versions",
        ];
        path == self.root
            || names
                .iter()
                .any(|name| path.starts_with(self.root.join(name)))
    }

    /// Returns whether a node process has locked the directory.
    pub fn is_node_running(&self) -> bool {
        DirectoryLock::is_locked(&self.root)
    }

    /// Creates the directory if necessary, and locks it for as long as the result exists.
    pub(super) fn lock(&self) -> Result<DirectoryLock, HolderError> {
        self.check_reserved_names()?;
        for directory in [self.get_incoming_directory(), self.get_versions_directory()] {
            create_directories(&directory).context("create", &directory)?;
        }
        // They have the bytes of datasets, which may be restricted.
        for name in ["orphaned", "versions"] {
            restrict_to_owner(&self.root.join(name));
        }
        let path = self.get_incoming_lock_path();
        File::create(&path).context("create", &path)?;
        Ok(DirectoryLock::acquire(&self.root)?)
    }

    /// Refuses a directory that no node has used, if it has content under a name that a node needs.
    fn check_reserved_names(&self) -> Result<(), HolderError> {
        if is_empty_file(&self.get_incoming_lock_path()) || self.has_version_index() {
            return Ok(());
        }
        match find_foreign_file(&self.root, &RESERVED_NAMES).context("list", &self.root)? {
            None => Ok(()),
            Some(path) => Err(HolderError::Invalid(format!(
                "{:?} is not the data directory of a node, and has {path:?}, which a node would \
                 change; use an empty directory",
                self.root
            ))),
        }
    }

    /// Returns whether a node has stored a version here, even if the other files are lost.
    fn has_version_index(&self) -> bool {
        let walk = |name| WalkDir::new(self.root.join(name)).min_depth(2).max_depth(2);
        let mut entries = ["versions", "orphaned"]
            .into_iter()
            .flat_map(walk)
            .flatten();
        entries.any(|entry| is_version_file(entry.path()) && starts_with_record(entry.path()))
    }

    /// Returns the durability of the locked directory. `versions` may be a mount or a link.
    pub(super) fn examine_storage(&self) -> Result<Durability, HolderError> {
        let (path, versions) = (self.get_incoming_lock_path(), self.root.join("versions"));
        let mut cache = DurabilityCache::default();
        let durability = cache.examine_file(&path).context("access", &path)?;
        let get_device = |path: &Path| path.metadata().map(|it| it.dev()).context("access", path);
        if get_device(&versions)? == get_device(&self.root)? {
            return Ok(durability);
        }
        let result = cache.examine_file(&versions);
        Ok(durability.min(result.context("access", &versions)?))
    }

    /// Protects the files in `incoming` for as long as the result is open.
    pub(super) fn lock_incoming(&self) -> Result<File, HolderError> {
        let path = self.get_incoming_lock_path();
        let file = File::open(&path).context("open", &path)?;
        lock_file(&file, LockMode::Shared).context("lock", &path)?;
        Ok(file)
    }

    /// Removes the files that killed publishers have left, except their markers, unless
    /// a publisher is running.
    pub(super) fn clean_incoming(&self) -> std::io::Result<()> {
        let lock = File::create(self.get_incoming_lock_path())?;
        if try_lock_file(&lock, LockMode::Exclusive)? {
            let mut entries = fs::read_dir(self.get_incoming_directory())?;
            entries.try_for_each(|entry| {
                let path = entry?.path();
                if !is_publication_file(&path) {
                    return Ok(());
                }
                if parse_marker_path(&path).is_none() {
                    fs::remove_file(path)?;
                }
                Ok::<_, std::io::Error>(())
            })?;
        }
        Ok(())
    }

    /// Syncs the node's files. A crash may have come between the rename of an index and its fsync,
    /// or the directory may be a copy that is still only in the page cache.
    pub(super) fn sync_files(&self) -> Result<(), HolderError> {
        let mut paths = Vec::new();
        for name in RESERVED_NAMES {
            let entries = WalkDir::new(self.root.join(name)).into_iter().flatten();
            let entries = entries.filter(|entry| {
                entry.file_type().is_dir()
                    || entry.file_type().is_file()
                        && (entry.depth() == 0
                            || name == SECRET_DIRECTORY
                            || is_version_file(entry.path()))
            });
            paths.extend(entries.map(DirEntry::into_path));
        }
        paths.extend([self.root.clone(), self.root.join("..")]);
        run_in_parallel(&paths, |path| {
            let result = File::open(path).and_then(|file| file.sync_all());
            // The node still serves the rest of its data, and a check of this file fails.
            if let Err(error) = ignore_unsupported(result, path) {
                tracing::warn!("{error}");
            }
            Ok(())
        })
    }

    pub(super) fn get_incoming_path(&self, publication: PublicationId) -> PathBuf {
        self.get_incoming_directory()
            .join(format!("{publication}.parts"))
    }

    pub(super) fn get_pinning_path(&self, extension: &str) -> PathBuf {
        self.root.join("pinning").with_extension(extension)
    }

    /// Frees the space of an unfinished download. The next one truncates what remains.
    pub(super) fn remove_pinning_files(&self) {
        for extension in [DATA_EXTENSION, TREES_EXTENSION] {
            let _ = fs::remove_file(self.get_pinning_path(extension));
        }
    }

    pub(super) fn get_versions_directory(&self) -> PathBuf {
        self.root.join("versions")
    }

    pub(super) fn get_version_directory(&self, version: VersionId) -> PathBuf {
        self.get_versions_directory().join(version.to_string())
    }

    pub(super) fn list_versions(&self) -> Result<Vec<VersionId>, HolderError> {
        let entries = list_numbered(&self.get_versions_directory(), "")?;
        Ok(entries.into_iter().map(|(id, _)| VersionId(id)).collect())
    }

    fn get_incoming_lock_path(&self) -> PathBuf {
        self.root.join("incoming.lock")
    }

    pub(super) fn get_incoming_directory(&self) -> PathBuf {
        self.root.join("incoming")
    }
}

/// Returns whether a publisher creates files with the name of `path` in `incoming`.
fn is_publication_file(path: &Path) -> bool {
    let (id, extension) = split_file_name(path);
    id.len() == 16
        && u64::from_str_radix(id, 16).is_ok()
        && (matches!(
            extension,
            "parts" | "hashes" | "marker" | PRESERVE_EXTENSION
        ) || extension.starts_with("unsynced-"))
}

/// Returns whether a node creates files with the name of `path` in the directory of a version.
pub(super) fn is_version_file(path: &Path) -> bool {
    match split_file_name(path) {
        ("chain" | "health" | "missing" | "reservation", "") => true,
        (
            number,
            "parts" | "hashes" | "segments" | "trees" | "backup" | "edges" | "data" | "mirror"
            | "repair" | "parts-mirror",
        ) => number.parse::<u64>().is_ok(),
        (number, extension) if extension.starts_with(COPY_PREFIX) => number.parse::<u64>().is_ok(),
        _ => false,
    }
}

/// Splits the file name of `path`, without the suffix of an unfinished replacement, at its first dot.
fn split_file_name(path: &Path) -> (&str, &str) {
    let name = path
        .file_name()
        .and_then(|name| name.to_str())
        .unwrap_or_default();
    let name = name.strip_suffix(".tmp").unwrap_or(name);
    name.split_once('.').unwrap_or((name, ""))
}

/// Some file systems have no fsync, and an unlistable directory cannot be synced. A server may refuse
/// to sync a read-only mount, whereas a local file system does that only after it has dropped writes.
pub(super) fn ignore_unsupported(result: io::Result<()>, path: &Path) -> Result<(), HolderError> {
    let is_remote = |file: File| {
        let status = rustix::fs::fstatfs(&file);
        !is_local_filesystem(&file)
            && status.is_ok_and(|status| status.f_type != libc::OVERLAYFS_SUPER_MAGIC)
    };
    match result.as_ref().map_err(io::Error::kind) {
        Err(ErrorKind::InvalidInput | ErrorKind::PermissionDenied) => Ok(()),
        Err(ErrorKind::ReadOnlyFilesystem) if File::open(path).is_ok_and(is_remote) => Ok(()),
        _ => Ok(result.context("sync", path)?),
    }
}
