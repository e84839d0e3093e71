//! The receiving side of the Raft service. It enforces the recovery rule on inbound requests.

use std::time::Instant;

use cep_transport::{Connection, Service};
use openraft::raft::VoteResponse;

use super::exchange::{read_request, report_progress};
use super::messages::{AppendResponse, Hello, MAX_FRAME_BYTES, Request, Response, RpcRefusal};
use crate::raft::{
    epoch::JoiningReplica,
    replacement::{handle_return, store_reported_return},
    replica::Replica,
    revocations::enforce_revocation,
    snapshot_install::install_snapshot,
    types::decode_term,
};

/// The maximum size of a snapshot.
const MAX_SNAPSHOT_BYTES: usize = 32 << 30;

/// Answers the requests on `connection` until it fails.
pub(in crate::raft) async fn serve_connection(
    replica: &Replica,
    mut connection: Connection,
) -> Result<(), cep_transport::Error> {
    // The role was checked for the negotiated service, which can differ from the hint.
    if connection.service != Service::Raft {
        return Err(cep_transport::Error::ProtocolVersion);
    }
    connection.reader.set_max_frame_bytes(MAX_FRAME_BYTES);
    let mut handler = RequestHandler {
        replica,
        hello: None,
        comparison: None,
        snapshot: Vec::new(),
    };
    while let Some(request) = read_request(&mut connection.reader, &mut connection.writer).await? {
        let result = if matches!(&request, Request::Append(append) if !append.entries.is_empty()) {
            // A slow sync must not look like a path that drops the entries.
            let is_blocked = || replica.context.storage.is_disk_blocked();
            report_progress(
                &mut connection.writer,
                handler.handle_request(request),
                is_blocked,
            )
            .await?
        } else {
            handler.handle_request(request).await
        };
        connection.writer.send(&result).await?;
    }
    Ok(())
}

struct RequestHandler<'a> {
    replica: &'a Replica,
    hello: Option<Hello>,
    /// The local marked term at the last comparison with the history in `hello`, and its result.
    comparison: Option<(u64, Result<(), RpcRefusal>)>,
    /// The snapshot chunks received so far.
    snapshot: Vec<u8>,
}

impl RequestHandler<'_> {
    async fn handle_request(&mut self, request: Request) -> Result<Response, RpcRefusal> {
        let (replica, context) = (self.replica, &self.replica.context);
        if let Request::Hello(hello) = &request {
            (self.hello, self.comparison) = (Some(hello.clone()), None);
        }
        // The sender may have been replaced since it connected.
        let allows_replaced = match request {
            Request::Hello(_) | Request::ReturnToAddress { .. } => true,
            Request::CheckReplacement => context.recovery.borrow().get_bound().is_none(),
            _ => false,
        };
        self.check_sender(allows_replaced)
            .map_err(RpcRefusal::Invalid)?;
        self.check_epoch(&request)?;
        if matches!(
            request,
            Request::Append(_) | Request::SnapshotChunk(_) | Request::InstallSnapshot(_)
        ) {
            // Until the recovery has a bound, it may still replace the log.
            replica.wait_for_raft().await?;
            self.check_history()?;
        }
        Ok(match request {
            Request::Hello(hello) => {
                let storage = &context.storage;
                if let Some(sender) = hello.sender {
                    context.find_peer(&sender.name)?;
                    storage.learn_addresses(&sender, hello.metadata, &hello.history);
                }
                Response::Hello(storage.identity.get_metadata(), storage.get_history())
            }
            Request::ReturnToAddress {
                address_count,
                is_unanimous,
            } => {
                if let Some(sender) = self.hello.as_ref().and_then(|hello| hello.sender.as_ref()) {
                    handle_return(context, sender, address_count, is_unanimous).await?;
                }
                Response::Done
            }
            Request::CheckReplacement => Response::Done,
            Request::Ping => Response::Ping {
                http_address: context.http_address.get().copied(),
            },
            Request::Probe(probe) => {
                if let Some(sender) = self.hello.as_ref().and_then(|hello| hello.sender.as_ref()) {
                    store_reported_return(context, sender).await?;
                }
                let reply = replica.answer_probe(probe).await;
                let metadata = context.storage.identity.get_metadata();
                Response::Probe(reply, metadata, context.storage.get_history())
            }
            Request::GetRevocations => {
                Response::Revocations(context.endpoint.watch_revocations().borrow().clone())
            }
            Request::Append(request) => {
                for entry in &request.entries {
                    enforce_revocation(&context.endpoint, entry);
                }
                context.check_disk()?;
                let result = replica.wait_for_raft().await?.append_entries(request).await;
                Response::Append(AppendResponse::from_result(
                    result.map_err(RpcRefusal::from_failure)?,
                ))
            }
            Request::PreVote(request, history) => {
                let raft = replica.wait_for_raft().await?;
                context.check_candidate(&request, &history)?;
                let refusal = Response::Vote(VoteResponse::new(decode_term(0), None, false));
                // Another term would void the vote for which a candidate is waiting.
                if context.syncing_votes.try_write().is_err() {
                    return Ok(refusal);
                }
                let candidate = request.vote.leader_id.node_id;
                let response = (raft.pre_vote(request).await).map_err(RpcRefusal::from_failure)?;
                let try_grant = || {
                    context
                        .pre_vote_grant
                        .lock()
                        .try_grant(Instant::now(), candidate)
                };
                match response.vote_granted && !try_grant() {
                    true => refusal,
                    false => Response::Vote(response),
                }
            }
            Request::Vote(request, history) => {
                let raft = replica.wait_for_raft().await?;
                context.check_candidate(&request, &history)?;
                let _syncing = context.syncing_votes.read().await;
                Response::Vote(raft.vote(request).await.map_err(RpcRefusal::from_failure)?)
            }
            Request::SnapshotChunk(chunk) => self.append_snapshot_chunk(&chunk).await?,
            Request::InstallSnapshot(vote) => {
                let content = std::mem::take(&mut self.snapshot).into();
                Response::Snapshot(install_snapshot(replica, vote, content).await?)
            }
            Request::DescribeMember => Response::Member {
                incarnation: context.incarnation,
                address: context.own_address.address.clone(),
                term: (context.storage.log.get_position().term)
                    .max(context.epochs.get_epoch().get_first_term()),
            },
            Request::StartEpoch(record) => {
                replica.start_epoch(&record).await?;
                Response::Done
            }
            Request::CountAddresses(name) => {
                Response::AddressCount(replica.count_addresses(&name)?)
            }
            Request::ReplaceReplica {
                replacement,
                address_count,
            } => {
                replica.replace_replica(replacement, address_count).await?;
                Response::Done
            }
        })
    }

    /// Refuses a replica of another epoch, unless this one can adopt that.
    fn check_epoch(&self, request: &Request) -> Result<(), RpcRefusal> {
        let Some(Hello {
            sender: Some(sender),
            epoch_record,
            metadata,
            history,
            ..
        }) = &self.hello
        else {
            return Ok(());
        };
        let (context, epochs) = (&self.replica.context, &self.replica.context.epochs);
        if epoch_record.epoch != epochs.get_epoch() {
            let replica = JoiningReplica {
                id: context.id,
                address: &context.own_address,
                stored_term: context.storage.log.get_position().term,
            };
            let is_admitted = replica.is_admitted(
                epoch_record,
                context.find_peer(&sender.name)?,
                metadata,
                history,
            );
            epochs.handle_record(&sender.name, epoch_record, is_admitted)?;
        }
        // Until then, openraft would still accept the terms of the previous epoch.
        let is_raising_vote = self.replica.raft.initialized() && !epochs.is_vote_raised();
        if is_raising_vote && !matches!(request, Request::Hello(_)) {
            return Err(RpcRefusal::Recovering);
        }
        Ok(())
    }

    /// Refuses a leader whose log has diverged. One of the two has kept running through a restore.
    fn check_history(&mut self) -> Result<(), RpcRefusal> {
        let storage = &self.replica.context.storage;
        let term = storage.state_machine.get_marked_term();
        self.comparison
            .take_if(|(compared_term, _)| *compared_term != term);
        let compare = || match &self.hello {
            Some(hello) if hello.history.diverges_from(&storage.get_history()) => {
                tracing::warn!(
                    leader = hello.sender.as_ref().map(|sender| &sender.name),
                    "the log of a leader has diverged from this one; restart the replica that has \
                     missed the last restore"
                );
                (term, Err(RpcRefusal::Diverged))
            }
            _ => (term, Ok(())),
        };
        self.comparison.get_or_insert_with(compare).1.clone()
    }

    fn check_sender(&self, allows_replaced: bool) -> Result<(), String> {
        let hello = self
            .hello
            .as_ref()
            .ok_or("the first request must be Hello")?;
        let storage = &self.replica.context.storage;
        let (owner, metadata) = (storage.identity.owner(), storage.get_known_metadata());
        if hello.target_name != owner.name || hello.replica_names != owner.replica_names {
            return Err(format!(
                "the address of {:?} of {:?} reaches {:?} of {:?}; the configurations differ",
                hello.target_name, hello.replica_names, owner.name, owner.replica_names
            ));
        }
        if let (Some(own_id), Some(sender_id)) = (metadata.cluster_id, hello.metadata.cluster_id)
            && own_id != sender_id
        {
            return Err(format!(
                "cluster ID {sender_id:016x} differs from {own_id:016x} of {:?}; \
                 one data directory belongs to an earlier cluster",
                owner.name
            ));
        }
        // A replaced replica may still say Hello, whose response tells it to stop.
        if let Some(sender) = hello.sender.as_ref().filter(|_| !allows_replaced)
            && let Some(address) = metadata.find_successor(sender)
        {
            return Err(format!(
                "replica {sender} has been replaced, and its address is now {address}"
            ));
        }
        Ok(())
    }

    async fn append_snapshot_chunk(&mut self, chunk: &[u8]) -> Result<Response, RpcRefusal> {
        self.replica.wait_for_raft().await?;
        if self.snapshot.len() + chunk.len() > MAX_SNAPSHOT_BYTES {
            let reason = format!("snapshot exceeds the limit of {MAX_SNAPSHOT_BYTES} bytes");
            return Err(RpcRefusal::Invalid(reason));
        }
        self.snapshot.extend_from_slice(chunk);
        Ok(Response::Done)
    }
}
