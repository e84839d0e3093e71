//! What a batch of reads does after one of them has failed.

use bytes::Bytes;
use cep_session::{Error, ErrorKind};

use super::ClientError;

/// The result of one read of a batch, and the index of that read.
pub type IndexedResult = (usize, Result<Bytes, ClientError>);

/// What a batch does when one of its reads has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FailurePolicy {
    Continue,
    /// The undecided reads fail with the same error.
    Abort,
    /// Like `Abort`, but a batch whose direct pulls have failed ends without any result.
    AbortWithoutFallback,
    /// Like `Continue`, but the other reads are cancelled once the first has its result.
    AwaitFirst,
}

impl FailurePolicy {
    /// Returns the first error among `results` if it ends the batch.
    pub fn check_results(self, results: &[Result<Bytes, ClientError>]) -> Result<(), ClientError> {
        match self {
            Self::Continue | Self::AwaitFirst => Ok(()),
            Self::Abort | Self::AbortWithoutFallback => results
                .iter()
                .find_map(|result| result.as_ref().err())
                .map_or(Ok(()), |error| Err(error.clone())),
        }
    }
}

/// Returns the error of a read that [`FailurePolicy::AwaitFirst`] has cancelled.
pub(super) fn describe_cancellation() -> ClientError {
    Error::new(
        ErrorKind::Cancelled,
        "the first read of its batch has ended",
    )
    .into()
}
