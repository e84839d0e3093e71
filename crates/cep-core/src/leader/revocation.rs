//! Closes the sessions of cancelled and abandoned requests, and of forgotten nodes.

use std::time::Duration;

use cep_messages::admin::RequestState;
use cep_messages::session::{CloseReason, Subject};

use super::{Leader, Session};
use crate::state::ClusterState;

impl Leader {
    /// Examines only the sessions that the changes since the last call can affect.
    pub(super) fn close_revoked_sessions(&mut self, now: Duration, state: &ClusterState) {
        let (requests, removal_count) = (&state.requests, state.nodes.removal_count());
        let known_count = std::mem::replace(
            &mut self.request_revocation_count,
            requests.revocation_count(),
        );
        let mut subjects: Vec<_> = match requests.iter_revoked_since(known_count) {
            Some(revoked) => revoked.map(Subject::Request).collect(),
            None => self.by_subject.keys().copied().collect(),
        };
        if std::mem::replace(&mut self.node_removal_count, removal_count) != removal_count {
            subjects.extend(self.iter_holder_sessions().map(|session| session.subject));
        }
        for subject in subjects {
            if let Some(&session_id) = self.by_subject.get(&subject)
                && let Some(reason) = find_revocation(state, &self.sessions[&session_id])
            {
                self.close_session(now, session_id, reason);
            }
        }
    }
}

/// Returns why the replicated state no longer permits `session`, if so.
fn find_revocation(state: &ClusterState, session: &Session) -> Option<CloseReason> {
    match session.subject {
        Subject::Request(request) => match state.requests.get(request)?.state {
            RequestState::Cancelled => Some(CloseReason::Cancelled),
            RequestState::Abandoned => Some(CloseReason::Superseded),
            _ => None,
        },
        Subject::Node(node) => state
            .nodes
            .get(node)
            .is_none()
            .then_some(CloseReason::Superseded),
        Subject::Stage { .. } | Subject::Agent(_) => None,
    }
}
