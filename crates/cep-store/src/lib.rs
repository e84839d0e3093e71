//! Files of holders and workers.

pub mod cache;
pub mod checksummed_record;
pub mod directory_lock;
pub mod file_lock;
pub mod files;
mod filesystem;
mod fork_guard;
pub mod holder;
mod io_error;
pub mod ownership;
pub mod pages;
mod source;
pub mod worker;

// Unit tests share the fixture of the integration tests, which refers to this crate by its name.
#[cfg(test)]
extern crate self as cep_store;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../tests/worker/fixture.rs"]
mod fixture;

pub use filesystem::{MountTable, MountWatcher};
pub use io_error::{IoError, IoErrorClass, is_transient_error};
pub use source::{BlockSource, BlockStore, ReceivedBlock, WrittenBlocks};
