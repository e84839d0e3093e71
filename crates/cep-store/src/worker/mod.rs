//! A worker's store: verifies blocks, writes them at their final offsets, relays and resumes.
//!
//! The state lives in `OUTPUT.cep/` and belongs to the process that holds its lock:
//!
//! | File | Content |
//! |---|---|
//! | `lock` | Empty; locked until the output is complete |
//! | `cep-state` | Empty; shows that the directory is not a user's |
//! | `writer` | A random token of the run that writes the payload |
//! | `request` | The [`StoredRequest`] |
//! | `payload` | The future output, a file or a directory |
//! | `journal` | One record per block: its leaves, hashes and unrequested edge bytes |
//! | `request.previous`, `journal.previous` | Those of an output that is being overwritten |
//! | `request.converted`, `journal.converted`, `payload.converted` | Those of an unfinished [`conversion`] |
//! | `update`, `exchange-INODE`, `exchanged` | Those of an unfinished [`update`] |
//! | `digest-HASH` | Empty; names the version even if `request` is damaged |
//! | `output-INODE-TIME-HASH` | Empty; names the request that has installed the output |
//! | `damaged` | Empty; a writeback has failed, so unreadable bytes are fetched again |
//!
//! **Integrity** does not depend on the order of writes: each journal record has its own path to
//! the sealed root, and a later run trusts a record only after hashing the payload again, as
//! the disk has it.
//!
//! **Durability:** [`WorkerStore::sync_request`] fsyncs the request file and all directory entries.
//! [`WorkerStore::sync`] counts a block once the payload and the journal are fsynced too.
//! [`WorkerStore::finish`] fsyncs them, checks `payload`, renames it to `OUTPUT`, and fsyncs both
//! directories. That rename is the commit point.

mod block_index;
mod block_store;
mod blocks;
mod cancellation;
mod claim;
mod conversion;
mod deletion;
mod edges;
mod error;
mod existing_output;
mod extraction;
mod final_check;
mod fingerprint;
mod finish;
mod huge_pages;
mod journal;
mod leaf_spans;
mod markers;
mod memory_payload;
mod open;
mod output_index;
mod packed_payload;
mod partial;
mod payload;
mod previous_state;
mod record;
mod reuse_queue;
mod reverify;
mod state;
mod tree_payload;
mod unverified;
mod update;
mod view;
mod window;
mod window_payload;
mod write_checksum;
mod write_hints;
mod write_monitor;
mod writer_token;
mod writing;

use std::collections::HashSet;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use cep_layout::{FileId, RangeSet, RequestId, RequestLayout};
use parking_lot::{Mutex, RwLock};

pub use self::cancellation::Cancellation;
pub use self::edges::separate_run;
pub use self::error::{StoreError, StoreErrorKind, WriteError};
pub use self::memory_payload::SharedBytes;
pub use self::open::{VerifiedOutput, verify_output};
pub use self::reverify::Reverified;
pub use self::state::{
    OutputForm, OutputLock, StoredRequest, get_state_directory, read_request,
    read_unfinished_request,
};
pub use self::writing::AgentBlock;

use self::block_index::BlockIndex;
use self::journal::Journal;
use self::payload::Payload;
use self::record::RecordCache;
use self::reuse_queue::ReuseQueue;
use self::state::StatePaths;
use self::unverified::Unverified;

pub(super) struct EarlierOutput {
    /// Reads the output. It holds every recorded block, of which only a check tells whether it is intact.
    pub store: WorkerStore,
    /// Whether its state is still in `request` and `journal`.
    pub is_stored_request: bool,
    request: StoredRequest,
    paths: StatePaths,
    /// The packed offsets of the files that existed at the start. The user may have deleted others.
    present_bytes: RangeSet,
}

/// What the store of an update has beside that of any request.
pub(super) struct Update {
    earlier: EarlierOutput,
    /// The files of the payload that are hard links.
    linked_files: HashSet<FileId>,
    /// The first of those in which a check has found a wrong byte.
    modified_file: OnceLock<FileId>,
    queue: Mutex<ReuseQueue>,
}

/// What has been fsynced. Its mutex serializes `sync` and `finish`.
#[derive(Default)]
pub(super) struct Durability {
    /// The generation of the block index that the last fsync covered.
    generation: u64,
    is_request_synced: bool,
    /// After a failed fsync the kernel may drop dirty pages and let the next fsync succeed.
    has_failed: bool,
    is_damage_marker_removed: bool,
    is_finished: bool,
}

/// The verified data of one request. Methods block on disk I/O unless they say otherwise, and may
/// be called from several threads.
pub struct WorkerStore {
    layout: Arc<RequestLayout>,
    request_id: RequestId,
    /// `None` for a store in memory.
    output: Option<OutputLock>,
    payload: Payload,
    journal: Journal,
    records: Mutex<RecordCache>,
    index: Mutex<BlockIndex>,
    unverified: Mutex<Unverified>,
    durability: Mutex<Durability>,
    /// Shared by writers of blocks, and exclusive while a partial output is made. The value is
    /// true after [`Self::close`].
    write_gate: RwLock<bool>,
    is_check_cancelled: AtomicBool,
    /// Set if the request updates an earlier output.
    update: Option<Box<Update>>,
}

impl WorkerStore {
    fn new(layout: Arc<RequestLayout>, payload: Payload, journal: Journal) -> Self {
        Self {
            index: Mutex::new(BlockIndex::new(layout.clone())),
            layout,
            request_id: RequestId::default(),
            output: None,
            payload,
            journal,
            records: Mutex::default(),
            unverified: Mutex::default(),
            durability: Mutex::default(),
            write_gate: RwLock::default(),
            is_check_cancelled: AtomicBool::new(false),
            update: None,
        }
    }

    /// Returns a store that packs the requested bytes in memory. The caller bounds their number.
    pub fn in_memory(layout: Arc<RequestLayout>) -> Result<Self, StoreError> {
        let payload = Payload::in_memory(layout.requested_bytes())?;
        Ok(Self {
            request_id: RequestId(rand::random()),
            ..Self::new(layout, payload, Journal::in_memory())
        })
    }

    /// Returns the packed bytes of a complete store in memory, which keeps relaying them.
    pub fn share_bytes(&self) -> Result<SharedBytes, StoreError> {
        self.check_complete()?;
        let bytes = self.payload.share_bytes();
        bytes.ok_or(StoreError::Unsupported("a store on disk has no buffer"))
    }

    pub fn layout(&self) -> &Arc<RequestLayout> {
        &self.layout
    }

    pub fn is_on_disk(&self) -> bool {
        self.output.is_some()
    }

    /// Returns the ID that the first run of this request stored. A store in memory has a new one.
    pub fn get_request_id(&self) -> RequestId {
        self.request_id
    }

    /// Returns the number of requested bytes that are verified and written. Does no I/O.
    pub fn get_held_bytes(&self) -> u64 {
        self.index.lock().held_bytes()
    }

    fn check_complete(&self) -> Result<(), StoreError> {
        let (held_bytes, requested_bytes) = (self.get_held_bytes(), self.layout.requested_bytes());
        if held_bytes == requested_bytes {
            return Ok(());
        }
        Err(StoreError::Incomplete {
            held_bytes,
            requested_bytes,
        })
    }

    fn check_active(&self) -> Result<(), StoreError> {
        let mut output = self.output.iter();
        output.try_for_each(|output| output.paths.cancellation.check_active())
    }

    fn get_output(&self) -> Result<&OutputLock, StoreError> {
        let output = self.output.as_ref();
        output.ok_or(StoreError::Unsupported("a store in memory has no files"))
    }
}
