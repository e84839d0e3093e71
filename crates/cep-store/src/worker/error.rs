//! Errors of the worker store.

use std::path::PathBuf;

use cep_proof::ProofError;

use crate::IoError;
use crate::pages::AllocationError;

/// Users expect a merge, so each message that suggests `--overwrite` for an output says otherwise.
const OVERWRITE_ADVICE: &str =
    "--overwrite replaces it, and deletes a directory with all files in it";

/// Why a store operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot use {path:?} as the output: {reason}")]
    InvalidOutput { path: PathBuf, reason: &'static str },
    #[error(
        "the name of the output {path:?} has {length} bytes; the limit for an output name is \
         {limit} bytes, because {suffix:?} is appended to it"
    )]
    OutputNameTooLong {
        path: PathBuf,
        length: usize,
        limit: usize,
        suffix: &'static str,
    },
    #[error(
        "cannot delete {path:?}: a file system is mounted at {mount_point:?}; unmount it first"
    )]
    MountPoint { path: PathBuf, mount_point: PathBuf },
    #[error("{path:?} already exists; {OVERWRITE_ADVICE}")]
    OutputExists { path: PathBuf },
    #[error(
        "cannot keep the state of the output in {directory:?}: {path:?} {reason}; move it away, or \
         choose another output"
    )]
    ForeignState {
        directory: PathBuf,
        path: PathBuf,
        reason: &'static str,
    },
    #[error(
        "{path:?} already exists, and is no index of cep; move it away, or choose another output"
    )]
    ForeignIndex { path: PathBuf },
    #[error(
        "{path:?} holds the state of another request; use --overwrite to discard it, or --update to bring its output to another version"
    )]
    OtherRequest { path: PathBuf },
    #[error("{path:?} does not match its request: {reason}; `cep get` with {OVERWRITE_ADVICE}")]
    OutputMismatch { path: PathBuf, reason: String },
    #[error(
        "cannot update {path:?}, which was modified after its download: {reason}; move your own and \
         your changed files out of it, and run again"
    )]
    OutputModified { path: PathBuf, reason: String },
    #[error("{path:?} is missing or damaged, so the output cannot be verified")]
    NoState { path: PathBuf },
    #[error("{path:?} has format version {actual}; this program reads version {expected}")]
    FormatVersion {
        path: PathBuf,
        actual: u32,
        expected: u32,
    },
    #[error("unsupported operation: {0}")]
    Unsupported(&'static str),
    #[error("another transfer is writing {path:?}")]
    Locked { path: PathBuf },
    #[error(transparent)]
    Io(#[from] IoError),
    #[error(transparent)]
    Allocation(#[from] AllocationError),
    #[error(
        "cannot read the received data in {path:?}: {cause}; run again, or if the error is permanent, \
         create the empty file {marker_path:?} to fetch the unreadable blocks again"
    )]
    StateUnreadable {
        path: PathBuf,
        marker_path: PathBuf,
        cause: std::io::Error,
    },
    #[error("the transfer was cancelled")]
    Cancelled,
    #[error("another program changed {path:?} during the transfer; run again to repair it")]
    StateChanged { path: PathBuf },
    #[error("an earlier fsync in {path:?} failed, so written data may be lost; run again")]
    SyncFailed { path: PathBuf },
    #[error(
        "{path:?} was not replaced by a partial output, because it has {byte_count} bytes that this \
         run could neither fetch nor verify; move it away, or run again when their holders are back"
    )]
    OutputKept { path: PathBuf, byte_count: u64 },
    #[error("only {held_bytes} of {requested_bytes} requested bytes are verified")]
    Incomplete {
        held_bytes: u64,
        requested_bytes: u64,
    },
}

/// What the user has to do about a [`StoreError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreErrorKind {
    /// Change the request or its options. Nothing was modified.
    Invalid,
    /// Wait for the other process.
    Locked,
    Other,
}

impl StoreError {
    pub fn kind(&self) -> StoreErrorKind {
        match self {
            Self::InvalidOutput { .. }
            | Self::OutputNameTooLong { .. }
            | Self::MountPoint { .. }
            | Self::OutputExists { .. }
            | Self::ForeignState { .. }
            | Self::ForeignIndex { .. }
            | Self::OtherRequest { .. }
            | Self::OutputMismatch { .. }
            | Self::OutputModified { .. }
            | Self::NoState { .. }
            | Self::FormatVersion { .. }
            | Self::Allocation(_)
            | Self::Unsupported(_) => StoreErrorKind::Invalid,
            Self::Locked { .. } => StoreErrorKind::Locked,
            Self::Io(_)
            | Self::StateUnreadable { .. }
            | Self::Cancelled
            | Self::StateChanged { .. }
            | Self::SyncFailed { .. }
            | Self::OutputKept { .. }
            | Self::Incomplete { .. } => StoreErrorKind::Other,
        }
    }
}

/// Why a received block was not stored.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    /// The block has to be pulled again.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// The transfer cannot continue.
    #[error(transparent)]
    Io(#[from] StoreError),
}
