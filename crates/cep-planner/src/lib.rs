//! Decides which receiver pulls which cells from which source.
//!
//! The [`Planner`] is a state machine without I/O: events and time in, commands out. All of its
//! state is rebuilt from the peers' reports in each term. `docs/scheduling.md` has the policy.
//!
//! - `index` records which request misses or holds which cells.
//! - `flow` spreads the first copies over the holders.
//! - `dispatch` turns both into assignments whenever a source and a receiver have free capacity.
//!
//! Times inside this crate are seconds since the origin of the caller's clock.

mod assignments;
mod cells;
mod claims;
mod dispatch;
mod flow;
mod handshake_delays;
mod index;
mod membership;
mod pace;
mod peer;
mod planner;
mod rates;
mod reports;
mod request;
mod settings;
mod status;
mod storage;
mod tick;
mod uplink;
mod version;

pub use planner::{Output, Planner};
pub use settings::{Settings, SettingsError};
pub use status::{RegionDemand, SourceCells};
