//! The replicated state as snapshots of format version 5 encode it, and its migration.

use cep_messages::revocation::Revocations;
use serde::Deserialize;

use crate::access::AccessStateV5;
use crate::catalog::Catalog;
use crate::nodes::NodeTable;
use crate::requests::RequestTable;
use crate::state::ClusterState;

/// [`ClusterState`] in format version 5.
#[derive(Deserialize)]
pub struct ClusterStateV5 {
    #[serde(deserialize_with = "crate::catalog::format_5::deserialize_catalog")]
    catalog: Catalog,
    nodes: NodeTable,
    requests: RequestTable,
    revoked_credentials: Revocations,
    access: AccessStateV5,
}

impl From<ClusterStateV5> for ClusterState {
    fn from(state: ClusterStateV5) -> Self {
        Self {
            catalog: state.catalog,
            nodes: state.nodes,
            requests: state.requests,
            revoked_credentials: state.revoked_credentials,
            access: state.access.into(),
            ..Self::default()
        }
    }
}
