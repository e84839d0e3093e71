//! The bytes of a file, and the fields in them. No offset or length in a file causes a panic.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU64;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

pub const UNDEFINED_ADDRESS: u64 = u64::MAX;
/// Bounds the time and memory of a scan, also if the addresses of a damaged file form a cycle.
const MAX_TOTAL_BYTES: u64 = 64 << 20;
/// What each read counts beside its length.
const READ_OVERHEAD_BYTES: u64 = 64;

pub enum Error {
    /// A block has not arrived yet.
    Missing,
    /// The file is invalid, or uses a part of the format that is not implemented.
    Unknown,
    Python(PyErr),
}

pub fn require(condition: bool) -> Result<(), Error> {
    condition.then_some(()).ok_or(Error::Unknown)
}

pub trait Fields {
    fn get_range(&self, offset: usize, length: usize) -> Result<&[u8], Error>;

    /// Returns the little-endian integer of up to 8 bytes at `offset`.
    fn parse_integer(&self, offset: usize, length: usize) -> Result<u64, Error> {
        require(length <= 8)?;
        let mut bytes = [0; 8];
        bytes[..length].copy_from_slice(self.get_range(offset, length)?);
        Ok(u64::from_le_bytes(bytes))
    }

    /// Like [`Self::parse_integer`], for a count or a length that must fit 32 bits.
    fn parse_size(&self, offset: usize, length: usize) -> Result<usize, Error> {
        let value = u32::try_from(self.parse_integer(offset, length)?);
        Ok(value.map_err(|_| Error::Unknown)? as usize)
    }
}

impl Fields for [u8] {
    fn get_range(&self, offset: usize, length: usize) -> Result<&[u8], Error> {
        let range = self.get(offset..).and_then(|tail| tail.get(..length));
        range.ok_or(Error::Unknown)
    }
}

pub struct Source<'py> {
    read: Bound<'py, PyAny>,
    pub size: u64,
    block_bytes: u64,
    /// The results of `read`, by their offset.
    ranges: BTreeMap<u64, PyBackedBytes>,
    /// The objects of each global heap collection that has been read, by their index.
    pub collections: HashMap<u64, HashMap<u64, Vec<u8>>>,
    total_bytes: u64,
}

impl<'py> Source<'py> {
    pub fn new(read: Bound<'py, PyAny>, size: u64, block_bytes: NonZeroU64) -> Self {
        Self {
            read,
            size,
            block_bytes: block_bytes.get(),
            ranges: BTreeMap::new(),
            collections: HashMap::new(),
            total_bytes: 0,
        }
    }

    /// Fails once the scan has read or built too many bytes.
    pub fn count_bytes(&mut self, length: u64) -> Result<(), Error> {
        self.total_bytes += length.min(MAX_TOTAL_BYTES) + READ_OVERHEAD_BYTES;
        require(self.total_bytes <= MAX_TOTAL_BYTES)
    }

    /// Returns exactly `length` bytes.
    pub fn read(&mut self, offset: u64, length: usize) -> Result<Vec<u8>, Error> {
        require(offset <= self.size && length as u64 <= self.size - offset)?;
        self.count_bytes(length as u64)?;
        if let Some((start, content)) = self.ranges.range(..=offset).next_back()
            && let Ok(range) = content.get_range((offset - start) as usize, length)
        {
            return Ok(range.to_vec());
        }
        let start = offset - offset % self.block_bytes;
        let end = (offset + length as u64).next_multiple_of(self.block_bytes);
        let result = self.read.call1((start, end.min(self.size) - start));
        let content: Option<PyBackedBytes> = result
            .and_then(|value| value.extract().map_err(PyErr::from))
            .map_err(Error::Python)?;
        let content = content.ok_or(Error::Missing)?;
        self.count_bytes(content.len() as u64)?;
        let range = content.get_range((offset - start) as usize, length)?;
        let range = range.to_vec();
        self.ranges.insert(start, content);
        Ok(range)
    }

    /// Like [`Self::read`], for a block that must start with `signature`.
    pub fn read_block(
        &mut self,
        offset: u64,
        length: usize,
        signature: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let content = self.read(offset, length)?;
        require(content.starts_with(signature))?;
        Ok(content)
    }
}
