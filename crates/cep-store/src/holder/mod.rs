//! The files of a holder. Published data stays where it is; the node stores hashes, indexes and
//! pinned copies.
//!
//! | Step | Process | Type | Result |
//! |---|---|---|---|
//! | Hash | publisher | [`StagedPublication`] | parts and their group hashes, in `incoming` |
//! | Adopt | node | [`HolderWriter`] | a durable copy in the open version |
//! | Seal | node | [`HolderWriter`] | the parts' list, and the roots at the cuts |
//! | Bind | node | [`HolderWriter`] | one stored tree per segment, replacing the parts |
//! | Pin | node | [`StagedCopies`] | a binding with its own copy of other holders' segments |
//! | Serve | node | [`HolderStore`] | blocks with proofs |
//! | Check | node | [`Monitor`] | retired or restored groups |

mod absences;
mod appends;
mod binding;
mod bounded_sync;
mod chains;
mod check;
mod check_lock;
mod combined_block;
mod directory;
mod download;
mod edges;
mod error;
mod file_cache;
mod file_names;
mod file_sample;
mod file_sync;
mod fragment;
mod free_space;
mod grants;
mod groups;
mod holdings;
mod identity;
mod index_file;
mod known_file;
mod layer_table;
mod marker;
mod missing_since;
mod monitor;
mod open_file;
mod part;
mod part_tree;
mod parts;
mod pinned;
mod preserved;
pub(crate) mod progress;
mod recent_change;
mod replica;
mod revocations;
mod scan;
mod scanned_file;
mod scrub;
mod secret;
mod segment;
mod self_test;
mod source_file;
mod stage;
mod store;
mod stored_tree;
#[cfg(test)]
mod tests;
mod uncached_block;
mod version;
mod volatility;
mod writer;

pub use self::download::FetchBlocks;
pub use absences::AbsenceList;
pub use appends::Appends;
pub use binding::SealedRecords;
pub use directory::{NodeDirectory, NodeIdentity};
pub use error::HolderError;
pub use file_sample::FileSample;
pub use fragment::FetchBlock;
pub use marker::PublicationMarker;
pub use monitor::{MissingFileMonitor, Monitor};
pub use open_file::{CallClock, ReadMode, ReadableFile};
pub use pinned::{PinOptions, StagedCopies};
pub use progress::{ProgressClock, record_progress};
pub use scan::{PublicationSource, Scan};
pub use scrub::SkippedCopies;
pub use source_file::FileAbsences;
pub use stage::StagedPublication;
pub use store::{BlockLocation, HolderStore};
pub use uncached_block::{BlockFile, CacheMiss, UncachedBlock};
pub use writer::{HolderWriter, UncheckedParts};

/// Runs `work` with a thread pool that ends with it, so that an idle node has no hashing threads.
fn run_on_all_cores<T: Send>(
    work: impl FnOnce() -> Result<T, HolderError> + Send,
) -> Result<T, HolderError> {
    let clock = ProgressClock::get_current();
    let builder = rayon::ThreadPoolBuilder::new().start_handler(move |_| clock.observe_thread());
    if let Ok(pool) = builder.build() {
        return pool.install(work);
    }
    // At the thread limit, this thread becomes a pool of its own, which rayon cannot undo.
    if rayon::current_thread_index().is_none() {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(1);
        let pool = builder.use_current_thread().build();
        std::mem::forget(pool.map_err(HolderError::ThreadPool)?);
    }
    work()
}
