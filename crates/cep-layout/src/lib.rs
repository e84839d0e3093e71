//! Selections, range sets, manifests, segments and cells.

mod ids;

pub use ids::*;
