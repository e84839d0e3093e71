//! The cost model and the budget. They find the cheapest route of some cells to one
//! receiver, and change nothing. All costs are in rounds.

mod budget;
mod candidates;
mod chain;
mod collector;
mod cost;
mod extension;
mod route;
mod router;

pub use budget::{Budget, MAX_ASSIGNMENT_COUNT, RECOVERY_BUDGET_ROUNDS, REPLACEMENT_BUDGET_ROUNDS};
pub use chain::{First, find_route};
pub use cost::{UNPLANNED_SHARE, get_first_copy_value};
pub use extension::{create_draft, extend_route};
pub use route::Draft;
pub use router::{Router, allows_cut_through, get_assignment_bytes, get_connection_rounds};
