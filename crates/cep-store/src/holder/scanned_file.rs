//! A file that the scan of a publication has found.

use cep_layout::{Extent, LayoutError, Pattern};

use super::source_file::SourceFile;

/// The published bytes of one file.
pub(super) struct ScannedFile {
    pub name: String,
    pub file_length: u64,
    pub extent: Extent,
    pub source: SourceFile,
    /// The node copies the bytes before this offset.
    pub preserved_end: u64,
}

impl ScannedFile {
    /// Restricts the extent to `patterns`, whose offsets are those of the source file.
    pub(super) fn select<'a>(
        &mut self,
        patterns: impl IntoIterator<Item = &'a Pattern>,
    ) -> Result<(), LayoutError> {
        let SourceFile {
            path,
            offset,
            fingerprint,
            ..
        } = &self.source;
        let shift = |pattern: &Pattern| {
            let (end, length) = (pattern.end(), fingerprint.length);
            if end > length {
                return Err(LayoutError::PastEnd {
                    file: path.display().to_string(),
                    end,
                    length,
                });
            }
            Pattern::new(
                pattern.offset() + offset,
                pattern.length(),
                pattern.dimensions().to_vec(),
            )
        };
        let patterns: Vec<_> = patterns.into_iter().map(shift).collect::<Result<_, _>>()?;
        self.extent = Extent::from_patterns(patterns)?;
        if self.extent.is_empty() {
            Err(LayoutError::EmptySelection)
        } else {
            Ok(())
        }
    }
}
