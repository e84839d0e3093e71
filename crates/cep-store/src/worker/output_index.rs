//! `OUTPUT.index.json`, which maps a packed output back to files and offsets.
//!
//! Each entry of `ranges` is `count` runs of `length` bytes of `file`. They start at `offset`, are
//! `stride` apart, and follow each other in the output from `output_offset`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use cep_layout::{FileId, FileRecord, LEAF_BYTES, RangeSet, SegmentRecord};
use cep_proof::get_leaf_bytes;
use serde::Serialize;

use super::WorkerStore;
use super::error::StoreError;
use super::payload::Payload;
use super::state::{OutputLock, get_metadata};
use crate::files::{append_suffix, get_parent_directory, sync_directory, sync_file};
use crate::io_error::IoContext;

/// The start of every index, with its format version.
const HEADER: &str = r#"{"cep_index": 1,"#;
/// The file offsets whose runs are listed at a time, which bounds the memory.
const WINDOW_BYTES: u64 = 4 << 20;

#[derive(Serialize)]
struct IndexEntry<'a> {
    file: &'a str,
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
    entry: Option<IndexEntry<'a>>,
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

impl WorkerStore {
    /// Atomically writes the index of a finished packed output.
    pub fn write_index(&self) -> Result<(), StoreError> {
        self.get_output()?
            .replace_index(Some(&self.prepare_index()?))
    }

    /// Writes and syncs the index of the held bytes in the state directory, and returns its path.
    pub(super) fn prepare_index(&self) -> Result<PathBuf, StoreError> {
        let output = self.get_output()?;
        if !matches!(self.payload, Payload::Packed(_)) {
            return Err(StoreError::Unsupported("only a packed output has an index"));
        }
        let path = output.get_index_path();
        if !output.overwrite && get_metadata(&path)?.is_some() && !output.has_output_index() {
            return Err(StoreError::OutputExists { path });
        }
        let temporary_path = output.paths.directory.join("index");
        let file = File::create(&temporary_path).context("create", &temporary_path)?;
        let mut entries = EntryWriter {
            writer: BufWriter::new(&file),
            run: None,
            entry: None,
            output_offset: 0,
        };
        self.write_index_header(&mut entries.writer)
            .context("write", &path)?;
        self.visit_held_bytes(|file, offsets| {
            let result = offsets
                .iter()
                .try_for_each(|run| entries.add_run(&file.name, run));
            Ok(result.context("write", &path)?)
        })?;
        entries
            .finish()
            .and_then(|()| sync_file(&file))
            .context("write", &path)?;
        Ok(temporary_path)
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
        let segments = self.layout.segments();
        let start = segments.partition_point(|segment| segment.file < file);
        &segments[start..segments.partition_point(|segment| segment.file <= file)]
    }
}

impl OutputLock {
    fn get_index_path(&self) -> PathBuf {
        append_suffix(&self.paths.output, ".index.json")
    }

    pub(super) fn has_output_index(&self) -> bool {
        let mut header = [0; HEADER.len()];
        let result =
            File::open(self.get_index_path()).and_then(|mut file| file.read_exact(&mut header));
        result.is_ok() && header == HEADER.as_bytes()
    }

    /// Durably renames `source` to the index. Without a source, it removes the index.
    pub(super) fn replace_index(&self, source: Option<&Path>) -> Result<(), StoreError> {
        let path = self.get_index_path();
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
