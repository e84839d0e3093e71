//! Replaces the earlier output in one step, and recovers from a crash around that step.
//!
//! The payload is first renamed to `exchange-INODE`, so that the earlier output never has the name
//! `payload`. After a crash, that entry is the future output if it still has that inode. Where no
//! exchange is possible, the earlier output is renamed to `output.previous`. The marker `exchanged`
//! appears before either entry is removed, and outlasts the state of the earlier output.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::files::write_file;
use crate::io_error::IoContext;
use crate::worker::error::StoreError;
use crate::worker::payload::Payload;
use crate::worker::state::{OutputLock, StatePaths, StoredRequest, get_metadata, remove_path};

const EXCHANGE_PREFIX: &str = "exchange-";
const BACKUP_NAME: &str = "output.previous";

impl OutputLock {
    /// Durably makes the checked payload the output, and deletes what is unmodified of the earlier one.
    /// Calls `check_output` between both, and returns its result.
    pub(in crate::worker) fn exchange_output(
        &self,
        check_output: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let paths = &self.paths;
        paths.check_output_deletable()?;
        let payload = fs::metadata(&paths.payload).context("stat", &paths.payload)?;
        let mut path = (paths.directory).join(format!("{EXCHANGE_PREFIX}{}", payload.ino()));
        // An index changes only without an output.
        let may_exchange = paths.get_output_metadata()?.is_some() && !self.has_output_index()?;
        if !may_exchange || !self.try_exchange(&path)? {
            path = paths.directory.join(BACKUP_NAME);
            self.rename_to_output(&paths.payload, None, Some(&path))?;
        }
        let result = check_output();
        paths.complete_exchange(Some(&path)).and(result)
    }

    /// Moves the output to `path`. Returns false if the file system cannot exchange two entries, as NFS
    /// and Lustre cannot.
    fn try_exchange(&self, path: &Path) -> Result<bool, StoreError> {
        let paths = &self.paths;
        self.check_token()?;
        paths.cancellation.check_active()?;
        paths.remove_output_owner()?;
        rename(&paths.payload, path)?;
        paths.sync_directory()?;
        if let Err(error) = renameat_with(CWD, path, CWD, &paths.output, RenameFlags::EXCHANGE) {
            rename(path, &paths.payload)?;
            return match error {
                Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP => Ok(false),
                _ => Ok(Err(error).context("replace", &paths.output)?),
            };
        }
        self.sync_directories()?;
        self.check_token()?;
        paths.mark_output_owner(self.get_open_request())?;
        Ok(true)
    }
}

impl StatePaths {
    /// The marker exists while the payload may have hard links to the output.
    fn get_link_marker_path(&self) -> PathBuf {
        self.directory.join("update")
    }

    /// The marker shows that the output is that of the stored request, whatever the user has edited.
    fn get_exchange_marker_path(&self) -> PathBuf {
        self.directory.join("exchanged")
    }

    pub(super) fn mark_links(&self) -> Result<(), StoreError> {
        self.create_marker(&self.get_link_marker_path())
    }

    fn create_marker(&self, path: &Path) -> Result<(), StoreError> {
        write_file(path, &[]).context("write", path)?;
        self.sync_directory()
    }

    /// Durably removes the replaced output at `replaced_path`, its state, and the markers of the update.
    fn complete_exchange(&self, replaced_path: Option<&Path>) -> Result<(), StoreError> {
        let marker_path = self.get_exchange_marker_path();
        // A full disk must not prevent the removal. Without the marker, the output's content decides.
        let _ = self.create_marker(&marker_path);
        replaced_path.map_or(Ok(()), |path| self.remove_replaced_output(path))?;
        self.remove_previous_state()?;
        remove_path(&marker_path)?;
        remove_path(&self.get_link_marker_path())?;
        self.sync_directory()
    }

    /// Removes the hard links of an unfinished update of `stored`, for a run that may write to any file.
    pub(in crate::worker) fn remove_links(
        &self,
        stored: Option<&StoredRequest>,
    ) -> Result<(), StoreError> {
        let marker_path = self.get_link_marker_path();
        if get_metadata(&marker_path)?.is_none() {
            return Ok(());
        }
        if get_metadata(&self.payload)?.is_some_and(|payload| payload.is_dir()) {
            let open = |stored| Payload::open_for_reading(&self.payload, stored);
            match stored.map(open).transpose()? {
                Some(Payload::Tree(tree)) => tree.remove_links()?,
                _ => remove_path(&self.payload)?,
            }
        }
        remove_path(&marker_path)
    }

    /// Reverts the renames of an update that has not replaced the output, or removes what it has replaced.
    pub(super) fn recover_exchange(&self) -> Result<(), StoreError> {
        if get_metadata(&self.get_link_marker_path())?.is_none() {
            return Ok(());
        }
        let has_payload = get_metadata(&self.payload)?.is_some();
        let (mut replaced_path, mut is_exchanged) = (None, false);
        for entry in self.directory.read_dir().context("list", &self.directory)? {
            let entry = entry.context("list", &self.directory)?;
            let (path, name) = (entry.path(), entry.file_name());
            let name = name.to_string_lossy();
            is_exchanged |= path == self.get_exchange_marker_path();
            if name == BACKUP_NAME {
                match has_payload && get_metadata(&self.output)?.is_none() {
                    true => rename(&path, &self.output)?,
                    false => replaced_path = Some(path),
                }
            } else if let Some(Ok(inode)) =
                name.strip_prefix(EXCHANGE_PREFIX).map(str::parse::<u64>)
            {
                match get_metadata(&path)?.is_some_and(|metadata| metadata.ino() == inode) {
                    true if !has_payload => rename(&path, &self.payload)?,
                    _ => replaced_path = Some(path),
                }
            }
        }
        match replaced_path {
            Some(path) if has_payload => self.remove_replaced_output(&path),
            path if path.is_some() || is_exchanged => self.complete_exchange(path.as_deref()),
            _ => Ok(()),
        }
    }
}

fn rename(source: &Path, target: &Path) -> Result<(), StoreError> {
    Ok(fs::rename(source, target).context("rename", source)?)
}
