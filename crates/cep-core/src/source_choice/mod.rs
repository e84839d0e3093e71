//! Chooses the sources of readers that have no planner: direct reads, caches and copies.
//!
//! A process has one [`SourceMeters`], and each pull has a [`SourceChoice`]. A pull goes to the first
//! source against which nothing is known. While it is unanswered, it is repeated at the next one, and
//! the bytes that both deliver in the same time show whether the first is slow. A link that is slow
//! for all sources therefore makes none of them slow. See `journal/connection-pool.md`.

mod choice;
mod meters;
#[cfg(test)]
mod tests;
mod wait;

pub use choice::{COMPARISON_DELAY, SourceChoice, Step};
pub use meters::{BUSY_DELAY, Penalty, SILENCE_TIMEOUT, Source, SourceMeters};
pub use wait::SourceWait;
