//! The output that an update replaces, and the proof that nobody has modified it.

use cep_layout::{FileRecord, RangeSet, RequestLayout};

use crate::holder::progress::run_steps_in_parallel;
use crate::io_error::IoContext;
use crate::worker::error::StoreError;
use crate::worker::existing_output::ExistingOutput;
use crate::worker::final_check::MAX_PASS_COUNT;
use crate::worker::payload::Payload;
use crate::worker::state::{OutputForm, OutputLock, StoredRequest};
use crate::worker::{EarlierOutput, WorkerStore};

impl EarlierOutput {
    /// Returns the output if `request` has to update it. Fails if its state or its structure forbids
    /// that. Reads no payload byte, and discards nothing.
    pub fn open(lock: &OutputLock, request: &StoredRequest) -> Result<Option<Self>, StoreError> {
        let paths = &lock.paths;
        if paths.get_output_metadata()?.is_none() {
            return Ok(None);
        }
        paths.restore_journal()?;
        let finished = lock.get_finished_request();
        let is_stored_request = match finished {
            _ if !paths.has_previous_state()? => true,
            // The previous state proves the output too if the selected bytes are equal.
            Some(stored) => {
                WorkerStore::count_proven_bytes(paths, stored)?
                    .is_some_and(|(proven, _)| proven == stored.layout.requested_bytes())
                    || WorkerStore::is_previous_state_stale(paths, stored)?
            }
            None => false,
        };
        let (earlier_request, paths) = match is_stored_request {
            true => (finished.cloned(), paths.clone()),
            false => (paths.load_previous_request()?, paths.get_previous_paths()),
        };
        let Some(earlier_request) = earlier_request else {
            return Ok(None);
        };
        let payload = Payload::open_for_reading(&paths.output, &earlier_request)?;
        // A rerun has only to verify a complete output.
        if is_stored_request
            && earlier_request.is_equivalent(request)
            && payload.find_defect()?.is_none()
        {
            return Ok(None);
        }
        check_compatibility(lock, &earlier_request, request)?;
        let store = WorkerStore::open_read_only(&paths, &earlier_request, payload)?;
        store.adopt_records(|_| true)?;
        if store.check_complete().is_err() {
            let path = paths.journal;
            return Err(StoreError::NoState { path });
        }
        let mut earlier = Self {
            store,
            is_stored_request,
            request: earlier_request,
            paths,
            present_bytes: RangeSet::new(),
        };
        earlier.present_bytes = earlier.list_present_bytes()?;
        Ok(Some(earlier))
    }

    /// Returns the file `name` if the output has it.
    pub fn find_file(&self, name: &str) -> Option<&FileRecord> {
        find_file(&self.store.layout, name).filter(|file| self.is_present(file))
    }

    pub fn is_present(&self, file: &FileRecord) -> bool {
        has_file(&self.present_bytes, &self.store.layout, file)
    }

    /// Returns the packed offsets that the output has now. Fails if it has an entry that cep has not
    /// written, or one of another length.
    pub fn list_present_bytes(&self) -> Result<RangeSet, StoreError> {
        match ExistingOutput::open(&self.paths, &self.request)? {
            Some(ExistingOutput {
                defect: Some(reason),
                ..
            }) => Err(self.describe_modification(reason)),
            Some(existing) => Ok(existing.packed_offsets),
            None => Ok(RangeSet::new()),
        }
    }

    /// Fails unless the output has only what cep has written. Hashes each file that `is_exempt` rejects.
    pub fn check_unmodified(
        &self,
        is_exempt: impl Fn(&FileRecord) -> bool + Sync,
    ) -> Result<(), StoreError> {
        for _ in 0..MAX_PASS_COUNT {
            let Some(existing) = ExistingOutput::open(&self.paths, &self.request)? else {
                return Ok(());
            };
            let fingerprint = existing.payload.read_fingerprint()?;
            if let Some(reason) = existing.defect {
                return Err(self.describe_modification(reason));
            }
            self.hash_files(&existing, &is_exempt)?;
            if existing.payload.read_fingerprint()? == fingerprint
                // Without a fingerprint, only another scan finds a new entry.
                && (fingerprint.is_some() || self.list_present_bytes()? == existing.packed_offsets)
            {
                return Ok(());
            }
        }
        Err(self.describe_modification("another program keeps changing it".to_owned()))
    }

    fn hash_files(
        &self,
        existing: &ExistingOutput,
        is_exempt: &(impl Fn(&FileRecord) -> bool + Sync),
    ) -> Result<(), StoreError> {
        let (store, layout) = (&self.store, &self.store.layout);
        let blocks = parking_lot::Mutex::new(Vec::new());
        run_steps_in_parallel(layout.files(), |file| {
            if has_file(&existing.packed_offsets, layout, file) && !is_exempt(file) {
                for segment in store.get_file_segments(file.id) {
                    let leaves = RangeSet::from(0..u64::MAX);
                    let entries = store.index.lock().find_entries(segment.id, &leaves);
                    (blocks.lock()).extend(entries.into_iter().map(|entry| (segment, entry)));
                }
            }
            self.paths.cancellation.check_active()
        })?;
        run_steps_in_parallel(&blocks.into_inner(), |(segment, entry)| {
            self.paths.cancellation.check_active()?;
            let Some(damage) = store.hash_entry(&existing.payload, segment, entry) else {
                return Ok(());
            };
            (damage.read_error.map_or(Ok(()), Err)).context("read", &self.paths.output)?;
            let file = layout.get_file(segment.file);
            Err(self.describe_modified_file(file.map_or("", |file| &file.name)))
        })
    }

    pub fn describe_modified_file(&self, name: &str) -> StoreError {
        self.describe_modification(format!("bytes of {name:?} differ from their checksums"))
    }

    fn describe_modification(&self, reason: String) -> StoreError {
        let path = self.paths.output.clone();
        StoreError::OutputModified { path, reason }
    }
}

pub(super) fn find_file<'a>(layout: &'a RequestLayout, name: &str) -> Option<&'a FileRecord> {
    let files = layout.files();
    let index = files.binary_search_by(|file| file.name.as_str().cmp(name));
    Some(&files[index.ok()?])
}

fn has_file(packed_offsets: &RangeSet, layout: &RequestLayout, file: &FileRecord) -> bool {
    let pack = layout.create_packer(file.id);
    pack(0) < pack(file.length) && packed_offsets.overlaps(&(pack(0)..pack(file.length)))
}

/// Refuses an update that is most likely a mistake, or that cannot delete the earlier output.
fn check_compatibility(
    lock: &OutputLock,
    earlier: &StoredRequest,
    request: &StoredRequest,
) -> Result<(), StoreError> {
    let reason = if !is_same_dataset(earlier, request) {
        "it is an output of another dataset, which --update does not replace"
    } else if is_other_directory(earlier, request) {
        "it is an output of another directory or file of the dataset, which --update does not replace"
    } else if lock.is_reduction {
        "it is an output of a whole version, which --update does not replace by a part of one"
    } else {
        return lock.paths.check_output_deletable();
    };
    let path = lock.paths.output.clone();
    Err(StoreError::InvalidOutput { path, reason })
}

/// Returns whether both requests are for different parts of their versions. One command can yield a file
/// for one version and a tree for another.
fn is_other_directory(earlier: &StoredRequest, request: &StoredRequest) -> bool {
    let has_path = |packed: &StoredRequest, prefix: &str| match packed.layout.files() {
        _ if prefix.is_empty() && packed.is_whole_version() => true,
        [file] => prefix.strip_suffix('/') == Some(&file.name),
        _ => false,
    };
    match (&earlier.form, &request.form) {
        (OutputForm::Tree { strip_prefix }, OutputForm::Packed) => !has_path(request, strip_prefix),
        (OutputForm::Packed, OutputForm::Tree { strip_prefix }) => {
            let is_kept = |file: &FileRecord| find_file(&request.layout, &file.name).is_some();
            !has_path(earlier, strip_prefix) && !earlier.layout.files().iter().all(is_kept)
        }
        (earlier_form, form) => earlier_form != form,
    }
}

pub(super) fn is_same_dataset(left: &StoredRequest, right: &StoredRequest) -> bool {
    left.layout.version().name.get_dataset() == right.layout.version().name.get_dataset()
}
