//! The replicated state as snapshots of format version 1 encode it, and its migration.

use serde::Deserialize;

use crate::catalog::CatalogV1;
use crate::nodes::NodeTable;
use crate::requests::format_1::RequestTableV1;
use crate::state::ClusterState;

/// [`ClusterState`] in format version 1.
#[derive(Deserialize)]
pub struct ClusterStateV1 {
    catalog: CatalogV1,
    nodes: NodeTable,
    requests: RequestTableV1,
}

impl From<ClusterStateV1> for ClusterState {
    fn from(state: ClusterStateV1) -> Self {
        Self {
            catalog: state.catalog.into(),
            nodes: state.nodes,
            requests: state.requests.into(),
            ..Self::default()
        }
    }
}
