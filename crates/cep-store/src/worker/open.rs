//! Decides what an existing output and state mean for a request: resume, accept, replace or refuse.

use std::fs::File;
use std::path::Path;

use cep_layout::VersionInfo;

use super::WorkerStore;
use super::error::StoreError;
use super::existing_output::ExistingOutput;
use super::journal::Journal;
use super::payload::Payload;
use super::reverify::Damage;
use super::state::{
    OutputForm, OutputLock, StatePaths, StoredRequest, evict_state_file, get_metadata,
    is_request_on_disk, open_for_update, remove_path,
};
use super::unverified::Unverified;
use super::update::Opening;
use crate::files::ignore_not_found;
use crate::io_error::IoContext;

/// What [`verify_output`] has checked an output against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedOutput {
    pub version: VersionInfo,
    pub requested_bytes: u64,
}

/// Hashes the complete `output` again and compares it with the roots in its state directory. Needs
/// no cluster and no lock, and modifies nothing.
pub fn verify_output(output: &Path) -> Result<VerifiedOutput, StoreError> {
    let mut paths = StatePaths::new(output)?;
    if get_metadata(&paths.output)?.is_none() {
        let (path, reason) = (paths.output, "it does not exist");
        return Err(StoreError::InvalidOutput { path, reason });
    }
    paths.journal = paths.find_journal()?;
    match verify_against_state(&paths) {
        Err(_) if paths.has_previous_state()? => verify_against_state(&paths.get_previous_paths()),
        result => result,
    }
}

fn verify_against_state(paths: &StatePaths) -> Result<VerifiedOutput, StoreError> {
    let Some(request) = StoredRequest::load(&paths.request)? else {
        let path = paths.request.clone();
        return Err(StoreError::NoState { path });
    };
    let payload = Payload::open_for_reading(&paths.output, &request)?;
    check_no_defect(paths, payload.find_defect()?)?;
    let store = WorkerStore::open_read_only(paths, &request, payload)?;
    store.verify_recorded_bytes(paths)?;
    if store.check_complete().is_err() {
        let path = paths.journal.clone();
        return Err(StoreError::NoState { path });
    }
    Ok(VerifiedOutput {
        version: request.layout.version().clone(),
        requested_bytes: request.layout.requested_bytes(),
    })
}

/// What the journal tells about an existing output.
enum Inspection {
    /// Every requested byte verifies. The store reads the output.
    Complete(Box<WorkerStore>),
    /// The request needs a payload, and takes the bytes that verify from the output, if that opens.
    Replaceable(Option<Payload>),
}

impl WorkerStore {
    /// Opens the store of `request`, which the caller has validated against the version.
    ///
    /// The state of an equivalent request is resumed, with its request ID if the schedulers accept
    /// that. If the request is complete, its output is hashed again, and
    /// [`is_finished`](Self::is_finished) is true. Any other state or output is an error without
    /// `overwrite`. With it, the other state is discarded now, and `finish` replaces the output.
    pub fn open(lock: OutputLock, request: StoredRequest) -> Result<Self, StoreError> {
        check_form(&request)?;
        if lock.has_trailing_slash && request.form == OutputForm::Packed {
            return Err(StoreError::InvalidOutput {
                path: lock.paths.output.clone(),
                reason: "it ends with a slash, and the request yields a single file",
            });
        }
        if lock.has_index {
            lock.check_index_path(&request.form)?;
        }
        let (mut lock, mut request) = match Self::open_update(lock, request)? {
            Opening::Update(store) => return Ok(*store),
            Opening::Ordinary(arguments) => *arguments,
        };
        let paths = lock.paths.clone();
        let is_other = |stored: &StoredRequest| !stored.is_equivalent(&request);
        let has_other_request = lock.stored_request.as_ref().is_some_and(is_other);
        // The state of a deleted output has no data to protect.
        if has_other_request
            && !lock.overwrite
            && (get_metadata(&paths.payload)?.is_some() || get_metadata(&paths.output)?.is_some())
        {
            let path = paths.directory;
            return Err(StoreError::OtherRequest { path });
        }
        lock.check_output_type(&request.form)?;
        if has_other_request {
            paths.check_output_deletable()?;
        }
        paths.cancellation.check_active()?;
        paths.restore_journal()?;
        // An unreadable output or journal of another request must not prevent its replacement.
        if let Some(stored) = lock.stored_request.as_ref().filter(|_| has_other_request)
            && Self::is_previous_state_stale(&paths, stored).unwrap_or(false)
        {
            paths.cancellation.check_active()?;
            paths.remove_previous_state()?;
        }
        let is_resumed = lock.stored_request.is_some() && !has_other_request;
        let digest = request.layout.version().digest;
        let is_replaced = lock.overwrite && !is_resumed;
        let is_previous = is_replaced && Self::is_previous_request(&paths, &request)?;
        paths.cancellation.check_active()?;
        if is_previous {
            lock.has_displaced_writer = lock.remove_earlier_token()?;
            paths.restore_previous_state()?;
            paths.mark_digest(&digest)?;
            lock.stored_request = lock.load_request()?;
        } else if has_other_request || (is_replaced && paths.has_digest(&digest)? == Some(false)) {
            lock.has_displaced_writer = lock.remove_earlier_token()?;
            paths.discard_request()?;
            lock.stored_request = None;
        }
        lock.renumber_segments(&request)?;
        let stored = lock.stored_request.as_ref();
        let registered = stored.filter(|stored| stored.is_same_registration(&request));
        request.id = registered.map_or(request.id, |stored| stored.id);
        let is_saved = registered.is_some_and(|stored| stored.key == request.key);

        // A damaged request file does not prevent reuse: only data that verifies is kept.
        let has_payload = get_metadata(&paths.payload)?.is_some();
        let has_digest = match lock.stored_request {
            Some(_) => Some(true),
            None => paths.has_digest(&digest)?,
        };
        if has_digest == Some(false) && !lock.overwrite && paths.get_output_metadata()?.is_some() {
            let path = paths.directory;
            return Err(StoreError::OtherRequest { path });
        }
        if has_payload {
            evict_state_file(&paths, &paths.journal)?;
        }
        let inspection = Self::inspect_output(&lock, &request, has_payload)?;
        paths.cancellation.check_active()?;
        let has_output = inspection.is_some();
        let output = match inspection {
            Some(Inspection::Complete(store)) => {
                paths.mark_digest(&digest)?;
                if !is_saved {
                    request.save(&paths.request)?;
                }
                return store.attach(lock, request).confirm_finished();
            }
            Some(Inspection::Replaceable(output)) => output,
            None => None,
        };
        paths.check_output_deletable()?;
        if !has_payload && has_output {
            evict_state_file(&paths, &paths.journal)?;
        }
        paths.cancellation.check_active()?;
        let has_earlier_writer = lock.remove_earlier_token()?;
        lock.write_token()?;
        if has_earlier_writer {
            lock.replace_journal();
        }
        // The remains of a request may be those of this one, and so may the output.
        let has_state = match has_digest {
            Some(has_digest) => has_digest,
            None => has_payload || get_metadata(&paths.request)?.is_some(),
        };
        if has_output && !has_state && lock.overwrite {
            paths.mark_unknown_output()?;
        }
        paths.mark_digest(&digest)?;
        if !has_output && !has_payload {
            // Unlinking, unlike truncating, does not disturb a finished run that still relays.
            remove_path(&paths.journal)?;
            remove_path(&paths.get_damage_marker_path())?;
        }
        if !is_saved || !is_request_on_disk(&paths)? {
            request.save(&paths.request)?;
        }
        paths.cancellation.check_active()?;
        lock.check_token()?;
        Ok(Self::open_payload(&lock, &request, output)?.attach(lock, request))
    }

    /// Returns whether an interrupted `overwrite` has set the state of `request` aside.
    fn is_previous_request(
        paths: &StatePaths,
        request: &StoredRequest,
    ) -> Result<bool, StoreError> {
        if let Some(previous) = paths.load_previous_request()? {
            return Ok(previous.is_equivalent(request));
        }
        // Its request file is damaged or missing, so only the records can tell.
        let byte_counts = Self::count_proven_bytes(&paths.get_previous_paths(), request)?;
        Ok(byte_counts.is_some_and(|(proven_bytes, _)| proven_bytes > 0))
    }

    /// Returns whether the run of `stored` was killed after it had replaced the output, and before
    /// it removed the previous state.
    pub(super) fn is_previous_state_stale(
        paths: &StatePaths,
        stored: &StoredRequest,
    ) -> Result<bool, StoreError> {
        let proves_output = |paths, request| {
            let byte_counts = Self::count_proven_bytes(paths, request)?;
            Ok::<_, StoreError>(byte_counts.is_some_and(|(proven, total)| proven == total))
        };
        let previous_paths = paths.get_previous_paths();
        let has_files =
            paths.has_previous_state()? || get_metadata(&previous_paths.journal)?.is_some();
        let previous = paths.load_previous_request()?;
        if !has_files || !proves_output(paths, stored)? {
            return Ok(false);
        }
        previous.as_ref().map_or(Ok(true), |previous| {
            Ok(!proves_output(&previous_paths, previous)?)
        })
    }

    /// Returns the number of the output's bytes that the journal proves for `request`, and that of
    /// all its bytes. Returns `None` without a journal, or if the output contradicts `request`.
    pub(super) fn count_proven_bytes(
        paths: &StatePaths,
        request: &StoredRequest,
    ) -> Result<Option<(u64, u64)>, StoreError> {
        let has_journal = get_metadata(&paths.journal)?.is_some();
        let existing = has_journal.then(|| ExistingOutput::open(paths, request));
        let existing = existing.transpose()?.flatten();
        let Some(existing) = existing.filter(|existing| existing.defect.is_none()) else {
            return Ok(None);
        };
        let store = Self::open_read_only(paths, request, existing.payload)?;
        match store.verify_recorded_bytes(paths) {
            Err(StoreError::OutputMismatch { .. }) => Ok(None),
            result => {
                result.map(|()| Some((store.get_held_bytes(), existing.packed_offsets.count())))
            }
        }
    }

    /// Hashes the recorded bytes of the output, if it exists. Without `overwrite`, fails if it is
    /// modified or unreadable. Bytes without a record are compared when the output is replaced.
    fn inspect_output(
        lock: &OutputLock,
        request: &StoredRequest,
        has_payload: bool,
    ) -> Result<Option<Inspection>, StoreError> {
        let paths = &lock.paths;
        let existing = match ExistingOutput::open(paths, request) {
            Ok(Some(existing)) => existing,
            Ok(None) => return Ok(None),
            Err(StoreError::Io(_)) if lock.overwrite => {
                return Ok(Some(Inspection::Replaceable(None)));
            }
            Err(error) => return Err(error),
        };
        if has_payload && lock.overwrite {
            return Ok(Some(Inspection::Replaceable(Some(existing.payload))));
        }
        let store = Self::open_read_only(paths, request, existing.payload)?;
        let recorded_bytes = store.unverified.lock().count_bytes(&request.layout);
        let has_records = store.unverified.lock().has_records;
        let was_finished = !has_payload && recorded_bytes == request.layout.requested_bytes();
        let defect = match existing.defect {
            None if was_finished => store.payload.find_defect()?,
            defect => defect,
        };
        match check_no_defect(paths, defect).and_then(|()| store.verify_recorded_bytes(paths)) {
            Ok(()) if was_finished && store.check_complete().is_ok() => {
                Ok(Some(Inspection::Complete(Box::new(store))))
            }
            Err(StoreError::OutputMismatch { path, .. }) if has_payload => {
                Err(StoreError::OutputExists { path })
            }
            Err(error) if !lock.overwrite => Err(error),
            // The request is lost, and its records prove none of the output's bytes for this one.
            _ if !lock.overwrite
                && lock.stored_request.is_none()
                && has_records
                && store.get_held_bytes() == 0
                && !existing.packed_offsets.is_empty() =>
            {
                let path = paths.directory.clone();
                Err(StoreError::OtherRequest { path })
            }
            _ if !lock.overwrite && paths.has_previous_state()? => {
                let path = paths.output.clone();
                Err(StoreError::OutputExists { path })
            }
            _ => Ok(Some(Inspection::Replaceable(Some(store.payload)))),
        }
    }

    /// Opens or creates the payload and the journal.
    pub(super) fn open_payload(
        lock: &OutputLock,
        request: &StoredRequest,
        output: Option<Payload>,
    ) -> Result<Self, StoreError> {
        let paths = &lock.paths;
        let has_payload = get_metadata(&paths.payload)?.is_some();
        let mut payload = Payload::open_for_update(&paths.payload, request)?;
        if lock.uses_write_monitor {
            payload.start_monitor();
        }
        let journal_file = open_for_update(&paths.journal)?;
        let mut store = Self::replay(paths, request, payload, &journal_file)?;
        let unverified = store.unverified.get_mut();
        unverified.output = output.filter(|_| !unverified.spans.is_empty());
        if has_payload {
            store.payload.evict_cached_pages(paths)?;
        }
        Ok(store)
    }

    pub(super) fn attach(mut self, mut lock: OutputLock, request: StoredRequest) -> Self {
        self.request_id = request.id;
        lock.stored_request = Some(request);
        self.output = Some(lock);
        self
    }

    /// Returns a store that has the records of `journal_file`, and has not verified them.
    fn replay(
        paths: &StatePaths,
        request: &StoredRequest,
        payload: Payload,
        journal_file: &File,
    ) -> Result<Self, StoreError> {
        let read_records = |skips_unreadable_pages| {
            let file = journal_file.try_clone().context("open", &paths.journal)?;
            let mut unverified = Unverified {
                has_read_error: skips_unreadable_pages,
                ..Unverified::default()
            };
            let journal = Journal::replay(
                file,
                &paths.journal,
                skips_unreadable_pages,
                |location, body| {
                    unverified.add_record(&request.layout, location, body);
                },
            )?;
            Ok::<_, StoreError>((journal, unverified))
        };
        let (journal, unverified) = match read_records(false) {
            Err(StoreError::Io(error)) => {
                paths.check_read_error(error.cause)?;
                read_records(true)?
            }
            result => result?,
        };
        let mut store = Self::new(request.layout.clone(), payload, journal);
        *store.unverified.get_mut() = unverified;
        Ok(store)
    }

    /// Returns a store that has the records of the journal, and reads their bytes from `output`.
    pub(super) fn open_read_only(
        paths: &StatePaths,
        request: &StoredRequest,
        output: Payload,
    ) -> Result<Self, StoreError> {
        let journal_file = ignore_not_found(File::open(&paths.journal));
        match journal_file.context("open", &paths.journal)? {
            Some(file) => Self::replay(paths, request, output, &file),
            None => Ok(Self::new(
                request.layout.clone(),
                output,
                Journal::in_memory(),
            )),
        }
    }

    /// Fails if the output has a recorded byte that is wrong or unreadable.
    fn verify_recorded_bytes(&self, paths: &StatePaths) -> Result<(), StoreError> {
        while let Some((step, damage)) = self.verify_next_record()? {
            paths.cancellation.check_active()?;
            match damage.filter(|_| !step.damaged.is_empty()) {
                None => {}
                Some(Damage::Unreadable(error)) => Err(error).context("read", &paths.output)?,
                Some(Damage::Mismatch) => {
                    let segment = self.layout.get_segment(step.segment);
                    let file = segment.and_then(|segment| self.layout.get_file(segment.file));
                    let name = file.map_or("", |file| &file.name);
                    let reason = format!("bytes of {name:?} differ from their checksums");
                    return check_no_defect(paths, Some(reason));
                }
            }
        }
        Ok(())
    }
}

fn check_no_defect(paths: &StatePaths, defect: Option<String>) -> Result<(), StoreError> {
    defect.map_or(Ok(()), |reason| {
        let path = paths.output.clone();
        Err(StoreError::OutputMismatch { path, reason })
    })
}

fn check_form(request: &StoredRequest) -> Result<(), StoreError> {
    let OutputForm::Tree { strip_prefix } = &request.form else {
        return Ok(());
    };
    let files = request.layout.files();
    if files.iter().map(|file| file.length).sum::<u64>() != request.layout.requested_bytes() {
        return Err(StoreError::Unsupported(
            "a directory tree has only whole files",
        ));
    }
    let is_below_prefix = |name: &str| {
        let rest = Path::new(name).strip_prefix(strip_prefix);
        rest.is_ok_and(|rest| !rest.as_os_str().is_empty())
    };
    if files.iter().all(|file| is_below_prefix(&file.name)) {
        Ok(())
    } else {
        Err(StoreError::Unsupported(
            "a file is outside the requested directory",
        ))
    }
}
