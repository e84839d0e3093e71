//! `OUTPUT.index.json`, which maps a packed output back to files and offsets.
//!
//! Each entry of `ranges` is `count` runs of `length` bytes of `file`. They start at `offset`, are
//! `stride` apart, and follow each other in the output from `output_offset`.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use cep_layout::{FileId, FileRecord, LEAF_BYTES, RangeSet, RequestLayout, SegmentRecord};
use cep_proof::get_leaf_bytes;
use serde::{Deserialize, Serialize};

use super::WorkerStore;
use super::error::StoreError;
use super::state::{INDEX_SUFFIX, OutputForm, OutputLock, check_name_length, get_metadata};
use crate::files::{get_parent_directory, sync_directory, sync_file};
use crate::io_error::IoContext;

/// The start of every index, with its format version.
const HEADER: &str = r#"{"cep_index": 1,"#;
/// The file offsets whose runs are listed at a time, which bounds the memory.
const WINDOW_BYTES: u64 = 4 << 20;

#[derive(Deserialize)]
struct Index {
    digest: String,
    ranges: Vec<IndexEntry<String>>,
}

#[derive(Serialize, Deserialize)]
struct IndexEntry<Name> {
    file: Name,
    offset: u64,
    length: u64,
    stride: u64,
    count: u64,
    output_offset: u64,
}

/// Merges adjacent runs, then merges equal runs at a constant stride, and writes the entries.
struct EntryWriter<'a, W> {
    writer: W,
    /// The last run, which the next one may extend.
    run: Option<(&'a str, Range<u64>)>,
    entry: Option<IndexEntry<&'a str>>,
    output_offset: u64,
}

impl<'a, W: Write> EntryWriter<'a, W> {
    fn add_run(&mut self, file: &'a str, run: Range<u64>) -> io::Result<()> {
        match &mut self.run {
            Some((last_file, last)) if *last_file == file && last.end == run.start => {
                last.end = run.end;
            }
            _ => {
                self.close_run()?;
                self.run = Some((file, run));
            }
        }
        Ok(())
    }

    fn close_run(&mut self) -> io::Result<()> {
        let Some((file, run)) = self.run.take() else {
            return Ok(());
        };
        let length = run.end - run.start;
        let output_offset = self.output_offset;
        self.output_offset += length;
        if let Some(entry) = &mut self.entry
            && (entry.file, entry.length) == (file, length)
            && (entry.count == 1 || run.start == entry.offset + entry.stride * entry.count)
        {
            entry.stride = (run.start - entry.offset) / entry.count;
            entry.count += 1;
            return Ok(());
        }
        self.close_entry()?;
        self.entry = Some(IndexEntry {
            file,
            offset: run.start,
            length,
            stride: length,
            count: 1,
            output_offset,
        });
        Ok(())
    }

    fn close_entry(&mut self) -> io::Result<()> {
        if let Some(entry) = self.entry.take() {
            let separator = if entry.output_offset == 0 {
                "\n"
            } else {
                ",\n"
            };
            self.writer.write_all(separator.as_bytes())?;
            serde_json::to_writer(&mut self.writer, &entry)?;
        }
        Ok(())
    }

    fn finish(mut self) -> io::Result<()> {
        self.close_run()?;
        self.close_entry()?;
        self.writer.write_all(b"\n]}\n")?;
        self.writer.flush()
    }
}

/// Returns the packed offsets that the index at `path` lists, if it describes an output with
/// `output_length` of the bytes of `layout`.
pub(super) fn read_index(
    path: &Path,
    layout: &RequestLayout,
    output_length: u64,
) -> Result<Option<RangeSet>, StoreError> {
    if !is_index(path)? {
        return Ok(None);
    }
    let file = File::open(path).context("open", path)?;
    match serde_json::from_reader::<_, Index>(BufReader::new(file)) {
        Ok(index) => Ok(index.list_packed_offsets(layout, output_length)),
        Err(error) if error.is_io() => Ok(Err(error).context("read", path)?),
        Err(_) => Ok(None),
    }
}

impl Index {
    fn list_packed_offsets(&self, layout: &RequestLayout, output_length: u64) -> Option<RangeSet> {
        let (mut offsets, mut remaining_bytes) = (RangeSet::new(), output_length);
        let files = layout.files();
        for entry in &self.ranges {
            let file = &files[files
                .binary_search_by(|file| file.name.cmp(&entry.file))
                .ok()?];
            for index in 0..entry.count {
                let start = entry.offset.checked_add(index.checked_mul(entry.stride)?)?;
                let end = start.checked_add(entry.length)?;
                let [start, end] =
                    [start, end].map(|offset| layout.get_packed_offset(file.id, offset));
                let previous_end = offsets.bounds().unwrap_or_default().end;
                if entry.length == 0 || end - start != entry.length || start < previous_end {
                    return None;
                }
                remaining_bytes = remaining_bytes.checked_sub(entry.length)?;
                offsets.push(start..end);
            }
        }
        (remaining_bytes == 0 && self.digest == layout.version().format_digest()).then_some(offsets)
    }
}

/// Returns whether `path` is an index, as opposed to nothing or a file of the user.
fn is_index(path: &Path) -> Result<bool, StoreError> {
    Ok(read_header(path)? == HEADER.as_bytes())
}

/// Returns whether `path` is a regular file with what a crash can leave of an index.
fn is_damaged_index(path: &Path) -> Result<bool, StoreError> {
    let header = read_header(path)?;
    Ok(
        get_metadata(path)?.is_some_and(|metadata| metadata.is_file())
            && (HEADER.as_bytes().starts_with(&header) || header.iter().all(|&byte| byte == 0)),
    )
}

/// Returns at most as many bytes as [`HEADER`] has, and none unless `path` is a file.
fn read_header(path: &Path) -> Result<Vec<u8>, StoreError> {
    let mut header = Vec::new();
    let is_file = match fs::metadata(path) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::InvalidFilename
            ) =>
        {
            false
        }
        result => result.context("stat", path)?.is_file(),
    };
    if is_file {
        File::open(path)
            .and_then(|file| file.take(HEADER.len() as u64).read_to_end(&mut header))
            .context("read", path)?;
    }
    Ok(header)
}

impl WorkerStore {
    /// Atomically writes the index of the complete output, unless it exists already.
    pub(super) fn write_index(&self) -> Result<(), StoreError> {
        let output = self.get_output()?;
        let path = output.paths.get_index_path();
        if output.has_output_index()? {
            let (mut actual, mut expected) = (blake3::Hasher::new(), blake3::Hasher::new());
            let result = File::open(&path).and_then(|file| actual.update_reader(file));
            result.context("read", &path)?;
            self.encode_index(&mut expected, &path)?;
            if actual.finalize() == expected.finalize() {
                return Ok(());
            }
        }
        output.replace_index(Some(&self.prepare_index()?))
    }

    /// Writes and syncs the index of the held bytes in the state directory, and returns its path.
    pub(super) fn prepare_index(&self) -> Result<PathBuf, StoreError> {
        let output = self.get_output()?;
        output.check_index_path(&output.get_open_request().form)?;
        let path = output.paths.get_index_path();
        let temporary_path = output.paths.directory.join("index");
        let file = File::create(&temporary_path).context("create", &temporary_path)?;
        self.encode_index(&file, &path)?;
        sync_file(&file).context("write", &path)?;
        Ok(temporary_path)
    }

    /// Writes the index of the held bytes to `writer`. Errors name `path`.
    fn encode_index(&self, writer: impl Write, path: &Path) -> Result<(), StoreError> {
        let mut entries = EntryWriter {
            writer: BufWriter::new(writer),
            run: None,
            entry: None,
            output_offset: 0,
        };
        self.write_index_header(&mut entries.writer)
            .context("write", path)?;
        self.visit_held_bytes(|file, offsets| {
            let result = offsets
                .iter()
                .try_for_each(|run| entries.add_run(&file.name, run));
            Ok(result.context("write", path)?)
        })?;
        Ok(entries.finish().context("write", path)?)
    }

    fn write_index_header(&self, writer: &mut impl Write) -> io::Result<()> {
        let version = self.layout.version();
        let name = serde_json::to_string(&version.name.to_string())?;
        let digest = version.format_digest();
        let is_complete = self.check_complete().is_ok();
        write!(
            writer,
            r#"{HEADER} "version": {name}, "digest": "{digest}", "#
        )?;
        write!(writer, r#""complete": {is_complete}, "ranges": ["#)
    }

    /// Calls `visit` with the held requested file offsets, in the order of the packed output.
    pub(super) fn visit_held_bytes<'a>(
        &'a self,
        mut visit: impl FnMut(&'a FileRecord, &RangeSet) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        for file in self.layout.files() {
            let segments = self.get_file_segments(file.id);
            let selected = self.layout.selection().get_extent(file.id);
            let mut end = 0;
            while let Some(offset) = selected.and_then(|extent| extent.find_next(end))
                && offset < file.length
            {
                let start = offset - offset % WINDOW_BYTES;
                end = start + WINDOW_BYTES;
                let held = segments
                    .iter()
                    .flat_map(|segment| self.list_held_bytes(segment, start..end));
                visit(file, &held.collect())?;
            }
        }
        Ok(())
    }

    /// Returns the held requested offsets of `segment` in the leaf-aligned `window`.
    fn list_held_bytes(&self, segment: &SegmentRecord, window: Range<u64>) -> Vec<Range<u64>> {
        if !segment.extent.overlaps(&window) {
            return Vec::new();
        }
        let leaves = window.start / LEAF_BYTES..window.end / LEAF_BYTES;
        let spans = self.index.lock().get_held_spans(segment.id).clip(leaves);
        let windows = spans.iter().map(get_leaf_bytes);
        windows
            .flat_map(|window| self.layout.get_selected_bytes(segment.id, window))
            .collect()
    }

    pub(super) fn get_file_segments(&self, file: FileId) -> &[SegmentRecord] {
        self.layout.get_file_segments(file)
    }
}

impl OutputLock {
    /// Fails if an output of `form` could not get an index.
    pub fn check_index_path(&self, form: &OutputForm) -> Result<(), StoreError> {
        if *form != OutputForm::Packed {
            return Err(StoreError::Unsupported("only a packed output has an index"));
        }
        check_name_length(&self.paths.output, INDEX_SUFFIX)?;
        let path = self.paths.get_index_path();
        if get_metadata(&path)?.is_none() || self.has_output_index()? {
            return Ok(());
        }
        match is_damaged_index(&path)? {
            false => Err(StoreError::ForeignIndex { path }),
            true if self.overwrite => Ok(()),
            true => Err(StoreError::OutputExists { path }),
        }
    }

    pub(super) fn has_output_index(&self) -> Result<bool, StoreError> {
        is_index(&self.paths.get_index_path())
    }

    /// Durably renames `source` to the index. Without a source, it removes the index.
    pub(super) fn replace_index(&self, source: Option<&Path>) -> Result<(), StoreError> {
        let path = self.paths.get_index_path();
        source
            .map_or_else(
                || fs::remove_file(&path),
                |source| fs::rename(source, &path),
            )
            .and_then(|()| sync_directory(get_parent_directory(&path)))
            .context("replace", &path)?;
        Ok(())
    }
}
