//! Decides which receiver pulls which cells from which source.
//!
//! The [`Planner`] is a state machine without I/O: events and time in, commands out. All of its
//! state is rebuilt from the peers' reports in each term. `docs/scheduling.md` has the policy.
//!
//! Each module owns its state, and imports only from the layers above it in this table.
//!
//! | Modules | Job |
//! |---|---|
//! | `cells`, `region_set`, `peers`, `caches`, `sampler`, `settings`, `leader_load`, `time_scale` | Masks, identities and the time scale |
//! | `layout`, `storage`, `sample` | The bytes and the holders of a cell |
//! | `index`, `jobs`, `network`, `history`, `admission` | Demand and relays; jobs; links; a receiver's past sources; the limit of a node's receivers |
//! | `flow`, `assignments` | The holders' first copies; the assignments in progress |
//! | `version`, `state` | All of the above for one term |
//! | `routing` | The cost model and the budget. It only reads the state |
//! | `stages`, `dispatch` | The searches that start stages and issue assignments |
//! | `planner` | The interface, and the order of the pending work |
//!
//! Times inside this crate are seconds since the origin of the caller's clock.

mod admission;
mod assignments;
mod caches;
mod cells;
mod dispatch;
mod flow;
mod history;
mod index;
mod jobs;
mod layout;
mod leader_load;
mod network;
mod peers;
mod planner;
mod region_set;
mod routing;
mod sample;
mod sampler;
mod settings;
mod shared_value;
mod stages;
mod state;
mod storage;
mod time_scale;
mod version;

pub use planner::{Planner, RegionDemand, Throughput};
pub use settings::{Settings, SettingsError};
pub use state::Output;
