//! The connections of one process to its sources, and its holder monitor.
//!
//! Every reader sends its pulls through the pool, which multiplexes them, and passes what the
//! connections observe to the monitor. A scheduled request has a [`Channel`] for each source that the
//! planner names. Direct reads, caches and copies let a [`Fetch`] choose among the holders.
//!
//! - A connection never waits for a reader. Each reader bounds its own outstanding bytes.
//! - Silence closes no connection. One is closed by an error, when no reader has needed it for a while,
//!   or when it is stalled and a later one replaces it. Its requests then move to that.
//! - The lock of the pool is taken last, and is never held while a [`Handler`] runs.
//!
//! See `journal/connection-pool.md`.

mod channel;
mod checks;
mod connection;
mod driver;
mod fetch;
mod monitoring;
mod pipeline;
mod replicas;
mod request;
mod state;
#[cfg(test)]
mod tests;

use std::sync::{Arc, PoisonError, Weak};
use std::time::{Duration, Instant};

use cep_core::monitor::HolderMonitor;
use cep_core::source_choice::{Source, SourceChoice};
use cep_layout::{Location, PeerId, VersionId};
use cep_messages::pull::{BlockRequest, Pull};
use cep_session::{LivenessWatcher, SchedulerClient};
use cep_transport::Config;
use tokio::runtime::{self, Handle};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

pub use channel::Channel;
use driver::Driver;
pub use fetch::{Fetch, FetchCounts, FetchRefusal, list_sources};
pub use replicas::Replicas;
pub use request::{Event, Handler, Request, Response, Route, TrafficClass};

/// The limit of the connections, unless readers wait on more. They get at most a quarter of the descriptors.
const MAX_CONNECTION_COUNT: u64 = 256;

/// A handle to a pool. Its connections close when the last clone is dropped.
#[derive(Clone)]
pub struct Pool(Arc<PoolOwner>);

struct PoolOwner {
    driver: Arc<Driver>,
    location: Location,
    _tasks: JoinSet<()>,
}

impl Drop for PoolOwner {
    fn drop(&mut self) {
        self.driver.update(|state, _| state.close());
    }
}

impl Pool {
    /// Creates a pool with the credential of `client`, whose replicas it asks about holders. Must be
    /// called within a tokio runtime.
    pub fn new(client: &SchedulerClient) -> Self {
        let (sender, actions) = mpsc::unbounded_channel();
        let limit = MAX_CONNECTION_COUNT.min(cep_transport::get_descriptor_limit() / 4);
        let driver = Arc::new(Driver::new(
            client.endpoint().clone(),
            client.get_location().into(),
            limit as usize,
            sender,
        ));
        let (mut tasks, liveness) = (JoinSet::new(), LivenessWatcher::new(client.clone()));
        tasks.spawn(monitoring::execute_actions(
            driver.clone(),
            actions,
            liveness,
        ));
        let checks = driver.clone().run_checks();
        tasks.spawn(async { match checks.await {} });
        Self(Arc::new(PoolOwner {
            driver,
            location: client.get_location().clone(),
            _tasks: tasks,
        }))
    }

    /// Returns the pool that the current runtime has for `config` and the location of its `client`, or
    /// else a new one.
    ///
    /// A forked process gets its own, and never touches that of its parent. No other thread may be
    /// in this function during the fork.
    pub fn get_shared(config: &Config, client: &SchedulerClient) -> Self {
        type Key = (u32, runtime::Id, Config, Location);
        static POOLS: std::sync::Mutex<Vec<(Key, Weak<PoolOwner>)>> =
            std::sync::Mutex::new(Vec::new());
        let key = (
            std::process::id(),
            Handle::current().id(),
            config.clone(),
            client.get_location().clone(),
        );
        let mut pools = POOLS.lock().unwrap_or_else(PoisonError::into_inner);
        pools.retain(|(_, pool)| pool.strong_count() > 0);
        let mut same = pools.iter().filter(|(other, _)| *other == key);
        if let Some(owner) = same.find_map(|(_, pool)| pool.upgrade()) {
            return Self(owner);
        }
        let pool = Self::new(client);
        pools.push((key, Arc::downgrade(&pool.0)));
        pool
    }

    pub fn get_location(&self) -> &Location {
        &self.0.location
    }

    /// Returns time zero of the monitor.
    pub fn get_origin(&self) -> Instant {
        self.0.driver.origin
    }

    /// Applies `function` to the monitor at the current time, and executes the monitor's actions.
    pub fn update_monitor<T>(&self, function: impl FnOnce(&mut HolderMonitor, Duration) -> T) -> T {
        (self.0.driver).update(|state, now| function(&mut state.monitor, now))
    }

    pub fn has_open_connection(&self, source: Source) -> bool {
        (self.0.driver).update(|state, _| state.has_open_connection(source))
    }

    /// Pings a holder at once, and passes the result to the monitor. The caller bounds the duration.
    pub async fn ping_holder(&self, source: Source) {
        if let Some(node) = source.holder {
            monitoring::ping_holder(&self.0.driver, node, source.address).await;
        }
    }

    /// Returns a channel whose events go to `handler`. It connects with its first request.
    pub fn open_channel(&self, route: Route, handler: impl Handler + 'static) -> Channel {
        Channel::new(self.0.driver.clone(), route, Arc::new(handler))
    }

    /// Returns a fetch of `pull` from `sources`, which are in order of preference.
    pub fn create_fetch(
        &self,
        class: TrafficClass,
        pull: Pull,
        sources: impl IntoIterator<Item = Source>,
    ) -> Fetch {
        let choice = SourceChoice::new(sources, pull.is_optional);
        Fetch::new(self.0.driver.clone(), class, pull, choice)
    }

    /// Records that some leaves from `source` have passed their proof.
    pub fn report_verified_block(&self, source: Source) {
        if let Some(node) = source.holder {
            self.update_monitor(|monitor, now| monitor.handle_complete_response(now, node));
        }
    }

    /// Records that `block` from `source`, or from its stage `peer`, is corrupt, and starts a check
    /// there. The result may be dropped, or awaited for the end of that check.
    pub fn report_failed_proof(
        &self,
        source: Source,
        version: VersionId,
        peer: Option<PeerId>,
        block: BlockRequest,
    ) -> impl Future<Output = ()> + use<> {
        checks::report_failed_proof(&self.0.driver, source, version, peer, block)
    }
}
