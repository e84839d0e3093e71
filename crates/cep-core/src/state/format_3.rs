//! The replicated state as snapshots of format version 3 encode it, and its migration.

use cep_messages::revocation::Revocations;
use serde::Deserialize;

use crate::catalog::CatalogV3;
use crate::nodes::NodeTable;
use crate::requests::RequestTable;
use crate::state::ClusterState;

/// [`ClusterState`] in format version 3.
#[derive(Deserialize)]
pub struct ClusterStateV3 {
    catalog: CatalogV3,
    nodes: NodeTable,
    requests: RequestTable,
    revoked_credentials: Revocations,
}

impl From<ClusterStateV3> for ClusterState {
    fn from(state: ClusterStateV3) -> Self {
        Self {
            catalog: state.catalog.into(),
            nodes: state.nodes,
            requests: state.requests,
            revoked_credentials: state.revoked_credentials,
            ..Self::default()
        }
    }
}
