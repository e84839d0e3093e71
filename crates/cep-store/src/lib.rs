//! Files of holders and workers.

pub mod cache;
pub mod checksummed_record;
pub mod file_lock;
pub mod files;
pub mod holder;
mod io_error;
mod source;
pub mod worker;

pub use io_error::IoError;
pub use source::BlockSource;
