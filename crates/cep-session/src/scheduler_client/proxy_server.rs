//! The agent's side of the proxy: forwards the calls of its tasks to the leader.

use std::sync::Arc;
use std::time::Duration;

use cep_messages::session::{CallError, FromScheduler, MAX_SESSIONS_PER_CONNECTION, ToScheduler};
use cep_transport::{Error, GrantCoverage, KnownGrants};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::interval_at;

use super::SchedulerClient;
use super::leader_view::{LeaderLink, LeaderView};
use super::link::{Channel, Route};
use super::proxy::{FromProxy, ProxiedLeader};
use crate::agent::{AGENT_HEARTBEAT_INTERVAL, AgentReader, AgentWriter};

/// The limit of the calls of one task that an agent executes at a time.
const MAX_CALL_COUNT: usize = 1024;

impl SchedulerClient {
    /// Forwards the calls and sessions of one task, until it closes the connection. They end with it.
    pub async fn serve_task(
        &self,
        mut reader: AgentReader,
        mut writer: AgentWriter,
    ) -> Result<(), Error> {
        self.addresses
            .add_forwarded(&reader.read::<Vec<_>>().await?);
        let (mut announcements, mut sent_addresses) =
            (self.addresses.watch_announcements(), Vec::new());
        let (mut view, mut leader) = (self.view.clone(), None::<Arc<LeaderLink>>);
        let (sender, mut notices) = mpsc::unbounded_channel();
        let (mut channels, mut calls) = (FxHashMap::<_, Channel>::default(), JoinSet::new());
        let mut cancellable_calls = FxHashMap::default();
        let start = crate::get_next_tick();
        let mut heartbeats = interval_at(start, AGENT_HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        let mut grants = self.endpoint().grants().watch_changes();
        let mut sent_grants = KnownGrants::default();
        let mut removals = self.endpoint().watch_removals();
        removals.mark_changed();
        view.mark_changed();
        announcements.mark_changed();
        grants.mark_changed();
        loop {
            let message = tokio::select! {
                biased;
                // First, so that a table precedes the replies that have followed it.
                Ok(()) = grants.changed() => {
                    let known = grants.borrow_and_update().clone();
                    let previous = std::mem::replace(&mut sent_grants, known.clone());
                    let is_complete = known.coverage == GrantCoverage::Confirmed && known.coverage != previous.coverage;
                    let omitted = if is_complete { Default::default() } else { previous.table };
                    FromProxy::Forwarded(FromScheduler::Grants { grants: known.table.list_changes(&omitted), is_complete })
                }
                Ok(()) = removals.changed() => FromProxy::Forwarded(FromScheduler::Removals(removals.borrow_and_update().clone())),
                Ok(()) = announcements.changed() => {
                    let known = self.addresses.list_known();
                    if known == sent_addresses {
                        continue;
                    }
                    sent_addresses.clone_from(&known);
                    FromProxy::Addresses(known)
                }
                Ok(()) = view.changed() => {
                    let view = view.borrow_and_update();
                    if leader.as_ref().zip(view.leader.as_ref()).is_some_and(|(old, new)| Arc::ptr_eq(old, new)) {
                        continue;
                    }
                    channels.clear();
                    leader.clone_from(&view.leader);
                    FromProxy::Leader(leader.as_deref().map(describe_leader).ok_or_else(|| view.description.clone()))
                }
                Some(message) = notices.recv() => FromProxy::Forwarded(message),
                Some(reply) = calls.join_next() => match reply {
                    Ok((id, result)) => {
                        cancellable_calls.remove(&id);
                        FromProxy::Forwarded(FromScheduler::Reply { id, result })
                    }
                    Err(_) => continue,
                },
                _ = heartbeats.tick() => FromProxy::Heartbeat(
                    leader.as_ref().map_or(Duration::MAX, |leader| leader.link.last_received().elapsed()),
                ),
                message = reader.read(), if calls.len() < MAX_CALL_COUNT => {
                    let link = leader.as_ref().map(|leader| leader.link.clone());
                    match (message?, link) {
                        (ToScheduler::Call { id, call }, Some(link)) if call.get_attached_subject().is_some() => {
                            if channels.len() >= MAX_SESSIONS_PER_CONNECTION && !channels.contains_key(&id) {
                                let result = Err(CallError::from_session_limit(MAX_SESSIONS_PER_CONNECTION));
                                let _ = sender.send(FromScheduler::Reply { id, result });
                                continue;
                            }
                            let open = || link.open_channel(Route::Task(id, sender.clone()));
                            let id = channels.entry(id).or_insert_with(open).key;
                            link.send(ToScheduler::Call { id, call });
                        }
                        (ToScheduler::Call { id, call }, link) => {
                            let is_cancellable = call.is_cancellable();
                            let task = calls.spawn(async move {
                                match link {
                                    Some(link) => (id, link.call(call).await),
                                    None => (id, Err(CallError::Retry("the agent has no leader".into()))),
                                }
                            });
                            cancellable_calls.extend(is_cancellable.then_some((id, task)));
                        }
                        (ToScheduler::Report(key, report), _) => {
                            if let Some(Channel { link, key }) = channels.get(&key) {
                                link.send(ToScheduler::Report(*key, report));
                            }
                        }
                        (offer @ ToScheduler::OfferGrants(_), Some(link)) => link.send(offer),
                        (ToScheduler::Close(key), _) => {
                            channels.remove(&key);
                            cancellable_calls.remove(&key).inspect(|task| task.abort());
                        }
                        _ => {}
                    }
                    continue;
                }
            };
            writer.send(&message).await?;
        }
    }

    /// Returns once a leader has accepted the credential and sent its grants, or with the error if the
    /// replicas refuse it.
    pub async fn wait_for_acceptance(&self) -> Result<(), crate::Error> {
        self.wait_for_view(LeaderView::get_result).await?;
        let mut grants = self.endpoint().grants().watch_changes();
        // The endpoint has a sender.
        let _ = grants
            .wait_for(|known| known.coverage == GrantCoverage::Confirmed)
            .await;
        Ok(())
    }

    /// Returns once the replicas refuse the credential, as when it is revoked or has expired.
    pub async fn wait_for_rejection(&self) -> crate::Error {
        self.wait_for_view(|view| view.get_result()?.err()).await
    }
}

fn describe_leader(leader: &LeaderLink) -> ProxiedLeader {
    ProxiedLeader {
        epoch: leader.epoch,
        term: leader.term,
        local_ip: leader.link.local_ip(),
    }
}
