//! The encoding of a manifest, which is also the input of the version digest.
//!
//! After the format version and the file count, each file has: the length of the prefix that its
//! name shares with the previous one, the rest of its name, its length, its segment count, and each
//! segment's extent and root. Cells are derived data and are not stored.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::builder::count_common_bytes;
use super::{Manifest, ManifestBuilder};
use crate::encoding::{Reader, write_varint};
use crate::{Extent, FileId, Hash, LayoutError};

const FORMAT_VERSION: u64 = 1;
const DIGEST_CONTEXT: &str = "cep version digest 1";
/// An encoding can have gigabytes, so it is produced and read in pieces of about this size.
const PIECE_BYTES: usize = 64 * 1024;

impl Manifest {
    /// Encodes the manifest. The log carries the result in chunks of
    /// [`MAX_MANIFEST_PIECE_BYTES`](crate::MAX_MANIFEST_PIECE_BYTES).
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(self.encoded_bytes);
        self.iter_pieces().for_each(|piece| output.extend(piece));
        output
    }

    /// Decodes and validates the result of [`Self::encode`], and computes its digest.
    pub fn decode(bytes: &[u8]) -> Result<Self, LayoutError> {
        Self::decode_pieces(bytes.chunks(PIECE_BYTES))
    }

    /// Like [`Self::decode`], for the concatenation of `pieces`.
    pub fn decode_pieces<'a>(pieces: impl Iterator<Item = &'a [u8]>) -> Result<Self, LayoutError> {
        let mut input = PieceReader {
            pieces,
            buffer: Vec::new(),
            position: 0,
        };
        let actual = input.parse(|reader| reader.read_varint())?;
        if actual != FORMAT_VERSION {
            return Err(LayoutError::UnsupportedFormat {
                expected: FORMAT_VERSION,
                actual,
            });
        }
        let mut builder = ManifestBuilder::new();
        let (mut name, mut segments) = (Vec::new(), Vec::new());
        for _ in 0..input.parse(|reader| reader.read_varint())? {
            let (length, segment_count) = input.parse(|reader| {
                let (prefix_length, suffix_length) = (reader.read_varint()?, reader.read_varint()?);
                let suffix = reader.read_bytes(suffix_length)?;
                let counts = (reader.read_varint()?, reader.read_varint()?);
                name.truncate(prefix_length as usize);
                name.extend_from_slice(suffix);
                Ok(counts)
            })?;
            for _ in 0..segment_count {
                segments.push(input.parse(|reader| {
                    let (extent, mut root) = (Extent::read(reader)?, Hash::default());
                    root.copy_from_slice(reader.read_bytes(size_of::<Hash>() as u64)?);
                    Ok((extent, root))
                })?);
            }
            let name = str::from_utf8(&name)
                .map_err(|_| LayoutError::Malformed("file name is not UTF-8"))?;
            builder.add_file(name, length, segments.drain(..))?;
        }
        input.extend_buffer();
        input.parse(|reader| reader.check_end())?;
        Ok(builder.finish())
    }

    /// Returns the digest, and the length of the encoding.
    pub(super) fn hash_encoding(&self) -> (Hash, usize) {
        let mut builder = DigestBuilder::new(self.file_count());
        (0..self.file_count()).for_each(|file| builder.add_file(self, file));
        let encoded_bytes = builder.hasher.count() as usize + builder.buffer.len();
        (builder.finish(), encoded_bytes)
    }

    /// Iterates over consecutive pieces of the encoding.
    fn iter_pieces(&self) -> impl Iterator<Item = Vec<u8>> {
        let (mut header, mut files) = (encode_header(self.file_count()), 0..self.file_count());
        let mut previous = "";
        std::iter::from_fn(move || {
            let mut piece = std::mem::take(&mut header);
            while piece.len() < PIECE_BYTES
                && let Some(file) = files.next()
            {
                previous = self.write_file(file, previous, &mut piece);
            }
            (!piece.is_empty()).then_some(piece)
        })
    }

    /// Encodes `file`, which follows the file named `previous`, and returns its name.
    fn write_file(&self, file: FileId, previous: &str, output: &mut Vec<u8>) -> &str {
        let name = self.get_file_name(file);
        let prefix_length = count_common_bytes(previous, name);
        write_varint(output, prefix_length as u64);
        write_varint(output, (name.len() - prefix_length) as u64);
        output.extend_from_slice(&name.as_bytes()[prefix_length..]);
        write_varint(output, self.get_file_length(file));
        let segments = self.get_file_segments(file);
        write_varint(output, segments.len() as u64);
        for segment in segments {
            self.get_segment_extent(segment).write(output);
            output.extend_from_slice(&self.get_segment_root(segment));
        }
        name
    }
}

fn encode_header(file_count: u32) -> Vec<u8> {
    let mut header = Vec::new();
    write_varint(&mut header, FORMAT_VERSION);
    write_varint(&mut header, file_count.into());
    header
}

/// Computes the digest of files from any manifests, which come in the order of their names.
pub(crate) struct DigestBuilder<'a> {
    hasher: blake3::Hasher,
    buffer: Vec<u8>,
    previous_name: &'a str,
}

impl<'a> DigestBuilder<'a> {
    pub fn new(file_count: u32) -> Self {
        Self {
            hasher: blake3::Hasher::new_derive_key(DIGEST_CONTEXT),
            buffer: encode_header(file_count),
            previous_name: "",
        }
    }

    pub fn add_file(&mut self, manifest: &'a Manifest, file: FileId) {
        self.previous_name = manifest.write_file(file, self.previous_name, &mut self.buffer);
        if self.buffer.len() >= PIECE_BYTES {
            self.hasher.update(&self.buffer);
            self.buffer.clear();
        }
    }

    pub fn finish(mut self) -> Hash {
        self.hasher.update(&self.buffer).finalize().into()
    }
}

/// Reads values that may span several pieces.
struct PieceReader<I> {
    pieces: I,
    buffer: Vec<u8>,
    /// The first unread byte of `buffer`.
    position: usize,
}

impl<'a, I: Iterator<Item = &'a [u8]>> PieceReader<I> {
    /// Repeats `read` with more input until it succeeds, or has seen all input.
    fn parse<T>(
        &mut self,
        mut read: impl FnMut(&mut Reader) -> Result<T, LayoutError>,
    ) -> Result<T, LayoutError> {
        loop {
            let mut reader = Reader(&self.buffer[self.position..]);
            let result = read(&mut reader);
            if result.is_ok() {
                self.position = self.buffer.len() - reader.0.len();
                return result;
            }
            if !self.extend_buffer() {
                return result;
            }
        }
    }

    /// At least doubles the unread bytes, as far as the input lasts. Returns whether it has added any.
    fn extend_buffer(&mut self) -> bool {
        self.buffer.drain(..std::mem::take(&mut self.position));
        let length = self.buffer.len();
        while self.buffer.len() <= 2 * length
            && let Some(piece) = self.pieces.next()
        {
            self.buffer.extend_from_slice(piece);
        }
        self.buffer.len() > length
    }
}

/// A sequence of bytes, which postcard encodes like a byte string, but which needs no buffer.
impl Serialize for Manifest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.encoded_bytes))?;
        for piece in self.iter_pieces() {
            (piece.iter()).try_for_each(|byte| sequence.serialize_element(byte))?;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Manifest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: std::borrow::Cow<[u8]> = serde_bytes::deserialize(deserializer)?;
        Self::decode(&bytes).map_err(serde::de::Error::custom)
    }
}
