//! A task's side of the agent of its host. See `docs/agent.md`.

pub mod buffer;
mod feed;
pub mod protocol;
mod reads;

pub(crate) use feed::{DELEGATED_WINDOW_BYTES, Departure, Feed};
pub(crate) use reads::AgentReads;
