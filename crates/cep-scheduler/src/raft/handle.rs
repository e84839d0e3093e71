//! The interface of a replica to the session and catalog layers.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use cep_core::state::ClusterState;
use cep_messages::{
    admin::{ReplicaState, ReplicaStatus},
    catalog::{CatalogChanges, CatalogCursor},
    epoch::Epoch,
    log::{Command, CommandResult, LeaderAge},
    session::{CallError, Leadership},
};
use futures_util::StreamExt;
use openraft::{
    ReadPolicy, ServerState,
    async_runtime::WatchReceiver,
    errors::ClientWriteError,
    raft::{WriteOption, WriteResponse},
};
use tokio::sync::watch;

use super::monitor::has_applied_current_term;
use super::network::{MAX_COMMAND_BYTES, PeerClient};
use super::replica::Replica;
use super::storage::Raft;
use super::types::LogCommand;

/// The interval between attempts while the leader's lease has lapsed.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// A handle to this process's replica. Cheap to clone, and usable from any runtime.
#[derive(Clone)]
pub struct RaftHandle(pub(super) Arc<Replica>);

impl RaftHandle {
    /// Commits and applies `command`, and returns its result.
    ///
    /// Fails with [`CallError::Retry`] unless this replica serves as leader throughout. The command
    /// may have taken effect nevertheless.
    pub async fn propose(&self, command: Command) -> CommandResult {
        self.propose_batch([command]).await?.remove(0)
    }

    /// Like [`Self::propose`], with one entry for each of `commands`. After an error, any prefix of them
    /// may have taken effect.
    pub async fn propose_batch(
        &self,
        commands: impl IntoIterator<Item = Command>,
    ) -> Result<Vec<CommandResult>, CallError> {
        let entries = (commands.into_iter().map(encode_command)).collect::<Result<Vec<_>, _>>()?;
        let raft = self.get_raft()?;
        self.run_while_serving(async {
            let mut applied_index = self.watch_applied_index();
            while !self.0.can_append() {
                let _ = applied_index.changed().await;
            }
            let mut results = Vec::with_capacity(entries.len());
            while results.len() < entries.len() {
                let write = raft.client_write_many(entries.clone(), WriteOption::default());
                let mut responses = write.await.map_err(|_| self.create_not_leader_error())?;
                while results.len() < entries.len() {
                    match responses.next().await {
                        Some(Ok(Ok(WriteResponse {
                            response: Some(result),
                            ..
                        }))) => results.push(result),
                        // A leader whose lease has lapsed refuses the whole batch without appending it.
                        Some(Ok(Err(ClientWriteError::ForwardToLeader(_))))
                            if results.is_empty() && raft.is_leader() =>
                        {
                            tokio::time::sleep(RETRY_INTERVAL).await;
                            break;
                        }
                        _ => return Err(self.create_not_leader_error()),
                    }
                }
            }
            Ok(results)
        })
        .await
    }

    /// Waits until [`RaftHandle::read`] reflects every command committed before this call.
    ///
    /// Costs one round trip to a quorum. Fails with [`CallError::Retry`] on a follower.
    pub async fn wait_for_read_barrier(&self) -> Result<(), CallError> {
        let raft = self.get_raft()?;
        // Boxed, since most calls that may wait for it never do.
        Box::pin(self.run_while_serving(async {
            while raft
                .ensure_linearizable(ReadPolicy::ReadIndex)
                .await
                .is_err()
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Ok(())
        }))
        .await
    }

    /// Calls `function` with the applied state. No entry is applied meanwhile, so keep it short.
    pub fn read<T>(&self, function: impl FnOnce(&ClusterState) -> T) -> T {
        let state_machine = &self.0.context.storage.state_machine;
        state_machine.read(|state| function(&state.cluster))
    }

    /// Returns the changes of the catalog since `known`, in the state that this replica has applied.
    pub fn list_catalog_changes(&self, known: Option<CatalogCursor>) -> CatalogChanges {
        self.0.context.storage.state_machine.read(|state| {
            let (catalog, history) = (&state.cluster.catalog, &state.history);
            let known = known.filter(|known| history.contains(known.log));
            CatalogChanges {
                cursor: CatalogCursor {
                    generation: catalog.get_generation(),
                    log: history.get_cursor(),
                },
                versions: known.and_then(|known| catalog.list_changes_since(known.generation)),
            }
        })
    }

    /// Returns what this replica knows about the leader. A term has at most one leader.
    pub fn get_leadership(&self) -> Leadership {
        self.0.leadership.borrow().clone()
    }

    /// Returns for how long this replica has been serving, or not serving, in the current term.
    pub fn get_role_duration(&self) -> Duration {
        self.0.role_changed_at.lock().elapsed()
    }

    /// Returns [`Self::get_role_duration`] if this replica serves, and zero otherwise.
    pub fn get_leader_age(&self) -> LeaderAge {
        let leadership = self.0.leadership.borrow();
        let age = leadership.is_serving.then(|| LeaderAge {
            term: leadership.term,
            seconds: self.get_role_duration().as_secs(),
        });
        age.unwrap_or_default()
    }

    /// Subscribes to [`RaftHandle::get_leadership`].
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.0.leadership.subscribe()
    }

    /// Subscribes to the index of the last applied entry.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        self.0.applied_index.subscribe()
    }

    /// Returns whether this replica is in contact with a leader and has applied an entry of its
    /// term. Until then its state may be arbitrarily old, and it must not answer reads.
    pub fn is_current(&self) -> bool {
        let has_leader = self.0.leadership.borrow().leader.is_some();
        has_leader
            && self
                .0
                .raft
                .get()
                .is_some_and(|raft| has_applied_current_term(&raft.metrics().borrow_watched()))
    }

    /// Returns the consensus state of this replica.
    pub fn get_status(&self) -> ReplicaStatus {
        let context = &self.0.context;
        let leadership = self.get_leadership();
        let server_state = self
            .0
            .raft
            .get()
            .map(|raft| raft.metrics().borrow_watched().state);
        let recovery = context.recovery.borrow().clone();
        // Operators take `Follower` to mean that another replica's disk may be lost.
        let has_leader = leadership.leader.is_some();
        let is_behind = recovery.get_probe().is_some() || (has_leader && !self.is_current());
        let state = match server_state {
            _ if leadership.is_serving => ReplicaState::Leader,
            Some(ServerState::Leader | ServerState::Candidate) => ReplicaState::Candidate,
            Some(_) if !is_behind => ReplicaState::Follower,
            _ => ReplicaState::Recovering,
        };
        let awaited_peers = Vec::from_iter(
            (recovery.get_awaited_peers())
                .filter(|_| state == ReplicaState::Recovering && !has_leader),
        );
        let diverged_peers =
            (awaited_peers.iter()).filter(|peer| context.diverged_peers.lock().contains_key(peer));
        let get_name = |&peer: &_| context.get_name(peer);
        ReplicaStatus {
            name: context.own_address.name.clone(),
            state,
            epoch: leadership.epoch,
            epoch_refusal: context.epochs.get_refusal(),
            term: leadership.epoch.get_relative_term(leadership.term),
            leader: leadership.leader,
            applied_index: *self.0.applied_index.borrow(),
            awaited_replicas: awaited_peers.iter().filter_map(get_name).collect(),
            diverged_replicas: diverged_peers.filter_map(get_name).collect(),
            peers: context.peers.values().map(PeerClient::get_status).collect(),
        }
    }

    /// Returns whether another replica is known to use a credential of `name`.
    pub fn is_peer_credential_name(&self, name: &str) -> bool {
        let mut peers = self.0.context.peers.values();
        let state_machine = &self.0.context.storage.state_machine;
        peers.any(|peer| peer.get_credential_name().as_deref() == Some(name))
            || state_machine
                .read(|state| state.credential_names.values().any(|known| known == name))
    }

    /// Notes for the status that `peer` refuses this replica, because it has seen `epoch`.
    pub fn record_epoch_refusal(&self, peer: &str, epoch: Epoch) {
        self.0.context.epochs.record_refusal(peer, epoch);
    }

    /// Tells the other replicas the address of this one's status page.
    pub fn announce_http_address(&self, address: SocketAddr) {
        self.0.context.http_address.get_or_init(|| address);
    }

    fn get_raft(&self) -> Result<&Raft, CallError> {
        self.0
            .raft
            .get()
            .ok_or_else(|| self.create_not_leader_error())
    }

    /// Runs `operation` until it ends or this replica's current term as serving leader does.
    pub async fn run_while_serving<T>(
        &self,
        operation: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let mut leadership = self.watch_leadership();
        let term = leadership.borrow().term;
        tokio::select! {
            biased;
            _ = leadership.wait_for(|current| !current.is_serving || current.term != term) => {
                Err(self.create_not_leader_error())
            }
            result = operation => result,
        }
    }

    fn create_not_leader_error(&self) -> CallError {
        let name = &self.0.context.own_address.name;
        CallError::Retry(format!("scheduler {name} is not the leader of a quorum"))
    }
}

fn encode_command(command: Command) -> Result<LogCommand, CallError> {
    let encoded = Bytes::from(cep_messages::encode(&command));
    if encoded.len() > MAX_COMMAND_BYTES {
        return Err(CallError::Invalid(format!(
            "log command of {} bytes exceeds the limit of {MAX_COMMAND_BYTES} bytes",
            encoded.len()
        )));
    }
    Ok(LogCommand::Application(encoded))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use cep_messages::raft::{LogPosition, ProbeReply, ReplicaPosition};

    use super::*;
    use crate::raft::open_replica;

    #[tokio::test]
    async fn replica_that_knows_the_leader_is_recovering_until_it_has_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let node = open_replica(directory.path(), &listeners, 0, 0).await;
        let last_log = LogPosition { term: 9, index: 50 };
        let position = ReplicaPosition { term: 9, last_log };
        node.replica.context.recovery.send_modify(|recovery| {
            let reply = ProbeReply {
                probe: recovery.get_probe().unwrap(),
                incarnation: 1,
                position,
                committed: Some(last_log),
            };
            recovery.handle_reply(1, reply);
        });
        node.replica.start_raft(position).await.unwrap();

        (node.replica.leadership).send_modify(|leadership| leadership.leader = Some("b".into()));

        let status = node.get_handle().get_status();
        assert_eq!(status.state, ReplicaState::Recovering);
        assert_eq!(status.describe_wait(), "the leader's log");
    }
}
