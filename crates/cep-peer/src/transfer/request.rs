//! A request in the user's terms, and the destination of its bytes.

use std::path::PathBuf;

use cep_session::{Error, PeerOptions};

use super::StreamOptions;
use super::query::Query;

/// The parameters of a [`Transfer`](super::Transfer).
#[derive(Clone, Debug)]
pub struct GetRequest {
    pub query: Query,
    pub destination: Destination,
    pub peer: PeerOptions,
}

impl GetRequest {
    pub(super) fn check_window(&self) -> Result<(), Error> {
        match &self.destination {
            Destination::Stream(options) => options.check_window(),
            Destination::Path { .. } | Destination::Memory => Ok(()),
        }
    }
}

/// Where a transfer puts its bytes.
#[derive(Clone, Debug)]
pub enum Destination {
    /// A file or a directory tree, with resumable state beside it.
    Path {
        path: PathBuf,
        /// Whether an existing output, or the state of another request, is replaced.
        overwrite: bool,
        /// Whether an unmodified output of any version of the dataset is replaced, and only what differs
        /// is transferred. It excludes `overwrite` and `allow_partial`.
        update: bool,
        /// Whether the available ranges are delivered when others are unavailable.
        allow_partial: bool,
        /// Whether a packed output gets an index that maps it back to files and offsets.
        has_index: bool,
    },
    /// Packed bytes for [`Transfer::share_bytes`](super::Transfer::share_bytes).
    Memory,
    /// Packed bytes in order, for [`Transfer::take_reader`](super::Transfer::take_reader).
    Stream(StreamOptions),
}
