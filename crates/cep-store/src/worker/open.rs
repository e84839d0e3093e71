//! Decides what an existing output and state mean for a request: resume, accept, replace or refuse.

use std::fs::{self, File};
use std::path::Path;

use cep_layout::VersionInfo;

use super::WorkerStore;
use super::error::StoreError;
use super::journal::Journal;
use super::payload::Payload;
use super::reverify::Unverified;
use super::state::{
    OutputForm, OutputLock, StatePaths, StoredRequest, get_metadata, open_for_update, remove_path,
};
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
    let paths = StatePaths::new(output)?;
    if get_metadata(&paths.output)?.is_none() {
        let (path, reason) = (paths.output, "it does not exist");
        return Err(StoreError::InvalidOutput { path, reason });
    }
    let Some(request) = StoredRequest::load(&paths.request)? else {
        let path = paths.request;
        return Err(StoreError::NoState { path });
    };
    WorkerStore::open_complete(&paths, &request)?;
    Ok(VerifiedOutput {
        version: request.layout.version().clone(),
        requested_bytes: request.layout.requested_bytes(),
    })
}

impl WorkerStore {
    /// Opens the store of `request`, which the caller has validated against the version.
    ///
    /// The state of an equivalent request is resumed, with its request ID if the schedulers accept
    /// that. If the request is complete, its output is hashed again, and
    /// [`is_finished`](Self::is_finished) is true. Any other state or output is an error without
    /// `overwrite`. With it, the other state is discarded now, and `finish` replaces the output.
    pub fn open(mut lock: OutputLock, mut request: StoredRequest) -> Result<Self, StoreError> {
        check_form(&request)?;
        if lock.has_trailing_slash && request.form == OutputForm::Packed {
            return Err(StoreError::InvalidOutput {
                path: lock.paths.output.clone(),
                reason: "it ends with a slash, and the request yields a single file",
            });
        }
        let stored_request = lock.stored_request.take();
        let paths = lock.paths.clone();
        let is_stored = stored_request
            .as_ref()
            .map(|stored| stored.is_equivalent(&request));
        let mut is_saved = false;
        match stored_request {
            Some(stored) if is_stored == Some(true) => {
                is_saved = stored.is_same_registration(&request);
                if is_saved {
                    request.id = stored.id;
                }
            }
            Some(_) if !lock.overwrite => {
                let path = paths.directory;
                return Err(StoreError::OtherRequest { path });
            }
            Some(_) => {}
            None => check_not_user_directory(&lock, &request)?,
        }
        let has_output = get_metadata(&paths.output)?.is_some();
        let has_payload = get_metadata(&paths.payload)?.is_some();
        // A damaged request file does not prevent reuse: only data that verifies is kept.
        let is_reusable = is_stored != Some(false);
        if is_reusable && has_output && !has_payload {
            match Self::open_complete(&paths, &request) {
                Ok(store) => {
                    if !is_saved {
                        request.save(&paths.request)?;
                    }
                    return store.attach(lock, &request).confirm_finished();
                }
                Err(_) if lock.may_replace_output()? => {}
                Err(error) => return Err(error),
            }
        }
        if has_output && !lock.may_replace_output()? {
            return Err(StoreError::OutputExists { path: paths.output });
        }
        if !is_reusable || !has_payload {
            // Unlinking, unlike truncating, does not disturb a finished run that still relays.
            remove_path(&paths.payload)?;
            remove_path(&paths.journal)?;
        }
        if !is_saved {
            request.save(&paths.request)?;
        }
        let payload = Payload::open_for_update(&paths.payload, &request)?;
        let journal_file = open_for_update(&paths.journal)?;
        Ok(Self::replay(&paths, &request, payload, journal_file)?.attach(lock, &request))
    }

    fn attach(mut self, lock: OutputLock, request: &StoredRequest) -> Self {
        self.request_id = request.id;
        self.output = Some(lock);
        self
    }

    fn replay(
        paths: &StatePaths,
        request: &StoredRequest,
        payload: Payload,
        journal_file: File,
    ) -> Result<Self, StoreError> {
        let mut unverified = Unverified::default();
        let journal = Journal::replay(journal_file, &paths.journal, |location, body| {
            unverified.add_record(&request.layout, location, body);
        })?;
        let mut store = Self::new(request.layout.clone(), payload, journal);
        *store.unverified.get_mut() = unverified;
        Ok(store)
    }

    /// Opens the output read-only, and fails unless every byte of it verifies.
    fn open_complete(paths: &StatePaths, request: &StoredRequest) -> Result<Self, StoreError> {
        let mismatch = |reason| StoreError::OutputMismatch {
            path: paths.output.clone(),
            reason,
        };
        let payload = Payload::open_for_reading(&paths.output, request)?;
        if let Some(defect) = payload.find_defect()? {
            return Err(mismatch(defect));
        }
        let journal_file = ignore_not_found(File::open(&paths.journal));
        let Some(journal_file) = journal_file.context("open", &paths.journal)? else {
            return Err(mismatch("its journal is missing".to_owned()));
        };
        let store = Self::replay(paths, request, payload, journal_file)?;
        while store.verify_next()?.is_some() {}
        store
            .check_complete()
            .map_err(|error| mismatch(error.to_string()))?;
        Ok(store)
    }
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

/// Refuses to replace a directory that no request created by a single file: the user most likely
/// meant a file inside it.
fn check_not_user_directory(lock: &OutputLock, request: &StoredRequest) -> Result<(), StoreError> {
    let path = &lock.paths.output;
    let has_entries = fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some());
    if request.form == OutputForm::Packed && has_entries {
        return Err(StoreError::InvalidOutput {
            path: path.clone(),
            reason: "it is a directory with files in it, and the request yields a single file",
        });
    }
    Ok(())
}
