//! Deletes files and directories, and refuses those whose deletion would take more than was asked.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::error::StoreError;
use crate::files::ignore_not_found;
use crate::filesystem::MountTable;
use crate::io_error::IoContext;

/// Removes the file or directory tree at `path` if it exists. Fails if a tree has a mount point.
pub(super) fn remove_path(path: &Path) -> Result<(), StoreError> {
    match ignore_not_found(fs::symlink_metadata(path)).context("stat", path)? {
        None => Ok(()),
        Some(metadata) if metadata.is_dir() => {
            check_no_mount_point(path)?;
            Ok(fs::remove_dir_all(path).context("remove", path)?)
        }
        Some(_) => Ok(fs::remove_file(path).context("remove", path)?),
    }
}

/// Fails if `output` is a directory that no request may move away and delete.
pub(super) fn check_deletable(output: &Path, state_directory: &Path) -> Result<(), StoreError> {
    if !output.is_dir() {
        return Ok(());
    }
    let directory = output.canonicalize().context("resolve", output)?;
    let is_inside = |path: &Path| {
        path.canonicalize()
            .is_ok_and(|it| it.starts_with(&directory))
    };
    let reason = if is_inside(Path::new(".")) {
        "it contains the working directory, which its replacement would delete; change to another one"
    } else if output.ancestors().skip(1).any(is_inside) {
        "its path leads through the directory that is to be replaced; use a direct path"
    } else {
        check_no_mount_point(output)?;
        if !is_in_lower_layer(output, state_directory)? {
            return Ok(());
        }
        "it is in a lower layer of an overlay, which cannot rename it; copy it with `cp -a`, delete it, \
         and give the copy its name"
    };
    let path = output.to_owned();
    Err(StoreError::InvalidOutput { path, reason })
}

/// Without `redirect_dir`, an overlay refuses to rename such a directory before it examines the target. A
/// rename onto the state directory, which has the lock, reveals that and changes nothing.
fn is_in_lower_layer(output: &Path, state_directory: &Path) -> Result<bool, StoreError> {
    if rustix::fs::statfs(output).context("stat", output)?.f_type != libc::OVERLAYFS_SUPER_MAGIC {
        return Ok(false);
    }
    match fs::rename(output, state_directory) {
        Err(error) => Ok(error.kind() == ErrorKind::CrossesDevices),
        // The user has deleted the state meanwhile.
        Ok(()) => Ok(fs::rename(state_directory, output)
            .map(|()| false)
            .context("restore", output)?),
    }
}

pub(super) fn check_no_mount_point(path: &Path) -> Result<(), StoreError> {
    let directory = path.canonicalize().context("resolve", path)?;
    let table = MountTable::read();
    let mount_point = match table.is_empty() {
        true => search_mount_point(directory)?,
        false => (table.find_mount_point_within(&directory)).map(Path::to_owned),
    };
    mount_point.map_or(Ok(()), |mount_point| {
        let path = path.to_owned();
        Err(StoreError::MountPoint { path, mount_point })
    })
}

/// Returns a directory in the tree at the canonical `root` that is a mount point. It needs no `/proc`.
fn search_mount_point(root: PathBuf) -> Result<Option<PathBuf>, StoreError> {
    let mut directories = Vec::from_iter(root.is_dir().then_some(root));
    while let Some(directory) = directories.pop() {
        // No rename of `.` succeeds, but Linux first compares the mounts of both paths. A device
        // number would miss a bind mount.
        let source = directory.parent().unwrap_or(&directory).join(".");
        let result = fs::rename(source, directory.join("."));
        if result.is_err_and(|error| error.kind() == ErrorKind::CrossesDevices) {
            return Ok(Some(directory));
        }
        let entries = ignore_not_found(fs::read_dir(&directory)).context("list", &directory)?;
        for entry in entries.into_iter().flatten() {
            let entry = entry.context("list", &directory)?;
            let file_type = ignore_not_found(entry.file_type()).context("list", &directory)?;
            if file_type.is_some_and(|it| it.is_dir()) {
                directories.push(entry.path());
            }
        }
    }
    Ok(None)
}
