//! The model of the connection pool's part in failure detection: it feeds a receiver's monitor, and
//! executes its actions. A healed path delivers at once here, so a test needs no further connection.

use std::net::SocketAddr;
use std::time::Duration;

use cep_core::monitor::{MonitorAction, Reply, TestPull};
use cep_core::worker::{ClaimedBlock, PlannedPull};
use cep_layout::NodeId;
use cep_messages::pull::{Absences, BlockOutcome};

use super::cluster::VERSION;
use super::events::ToSource;
use super::host::find_host;
use super::ids::{ConnectionId, ProcessId};
use super::world::World;
use super::{Counter, InjectedBug};

/// The IDs of tests start here, beyond those of a worker's pulls.
pub const FIRST_TEST_ID: u64 = 1 << 62;
/// A connection that owes the response to a test is probed after this much silence.
const TEST_PROBE_DELAY: Duration = Duration::from_secs(1);

pub fn find_node(address: SocketAddr) -> NodeId {
    NodeId(find_host(address) as u64)
}

impl World {
    /// Runs the worker's check if it is due, and executes the actions of its monitor.
    pub fn check_holders(&mut self, process: ProcessId) {
        let (now, receiver) = (self.network.now, self.get_receiver(process));
        receiver.worker.check_holders(now, &mut receiver.monitor);
        let probed = receiver
            .sources
            .iter_mut()
            .filter_map(|(&address, source)| {
                source.holder_pulls.range(FIRST_TEST_ID..).next()?;
                source
                    .probe_at
                    .take_if(|time| now >= *time)
                    .map(|_| address)
            });
        for address in Vec::from_iter(probed) {
            self.send_to_source(process, address, ToSource::Probe);
        }
        while let Some(action) = self.get_receiver(process).monitor.poll_action() {
            match action {
                MonitorAction::Ping { node, .. } if self.has_bug(InjectedBug::FakeProbeReply) => {
                    (self.get_receiver(process).monitor).handle_complete_response(now, node);
                }
                MonitorAction::Ping { address, .. } => self.start_ping(process, address),
                MonitorAction::QueryLiveness(_)
                    if self.has_bug(InjectedBug::ForgetHolderAddresses) => {}
                MonitorAction::QueryLiveness(query) => self.query_liveness(process, query),
                MonitorAction::ListAbsences { address, .. } => {
                    let source = self.send_to_source(process, address, ToSource::ListHoldings);
                    source.list_requests.push_back(now);
                }
                MonitorAction::Test(test) => self.send_test(process, test),
            }
        }
    }

    fn send_test(&mut self, process: ProcessId, test: TestPull) {
        self.increment(Counter::TestPulls);
        let receiver = self.get_receiver(process);
        receiver.test_count += 1;
        let blocks = test.blocks.into_iter();
        let pull = PlannedPull {
            id: FIRST_TEST_ID + receiver.test_count,
            address: test.address,
            source: None,
            node: Some(test.node),
            rank: None,
            priority: 0,
            blocks: Vec::from_iter(
                blocks.map(|(record, leaves)| ClaimedBlock::new(record.id, leaves)),
            ),
        };
        self.send_pull(process, pull);
    }

    pub fn send_pull(&mut self, process: ProcessId, pull: PlannedPull) {
        let (now, id, node) = (self.network.now, pull.id, pull.node);
        let source = self.send_to_source(process, pull.address, ToSource::Pull(pull));
        if let Some(node) = node {
            source.holder_pulls.insert(id, now);
            self.get_receiver(process).monitor.handle_attempt(now, node);
        }
    }

    /// Records a message from `address`, which may end a pull. Returns whether that was a holder's.
    pub fn record_reply(
        &mut self,
        process: ProcessId,
        address: SocketAddr,
        ended_id: Option<u64>,
    ) -> bool {
        let (now, receiver) = (self.network.now, self.get_receiver(process));
        let source = receiver.get_source(address);
        (source.is_stalled, source.probe_at) = (false, Some(now + TEST_PROBE_DELAY));
        if !source.is_pending() {
            return false;
        }
        let oldest_pull_at = source.holder_pulls.values().min().copied();
        let ended = ended_id.and_then(|id| source.holder_pulls.remove(&id));
        let reply = Reply {
            oldest_pull_at,
            has_pending_pulls: !source.holder_pulls.is_empty(),
        };
        (receiver.monitor).handle_reply(now, find_node(address), reply);
        ended.is_some()
    }

    pub fn record_absences(&mut self, process: ProcessId, address: SocketAddr, list: Absences) {
        let (now, receiver) = (self.network.now, self.get_receiver(process));
        let requested_at = receiver.get_source(address).list_requests.pop_front();
        let requested_at = requested_at.expect("a source answers each request once");
        (receiver.monitor).handle_absences(now, find_node(address), VERSION, requested_at, list);
    }

    /// Records the `outcomes` of a verified response of the holder at `address`.
    pub fn record_outcomes(
        &mut self,
        process: ProcessId,
        address: SocketAddr,
        outcomes: &[BlockOutcome],
    ) {
        let (now, monitor) = (self.network.now, &mut self.get_receiver(process).monitor);
        for outcome in outcomes {
            if !matches!(outcome, BlockOutcome::Partial { served, .. } if served.is_empty()) {
                monitor.handle_complete_response(now, find_node(address));
            }
            if *outcome != BlockOutcome::Complete {
                monitor.handle_negative_reply(now, find_node(address), VERSION);
            }
        }
    }

    /// What `process` has sent on `connection`, to a source or as a ping, is unacknowledged.
    pub fn handle_path_timeout(&mut self, process: ProcessId, connection: ConnectionId) {
        let (now, mut address) = (
            self.network.now,
            self.liveness
                .pings
                .get(&connection)
                .map(|&(address, _)| address),
        );
        if let Some(found) = self.find_source(process, connection) {
            let source = self.get_receiver(process).get_source(found);
            address = (!std::mem::replace(&mut source.is_stalled, true)).then_some(found);
        }
        if let Some(address) = address {
            (self.get_receiver(process).monitor).handle_path_timeout(now, Some(find_node(address)));
        }
    }
}
