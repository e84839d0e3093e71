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

impl Manifest {
    /// Returns the file with exactly this `name`.
    pub fn find_file(&self, name: &str) -> Option<FileId> {
        let index = self
            .files
            .binary_search_by(|entry| self.get_entry_name(entry).cmp(name));
        index.ok().map(|index| index as FileId)
    }

    /// Returns the file or directory at `path`. A leading `/` or `./` and a trailing `/` are
    /// ignored; the empty path and `.` are the root.
    pub fn resolve_path(&self, path: &str) -> Option<PathEntry> {
        let path = trim_path(path);
        if let Some(file) = self.find_file(path) {
            return Some(PathEntry::File(file));
        }
        let files = self.find_directory(path);
        (path.is_empty() || !files.is_empty()).then_some(PathEntry::Directory(files))
    }

    /// Iterates over the files and subdirectories directly in `directory`, with their full paths,
    /// starting at `first_file`. A page continues at the end of its last entry's files.
    pub fn list_directory(
        &self,
        directory: &str,
        first_file: FileId,
    ) -> impl Iterator<Item = (&str, PathEntry)> + use<'_> {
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

    fn find_directory(&self, path: &str) -> Range<FileId> {
        if path.is_empty() {
            return 0..self.file_count();
        }
        let find_first = |name: String| {
            self.files
                .partition_point(|entry| self.get_entry_name(entry) < name.as_str())
                as FileId
        };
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
