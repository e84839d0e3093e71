//! Executes the actions of the holder monitor: pings, tests, lists of absences and liveness queries.

use std::collections::VecDeque;
use std::mem::{Discriminant, discriminant};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cep_core::monitor::{ACKNOWLEDGEMENT_TIMEOUT, MonitorAction, SUSPICION_TIMEOUT, TestPull};
use cep_core::source_choice::Source;
use cep_layout::{NodeId, VersionId};
use cep_messages::pull::{BlockRequest, Pull};
use cep_proof::{Anchors, Block, Tree};
use cep_session::LivenessWatcher;
use cep_transport::exchange_ping;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};

use super::channel::Exchange;
use super::checks::report_failed_proof;
use super::driver::Driver;
use super::request::{Event, Request, Route, TrafficClass};
use super::state::{IDLE_TIMEOUT, is_local_error, is_path_error};

/// The limit of the unanswered requests, each of which may need a descriptor. Only hundreds of silent
/// holders reach it.
const MAX_RUNNING_COUNT: usize = 128;
/// At that limit, a request that has been unanswered for this long yields to one that waits.
const MIN_RUNNING_DURATION: Duration = Duration::from_secs(1);

/// Requests with the same key repeat each other.
type RequestKey = (Discriminant<MonitorAction>, NodeId, Option<VersionId>);

/// The requests to holders. A late answer is still evidence, so none has a timeout of its own.
#[derive(Default)]
struct Requests {
    /// The keys of `waiting`, oldest first.
    queue: VecDeque<RequestKey>,
    waiting: FxHashMap<RequestKey, MonitorAction>,
    /// Oldest first.
    running: VecDeque<(RequestKey, Instant, AbortHandle)>,
    tasks: JoinSet<()>,
}

impl Requests {
    fn add_request(&mut self, node: NodeId, version: Option<VersionId>, action: MonitorAction) {
        let key = (discriminant(&action), node, version);
        if self.waiting.insert(key, action).is_none() {
            self.queue.push_back(key);
        }
    }

    /// Starts the waiting requests that the limit allows, and returns when to call this again.
    fn start_requests(&mut self, driver: &Arc<Driver>) -> Option<Instant> {
        self.running.retain(|(_, _, task)| !task.is_finished());
        while let Some(&key) = self.queue.front() {
            // A slow holder answers the oldest first, and a path that has returned carries the newest.
            let same = self.running.iter().enumerate();
            let mut same = same.filter(|(_, running)| running.0 == key);
            let mut replaced = same.nth(1).map(|(index, _)| index);
            if replaced.is_none() && self.running.len() >= MAX_RUNNING_COUNT {
                let yield_at = self.running[0].1 + MIN_RUNNING_DURATION;
                if Instant::now() < yield_at {
                    return Some(yield_at);
                }
                replaced = Some(0);
            }
            if let Some((_, _, task)) = replaced.and_then(|index| self.running.remove(index)) {
                task.abort();
            }
            self.queue.pop_front();
            let action = self
                .waiting
                .remove(&key)
                .expect("a queued key has an action");
            let task = self.tasks.spawn(execute_request(driver.clone(), action));
            self.running.push_back((key, Instant::now(), task));
        }
        // When no reader has needed evidence for this long, the pool may close their connections.
        let expiry = self.running.back()?.1 + IDLE_TIMEOUT;
        if Instant::now() >= expiry {
            self.running.drain(..).for_each(|(_, _, task)| task.abort());
            return None;
        }
        Some(expiry)
    }
}

/// Runs until the pool is dropped.
pub(super) async fn execute_actions(
    driver: Arc<Driver>,
    mut actions: mpsc::UnboundedReceiver<MonitorAction>,
    mut liveness: LivenessWatcher,
) {
    let (mut requests, mut suspend_at) = (Requests::default(), None);
    loop {
        let wake_at = requests.start_requests(&driver);
        tokio::select! {
            Some(action) = actions.recv() => match &action {
                MonitorAction::QueryLiveness(query) => {
                    liveness.send_query(query);
                    suspend_at = Some(Instant::now() + SUSPICION_TIMEOUT);
                }
                &MonitorAction::Ping { node, .. } => requests.add_request(node, None, action),
                &(MonitorAction::ListAbsences { node, version, .. }
                | MonitorAction::Test(TestPull { node, version, .. })) => {
                    requests.add_request(node, Some(version), action);
                }
            },
            Some(reply) = liveness.replies.recv() => {
                driver.update(|state, now| state.monitor.handle_liveness(now, &reply));
            }
            () = sleep_until(suspend_at.unwrap_or_else(Instant::now)), if suspend_at.is_some() => {
                liveness.suspend();
                suspend_at = None;
            }
            Some(_) = requests.tasks.join_next() => {}
            () = sleep_until(wake_at.unwrap_or_else(Instant::now)), if wake_at.is_some() => {}
        }
    }
}

/// Queues a list or a test at once, so that they keep their order, and returns the wait for the answer.
fn execute_request(driver: Arc<Driver>, action: MonitorAction) -> BoxFuture<'static, ()> {
    match action {
        MonitorAction::Ping { node, address } => {
            async move { ping_holder(&driver, node, address).await }.boxed()
        }
        MonitorAction::ListAbsences {
            node,
            address,
            version,
            requested_at,
            filter,
        } => {
            let mut exchange = send_monitor_request(
                &driver,
                node,
                address,
                Request::ListAbsences(version, filter),
            );
            let wait = async move {
                if let Some(Event::Absences(list)) = exchange.wait_for_answer().await {
                    driver.update(|state, now| {
                        (state.monitor).handle_absences(now, node, version, requested_at, list);
                    });
                }
            };
            wait.boxed()
        }
        MonitorAction::Test(test) => {
            let exchange =
                send_monitor_request(&driver, test.node, test.address, create_test_request(&test));
            verify_test(driver, test, exchange).boxed()
        }
        MonitorAction::QueryLiveness(_) => unreachable!("a query goes to no holder"),
    }
}

pub(super) async fn ping_holder(driver: &Arc<Driver>, node: NodeId, address: SocketAddr) {
    let (sent_at, holder) = (driver.origin.elapsed(), Some(node));
    let report_path = || driver.update(|state, now| state.monitor.handle_path_timeout(now, holder));
    let mut connect = pin!(driver.open_socket(Source { address, holder }));
    let socket = match timeout(ACKNOWLEDGEMENT_TIMEOUT, &mut connect).await {
        Ok(Err(error)) if is_path_error(&error) => {
            report_path();
            Err(error)
        }
        Ok(socket) => socket,
        Err(_) => {
            report_path();
            connect.await
        }
    };
    let connected_at = driver.origin.elapsed();
    let result = async { exchange_ping(socket?).await }.await;
    if result.is_ok() {
        driver.update(|state, now| {
            // A queue delays both round trips. A slow process, or an outage that has ended, delays one.
            let delay = 2 * (connected_at - sent_at).min(now - connected_at);
            state.monitor.handle_path_delay(node, sent_at, delay);
        });
    }
    driver.update(|state, now| match result {
        Err(error) if is_local_error(&error) => state.close_unused(now, 0),
        result => (state.monitor).handle_ping_result(now, node, sent_at, result.ok()),
    });
}

/// The pool tells the monitor of the replies and errors that `request` gets.
fn send_monitor_request(
    driver: &Arc<Driver>,
    node: NodeId,
    address: SocketAddr,
    request: Request,
) -> Exchange {
    let holder = Some(node);
    let route = Route {
        source: Source { address, holder },
        class: TrafficClass::Monitor,
        runtime: driver.runtime.clone(),
    };
    Exchange::start(driver, route, request)
}

fn create_test_request(test: &TestPull) -> Request {
    let blocks = test.blocks.iter().map(|(record, leaves)| BlockRequest {
        segment: record.id,
        leaves: leaves.clone(),
        anchors: Anchors::root(),
    });
    let pull = Pull {
        node: Some(test.node),
        is_test: true,
        ..Pull::new(test.version, blocks.collect())
    };
    Request::Pull(pull)
}

async fn verify_test(driver: Arc<Driver>, test: TestPull, mut exchange: Exchange) {
    let Some(Event::Response(response)) = exchange.wait_for_answer().await else {
        return;
    };
    let mut has_verified_block = false;
    for ((record, leaves), block) in test.blocks.iter().zip(response.blocks) {
        let served = block.get_served_leaves();
        if served.is_empty() {
            continue;
        }
        let shape = Block::new(Tree::new(&record.extent), leaves, &Anchors::root(), served);
        if !shape.is_ok_and(|shape| shape.verify(&record.root, &block.payload, |_| None).is_ok()) {
            let source = exchange.get_source();
            return report_failed_proof(&driver, source, test.version, None, block.request).await;
        }
        has_verified_block = true;
    }
    if has_verified_block {
        driver.update(|state, now| state.monitor.handle_complete_response(now, test.node));
    }
}
