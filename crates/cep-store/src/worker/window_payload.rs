//! The payload of a stream: the chunks of its window, in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

const CHUNK_BYTES: u64 = 64 << 10;

type Chunk = Arc<Mutex<Vec<u8>>>;

/// Packed bytes in chunks, which exist from their first write until they are discarded.
#[derive(Default)]
pub(super) struct WindowPayload(Mutex<Chunks>);

#[derive(Default)]
pub(super) struct Chunks {
    by_index: BTreeMap<u64, Chunk>,
    /// Discarded chunks, whose reuse saves page faults.
    unused: Vec<Chunk>,
}

/// Iterates over the chunks of `offsets`: the index of each, and the range within it.
fn split_offsets(offsets: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    (offsets.start / CHUNK_BYTES..offsets.end.div_ceil(CHUNK_BYTES)).map(move |index| {
        let convert = |offset: u64| offset.saturating_sub(index * CHUNK_BYTES).min(CHUNK_BYTES);
        (
            index,
            convert(offsets.start) as usize..convert(offsets.end) as usize,
        )
    })
}

impl WindowPayload {
    pub fn write(&self, offset: u64, mut data: &[u8]) {
        for (index, range) in split_offsets(offset..offset + data.len() as u64) {
            let chunk = {
                let Chunks { by_index, unused } = &mut *self.0.lock();
                let entry = by_index.entry(index);
                entry
                    .or_insert_with(|| unused.pop().unwrap_or_default())
                    .clone()
            };
            let (mut chunk, piece) = (chunk.lock(), &data[..range.len()]);
            chunk.resize(CHUNK_BYTES as usize, 0);
            chunk[range].copy_from_slice(piece);
            data = &data[piece.len()..];
        }
    }

    pub fn read(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        self.visit_pieces(offset..offset + buffer.len() as u64, |piece| {
            let target = buffer.split_off_mut(..piece.len());
            target
                .expect("the pieces fill the buffer")
                .copy_from_slice(piece);
        })
    }

    pub(super) fn visit_pieces(
        &self,
        offsets: Range<u64>,
        mut visit: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        for (index, range) in split_offsets(offsets) {
            let chunk = self.0.lock().by_index.get(&index).cloned();
            let chunk = chunk.ok_or(io::ErrorKind::NotFound)?;
            visit(chunk.lock().get(range).ok_or(io::ErrorKind::NotFound)?);
        }
        Ok(())
    }

    pub(super) fn discard_before(&self, offset: u64) {
        let Chunks { by_index, unused } = &mut *self.0.lock();
        let discarded = by_index.extract_if(..offset / CHUNK_BYTES, |_, _| true);
        // A chunk that a relay is still reading must not be overwritten.
        let chunks = discarded.map(|(_, chunk)| chunk);
        unused.extend(chunks.filter(|chunk| Arc::strong_count(chunk) == 1));
    }
}
