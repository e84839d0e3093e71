//! A task's side of the agent of its host. See `docs/agent.md`.

pub mod buffer;
mod feed;
pub mod protocol;
mod reads;

pub(crate) use feed::{Feed, select_task_window};
pub(crate) use reads::AgentReads;
