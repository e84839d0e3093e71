//! The driver of client connections and of the [`cep_core::leader::Leader`].
//!
//! Each [`connection`] is a task of the replica's runtime, which does its TLS, encoding and
//! [`calls`]. One [`leader_thread`] owns the leader and the planner. Connections merge their input into
//! its inbox, and it never waits for a connection: one whose queue is full is closed. The
//! [`liveness`] of peers is measured by the connections, outside that thread.

mod admin;
mod announcer;
mod calls;
mod client;
mod connection;
mod grants;
mod leader_thread;
mod liveness;
mod node_secrets;
mod outbox;
mod request_commit;
mod request_queue;
mod revocation;
mod table;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Instant;

use cep_core::status::{CopyRunTable, OriginTable};
use cep_transport::Endpoint;

use crate::PlannerSettings;
use crate::catalog::CatalogService;
use crate::raft::RaftHandle;
use leader_thread::LeaderHandle;
use liveness::Liveness;
use request_queue::RequestQueues;

/// The service for peers and commands on one replica. Cheap to clone.
#[derive(Clone)]
pub struct Sessions(Arc<Shared>);

struct Shared {
    raft: RaftHandle,
    endpoint: Endpoint,
    catalog: CatalogService,
    leader: LeaderHandle,
    request_queues: RequestQueues,
    liveness: Arc<Liveness>,
    next_session_id: AtomicU64,
    origins: parking_lot::Mutex<OriginTable>,
    copy_runs: parking_lot::Mutex<CopyRunTable>,
    /// The origin of the times in `copy_runs`.
    started_at: Instant,
    /// One status is computed at a time.
    copy_cache: Arc<tokio::sync::Mutex<cep_core::status::CopyCache>>,
    /// Held while copies are counted, which may outlast the status that needs them.
    counting_lock: Arc<tokio::sync::Mutex<()>>,
    repair_status: Arc<parking_lot::Mutex<cep_messages::repair::RepairStatus>>,
    /// Held while offered grants are compared and committed, since many peers offer the same.
    adoption_lock: tokio::sync::Mutex<()>,
    /// The last term in which [`Sessions::complete_grants`] has succeeded.
    completed_term: tokio::sync::Mutex<Option<u64>>,
    /// Whether the replica has been ready since its start. Until then its state may be a snapshot.
    was_ready: AtomicBool,
}

impl Sessions {
    /// Starts the leader thread, which ends when the last clone is dropped.
    pub fn start(
        raft: RaftHandle,
        endpoint: Endpoint,
        settings: PlannerSettings,
    ) -> io::Result<Self> {
        let leader = LeaderHandle::start(raft.clone(), settings)?;
        Ok(Self(Arc::new_cyclic(|shared| Shared {
            catalog: CatalogService::new(raft.clone()),
            leader,
            request_queues: start_request_queues(shared.clone()),
            liveness: Liveness::start(),
            raft,
            endpoint,
            next_session_id: AtomicU64::new(0),
            origins: parking_lot::Mutex::default(),
            copy_runs: parking_lot::Mutex::default(),
            started_at: Instant::now(),
            copy_cache: Arc::default(),
            counting_lock: Arc::default(),
            repair_status: Arc::default(),
            adoption_lock: tokio::sync::Mutex::default(),
            completed_term: tokio::sync::Mutex::default(),
            was_ready: AtomicBool::new(false),
        })))
    }

    /// Returns if the leader thread has panicked. The replica must then stop.
    pub async fn wait_for_failure(&self) -> io::Error {
        self.0.leader.wait_for_exit().await;
        io::Error::other("it has panicked")
    }
}

fn start_request_queues(shared: Weak<Shared>) -> RequestQueues {
    RequestQueues::start(move |batch| {
        let sessions = shared.upgrade().map(Sessions);
        async move {
            if let Some(sessions) = sessions {
                sessions.commit_batch(batch).await;
            }
        }
    })
}
