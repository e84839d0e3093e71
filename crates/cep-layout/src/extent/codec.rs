//! The encoding of an extent: a piece count, then each piece's distance from the previous one and
//! either the length of a run, or 0 and the stride, count and body of a repeat.

use super::{Extent, ExtentBuilder, Shape};
use crate::encoding::{Reader, implement_serde_as_bytes, write_varint};
use crate::{LayoutError, MAX_FILE_BYTES, MAX_NESTING_DEPTH};

impl Extent {
    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        if matches!(self.shape, Shape::Dense) && self.span > 0 {
            return [1, self.start, self.span]
                .into_iter()
                .for_each(|value| write_varint(output, value));
        }
        write_varint(output, self.iter_pieces(0).count() as u64);
        let mut previous_end = 0;
        for piece in self.iter_pieces(0) {
            write_varint(output, piece.start - previous_end);
            previous_end = piece.end();
            if let Shape::Repeat(repeat) = &piece.shape {
                for value in [0, repeat.stride, repeat.count] {
                    write_varint(output, value);
                }
                repeat.body.write(output);
            } else {
                write_varint(output, piece.span);
            }
        }
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, LayoutError> {
        read_pieces(reader, 0)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.write(&mut output);
        output
    }

    fn decode(bytes: &[u8]) -> Result<Self, LayoutError> {
        let mut reader = Reader(bytes);
        let extent = Self::read(&mut reader)?;
        reader.check_end()?;
        Ok(extent)
    }
}

implement_serde_as_bytes!(Extent);

fn read_pieces(reader: &mut Reader, depth: usize) -> Result<Extent, LayoutError> {
    let mut builder = ExtentBuilder::default();
    let mut previous_end = 0u64;
    let piece_count = reader.read_varint()?;
    for _ in 0..piece_count {
        let start = previous_end.saturating_add(reader.read_varint()?);
        let piece = match reader.read_varint()? {
            0 => read_repeat(reader, depth)?,
            length => Extent::dense(0, length),
        };
        previous_end = start.saturating_add(piece.span);
        if previous_end > MAX_FILE_BYTES {
            return Err(LayoutError::Malformed(
                "extent ends beyond the largest offset",
            ));
        }
        // Nearly all extents of a manifest are one run, which needs no allocation.
        if piece_count == 1 && matches!(piece.shape, Shape::Dense) {
            return Ok(piece.move_to(start));
        }
        builder.push(piece.move_to(start));
    }
    Ok(builder.finish())
}

fn read_repeat(reader: &mut Reader, depth: usize) -> Result<Extent, LayoutError> {
    if depth == MAX_NESTING_DEPTH {
        return Err(LayoutError::Malformed("extent is nested too deeply"));
    }
    let (stride, count) = (reader.read_varint()?, reader.read_varint()?);
    let body = read_pieces(reader, depth + 1)?;
    let is_valid = count >= 2
        && !body.is_empty()
        && body.start == 0
        && body.span <= stride
        && stride.saturating_mul(count - 1) <= MAX_FILE_BYTES;
    if is_valid {
        Ok(body.repeat(stride, count))
    } else {
        Err(LayoutError::Malformed(
            "invalid stride, count or body of a repeat",
        ))
    }
}
