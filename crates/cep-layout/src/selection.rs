//! The bytes that a request asks for, across the files of a version.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::error::check_limit;
use crate::extent::Combiner;
use crate::search::find_partition;
use crate::{Extent, FileId, LayoutError, MAX_COMBINE_STEPS, MAX_FILE_COUNT};

/// The file IDs `first + i * stride` for `i < count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileRun {
    pub first: FileId,
    pub count: u32,
    pub stride: u32,
}

impl FileRun {
    /// Iterates over the file IDs.
    pub fn iter(self) -> impl Iterator<Item = FileId> {
        (0..self.count).map(move |index| self.first + index * self.stride)
    }

    /// Returns the last ID of a run that is not empty.
    pub(crate) fn get_last(self) -> u64 {
        u64::from(self.first) + u64::from(self.count - 1) * u64::from(self.stride)
    }
}

impl From<FileId> for FileRun {
    fn from(first: FileId) -> Self {
        Self {
            first,
            count: 1,
            stride: 1,
        }
    }
}

impl From<Range<FileId>> for FileRun {
    fn from(files: Range<FileId>) -> Self {
        Self {
            first: files.start,
            count: files.end.saturating_sub(files.start),
            stride: 1,
        }
    }
}

/// The same bytes of each file in a run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SelectionItem {
    pub files: FileRun,
    /// `None` selects each file entirely, whatever its length.
    pub extent: Option<Extent>,
}

impl SelectionItem {
    /// Returns the item for a file ID, an ID range or a [`FileRun`].
    pub fn new(files: impl Into<FileRun>, extent: Option<Extent>) -> Self {
        Self {
            files: files.into(),
            extent,
        }
    }

    /// Returns the selected bytes. For entire files they extend beyond the end of the file.
    pub fn get_extent(&self) -> &Extent {
        self.extent.as_ref().unwrap_or(Extent::everything())
    }

    /// Returns the number of selected bytes in a file, or an error if one exceeds its `length`.
    pub(crate) fn count_file_bytes(&self, name: &str, length: u64) -> Result<u64, LayoutError> {
        match self.extent.as_ref().map(|extent| extent.bounds().end) {
            Some(end) if end > length => Err(LayoutError::PastEnd {
                file: name.into(),
                end,
                length,
            }),
            _ => Ok(self.get_extent().count_bytes_before(length)),
        }
    }
}

/// A union of items, normalized so that each item's files all precede those of the next.
/// A single item is inline, which saves the leader a cache miss for each relay that it compares.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<SelectionItem>")]
pub struct Selection(SmallVec<[SelectionItem; 1]>);

impl Selection {
    /// Returns the union of `items`, which may come in any order and may overlap.
    /// A selection without any file or byte is an error.
    pub fn new(items: impl IntoIterator<Item = SelectionItem>) -> Result<Self, LayoutError> {
        let mut items: Vec<_> = items.into_iter().collect();
        items.retain(|item| item.files.count > 0 && !item.get_extent().is_empty());
        for SelectionItem { files, .. } in &mut items {
            if files.stride == 0 || files.count == 1 {
                *files = files.first.into();
            }
        }
        check_file_ids(&items)?;
        items.sort_by_key(|item| item.files.first);
        if !are_disjoint(&items) {
            items = unite_by_file(items)?;
        }
        items.dedup_by(|next, previous| extend_run(previous, next));
        items.shrink_to_fit();
        Ok(Self(items.into()))
    }

    /// Returns the items in ascending order of file ID.
    pub fn items(&self) -> &[SelectionItem] {
        &self.0
    }

    /// Iterates over the selected files in ascending order, each with its item.
    pub fn iter_files(&self) -> impl Iterator<Item = (FileId, &SelectionItem)> {
        self.0
            .iter()
            .flat_map(|item| item.files.iter().map(move |file| (file, item)))
    }

    /// Returns the first selected file at or after `file`, with its item.
    pub fn find_file(&self, file: FileId) -> Option<(FileId, &SelectionItem)> {
        let (first, last) = (self.0.first()?.files, self.0.last()?.files);
        let position = file.saturating_sub(first.first).into();
        let span = last.get_last() + 1 - u64::from(first.first);
        let is_before = |index: usize| self.0[index].files.get_last() < file.into();
        let index = find_partition(self.0.len(), (position, span), is_before);
        let item = self.0.get(index)?;
        let distance = file
            .saturating_sub(item.files.first)
            .next_multiple_of(item.files.stride);
        Some((item.files.first + distance, item))
    }

    /// Returns the selected bytes of `file`, as [`SelectionItem::get_extent`] does.
    pub fn get_extent(&self, file: FileId) -> Option<&Extent> {
        let (next_file, item) = self.find_file(file)?;
        (next_file == file).then(|| item.get_extent())
    }
}

/// Accepts only normalized items, so that decoding takes linear time.
impl TryFrom<Vec<SelectionItem>> for Selection {
    type Error = LayoutError;

    fn try_from(items: Vec<SelectionItem>) -> Result<Self, LayoutError> {
        let is_valid = |item: &SelectionItem| {
            item.files.count > 0 && item.files.stride > 0 && !item.get_extent().is_empty()
        };
        if !items.iter().all(is_valid) || !are_disjoint(&items) {
            return Err(LayoutError::Malformed(
                "selection items are empty, unsorted or overlap",
            ));
        }
        check_file_ids(&items)?;
        Ok(Self(items.into()))
    }
}

fn check_file_ids(items: &[SelectionItem]) -> Result<u64, LayoutError> {
    let last = items.iter().map(|item| item.files.get_last()).max();
    check_limit(
        "file ID",
        last.ok_or(LayoutError::EmptySelection)?,
        MAX_FILE_COUNT as u64 - 1,
    )
}

fn are_disjoint(items: &[SelectionItem]) -> bool {
    items.is_sorted_by(|left, right| left.files.get_last() < right.files.first.into())
}

/// Returns one item per file, with the union of that file's extents.
fn unite_by_file(items: Vec<SelectionItem>) -> Result<Vec<SelectionItem>, LayoutError> {
    let pair_count = items.iter().map(|item| u64::from(item.files.count)).sum();
    check_limit(
        "file count of overlapping selection items",
        pair_count,
        crate::MAX_OVERLAPPING_FILE_COUNT,
    )?;
    let mut pairs: Vec<_> = items
        .iter()
        .flat_map(|item| item.files.iter().map(|file| (file, &item.extent)))
        .collect();
    pairs.sort_by_key(|&(file, _)| file);
    let mut combiner = Combiner::new(MAX_COMBINE_STEPS);
    let unite = |group: &[(FileId, &Option<Extent>)]| {
        let extents: Option<Vec<_>> = group.iter().map(|&(_, extent)| extent.clone()).collect();
        let extent = extents.map(|extents| combiner.unite(extents)).transpose()?;
        Ok(SelectionItem::new(group[0].0, extent))
    };
    pairs
        .chunk_by(|left, right| left.0 == right.0)
        .map(unite)
        .collect()
}

/// Appends the files of `next` to `item` if they continue its run and select the same bytes.
fn extend_run(item: &mut SelectionItem, next: &SelectionItem) -> bool {
    let distance = next.files.first - item.files.get_last() as FileId;
    let is_continued = |files: FileRun| files.count == 1 || files.stride == distance;
    let is_extended =
        is_continued(item.files) && is_continued(next.files) && item.extent == next.extent;
    if is_extended {
        item.files.count += next.files.count;
        item.files.stride = distance;
    }
    is_extended
}
