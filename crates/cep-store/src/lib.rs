//! Files of holders and workers.

pub mod files;
pub mod holder;
mod source;
pub mod worker;

pub use source::BlockSource;
