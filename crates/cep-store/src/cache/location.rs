//! Where a node keeps its cache, and which caches are those of its former IDs.
//!
//! Each ID has its own directory. In a root that other nodes may share, that directory has an empty
//! *owner file*, whose name is a hash of the host name and the path of the data directory. Both
//! outlast the loss of the node's identity and of the directory's content.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use cep_layout::NodeId;

use crate::files::restrict_to_owner;
use crate::ownership::is_empty_file;

const OWNER_PREFIX: &str = "owner-";

/// The directory of one node's cache.
pub struct CacheLocation {
    pub(super) directory: PathBuf,
    default_root: PathBuf,
    owner_name: String,
}

impl CacheLocation {
    /// `root` has the directories of the IDs. Its default is `cache` in `data_directory`.
    pub fn new(data_directory: &Path, root: Option<&Path>, node: NodeId) -> Self {
        let data_directory = resolve_path(data_directory);
        let default_root = data_directory.join("cache");
        let system = rustix::system::uname();
        let owner = (
            system.nodename().to_bytes(),
            data_directory.as_os_str().as_bytes(),
        );
        let hash = blake3::hash(&cep_messages::encode(&owner)).to_hex();
        Self {
            directory: root.unwrap_or(&default_root).join(node.to_string()),
            default_root,
            owner_name: format!("{OWNER_PREFIX}{}", &hash[..32]),
        }
    }

    /// Creates the directory, and gives it the node's owner file in place of any other.
    pub(super) fn create_directory(&self) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        restrict_to_owner(&self.directory);
        let owner_path =
            (!self.is_private(&self.directory)).then(|| self.directory.join(&self.owner_name));
        for path in list_owner_files(&self.directory) {
            if Some(&path) != owner_path.as_ref() {
                fs::remove_file(path)?;
            }
        }
        match owner_path {
            Some(path) if !path.exists() => File::create_new(path).map(drop),
            _ => Ok(()),
        }
    }

    /// Returns the node's other cache directories, beside the current one or in the default root.
    pub(super) fn list_former_directories(&self) -> Vec<PathBuf> {
        let roots = self
            .directory
            .parent()
            .into_iter()
            .chain([&*self.default_root]);
        let entries = roots.flat_map(fs::read_dir).flatten().flatten();
        let current = resolve_path(&self.directory);
        let is_former = |path: &PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_own = || match &list_owner_files(path)[..] {
                [] => self.is_private(path),
                paths => paths.contains(&path.join(&self.owner_name)),
            };
            name.len() == 16
                && u64::from_str_radix(&name, 16).is_ok()
                && resolve_path(path) != current
                && is_own()
        };
        entries
            .map(|entry| entry.path())
            .filter(is_former)
            .collect()
    }

    /// Returns whether `directory` is inside the data directory, also after following links.
    fn is_private(&self, directory: &Path) -> bool {
        resolve_path(directory).parent() == Some(&self.default_root)
    }
}

pub(super) fn list_owner_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| {
        entry
            .file_name()
            .as_bytes()
            .starts_with(OWNER_PREFIX.as_bytes())
    });
    let paths = entries.map(|entry| entry.path());
    paths.filter(|path| is_empty_file(path)).collect()
}

fn resolve_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.to_owned())
}
