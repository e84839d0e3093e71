//! Converts the state of one request into that of another, and keeps the bytes that both have.
//!
//! Journal records name segments by ID. In a chain, IDs depend on the order of the seals, so they differ
//! even between versions with one digest. A record is kept if the new request has its segment, with the
//! same root, at the same position of the payload. It is verified later, like that of any earlier run.
//!
//! `request.converted` is written first. The appearance of `journal.converted` is the commit point, after
//! which both replace the files of the stored request, in that order.

use std::collections::HashMap;
use std::fs;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use cep_layout::{RequestLayout, SegmentId, SegmentRecord};

use super::WorkerStore;
use super::error::StoreError;
use super::payload::Payload;
use super::previous_state::rename_if_present;
use super::record::Record;
use super::state::{OutputForm, OutputLock, StatePaths, StoredRequest, get_metadata, remove_path};
use crate::files::{append_suffix, replace_file, write_file};
use crate::holder::progress::record_progress;
use crate::io_error::IoContext;

const SUFFIX: &str = ".converted";

impl OutputLock {
    /// Converts the state of an equivalent stored request, if its segments have other IDs.
    pub(super) fn renumber_segments(&mut self, request: &StoredRequest) -> Result<(), StoreError> {
        let get_key = |segment: &SegmentRecord| (segment.id, segment.file, segment.root);
        let keys = request.layout.segments().iter().map(get_key);
        match &self.stored_request {
            Some(stored) if !stored.layout.segments().iter().map(get_key).eq(keys) => {
                let ids = match_segments(stored, request);
                self.convert_state(request, &ids)
            }
            _ => Ok(()),
        }
    }

    /// Replaces the unfinished stored request by `request`, for any version. Returns false, and changes
    /// nothing, if they have no byte in common.
    pub(super) fn inherit_payload(&mut self, request: &StoredRequest) -> Result<bool, StoreError> {
        let paths = &self.paths;
        let (Some(stored), Some(payload)) = (&self.stored_request, get_metadata(&paths.payload)?)
        else {
            return Ok(false);
        };
        let mut ids = match_segments(stored, request);
        if ids.is_empty() {
            return Ok(false);
        }
        self.has_displaced_writer = self.remove_earlier_token()?;
        // A file that the stored request has linked may have changed in this version.
        paths.remove_links(Some(stored))?;
        if payload.is_dir()
            && let Payload::Tree(tree) = Payload::open_for_reading(&paths.payload, stored)?
        {
            let get_file = |id: &SegmentId| stored.layout.get_segment(*id).map(|it| it.file);
            let files = tree.retain_files(&ids.keys().filter_map(get_file).collect())?;
            // A record without its bytes would keep the update from copying them.
            ids.retain(|id, _| get_file(id).is_some_and(|file| files.contains(&file)));
        } else if payload.is_file() && request.form != OutputForm::Packed {
            paths.move_payload_into_tree(&stored.layout.files()[0].name)?;
        }
        self.convert_state(request, &ids).map(|()| true)
    }

    /// Durably makes `request` the stored one. Keeps the records of the segments in `ids`.
    fn convert_state(
        &mut self,
        request: &StoredRequest,
        ids: &HashMap<SegmentId, SegmentId>,
    ) -> Result<(), StoreError> {
        let (paths, stored) = (&self.paths, self.get_open_request());
        paths.cancellation.check_active()?;
        let source = WorkerStore::open_read_only(paths, stored, Payload::in_memory(0)?)?;
        let [request_path, journal_path] = paths.get_converted_paths();
        // Only the replacement of a file is durable.
        write_file(&request_path, &[]).context("write", &request_path)?;
        request.save(&request_path)?;
        let write_records = |file: &mut fs::File| {
            let (mut writer, mut bytes) = (BufWriter::new(file), Vec::new());
            for &(segment, location) in &source.unverified.lock().records {
                record_progress();
                if let Some(&id) = ids.get(&segment)
                    && let Some(record) =
                        Record::decode(&stored.layout, &source.journal.read(location)?)
                {
                    bytes.clear();
                    record.encode(id, &mut bytes);
                    writer.write_all(&bytes)?;
                }
            }
            writer.flush()
        };
        replace_file(&journal_path, write_records).context("write", &journal_path)?;
        paths.complete_conversion()?;
        self.stored_request = Some(request.clone());
        Ok(())
    }
}

impl StatePaths {
    fn get_converted_paths(&self) -> [PathBuf; 2] {
        [&self.request, &self.journal].map(|path| append_suffix(path, SUFFIX))
    }

    /// Returns the journal of the stored request if a conversion has yet to rename only that.
    pub(super) fn find_converted_journal(&self) -> Result<Option<PathBuf>, StoreError> {
        let [request, journal] = self.get_converted_paths();
        let is_current = get_metadata(&journal)?.is_some() && get_metadata(&request)?.is_none();
        Ok(is_current.then_some(journal))
    }

    /// Completes a move of the payload, and a conversion, that have reached their commit points.
    pub(super) fn complete_conversion(&self) -> Result<(), StoreError> {
        let root = append_suffix(&self.payload, SUFFIX);
        match get_metadata(&self.payload)? {
            Some(_) => remove_path(&root)?,
            None => rename_if_present(&root, &self.payload)?,
        }
        let [request, journal] = self.get_converted_paths();
        if get_metadata(&journal)?.is_none() {
            return Ok(());
        }
        for (source, target) in [(&request, &self.request), (&journal, &self.journal)] {
            rename_if_present(source, target)?;
            self.sync_directory()?;
        }
        Ok(())
    }

    /// Makes the payload, which is a file, the file `name` of a tree. The first rename is the commit point.
    fn move_payload_into_tree(&self, name: &str) -> Result<(), StoreError> {
        let root = append_suffix(&self.payload, SUFFIX);
        remove_path(&root)?;
        let target = root.join(name);
        let parent = target.parent().unwrap_or(&root);
        fs::create_dir_all(parent).context("create", parent)?;
        rename_if_present(&self.payload, &target)?;
        rename_if_present(&root, &self.payload)
    }
}

/// Maps each segment of `stored` to that of `request` which can use its payload and its records.
fn match_segments(
    stored: &StoredRequest,
    request: &StoredRequest,
) -> HashMap<SegmentId, SegmentId> {
    let (old_layout, new_layout) = (&*stored.layout, &*request.layout);
    // A version of one file yields that file, and its child a tree.
    let becomes_tree = stored.form == OutputForm::Packed
        && old_layout.files().len() == 1
        && matches!(&request.form, OutputForm::Tree { strip_prefix } if strip_prefix.is_empty())
        && old_layout.requested_bytes() == old_layout.files()[0].length;
    let mut ids = HashMap::new();
    if stored.form != request.form && !becomes_tree {
        return ids;
    }
    let get_position = |layout: &RequestLayout, segment: &SegmentRecord| {
        let pack = layout.create_packer(segment.file);
        let bounds = segment.extent.bounds();
        (request.form == OutputForm::Packed).then(|| pack(bounds.start)..pack(bounds.end))
    };
    let get_name = |layout: &'_ RequestLayout, segment: &SegmentRecord| {
        layout.get_file(segment.file).map(|file| file.name.clone())
    };
    let get_key = |layout, segment: &SegmentRecord| {
        let start = segment.extent.bounds().start;
        (
            get_name(layout, segment),
            start,
            get_position(layout, segment),
            segment.root,
        )
    };
    let new_segments = new_layout.segments().iter();
    let by_key: HashMap<_, _> = new_segments
        .map(|it| (get_key(new_layout, it), it))
        .collect();
    for old in old_layout.segments() {
        record_progress();
        if let Some(new) = by_key.get(&get_key(old_layout, old))
            && new.extent == old.extent
            && new_layout.get_selected_extent(new.id) == old_layout.get_selected_extent(old.id)
        {
            ids.insert(old.id, new.id);
        }
    }
    ids
}
