//! Files of holders and workers.

pub mod files;
mod source;

pub use source::BlockSource;
