//! Answers to the calls that only read the catalog. Every reply has a bounded size.

use std::ops::Bound;

use cep_layout::{
    Extent, FileId, FileTable, NodeId, RangeSet, RecordCursor, SegmentId, Selection, SelectionItem,
    VersionId, VersionInfo, VersionName,
};
use cep_messages::catalog::{
    DirectoryPage, MAX_RESOLVED_PATH_COUNT, PathEntry, RecordPage, Resolution, VersionSummary,
};
use cep_messages::log::UnixSeconds;
use cep_messages::session::CallError;

use super::view::Files;
use super::{Catalog, SealedVersion, VersionView};

/// A page ends with the record or entry that exceeds this size.
const PAGE_BYTES: usize = 512 << 10;
/// A resolution includes the records of its paths if they fit in this size.
const INLINE_RECORD_BYTES: usize = 2 << 10;
/// The same for a call with an `extent`, whose caller would otherwise fetch them next.
const INLINE_EXTENT_RECORD_BYTES: usize = 64 << 10;
/// The encoded size of a record or entry without its name and extent, rounded up.
const ENTRY_OVERHEAD_BYTES: usize = 64;
const VERSIONS_PER_PAGE: usize = 512;

impl Catalog {
    /// Returns a page of the open and sealed versions whose names follow `after`.
    pub fn list_versions(&self, after: Option<&VersionName>) -> Vec<VersionSummary> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let versions = self.ids.range::<VersionName, _>((start, Bound::Unbounded));
        let summaries = versions.take(VERSIONS_PER_PAGE).map(|(name, &version)| {
            let sealed = self.get_sealed(version);
            let open_node_count = self.get_open(version).map_or(0, |open| {
                open.runs.values().filter(|runs| runs.has_parts()).count()
            });
            VersionSummary {
                name: name.clone(),
                sealed: self.get_view(version).map(|view| view.info),
                parent: self.get_parent_name(version).cloned(),
                node_count: sealed.map_or(open_node_count, |sealed| {
                    sealed.placement.list_holders().len()
                }),
                sealed_at: self.get_seal_time(version),
                modified_at: None,
                is_latest: self.find_latest_id(name.get_dataset()) == Some(version),
            }
        });
        summaries.collect()
    }

    /// Returns when `version` was sealed, unless it is open, removed or from an earlier format.
    pub fn get_seal_time(&self, version: VersionId) -> Option<UnixSeconds> {
        self.seal_order.get_time(version)
    }

    /// Returns a page of the layers whose IDs follow `after`, or only of those that the version `used_by` uses.
    pub fn list_layers(
        &self,
        used_by: Option<VersionId>,
        after: Option<VersionId>,
    ) -> Result<Vec<VersionInfo>, CallError> {
        let Some(version) = used_by else {
            let later = self.sealed.range((
                after.map_or(Bound::Unbounded, Bound::Excluded),
                Bound::Unbounded,
            ));
            return Ok(later
                .take(VERSIONS_PER_PAGE)
                .map(|(_, layer)| layer.info.clone())
                .collect());
        };
        let layers = self
            .list_version_layers(version)?
            .into_iter()
            .map(|layer| layer.info);
        let mut later = Vec::from_iter(layers.filter(|layer| Some(layer.id) > after));
        later.sort_unstable_by_key(|layer| layer.id);
        later.truncate(VERSIONS_PER_PAGE);
        Ok(later)
    }
}

impl SealedVersion {
    /// Returns a page of the segments that are placed on `node`, with the records of their files.
    pub fn list_node_records(&self, node: NodeId, start: SegmentId) -> RecordPage {
        self.collect_records(self.iter_segments(Some(node), start))
    }

    /// Returns a page of the first of `segments` that exist, with the records of their files.
    pub fn list_segment_records(&self, segments: &RangeSet) -> RecordPage {
        let runs = segments.iter_within(0..self.manifest.segment_count().into());
        self.collect_records(runs.flatten().map(|segment| segment as SegmentId))
    }

    fn collect_records(&self, segments: impl Iterator<Item = SegmentId>) -> RecordPage {
        let mut page = RecordPage::new(self.info.clone());
        let mut page_bytes = 0;
        for segment in segments {
            let record = self.manifest.get_segment_record(segment, &self.placement);
            if page_bytes > PAGE_BYTES {
                page.next = Some(RecordCursor {
                    file: record.file,
                    segment,
                });
                break;
            }
            if page.files.last().is_none_or(|file| file.id != record.file) {
                page_bytes += self.manifest.get_file_name(record.file).len();
                page.files.push(self.manifest.get_file_record(record.file));
            }
            page_bytes += 2 * ENTRY_OVERHEAD_BYTES + cep_messages::encode(&record.extent).len();
            page.segments.push(record);
        }
        page
    }
}

impl VersionView {
    /// Looks up `paths`, and the records of `extent` in each of their files. The records in the result have no addresses yet.
    pub fn resolve_paths(
        &self,
        paths: &[String],
        extent: Option<Extent>,
    ) -> Result<Resolution, CallError> {
        if paths.len() > MAX_RESOLVED_PATH_COUNT {
            return Err(CallError::Invalid(format!(
                "{} paths in one call exceed the limit of {MAX_RESOLVED_PATH_COUNT}",
                paths.len()
            )));
        }
        let table = self.get_files();
        let entries: Vec<_> = paths.iter().map(|path| table.find_entry(path)).collect();
        let items = entries.iter().flatten();
        let items = items.map(|entry| SelectionItem::new(entry.files.clone(), extent.clone()));
        let max_bytes = match extent {
            Some(_) => INLINE_EXTENT_RECORD_BYTES,
            None => INLINE_RECORD_BYTES,
        };
        let records = Selection::new(items).ok().and_then(|selection| {
            let page = self.get_page(&selection, RecordCursor::default(), max_bytes);
            page.next.is_none().then_some(page)
        });
        Ok(Resolution {
            version: self.info.clone(),
            entries,
            records,
            modified_at: None,
        })
    }

    /// Returns a page of the records that `selection` touches, without addresses.
    pub fn list_records(&self, selection: &Selection, start: RecordCursor) -> RecordPage {
        self.get_page(selection, start, PAGE_BYTES)
    }

    /// Returns a page of the children of `path`, or with `is_recursive` of all files below it.
    pub fn list_directory(
        &self,
        path: &str,
        is_recursive: bool,
        start: FileId,
    ) -> Result<DirectoryPage, CallError> {
        let table = self.get_files();
        let entry = table.find_entry(path).ok_or_else(|| {
            CallError::NotFound(format!(
                "{path:?} does not exist in version {}",
                self.info.name
            ))
        })?;
        if is_recursive || entry.length.is_some() {
            let files = entry.files.start.max(start)..entry.files.end;
            return Ok(collect_page(files.map(|file| table.describe_file(file))));
        }
        let children = table.list_directory(path, start);
        Ok(collect_page(
            children.map(|(path, entry)| table.describe_entry(path, entry)),
        ))
    }
}

impl Files<'_> {
    fn find_entry(&self, path: &str) -> Option<PathEntry> {
        let entry = self.resolve_path(path)?;
        Some(self.describe_entry(cep_layout::trim_path(path), entry))
    }

    fn describe_entry(&self, path: &str, entry: cep_layout::PathEntry) -> PathEntry {
        match entry {
            cep_layout::PathEntry::File(file) => self.describe_file(file),
            cep_layout::PathEntry::Directory(files) => PathEntry {
                path: path.to_owned(),
                files,
                length: None,
            },
        }
    }

    fn describe_file(&self, file: FileId) -> PathEntry {
        PathEntry {
            path: self.get_file_name(file).to_owned(),
            files: file..file + 1,
            length: Some(self.get_file_length(file)),
        }
    }
}

fn collect_page(entries: impl Iterator<Item = PathEntry>) -> DirectoryPage {
    let mut page = DirectoryPage {
        entries: Vec::new(),
        next: None,
    };
    let mut page_bytes = 0;
    for entry in entries {
        if page_bytes > PAGE_BYTES {
            page.next = Some(entry.files.start);
            break;
        }
        page_bytes += ENTRY_OVERHEAD_BYTES + entry.path.len();
        page.entries.push(entry);
    }
    page
}
