//! Lookup by name. File IDs follow the byte order of the names, so a directory is an ID range.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Manifest;
use crate::FileId;

/// What a path refers to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PathEntry {
    File(FileId),
    /// The files below the directory, at any depth.
    Directory(Range<FileId>),
}

impl FileTable for Manifest {
    fn file_count(&self) -> u32 {
        self.file_count()
    }

    fn get_file_name(&self, file: FileId) -> &str {
        self.get_file_name(file)
    }

    fn get_file_length(&self, file: FileId) -> u64 {
        self.get_file_length(file)
    }
}

/// The files of a version, in the byte order of their names.
pub trait FileTable {
    fn file_count(&self) -> u32;

    fn get_file_name(&self, file: FileId) -> &str;

    fn get_file_length(&self, file: FileId) -> u64;

    /// Returns the first file from `start` on whose name is not less than `name`, or the file count.
    /// Unless `start` is 0, the time is logarithmic in the distance from it.
    fn find_first_file(&self, name: &str, start: FileId) -> FileId {
        let (mut files, mut step) = (
            start..self.file_count(),
            if start == 0 { FileId::MAX } else { 0 },
        );
        while !files.is_empty() {
            let probe = files.start + step.min(files.len() as FileId / 2);
            if self.get_file_name(probe) < name {
                (files.start, step) = (probe + 1, step.saturating_mul(2) | 1);
            } else {
                files.end = probe;
            }
        }
        files.start
    }

    /// Returns the file with exactly this `name`.
    fn find_file(&self, name: &str) -> Option<FileId> {
        let file = self.find_first_file(name, 0);
        (file < self.file_count() && self.get_file_name(file) == name).then_some(file)
    }

    /// Returns the file or directory at `path`. A leading `/` or `./` and a trailing `/` are
    /// ignored; the empty path and `.` are the root.
    fn resolve_path(&self, path: &str) -> Option<PathEntry> {
        let path = trim_path(path);
        if let Some(file) = self.find_file(path) {
            return Some(PathEntry::File(file));
        }
        let files = self.find_directory(path);
        (path.is_empty() || !files.is_empty()).then_some(PathEntry::Directory(files))
    }

    /// Iterates over the files and subdirectories directly in `directory`, with their full paths,
    /// starting at `first_file`. A page continues at the end of its last entry's files.
    fn list_directory(
        &self,
        directory: &str,
        first_file: FileId,
    ) -> impl Iterator<Item = (&str, PathEntry)> {
        let directory = trim_path(directory);
        let prefix_length = if directory.is_empty() {
            0
        } else {
            directory.len() + 1
        };
        let mut files = self.find_directory(directory);
        files.start = files.start.max(first_file);
        std::iter::from_fn(move || {
            let file = files.next()?;
            let name = self.get_file_name(file);
            let Some(child_length) = name[prefix_length..].find('/') else {
                return Some((name, PathEntry::File(file)));
            };
            let path = &name[..prefix_length + child_length];
            let descendants = self.find_directory(path);
            files.start = descendants.end;
            Some((path, PathEntry::Directory(descendants)))
        })
    }

    /// Returns the files below the directory `path`, which has no leading or trailing `/`.
    fn find_directory(&self, path: &str) -> Range<FileId> {
        if path.is_empty() {
            return 0..self.file_count();
        }
        let find_first = |name: String| self.find_first_file(&name, 0);
        // '0' is the successor of '/'.
        find_first(format!("{path}/"))..find_first(format!("{path}0"))
    }
}

/// Removes a leading `/` or `./` and a trailing `/`. The root becomes the empty path.
pub fn trim_path(path: &str) -> &str {
    match path.trim_start_matches("./").trim_matches('/') {
        "." => "",
        trimmed => trimmed,
    }
}
