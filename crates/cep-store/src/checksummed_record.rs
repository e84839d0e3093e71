//! Checksummed records, the framing of every binary file that cep stores.
//!
//! A record is a 4-byte marker, the body's length as a little-endian `u32`, the first 16 bytes of
//! the body's BLAKE3 hash, and the body. The marker lets a reader skip a damaged record.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

pub(crate) const MARKER: [u8; 4] = *b"\xceP\x9a1";
const CHECKSUM_BYTES: usize = 16;
/// The bytes that precede a record's body.
pub const RECORD_HEADER_BYTES: usize = MARKER.len() + 4 + CHECKSUM_BYTES;
const SCAN_BUFFER_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;

/// Appends a record whose body is the concatenation of `parts`, which must be shorter than 4 GiB.
pub fn append_record(output: &mut Vec<u8>, parts: &[&[u8]]) {
    let start = output.len();
    output.reserve(RECORD_HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>());
    output.resize(start + RECORD_HEADER_BYTES, 0);
    parts.iter().for_each(|part| output.extend_from_slice(part));
    let (header, body) = output[start..].split_at_mut(RECORD_HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("a record is shorter than 4 GiB");
    header[..4].copy_from_slice(&MARKER);
    header[4..8].copy_from_slice(&length.to_le_bytes());
    header[8..].copy_from_slice(&blake3::hash(body).as_bytes()[..CHECKSUM_BYTES]);
}

/// Returns the body of the record at the start of `bytes`, or `None` if it is damaged or cut off.
pub fn parse_record(bytes: &[u8]) -> Option<&[u8]> {
    let body = bytes.get(RECORD_HEADER_BYTES..parse_record_length(bytes)?)?;
    let checksum = &bytes[8..RECORD_HEADER_BYTES];
    (blake3::hash(body).as_bytes()[..CHECKSUM_BYTES] == *checksum).then_some(body)
}

/// Returns the length, header included, that the record at the start of `bytes` claims.
fn parse_record_length(bytes: &[u8]) -> Option<usize> {
    let length = bytes.strip_prefix(&MARKER)?.first_chunk()?;
    Some(RECORD_HEADER_BYTES + u32::from_le_bytes(*length) as usize)
}

/// Calls `visit` with the offset and body of each intact record of `file` that has at most
/// `max_body_bytes`, and skips everything else. Returns the end offset of the last such record.
pub fn scan_records(
    file: &File,
    max_body_bytes: usize,
    visit: impl FnMut(u64, &[u8]),
) -> io::Result<u64> {
    let read = |buffer: &mut [u8], offset| file.read_exact_at(buffer, offset);
    scan_source(read, file.metadata()?.len(), max_body_bytes, visit)
}

/// Like [`scan_records`], but also skips unreadable pages. It then returns the start of a page after
/// the end of `file`, because they may have records, and may not accept a write.
pub(crate) fn scan_readable_records(
    file: &File,
    max_body_bytes: usize,
    visit: impl FnMut(u64, &[u8]),
) -> io::Result<u64> {
    let (file_length, mut has_skipped) = (file.metadata()?.len(), false);
    let read = |buffer: &mut [u8], offset: u64| {
        if file.read_exact_at(buffer, offset).is_err() {
            for (page, offset) in buffer
                .chunks_mut(PAGE_BYTES)
                .zip((offset..).step_by(PAGE_BYTES))
            {
                if file.read_exact_at(page, offset).is_err() {
                    page.fill(0);
                    has_skipped = true;
                }
            }
        }
        Ok(())
    };
    let intact_end = scan_source(read, file_length, max_body_bytes, visit)?;
    Ok(if has_skipped {
        file_length.next_multiple_of(PAGE_BYTES as u64)
    } else {
        intact_end
    })
}

fn scan_source(
    read_at: impl FnMut(&mut [u8], u64) -> io::Result<()>,
    file_length: u64,
    max_body_bytes: usize,
    mut visit: impl FnMut(u64, &[u8]),
) -> io::Result<u64> {
    let mut window = Window {
        read_at,
        file_length,
        start: 0,
        buffer: Vec::new(),
    };
    let (mut offset, mut intact_end) = (0, 0);
    while offset < window.file_length {
        let length = parse_record_length(window.read(offset, RECORD_HEADER_BYTES)?)
            .filter(|length| length - RECORD_HEADER_BYTES <= max_body_bytes);
        let bytes = window.read(offset, length.unwrap_or(1))?;
        match length.and_then(|_| parse_record(bytes)) {
            Some(body) => {
                visit(offset, body);
                offset += (RECORD_HEADER_BYTES + body.len()) as u64;
                intact_end = offset;
            }
            None => {
                offset += 1 + bytes[1..]
                    .iter()
                    .take_while(|&&byte| byte != MARKER[0])
                    .count() as u64;
            }
        }
    }
    Ok(intact_end)
}

/// A read buffer over a file that is read in ascending order.
struct Window<R> {
    read_at: R,
    file_length: u64,
    start: u64,
    buffer: Vec<u8>,
}

impl<R: FnMut(&mut [u8], u64) -> io::Result<()>> Window<R> {
    /// Returns at least `length` bytes from `offset`, or all that the file has from there.
    fn read(&mut self, offset: u64, length: usize) -> io::Result<&[u8]> {
        let available = self.file_length - offset;
        if offset + available.min(length as u64) > self.start + self.buffer.len() as u64 {
            let buffer_length = available.min(length.max(SCAN_BUFFER_BYTES) as u64);
            self.buffer.resize(buffer_length as usize, 0);
            (self.read_at)(&mut self.buffer, offset)?;
            self.start = offset;
        }
        Ok(&self.buffer[(offset - self.start) as usize..])
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn scan_bodies(bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(bytes).unwrap();
        let mut bodies = Vec::new();
        scan_records(&file, 4 << 20, |_, body| bodies.push(body.to_vec())).unwrap();
        bodies
    }

    fn encode_records(bodies: &[&[u8]]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for body in bodies {
            append_record(&mut bytes, &[body]);
        }
        bytes
    }

    #[test]
    fn scan_skips_only_the_damaged_record() {
        let bytes = encode_records(&[b"first", b"second", b"third"]);
        let second_start = RECORD_HEADER_BYTES + 5;
        for offset in second_start..second_start + RECORD_HEADER_BYTES + 6 {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 0x10;
            assert_eq!(scan_bodies(&damaged), [b"first", b"third"], "{offset}");
        }
    }

    #[test]
    fn scan_ignores_a_truncated_tail() {
        let bytes = encode_records(&[b"first", b"second"]);
        for length in RECORD_HEADER_BYTES + 5..bytes.len() {
            assert_eq!(scan_bodies(&bytes[..length]), [b"first"], "{length}");
        }
    }

    #[test]
    fn scan_reads_records_larger_than_its_buffer() {
        let large_body = vec![7; SCAN_BUFFER_BYTES * 2];
        let bodies: [&[u8]; 3] = [b"first", &large_body, b""];
        assert_eq!(scan_bodies(&encode_records(&bodies)), bodies);
    }
}
