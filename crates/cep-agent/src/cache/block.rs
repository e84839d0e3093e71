//! One verified block of the cache, in memory or in a file.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use cep_layout::{RangeSet, SegmentRecord};
use cep_messages::pull::BlockRequest;
use cep_proof::Anchors;
use cep_store::cache::{CachedBlock, encode_block};
use parking_lot::Mutex;

use super::key::VersionKey;

/// The payload of a block in a file.
pub(crate) struct StoredBlock {
    pub leaves: RangeSet,
    /// Gone once the file has been dropped.
    pub(super) file: Weak<File>,
    pub(super) offset: u64,
    pub(super) length: usize,
    /// Its copy in memory. The lock is held during a load.
    pub(super) loaded: Mutex<Weak<Block>>,
}

/// While a clone exists, a task has yet to get a block of the slab, which is then evicted last.
pub(crate) type SlabPin = Arc<u64>;

pub(crate) struct Block {
    /// Unique in this process.
    pub id: u64,
    pub version: VersionKey,
    /// The segment against which it was verified, without its holders.
    pub record: SegmentRecord,
    pub(super) storage: Storage,
    pub(super) is_cached: AtomicBool,
}

pub(super) enum Storage {
    Memory {
        content: Arc<CachedBlock>,
        slab: Weak<u64>,
        /// The block in a file that it was loaded from, if any.
        source: Weak<Block>,
    },
    Disk(StoredBlock),
}

impl Block {
    pub fn belongs_to(&self, record: &SegmentRecord) -> bool {
        self.record.root == record.root && self.record.extent == record.extent
    }

    pub fn leaves(&self) -> &RangeSet {
        match &self.storage {
            Storage::Memory { content, .. } => &content.leaves,
            Storage::Disk(stored) => &stored.leaves,
        }
    }

    pub fn get_bounds(&self) -> Range<u64> {
        self.leaves().bounds().unwrap_or_default()
    }

    /// Returns false once it has been evicted or removed.
    pub fn is_cached(&self) -> bool {
        self.is_cached.load(Ordering::Relaxed)
    }

    /// Returns none for a block in a file.
    pub fn get_content(&self) -> Option<&Arc<CachedBlock>> {
        match &self.storage {
            Storage::Memory { content, .. } => Some(content),
            Storage::Disk(_) => None,
        }
    }

    /// Returns the data of a block in memory, with a proof up to the root.
    pub fn encode_payload(&self) -> Option<Vec<u8>> {
        let request = BlockRequest {
            segment: self.record.id,
            leaves: self.leaves().clone(),
            anchors: Anchors::root(),
        };
        Some(
            encode_block(
                &self.record,
                &request,
                std::slice::from_ref(self.get_content()?),
            )
            .1,
        )
    }

    /// Returns none unless the block is in the cache's memory.
    pub fn pin_slab(&self) -> Option<SlabPin> {
        match &self.storage {
            Storage::Memory { slab, .. } => slab.upgrade().filter(|_| self.is_cached()),
            Storage::Disk(_) => None,
        }
    }
}

/// Returns the contents of those `blocks` that are in memory.
pub(crate) fn collect_contents(blocks: &[Arc<Block>]) -> Vec<Arc<CachedBlock>> {
    blocks
        .iter()
        .filter_map(|block| block.get_content().cloned())
        .collect()
}
