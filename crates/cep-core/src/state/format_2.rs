//! The replicated state as snapshots of format version 2 encode it, and its migration.

use cep_messages::revocation::Revocations;
use serde::Deserialize;

use crate::catalog::CatalogV2;
use crate::nodes::NodeTable;
use crate::requests::format_2::RequestTableV2;
use crate::state::ClusterState;

/// [`ClusterState`] in format version 2.
#[derive(Deserialize)]
pub struct ClusterStateV2 {
    catalog: CatalogV2,
    nodes: NodeTable,
    requests: RequestTableV2,
    revoked_credentials: Revocations,
}

impl From<ClusterStateV2> for ClusterState {
    fn from(state: ClusterStateV2) -> Self {
        Self {
            catalog: state.catalog.into(),
            nodes: state.nodes,
            requests: state.requests.into(),
            revoked_credentials: state.revoked_credentials,
            ..Self::default()
        }
    }
}
