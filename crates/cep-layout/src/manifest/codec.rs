//! The encoding of a manifest, which is also the input of the version digest.
//!
//! After the format version and the file count, each file has: the length of the prefix that its
//! name shares with the previous one, the rest of its name, its length, its segment count, and each
//! segment's extent and root. Cells are derived data and are not stored.

use super::{Manifest, ManifestBuilder};
use crate::encoding::{Reader, implement_serde_as_bytes, write_varint};
use crate::{Extent, FileId, Hash, LayoutError};

const FORMAT_VERSION: u64 = 1;
const DIGEST_CONTEXT: &str = "cep version digest 1";
const DIGEST_BUFFER_BYTES: usize = 64 * 1024;

impl Manifest {
    /// Encodes the manifest. The log carries the result in chunks of
    /// [`MAX_MANIFEST_PIECE_BYTES`](crate::MAX_MANIFEST_PIECE_BYTES).
    pub fn encode(&self) -> Vec<u8> {
        let mut output = self.encode_header();
        (0..self.file_count()).for_each(|file| self.write_file(file, &mut output));
        output
    }

    /// Decodes and validates the result of [`Self::encode`], and computes its digest.
    pub fn decode(bytes: &[u8]) -> Result<Self, LayoutError> {
        let mut reader = Reader(bytes);
        let actual = reader.read_varint()?;
        if actual != FORMAT_VERSION {
            return Err(LayoutError::UnsupportedFormat {
                expected: FORMAT_VERSION,
                actual,
            });
        }
        let mut builder = ManifestBuilder::new();
        let (mut name, mut segments) = (Vec::new(), Vec::new());
        for _ in 0..reader.read_varint()? {
            name.truncate(reader.read_varint()? as usize);
            let suffix_length = reader.read_varint()?;
            name.extend_from_slice(reader.read_bytes(suffix_length)?);
            let length = reader.read_varint()?;
            for _ in 0..reader.read_varint()? {
                let extent = Extent::read(&mut reader)?;
                let mut root = Hash::default();
                root.copy_from_slice(reader.read_bytes(size_of::<Hash>() as u64)?);
                segments.push((extent, root));
            }
            let name = str::from_utf8(&name)
                .map_err(|_| LayoutError::Malformed("file name is not UTF-8"))?;
            builder.add_file(name, length, segments.drain(..))?;
        }
        reader.check_end()?;
        Ok(builder.finish())
    }

    pub(super) fn compute_digest(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key(DIGEST_CONTEXT);
        let mut buffer = self.encode_header();
        for file in 0..self.file_count() {
            self.write_file(file, &mut buffer);
            if buffer.len() >= DIGEST_BUFFER_BYTES {
                hasher.update(&buffer);
                buffer.clear();
            }
        }
        hasher.update(&buffer).finalize().into()
    }

    fn encode_header(&self) -> Vec<u8> {
        let mut output = Vec::new();
        write_varint(&mut output, FORMAT_VERSION);
        write_varint(&mut output, self.file_count().into());
        output
    }

    fn write_file(&self, file: FileId, output: &mut Vec<u8>) {
        let name = self.get_file_name(file).as_bytes();
        let previous = file
            .checked_sub(1)
            .map_or("", |previous| self.get_file_name(previous));
        let prefix_length = previous
            .bytes()
            .zip(name)
            .take_while(|(left, right)| left == *right)
            .count();
        write_varint(output, prefix_length as u64);
        write_varint(output, (name.len() - prefix_length) as u64);
        output.extend_from_slice(&name[prefix_length..]);
        write_varint(output, self.get_file_length(file));
        let segments = self.get_file_segments(file);
        write_varint(output, segments.len() as u64);
        for segment in segments {
            self.get_segment_extent(segment).write(output);
            output.extend_from_slice(&self.get_segment_root(segment));
        }
    }
}

implement_serde_as_bytes!(Manifest);
