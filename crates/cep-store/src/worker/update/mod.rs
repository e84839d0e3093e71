//! Brings the output of an earlier request of the same dataset to the present one.
//!
//! An update is an ordinary request whose payload starts with what the earlier output provides:
//!
//! | Content | Source |
//! |---|---|
//! | A file with the same name and segment roots | A hard link. The store never writes to it |
//! | A segment with the same root, in any file | A copy |
//! | Any other segment of a file with the same name | A copy of the subtrees that a [`comparison`] finds equal |
//!
//! The earlier output is only read, and its state stays as `request.previous` and `journal.previous`
//! until the [`exchange`]. Each of its bytes is hashed just before that: the linked files by the final
//! check of the payload, and the others against their own journal. The [`replaced_output`] is checked again
//! as it is deleted. See `journal/updating-outputs.md`.

mod comparison;
mod earlier_output;
mod exchange;
mod replaced_output;
mod reuse;

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::sync::OnceLock;

use cep_layout::{FileId, SegmentRecord};
use parking_lot::Mutex;

use self::earlier_output::is_same_dataset;
use super::error::StoreError;
use super::final_check::AcceptedEvidence;
use super::fingerprint::Fingerprint;
use super::payload::Payload;
use super::reuse_queue::ReuseQueue;
use super::state::{
    OutputLock, StatePaths, StoredRequest, evict_state_file, get_metadata, is_request_on_disk,
    remove_path,
};
use super::{EarlierOutput, Update, WorkerStore};
use crate::holder::progress::run_steps_in_parallel;
use crate::io_error::IoContext;

/// The result of [`WorkerStore::open_update`].
pub(super) enum Opening {
    Update(Box<WorkerStore>),
    /// No earlier output needs an update, so the rules of any request apply.
    Ordinary(Box<(OutputLock, StoredRequest)>),
}

impl WorkerStore {
    /// Opens the store of `request` as an update, if `lock` asks for that and has an earlier output.
    pub(super) fn open_update(
        mut lock: OutputLock,
        mut request: StoredRequest,
    ) -> Result<Opening, StoreError> {
        let paths = lock.paths.clone();
        paths.recover_exchange()?;
        let earlier = match lock.is_update {
            true => EarlierOutput::open(&lock, &request)?,
            false => None,
        };
        let stored = lock.stored_request.as_ref();
        let is_resumed = stored.is_some_and(|stored| stored.is_equivalent(&request));
        let Some(earlier) = earlier else {
            // The first download of a mirror was interrupted, and is now to fetch another version.
            if lock.is_update
                && !is_resumed
                && stored.is_some_and(|stored| is_same_dataset(stored, &request))
                && get_metadata(&paths.output)?.is_none()
                && !lock.inherit_payload(&request)?
            {
                lock.discard_stored_request()?;
            }
            paths.remove_links(lock.stored_request.as_ref())?;
            return Ok(Opening::Ordinary(Box::new((lock, request))));
        };
        paths.cancellation.check_active()?;
        if earlier.is_stored_request {
            paths.remove_previous_state()?;
        }
        if earlier.is_stored_request || !is_resumed && !lock.inherit_payload(&request)? {
            lock.discard_stored_request()?;
        }
        lock.renumber_segments(&request)?;
        let stored = lock.stored_request.as_ref();
        let registered = stored.filter(|stored| stored.is_same_registration(&request));
        request.id = registered.map_or(request.id, |stored| stored.id);
        let is_saved = registered.is_some_and(|stored| stored.key == request.key);
        let has_earlier_writer = lock.remove_earlier_token()?;
        lock.write_token()?;
        if get_metadata(&paths.payload)?.is_none() {
            remove_path(&paths.journal)?;
        }
        evict_state_file(&paths, &paths.journal)?;
        if has_earlier_writer {
            lock.replace_journal();
        }
        // Its fsync also makes the renames of the earlier state durable, before the new one is written.
        paths.mark_links()?;
        paths.mark_digest(&request.layout.version().digest)?;
        if !is_saved || !is_request_on_disk(&paths)? {
            request.save(&paths.request)?;
        }
        lock.check_token()?;
        let mut store = Self::open_payload(&lock, &request, None)?.attach(lock, request);
        copy_permissions(&paths)?;
        let linked_files = store.link_files(&earlier)?;
        let queue = ReuseQueue::plan(&store, &earlier, &linked_files)?;
        store.update = Some(Box::new(Update {
            earlier,
            linked_files,
            modified_file: OnceLock::new(),
            queue: Mutex::new(queue),
        }));
        Ok(Opening::Update(Box::new(store)))
    }

    /// Links the unchanged files into the payload, as far as the file system allows.
    fn link_files(&self, earlier: &EarlierOutput) -> Result<HashSet<FileId>, StoreError> {
        let (Payload::Tree(target), Payload::Tree(source)) =
            (&self.payload, &earlier.store.payload)
        else {
            return Ok(HashSet::new());
        };
        let linked_files = Mutex::new(HashSet::new());
        run_steps_in_parallel(self.layout.files(), |file| {
            self.check_active()?;
            // An earlier run may have linked a file that the output no longer has.
            let earlier_file = earlier_output::find_file(&earlier.store.layout, &file.name);
            let is_unchanged = earlier_file.is_some_and(|earlier_file| {
                let earlier_segments = earlier.store.get_file_segments(earlier_file.id);
                let segments = self.get_file_segments(file.id).iter().map(get_content);
                segments.eq(earlier_segments.iter().map(get_content))
            });
            if is_unchanged && file.length > 0 && target.link_file(file, source)? {
                linked_files.lock().insert(file.id);
            }
            Ok::<_, StoreError>(())
        })?;
        Ok(linked_files.into_inner())
    }

    /// Returns whether `file` shares its inode with the earlier output, which no write may change.
    pub(super) fn is_linked(&self, file: FileId) -> bool {
        (self.update.as_ref()).is_some_and(|update| update.linked_files.contains(&file))
    }

    /// If `file` is linked, records that it has a wrong byte and returns true. The update then fails.
    pub(super) fn report_modified_link(&self, file: FileId) -> bool {
        let update = self.update.as_ref().filter(|_| self.is_linked(file));
        update.is_some_and(|update| {
            update.modified_file.get_or_init(|| file);
            true
        })
    }

    /// Returns a value that changes with a write to a linked file, unless one has a defect.
    pub(super) fn read_link_fingerprint(&self) -> Result<Option<Fingerprint>, StoreError> {
        match (&self.update, &self.payload) {
            (Some(_), Payload::Tree(tree)) => {
                tree.combine_file_fingerprints(|file| self.is_linked(file.id))
            }
            _ => Ok(Some(Fingerprint::default())),
        }
    }

    /// Fails if a linked file, which the user can reach at any time, is wrong after the exchange.
    /// `fingerprint` precedes the final check.
    pub(super) fn check_links(&self, fingerprint: Option<Fingerprint>) -> Result<(), StoreError> {
        let current = self.read_link_fingerprint()?;
        if current.is_some() && current == fingerprint {
            return Ok(());
        }
        let path = &self.get_output()?.paths.output;
        let describe = |reason| StoreError::OutputModified {
            path: path.clone(),
            reason,
        };
        let segments = self.layout.segments().iter();
        let segments = segments.filter(|segment| self.is_linked(segment.file));
        self.find_damage(
            &self.payload,
            segments,
            AcceptedEvidence::MerkleTree,
            |segment, _, _| {
                let name = self
                    .layout
                    .get_file(segment.file)
                    .map_or("", |file| &file.name);
                Err(describe(format!(
                    "{name:?} has changed while the versions were exchanged"
                )))
            },
        )?;
        let reason = "a file has changed its length while the versions were exchanged";
        current.map(drop).ok_or_else(|| describe(reason.to_owned()))
    }

    /// Checks the complete payload, and that the earlier output is unmodified.
    pub(super) fn check_update(&self, update: &Update) -> Result<(), StoreError> {
        let earlier = &update.earlier;
        // A program may have replaced a linked file by another one, as editors do.
        let is_checked_in_payload = |file: &cep_layout::FileRecord| {
            let own_file = earlier_output::find_file(&self.layout, &file.name);
            matches!(
                (&self.payload, &earlier.store.payload, own_file),
                (Payload::Tree(target), Payload::Tree(source), Some(own_file))
                    if self.is_linked(own_file.id) && target.is_same_file(own_file, source)
            )
        };
        let result = self.check_payload(|| {
            let modified = update.modified_file.get();
            match modified.and_then(|&file| self.layout.get_file(file)) {
                Some(file) => Err(earlier.describe_modified_file(&file.name)),
                None => earlier.check_unmodified(is_checked_in_payload),
            }
        });
        if matches!(result, Err(StoreError::StateChanged { .. })) {
            // A linked file that has changed its length is a defect of both.
            earlier.list_present_bytes()?;
        }
        result
    }
}

impl OutputLock {
    /// Discards the stored request with its data, but keeps what verifies the output.
    fn discard_stored_request(&mut self) -> Result<(), StoreError> {
        self.has_displaced_writer = self.remove_earlier_token()?;
        self.stored_request = None;
        self.paths.discard_request()
    }
}

/// Returns what identifies the bytes of `segment` in any version.
fn get_content(segment: &SegmentRecord) -> (&cep_layout::Hash, &cep_layout::Extent) {
    (&segment.root, &segment.extent)
}

/// Gives the payload the group and the mode of the output, which may keep other users out.
fn copy_permissions(paths: &StatePaths) -> Result<(), StoreError> {
    let source = fs::metadata(&paths.output).context("stat", &paths.output)?;
    if source.is_dir() == paths.payload.is_dir() {
        let mode = source.mode() | if source.is_dir() { 0o700 } else { 0o600 };
        // Some file systems have neither, and only a member may choose a group.
        let _ = std::os::unix::fs::chown(&paths.payload, None, Some(source.gid()));
        let _ = fs::set_permissions(&paths.payload, fs::Permissions::from_mode(mode));
    }
    Ok(())
}
