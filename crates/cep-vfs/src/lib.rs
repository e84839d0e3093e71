//! The sealed versions of a cluster as one read-only file tree, `NAME@VERSION/path`. The mount and
//! the gateway translate their protocols to it. See `journal/mount-and-gateway.md`.
//!
//! [`Namespace`] looks up and lists paths. An [`OpenFile`] reads through a block cache that all
//! files share, and fetches the bytes that its access pattern predicts.

mod access_pattern;
mod block_cache;
mod chunk_keys;
mod error;
mod fetch;
mod file_sequence;
mod listing;
mod namespace;
mod open_file;
mod page_cache;
mod small_files;
mod version;

pub use cep_layout::{FileId, VersionName};
pub use cep_messages::catalog::PathEntry;
pub use chunk_keys::is_chunk_key;
pub use error::Error;
pub use listing::get_sort_key;
pub use namespace::{MIN_MEMORY_BYTES, Namespace};
pub use open_file::OpenFile;
pub use page_cache::Page;
pub use version::{CHECK_INTERVAL, Version};
