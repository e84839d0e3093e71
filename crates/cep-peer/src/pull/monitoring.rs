//! Feeds a receiver's [`HolderMonitor`], and executes its actions.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::{HolderMonitor, MonitorAction, Reply, TestPull};
use cep_core::worker::PathError;
use cep_layout::NodeId;
use cep_messages::pull::{BlockOutcome, BlockRequest, FromSource, Pull, ToSource};
use cep_proof::Anchors;
use rustc_hash::FxHashMap;
use tokio_util::task::AbortOnDropHandle;

use super::connection::SourceError;
use super::pings::Pings;
use super::response::MalformedResponse;
use super::{Receiver, ReceiverEvent, split_response};
use crate::source::{connect_source, request_check};

#[derive(Default)]
pub(super) struct Monitoring {
    pub monitor: HolderMonitor,
    pings: Pings,
    /// The holder and the time of each unanswered pull, by its source's address and its ID.
    pulls: FxHashMap<SocketAddr, BTreeMap<u64, (NodeId, Duration)>>,
    /// The last test of each holder, and its last request for a list. Each has its own connection.
    exchanges: FxHashMap<(NodeId, bool), AbortOnDropHandle<()>>,
}

impl Monitoring {
    pub fn handle_pull(&mut self, now: Duration, address: SocketAddr, id: u64, node: NodeId) {
        (self.pulls.entry(address).or_default()).insert(id, (node, now));
        self.monitor.handle_attempt(now, node);
    }

    /// Bytes have arrived from `address`. They may end the pull `ended_id`.
    pub fn handle_reply(&mut self, now: Duration, address: SocketAddr, ended_id: Option<u64>) {
        let Some(pulls) = self.pulls.get_mut(&address) else {
            return;
        };
        if let Some((_, &(node, sent_at))) = pulls.first_key_value() {
            ended_id.map(|id| pulls.remove(&id));
            let reply = Reply {
                oldest_pull_at: Some(sent_at),
                has_pending_pulls: !pulls.is_empty(),
            };
            self.monitor.handle_reply(now, node, reply);
        }
    }

    /// The connection to `address` has ended with `error`, or this process has closed it.
    pub fn handle_closure(&mut self, now: Duration, address: SocketAddr, error: Option<PathError>) {
        let mut pulls = self.pulls.remove(&address).unwrap_or_default();
        let node = pulls.pop_first().map(|(_, (node, _))| node);
        if error == Some(PathError::Timeout) {
            self.monitor.handle_path_timeout(now, None);
        }
        if let (Some(node), Some(_)) = (node, error) {
            self.monitor.handle_error(now, node);
        }
    }

    pub fn execute_actions(&mut self, receiver: &Arc<Receiver>) {
        while let Some(action) = self.monitor.poll_action() {
            let (node, is_test) = match &action {
                MonitorAction::Ping { node, address } => {
                    self.pings.start_ping(receiver, *node, *address);
                    continue;
                }
                MonitorAction::QueryLiveness(query) => {
                    receiver.emit(ReceiverEvent::QueryLiveness(query.clone()));
                    continue;
                }
                MonitorAction::ListAbsences { node, .. } => (*node, false),
                MonitorAction::Test(test) => (test.node, true),
            };
            let owner = receiver.clone();
            let task = receiver.runtime.spawn(async move {
                if owner.run_exchange(action).await.is_err() {
                    owner.update_monitor(|monitor, now| monitor.handle_error(now, node));
                }
            });
            self.exchanges.retain(|_, task| !task.is_finished());
            (self.exchanges).insert((node, is_test), AbortOnDropHandle::new(task));
        }
    }
}

impl Receiver {
    /// Applies `function` to the monitor at the current time.
    pub fn update_monitor(self: &Arc<Self>, function: impl FnOnce(&mut HolderMonitor, Duration)) {
        self.update_state(|state, now| function(&mut state.monitoring.monitor, now));
    }

    /// Tells the monitor what a verified response of the holder `node` has shown.
    pub(super) fn record_outcomes(self: &Arc<Self>, node: NodeId, outcomes: &[BlockOutcome]) {
        self.update_monitor(|monitor, now| {
            for outcome in outcomes {
                if !matches!(outcome, BlockOutcome::Partial { served, .. } if served.is_empty()) {
                    monitor.handle_verified_block(now, node);
                }
                if *outcome != BlockOutcome::Complete {
                    monitor.handle_negative_reply(now, node, self.version);
                }
            }
        });
    }

    fn record_exchange(self: &Arc<Self>, node: NodeId) {
        self.update_state(|state, now| {
            let mut pulls = state.monitoring.pulls.values().flatten();
            let reply = Reply {
                oldest_pull_at: None,
                has_pending_pulls: pulls.any(|(_, &(other, _))| other == node),
            };
            state.monitoring.monitor.handle_reply(now, node, reply);
        });
    }

    async fn run_exchange(self: &Arc<Self>, action: MonitorAction) -> Result<(), SourceError> {
        match action {
            MonitorAction::Test(test) => self.run_test(test).await,
            MonitorAction::ListAbsences {
                node,
                address,
                version,
                requested_at,
            } => {
                let mut connection = connect_source(&self.endpoint, address).await?;
                let query = ToSource::ListHoldings {
                    version,
                    node: Some(node),
                };
                connection.writer.send(&query).await?;
                let (FromSource::Absences(list), _) = connection.reader.read_with_payload().await?
                else {
                    return Err(MalformedResponse.into());
                };
                self.record_exchange(node);
                self.update_monitor(|monitor, now| {
                    monitor.handle_absences(now, node, version, requested_at, list);
                });
                Ok(())
            }
            MonitorAction::Ping { .. } | MonitorAction::QueryLiveness(_) => Ok(()),
        }
    }

    async fn run_test(self: &Arc<Self>, test: TestPull) -> Result<(), SourceError> {
        let blocks = test
            .blocks
            .into_iter()
            .map(|(record, leaves)| BlockRequest {
                segment: record.id,
                leaves,
                anchors: Anchors::root(),
            });
        let pull = Pull {
            id: 0,
            version: test.version,
            node: Some(test.node),
            source: None,
            rank: None,
            priority: 0,
            is_optional: false,
            is_referable: false,
            is_test: true,
            blocks: blocks.collect(),
            read_ahead: 0..0,
        };
        let mut connection = connect_source(&self.endpoint, test.address).await?;
        connection
            .writer
            .send(&ToSource::Pull(pull.clone()))
            .await?;
        let (headers, payload) = loop {
            match connection.reader.read_with_payload().await? {
                (FromSource::Blocks { blocks, .. }, payload) => break (blocks, payload),
                (FromSource::Deferred { .. }, _) => {}
                _ => return Err(MalformedResponse.into()),
            }
        };
        for block in split_response(&pull.blocks, &headers, &payload)? {
            let result = (self.store).verify_response(block.request, block.leaves, block.payload);
            if result.is_err() {
                let check = ToSource::CheckBlock {
                    version: test.version,
                    source: None,
                    block: block.request.clone(),
                };
                let _ = request_check(&mut connection, &check).await;
                return Err(SourceError::Corrupt(Box::new(check)));
            }
        }
        self.record_exchange(test.node);
        let outcomes = Vec::from_iter(headers.into_iter().map(|header| header.outcome));
        self.record_outcomes(test.node, &outcomes);
        Ok(())
    }
}
