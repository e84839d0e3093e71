//! What the receivers of one credential need to pull from the cluster.

use std::sync::Arc;

use cep_peer::internal::Pool;
use cep_session::SchedulerClient;

use crate::host::Host;

/// The way of one credential to the cluster.
pub(crate) struct Upstream {
    pub host: Arc<Host>,
    pub client: SchedulerClient,
    pub pool: Pool,
}
