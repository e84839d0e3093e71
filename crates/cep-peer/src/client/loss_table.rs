//! The table of the losses that a client has confirmed.

use std::collections::VecDeque;
use std::time::Duration;

use cep_core::source_choice::Source;
use parking_lot::Mutex;

use super::packed::LocatedRead;
use crate::UnavailableRanges;

/// A read that has failed with a confirmed loss of `ranges`.
pub(super) struct Loss {
    pub(super) read: LocatedRead,
    pub(super) ranges: UnavailableRanges,
    /// Its holders whose leases had expired. The others have said that they lack the bytes.
    pub(super) lost_holders: Vec<Source>,
    /// On the pool's clock. Reads that the loss fails do not advance it.
    pub(super) confirmed_at: Duration,
}

#[derive(Default)]
pub(super) struct Losses(pub Mutex<VecDeque<Loss>>);
