//! Maps offsets in the packed output of a request back to its files.

use crate::{Extent, FileId, LayoutError, RequestLayout, Selection, SelectionItem};

impl RequestLayout {
    /// Returns the file and the file offset of the byte at `packed_offset`, or none past the end.
    pub fn locate_packed_offset(&self, packed_offset: u64) -> Option<(FileId, u64)> {
        if packed_offset >= self.requested_bytes() {
            return None;
        }
        let get_start = |file| self.get_packed_offset(file, 0);
        let files = self.files();
        let file = files[files.partition_point(|file| get_start(file.id) <= packed_offset) - 1].id;
        let extent = self.selection().get_extent(file)?;
        Some((
            file,
            extent.find_byte_by_rank(packed_offset - get_start(file))?,
        ))
    }

    /// Returns the request for all but the first `byte_count` packed bytes. Fails with
    /// [`LayoutError::EmptySelection`] if no byte remains.
    pub fn skip_bytes(&self, byte_count: u64) -> Result<Self, LayoutError> {
        let first = self.locate_packed_offset(byte_count);
        let (first_file, offset) = first.ok_or(LayoutError::EmptySelection)?;
        let files = self.files().iter().filter(|file| file.id >= first_file);
        let files: Vec<_> = files.cloned().collect();
        let mut items = Vec::new();
        for item in self.selection().items() {
            let mut run = item.files;
            let skipped_count = run.iter().take_while(|&file| file <= first_file).count() as u32;
            run.first += skipped_count * run.stride;
            run.count -= skipped_count;
            items.push(SelectionItem::new(run, item.extent.clone()));
        }
        let extent = self.selection().get_extent(first_file);
        let rest = extent.map_or(Extent::EMPTY, |extent| extent.clip(offset..files[0].length));
        items.push(SelectionItem::new(first_file, Some(rest)));
        let segments = self.segments().iter().filter(|segment| {
            let end = self.get_selected_extent(segment.id).bounds().end;
            (segment.file, end) > (first_file, offset)
        });
        let (version, segments) = (self.version().clone(), segments.cloned().collect());
        Self::new(version, Selection::new(items)?, files, segments)
    }
}
