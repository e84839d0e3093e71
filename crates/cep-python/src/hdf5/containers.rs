//! The heaps and B-trees that hold attributes, links and values of variable length.

use std::collections::HashMap;

use super::source::{Error, Fields, Source, require};

/// The signature, the version and the type that precede the records of a B-tree node.
const NODE_HEADER_BYTES: usize = 6;
const CHECKSUM_BYTES: usize = 4;

/// Returns the records of a B-tree of version 2 with at most two levels, in any order.
pub fn list_records(source: &mut Source, address: u64) -> Result<Vec<Vec<u8>>, Error> {
    let header = source.read_block(address, 34, b"BTHD\0")?;
    let (node_bytes, size) = (header.parse_size(6, 4)?, header.parse_size(10, 2)?);
    let (depth, root) = (header.parse_size(12, 2)?, header.parse_integer(16, 8)?);
    let (root_count, total_count) = (header.parse_size(24, 2)?, header.parse_size(26, 8)?);
    require(depth <= 1 && size >= 8)?;
    let (mut content, mut leaves) = (Vec::new(), Vec::new());
    if depth == 1 {
        let capacity = node_bytes.saturating_sub(NODE_HEADER_BYTES + CHECKSUM_BYTES) / size;
        let count_bytes = capacity.max(1).ilog2() as usize / 8 + 1;
        let records_end = NODE_HEADER_BYTES + root_count * size;
        let length = records_end + (root_count + 1) * (8 + count_bytes);
        let node = source.read_block(root, length, b"BTIN\0")?;
        content.extend(&node[NODE_HEADER_BYTES..records_end]);
        for child in node[records_end..].chunks(8 + count_bytes) {
            let count = child.parse_size(8, count_bytes)?;
            leaves.push((child.parse_integer(0, 8)?, count));
        }
    } else if root_count > 0 {
        leaves.push((root, root_count));
    }
    for (leaf, count) in leaves {
        let node = source.read_block(leaf, NODE_HEADER_BYTES + count * size, b"BTLF\0")?;
        content.extend(&node[NODE_HEADER_BYTES..]);
    }
    require(content.len() == total_count * size)?;
    Ok(content.chunks(size).map(Vec::from).collect())
}

/// A fractal heap without filters, whose direct blocks are its root or the children of that.
pub struct FractalHeap {
    huge_index: u64,
    width: u64,
    first_block_bytes: u64,
    max_block_bytes: u64,
    /// The length of the offset in a heap ID.
    offset_bytes: usize,
    root: u64,
    /// The addresses of the root's children. Empty if the root is a direct block.
    table: Vec<u8>,
}

impl FractalHeap {
    pub fn open(source: &mut Source, address: u64) -> Result<Self, Error> {
        let header = source.read_block(address, 142, b"FRHP\0")?;
        let mut heap = Self {
            huge_index: header.parse_integer(22, 8)?,
            width: header.parse_integer(110, 2)?,
            first_block_bytes: header.parse_size(112, 8)? as u64,
            max_block_bytes: header.parse_size(120, 8)? as u64,
            offset_bytes: header.parse_size(128, 2)?.div_ceil(8),
            root: header.parse_integer(132, 8)?,
            table: Vec::new(),
        };
        let (filter_bytes, row_count) = (header.parse_size(7, 2)?, header.parse_size(140, 2)?);
        require(filter_bytes == 0 && heap.width * heap.first_block_bytes > 0)?;
        if row_count > 0 {
            let start = 13 + heap.offset_bytes;
            let length = start + 8 * heap.width as usize * row_count;
            heap.table = source.read_block(heap.root, length, b"FHIB\0")?;
            heap.table.drain(..start);
        }
        Ok(heap)
    }

    pub fn read_object(&self, source: &mut Source, id: &[u8]) -> Result<Vec<u8>, Error> {
        const MANAGED: u64 = 0;
        const HUGE: u64 = 16;
        match id.parse_integer(0, 1)? {
            MANAGED => {}
            HUGE => return self.read_huge_object(source, id.parse_integer(1, id.len() - 1)?),
            _ => return Err(Error::Unknown),
        }
        let mut offset = id.parse_size(1, self.offset_bytes)? as u64;
        let length = id.parse_size(1 + self.offset_bytes, id.len() - 1 - self.offset_bytes)?;
        let mut block = self.root;
        if !self.table.is_empty() {
            // The first two rows have blocks of the first size, and each further row doubles it.
            let first_row_count = offset / (self.width * self.first_block_bytes);
            let row = u64::from(u64::BITS - first_row_count.leading_zeros());
            let block_bytes = self.first_block_bytes << row.saturating_sub(1);
            require(block_bytes <= self.max_block_bytes)?;
            let index = row * self.width + offset / block_bytes % self.width;
            block = self.table.parse_integer(8 * index as usize, 8)?;
            offset %= block_bytes;
        }
        source.read(block.saturating_add(offset), length)
    }

    fn read_huge_object(&self, source: &mut Source, id: u64) -> Result<Vec<u8>, Error> {
        for record in list_records(source, self.huge_index)? {
            if record.parse_integer(16, 8)? == id {
                return source.read(record.parse_integer(0, 8)?, record.parse_size(8, 8)?);
            }
        }
        Err(Error::Unknown)
    }
}

/// Returns the object `index` of the global heap collection at `address`.
pub fn read_global_object(source: &mut Source, address: u64, index: u64) -> Result<Vec<u8>, Error> {
    const HEADER_BYTES: usize = 16;
    if !source.collections.contains_key(&address) {
        let header = source.read_block(address, HEADER_BYTES, b"GCOL\x01")?;
        let content = source.read(address, header.parse_size(8, 8)?)?;
        let (mut objects, mut offset) = (HashMap::new(), HEADER_BYTES);
        // The object 0 is the free space at the end.
        while offset + HEADER_BYTES <= content.len()
            && let index @ 1.. = content.parse_integer(offset, 2)?
        {
            let length = content.parse_size(offset + 8, 8)?;
            let object = content.get_range(offset + HEADER_BYTES, length)?;
            objects.insert(index, object.to_vec());
            offset += HEADER_BYTES + length.next_multiple_of(8);
        }
        source.collections.insert(address, objects);
    }
    let object = source.collections[&address].get(&index).cloned();
    let object = object.ok_or(Error::Unknown)?;
    source.count_bytes(object.len() as u64)?;
    Ok(object)
}
