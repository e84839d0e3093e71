//! An output that exists before a run installs its own.
//!
//! Only its content tells whether it may be replaced. Timestamps and inodes miss some edits, and
//! change in a copy.

use std::path::Path;

use cep_layout::RangeSet;

use super::WorkerStore;
use super::error::StoreError;
use super::output_index::read_index;
use super::packed_payload::PartialPayload;
use super::payload::Payload;
use super::state::{OutputForm, OutputLock, StatePaths, StoredRequest};
use crate::io_error::IoContext;

/// An output, interpreted as all or some of the bytes of a request.
pub(super) struct ExistingOutput {
    pub payload: Payload,
    /// The packed offsets that it has, if it has no defect.
    pub packed_offsets: RangeSet,
    /// Why its names, types or lengths are those of neither the complete nor a partial output.
    pub defect: Option<String>,
}

impl ExistingOutput {
    /// Returns `None` if the output does not exist.
    pub fn open(paths: &StatePaths, request: &StoredRequest) -> Result<Option<Self>, StoreError> {
        if paths.get_output_metadata()?.is_none() {
            return Ok(None);
        }
        let mut payload = Payload::open_for_reading(&paths.output, request)?;
        let (mut packed_offsets, mut defect) = match &payload {
            Payload::Tree(tree) => tree.find_complete_files()?,
            _ => (
                (0..request.layout.requested_bytes()).into(),
                payload.find_defect()?,
            ),
        };
        payload = match payload {
            Payload::Packed(packed) if defect.is_some() => {
                let path = paths.get_index_path();
                let read = |length| read_index(&path, &request.layout, length);
                match packed.get_file_length()?.map_or(Ok(None), read)? {
                    Some(offsets) => {
                        (packed_offsets, defect) = (offsets, None);
                        Payload::Partial(PartialPayload::new(packed, &packed_offsets))
                    }
                    None => Payload::Packed(packed),
                }
            }
            payload => payload,
        };
        Ok(Some(Self {
            payload,
            packed_offsets,
            defect,
        }))
    }
}

/// How an existing output relates to the held bytes.
pub(super) enum Comparison {
    /// Its structure, or one of its bytes, is not that of the request.
    Different,
    /// `common_bytes` of its bytes are held and equal, and `unheld_bytes` are not held.
    Consistent {
        common_bytes: u64,
        unheld_bytes: u64,
        /// Whether it is a partial output whose index has the digest of the version.
        has_digest: bool,
    },
}

impl WorkerStore {
    /// Compares the output with the held bytes. Returns `None` if there is no output.
    pub(super) fn compare_output(&self) -> Result<Option<Comparison>, StoreError> {
        let output = self.get_output()?;
        let paths = &output.paths;
        let Some(existing) = ExistingOutput::open(paths, output.get_open_request())? else {
            return Ok(None);
        };
        if existing.defect.is_some() {
            return Ok(Some(Comparison::Different));
        }
        let (mut common_bytes, mut is_equal) = (0, true);
        let mut actual = Vec::new();
        self.read_held_bytes(&existing.packed_offsets, |file, offset, expected| {
            actual.resize(expected.len(), 0);
            let result = existing.payload.read(file, offset, &mut actual);
            result.context("read", &paths.output)?;
            is_equal &= actual == expected;
            common_bytes += expected.len() as u64;
            Ok(())
        })?;
        Ok(Some(if is_equal {
            Comparison::Consistent {
                common_bytes,
                unheld_bytes: existing.packed_offsets.count() - common_bytes,
                has_digest: matches!(existing.payload, Payload::Partial(_)),
            }
        } else {
            Comparison::Different
        }))
    }
}

impl OutputLock {
    /// Refuses an output that not even `overwrite` lets one of `form` replace: a symbolic link, a
    /// special file, or a directory of the user's files where a single file is to be. The user then
    /// most likely meant a file inside it.
    pub(super) fn check_output_type(&self, form: &OutputForm) -> Result<(), StoreError> {
        let path = &self.paths.output;
        let metadata = self.paths.get_output_metadata()?;
        let is_directory = metadata.is_some_and(|metadata| metadata.is_dir());
        if *form != OutputForm::Packed || !is_directory || is_empty_directory(path)? {
            return Ok(());
        }
        let previous = self.paths.load_previous_request()?;
        for request in self.stored_request.iter().chain(&previous) {
            let existing = ExistingOutput::open(&self.paths, request)?;
            if existing.is_none_or(|existing| existing.defect.is_none()) {
                return Ok(());
            }
        }
        Err(StoreError::InvalidOutput {
            path: path.clone(),
            reason: "it is a directory with files in it, and the request yields a single file",
        })
    }
}

fn is_empty_directory(path: &Path) -> Result<bool, StoreError> {
    Ok(path.read_dir().context("list", path)?.next().is_none())
}
