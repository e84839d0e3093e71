//! The replicated state as snapshots of format version 4 encode it, and its migration.

use cep_messages::revocation::Revocations;
use serde::Deserialize;

use crate::catalog::CatalogV4;
use crate::nodes::NodeTable;
use crate::requests::RequestTable;
use crate::state::ClusterState;

/// [`ClusterState`] in format version 4.
#[derive(Deserialize)]
pub struct ClusterStateV4 {
    catalog: CatalogV4,
    nodes: NodeTable,
    requests: RequestTable,
    revoked_credentials: Revocations,
}

impl From<ClusterStateV4> for ClusterState {
    fn from(state: ClusterStateV4) -> Self {
        Self {
            catalog: state.catalog.into(),
            nodes: state.nodes,
            requests: state.requests,
            revoked_credentials: state.revoked_credentials,
            ..Self::default()
        }
    }
}
