//! The identity that all attempts of one call share, so that its change takes effect once.

use serde::{Deserialize, Serialize};

/// A random number that the caller chooses before the first attempt of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OperationId(pub [u8; 16]);

/// One transmission of a call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub operation: OperationId,
    /// The time since the first attempt was sent, rounded up. `None` for that attempt.
    pub repetition_delay_s: Option<u32>,
}
