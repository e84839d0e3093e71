//! The operator's calls.

use std::time::Duration;

use cep_core::status::{OverviewDraft, describe_request};
use cep_layout::{NodeId, RequestId};
use cep_messages::admin::{
    AdminCall, AdminReply, MAX_REQUESTS_PER_PAGE, RequestState, RequestStatus, SchedulerStatus,
};
use cep_messages::log::{Command, RequestCommand};
use cep_messages::session::CallError;
use cep_transport::{Identity, Role};

use super::leader_thread::describe_not_serving;
use super::{Sessions, propose_request_command};

/// The status omits the leader's knowledge if its thread is busy for this long.
const OBSERVATION_TIMEOUT: Duration = Duration::from_millis(600);

impl Sessions {
    /// Returns this replica's status. It needs no quorum.
    pub async fn get_status(&self) -> SchedulerStatus {
        let _guard = self.0.status_lock.lock().await;
        let draft = self.0.raft.read(OverviewDraft::new);
        let (requests, versions) = draft.list_subjects();
        let observe = self
            .0
            .leader
            .inspect(move |leader, now| leader.observe(now, &requests, &versions));
        let observation = tokio::time::timeout(OBSERVATION_TIMEOUT, observe)
            .await
            .ok()
            .flatten();
        let overview = tokio::task::spawn_blocking(|| draft.complete(observation)).await;
        SchedulerStatus {
            replica: self.0.raft.get_status(),
            overview: overview.unwrap_or_default(),
        }
    }

    pub(super) async fn execute_admin_call(
        &self,
        identity: &Identity,
        call: AdminCall,
    ) -> Result<AdminReply, CallError> {
        let is_operator = matches!(identity.role, Role::Publisher | Role::Scheduler);
        match call {
            AdminCall::GetStatus => Ok(AdminReply::Status(Box::new(self.get_status().await))),
            AdminCall::ListRequests { after } => {
                self.list_requests(after).await.map(AdminReply::Requests)
            }
            AdminCall::CancelRequest(request) => {
                let owner = (!is_operator).then(|| identity.name.clone());
                propose_request_command(&self.0.raft, RequestCommand::Cancel { owner, request })
                    .await?;
                Ok(AdminReply::Done)
            }
            AdminCall::ForgetNode(node) if is_operator => {
                self.forget_node(node).await.map(|()| AdminReply::Done)
            }
            AdminCall::ForgetNode(_) => Err(CallError::Denied(format!(
                "forgetting a node requires a publisher credential, but {:?} has role {}",
                identity.name, identity.role
            ))),
        }
    }

    async fn forget_node(&self, node: NodeId) -> Result<(), CallError> {
        self.0.raft.wait_for_read_barrier().await?;
        if self.0.raft.read(|state| state.nodes.get(node).is_none()) {
            return Err(CallError::NotFound(format!(
                "node {node} is not registered"
            )));
        }
        let is_attached = self
            .0
            .leader
            .inspect(move |leader, _| leader.is_attached(node));
        if is_attached.await.ok_or_else(describe_not_serving)? {
            return Err(CallError::Invalid(format!(
                "node {node} is alive; stop it first"
            )));
        }
        self.0
            .raft
            .propose(Command::ForgetNode(node))
            .await
            .map(drop)
    }

    /// Returns one page. It has every request in its ID range that was acknowledged before the call.
    async fn list_requests(
        &self,
        after: Option<RequestId>,
    ) -> Result<Vec<RequestStatus>, CallError> {
        self.0.raft.wait_for_read_barrier().await?;
        let mut page: Vec<_> = self.0.raft.read(|state| {
            state
                .requests
                .iter_after(after)
                .take(MAX_REQUESTS_PER_PAGE)
                .map(describe_request)
                .collect()
        });
        let page = self.0.leader.inspect(move |leader, now| {
            for request in page
                .iter_mut()
                .filter(|request| request.state == RequestState::Active)
            {
                request.progress = Some(leader.get_progress(now, request.id));
            }
            page
        });
        page.await.ok_or_else(describe_not_serving)
    }
}
