//! The files in which a holder has its published segments. A file of several holders is one copy.

use std::ops::Range;

use cep_layout::{RangeSet, SegmentId};
use serde::{Deserialize, Serialize};

use crate::encode_into;

/// Further files are left out. One takes about 7 bytes.
pub const MAX_PUBLISHED_FILE_BYTES: usize = 8 << 20;

/// Identifies a file on all hosts that mount its file system, whose device numbers differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileIdentity {
    pub inode: u64,
    /// Milliseconds since the epoch, if known. Unlike the other timestamps, it never changes.
    pub birth_time: Option<u64>,
    /// Known only for a local file system. A client of a shared one cannot tell that of the server.
    pub filesystem_uuid: Option<u128>,
}

impl FileIdentity {
    /// Returns the least identity with `inode`, which may equal all others with it.
    pub fn from_inode(inode: u64) -> Self {
        Self {
            inode,
            birth_time: None,
            filesystem_uuid: None,
        }
    }

    /// Returns whether nothing shows that `other` is another file.
    pub fn may_equal(&self, other: &Self) -> bool {
        let times = self.birth_time.zip(other.birth_time);
        let uuids = self.filesystem_uuid.zip(other.filesystem_uuid);
        self.inode == other.inode
            && times.is_none_or(|(own, other)| own == other)
            && uuids.is_none_or(|(own, other)| own == other)
    }
}

/// Runs of segments, each with its file. The list stays encoded, since it may have a million entries.
/// The replicated log stores this encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedFiles {
    entries: Vec<u8>,
    /// The segments whose files exceed [`MAX_PUBLISHED_FILE_BYTES`].
    pub omitted_segments: RangeSet,
}

/// Consecutive segments in one file.
pub(crate) type FileRun = (Range<SegmentId>, FileIdentity);

/// One run, as its differences from the previous one. Neighboring files have similar values.
#[derive(Serialize, Deserialize)]
pub(crate) struct FileEntry {
    first_segment: i32,
    segment_count: u32,
    inode: i64,
    birth_time: Option<i64>,
    /// Absent if it is unchanged.
    filesystem_uuid: Option<Option<u128>>,
}

/// The values of the previous run.
#[derive(Default)]
pub(crate) struct FileCursor {
    first_segment: SegmentId,
    inode: u64,
    birth_time: u64,
    filesystem_uuid: Option<u128>,
}

impl FileCursor {
    /// Returns the entry that leads to the given run, and applies it.
    pub(crate) fn advance_to(&mut self, (segments, file): &FileRun) -> FileEntry {
        let entry = FileEntry {
            first_segment: segments.start.wrapping_sub(self.first_segment) as i32,
            segment_count: segments.end - segments.start,
            inode: file.inode.wrapping_sub(self.inode) as i64,
            birth_time: (file.birth_time).map(|time| time.wrapping_sub(self.birth_time) as i64),
            filesystem_uuid: Some(file.filesystem_uuid)
                .filter(|&uuid| uuid != self.filesystem_uuid),
        };
        self.apply_entry(&entry);
        entry
    }

    pub(crate) fn apply_entry(&mut self, entry: &FileEntry) -> FileRun {
        self.first_segment = self.first_segment.wrapping_add_signed(entry.first_segment);
        self.inode = self.inode.wrapping_add_signed(entry.inode);
        self.birth_time = (self.birth_time).wrapping_add_signed(entry.birth_time.unwrap_or(0));
        self.filesystem_uuid = entry.filesystem_uuid.unwrap_or(self.filesystem_uuid);
        let file = FileIdentity {
            inode: self.inode,
            birth_time: entry.birth_time.map(|_| self.birth_time),
            filesystem_uuid: self.filesystem_uuid,
        };
        let end = self.first_segment.saturating_add(entry.segment_count);
        (self.first_segment..end, file)
    }
}

impl PublishedFiles {
    /// Iterates over the runs. A segment is in several if the holder has it in several files.
    pub fn iter(&self) -> impl Iterator<Item = (Range<SegmentId>, FileIdentity)> {
        let (mut cursor, mut remaining) = (FileCursor::default(), &self.entries[..]);
        std::iter::from_fn(move || {
            let entry;
            (entry, remaining) = postcard::take_from_bytes(remaining).ok()?;
            Some(cursor.apply_entry(&entry))
        })
    }

    /// Returns the first run, and the encoding of the others, which is relative to it.
    pub(crate) fn split_first(&self) -> (Option<FileRun>, &[u8]) {
        match postcard::take_from_bytes(&self.entries) {
            Ok((entry, later)) => (Some(FileCursor::default().apply_entry(&entry)), later),
            Err(_) => (None, &[]),
        }
    }

    /// Reverts [`Self::split_first`].
    pub(crate) fn join(first: Option<FileRun>, later: &[u8]) -> Self {
        let mut files = Self::default();
        if let Some(run) = first {
            encode_into(&FileCursor::default().advance_to(&run), &mut files.entries);
            files.entries.extend_from_slice(later);
        }
        files
    }
}

/// The items should be in ascending order of their segments.
impl FromIterator<(SegmentId, FileIdentity)> for PublishedFiles {
    fn from_iter<T: IntoIterator<Item = (SegmentId, FileIdentity)>>(items: T) -> Self {
        let (mut files, mut cursor) = (Self::default(), FileCursor::default());
        let mut items = items.into_iter().peekable();
        while let Some((first, file)) = items.next() {
            let mut segments = first..first + 1;
            while items.next_if_eq(&(segments.end, file)).is_some() {
                segments.end += 1;
            }
            if files.entries.len() < MAX_PUBLISHED_FILE_BYTES {
                encode_into(&cursor.advance_to(&(segments, file)), &mut files.entries);
            } else {
                (files.omitted_segments).insert(segments.start.into()..segments.end.into());
            }
        }
        files
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_restored_exactly_or_their_segments_are_named() {
        let get_file = |segment: SegmentId| {
            let index = u64::from(segment / 2);
            FileIdentity {
                inode: index.wrapping_mul(0x9e37_79b9_7f4a_7c15),
                birth_time: (index % 3 > 0).then_some(u64::MAX - index),
                filesystem_uuid: (index % 5 > 1).then_some(u128::MAX),
            }
        };

        let files = PublishedFiles::from_iter((0..1 << 20).map(|id| (id, get_file(id))));

        let mut end = 0;
        for (segments, file) in files.iter() {
            assert_eq!((segments, file), (end..end + 2, get_file(end)));
            end += 2;
        }
        assert!(0 < end && end < 1 << 20);
        assert_eq!(files.omitted_segments, (end.into()..1 << 20).into());
    }
}
