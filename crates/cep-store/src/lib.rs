//! Files of holders and workers.

pub mod files;
mod source;
pub mod worker;

pub use source::BlockSource;
