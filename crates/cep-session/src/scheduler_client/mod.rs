//! The client of the scheduler replicas: calls with retries, and sessions that survive failover.
//!
//! A background task ([`discovery`]) keeps a [`link`] to the leader, as the [`locator`] directs.
//! Calls and the [`session`] wait for that link and start again when it is replaced.

mod addresses;
mod admin;
mod direct_links;
mod discovery;
mod epoch;
mod epoch_file;
mod leader_view;
mod link;
mod liveness;
mod locator;
mod proxy;
mod proxy_server;
mod session;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cep_core::heartbeats::LEASE_TIMEOUT;
use cep_layout::{Hash, Location, VersionInfo, VersionName};
use cep_messages::catalog::{CatalogCall, CatalogReply};
use cep_messages::epoch::Epoch;
use cep_messages::node_secret::NodeSecret;
use cep_messages::operation::{Attempt, OperationId};
use cep_messages::session::{Call, CallError, MAX_FRAME_BYTES, Reply};
use cep_transport::{Config, Endpoint, GrantCoverage, SchedulerAddress, Service};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use addresses::ReplicaAddresses;
pub use admin::{ClusterStatus, ReplicaEntry, get_cluster_status};
pub use direct_links::DirectLinkGuard;
use direct_links::DirectLinkUsers;
pub use epoch_file::EpochFile;
pub use liveness::LivenessWatcher;
pub use session::{Session, SessionEnd, SessionEvent};

use crate::agent::Agent;
use crate::stopwatch::Stopwatch;
use crate::{Error, ErrorKind};
use leader_view::{LeaderLink, LeaderView};

/// A call fails once it has waited this long, in total, for a leader that accepts it.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(20);
/// The bounds of the delay before a call is repeated on the same leader.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The largest encoded call. The rest of a frame is left for its envelope.
const MAX_CALL_BYTES: usize = MAX_FRAME_BYTES - 128;

/// A handle to the scheduler replicas. Its connections close when the last clone is dropped.
#[derive(Clone)]
pub struct SchedulerClient {
    addresses: Arc<ReplicaAddresses>,
    view: watch::Receiver<LeaderView>,
    /// The rest of a [`LEADER_TIMEOUT`] that all calls share, or `None` if each has its own.
    shared_budget: Option<WaitBudget>,
    /// What a session tells each leader about this host.
    location: Location,
    agent: Option<Agent>,
    direct_link_users: DirectLinkUsers,
    /// See [`Self::bind_digest`].
    bound_digests: Arc<Mutex<HashMap<VersionName, Hash>>>,
}

/// The time that may still be spent on waiting for a leader.
#[derive(Clone)]
struct WaitBudget(Arc<Mutex<Duration>>);

impl WaitBudget {
    fn new(limit: Duration) -> Self {
        Self(Arc::new(Mutex::new(limit)))
    }

    fn get_remaining(&self) -> Duration {
        *self.0.lock()
    }

    fn spend(&self, duration: Duration) {
        let mut remaining = self.0.lock();
        *remaining = remaining.saturating_sub(duration);
    }
}

impl SchedulerClient {
    /// Starts to connect to the cluster of `config`. Must be called within a tokio runtime.
    pub fn new(config: &Config) -> Result<Self, Error> {
        let endpoint = Endpoint::new(config).map_err(Error::other)?;
        Ok(Self::with_agent(
            config,
            endpoint,
            Service::Session,
            None,
            None,
        ))
    }

    /// Like [`Self::new`], for a node or an agent, whose connections have priority. `endpoint` was built from
    /// `config`.
    pub fn with_endpoint(config: &Config, endpoint: Endpoint) -> Self {
        Self::with_agent(config, endpoint, Service::PrioritySession, None, None)
    }

    /// Like [`Self::with_endpoint`], for the node whose data directory has `secret`.
    pub fn for_node(config: &Config, endpoint: Endpoint, secret: Option<NodeSecret>) -> Self {
        Self::with_agent(config, endpoint, Service::PrioritySession, None, secret)
    }

    /// Like [`Self::new`], for a task. It reaches the leader through the agent of its host, if `options`
    /// allow that and there is one.
    pub fn for_task(config: &Config, options: &crate::PeerOptions) -> Result<Self, Error> {
        let endpoint = Endpoint::new(config).map_err(Error::other)?;
        Ok(Self::with_agent(
            config,
            endpoint,
            Service::Session,
            Agent::new(config, options),
            None,
        )
        .with_location(options.location.clone()))
    }

    fn with_agent(
        config: &Config,
        endpoint: Endpoint,
        service: Service,
        agent: Option<Agent>,
        node_secret: Option<NodeSecret>,
    ) -> Self {
        let mut addresses = ReplicaAddresses::new(endpoint, config.schedulers.clone(), service);
        addresses.node_secret = node_secret;
        let addresses = Arc::new(addresses);
        let direct_link_users = DirectLinkUsers::default();
        Self {
            view: discovery::start_discovery(
                addresses.clone(),
                agent.clone(),
                direct_link_users.clone(),
            ),
            agent,
            direct_link_users,
            addresses,
            shared_budget: None,
            location: Location::default(),
            bound_digests: Arc::default(),
        }
    }

    pub fn get_location(&self) -> &Location {
        &self.location
    }

    /// Returns a handle whose sessions state `location`.
    pub fn with_location(self, location: Location) -> Self {
        Self { location, ..self }
    }

    pub fn get_agent(&self) -> Option<&Agent> {
        self.agent.as_ref()
    }

    /// Makes this client and its clones connect to the replicas by themselves, while the result exists.
    pub fn require_direct_links(&self) -> DirectLinkGuard {
        self.direct_link_users.add_user()
    }

    /// Makes it also try the addresses of the replicas that `other`, a client of the same cluster, knows.
    pub fn add_addresses_of(&self, other: &Self) {
        self.addresses.add_forwarded(&other.addresses.list_known());
    }

    /// Makes this client and its clones refuse the name of `version` if it ever has another digest,
    /// as it can after the catalog was restored from a backup. The first digest of a name stays.
    pub fn bind_digest(&self, version: &VersionInfo) {
        self.bind_name(version.name.clone(), version.digest);
    }

    /// Like [`Self::bind_digest`]. Returns `false` if `name` is bound to another digest.
    pub fn bind_name(&self, name: VersionName, digest: Hash) -> bool {
        *self.bound_digests.lock().entry(name).or_insert(digest) == digest
    }

    pub fn get_bound_digest(&self, name: &VersionName) -> Option<Hash> {
        self.bound_digests.lock().get(name).copied()
    }

    pub fn list_bound_digests(&self) -> HashMap<VersionName, Hash> {
        self.bound_digests.lock().clone()
    }

    /// Returns the latest epoch that this client has seen. A later one may have lost sealed versions.
    pub fn watch_epoch(&self) -> watch::Receiver<Epoch> {
        self.addresses.known_epoch().subscribe()
    }

    /// Binds the digests that `parent` had bound when its process forked this one.
    pub fn inherit_digests(&self, parent: &Self) {
        // A thread that held the lock at the fork does not exist here.
        if let Some(digests) = parent.bound_digests.try_lock() {
            self.bound_digests.lock().clone_from(&digests);
        }
    }

    /// Fails if the name of `version` is bound to another digest.
    pub(crate) fn check_digest(&self, version: &VersionInfo) -> Result<(), Error> {
        match self.bound_digests.lock().get(&version.name) {
            Some(digest) if *digest != version.digest => Err(Error::other(format_args!(
                "version {} now has other content, with the digest {}; restart this process to read it",
                version.name,
                version.format_digest()
            ))),
            _ => Ok(()),
        }
    }

    /// Fails if the grants that this process knows deny `version` to its credential. It makes no call.
    pub fn check_access(&self, version: &VersionName) -> Result<(), Error> {
        let (identity, known) = (
            self.endpoint().identity(),
            self.endpoint().grants().get_known(),
        );
        match known.coverage == GrantCoverage::Confirmed {
            true => Ok(known.check_reader(identity, version.get_dataset())?),
            // The table may be that of a replica which has yet to catch up.
            false => Ok(()),
        }
    }

    pub fn get_schedulers(&self) -> &[SchedulerAddress] {
        self.addresses.configured()
    }

    pub fn endpoint(&self) -> &Endpoint {
        self.addresses.endpoint()
    }

    /// Returns a handle whose calls share one [`LEADER_TIMEOUT`], of which `spent` has passed. An
    /// operation of several calls then waits no longer than a single call.
    pub fn limit_total_wait(&self, spent: Duration) -> Self {
        Self {
            shared_budget: Some(WaitBudget::new(LEADER_TIMEOUT.saturating_sub(spent))),
            ..self.clone()
        }
    }

    /// Executes `call` on the leader, and repeats it after a leader change or a temporary refusal.
    /// It takes effect at most once.
    ///
    /// There is no timeout while a live leader is executing the call; see [`LEADER_TIMEOUT`].
    pub async fn call(&self, call: Call) -> Result<Reply, Error> {
        check_call_size(&call)?;
        let (budget, mut delay) = (self.get_budget(), MIN_RETRY_DELAY);
        let (operation, mut first_sent_at) = (OperationId(rand::random()), None::<Instant>);
        loop {
            let leader = self.wait_for_leader(&budget).await?;
            let attempt = Attempt {
                operation,
                repetition_delay_s: first_sent_at.map(|time| time.elapsed().as_secs() as u32 + 1),
            };
            first_sent_at.get_or_insert_with(Instant::now);
            let mut stopwatch = Stopwatch::start_at(Duration::ZERO);
            let refusal = tokio::select! {
                biased;
                result = leader.link.call(call.clone().with_attempt(attempt)) => match result {
                    Err(refusal @ CallError::Retry(_)) => Some(refusal),
                    result => return Ok(result?),
                },
                _ = stopwatch.run_until(Duration::MAX, self.wait_for_replacement(&leader)) => None,
                () = leader.link.wait_for_silence(budget.get_remaining().max(LEASE_TIMEOUT)) => {
                    budget.spend(LEADER_TIMEOUT);
                    return Err(self.describe_timeout(LEADER_TIMEOUT));
                }
            };
            // A leader that was paused or cut off has not been executing the call.
            budget.spend(
                stopwatch
                    .read_elapsed()
                    .min(leader.link.last_received().elapsed()),
            );
            match refusal {
                Some(refusal) if budget.get_remaining() <= delay => return Err(refusal.into()),
                Some(_) => budget.spend(self.back_off(&leader, &mut delay).await),
                None => {}
            }
        }
    }

    /// Executes a catalog call like [`Self::call`].
    pub async fn call_catalog(&self, call: CatalogCall) -> Result<CatalogReply, Error> {
        match self.call(call.into()).await? {
            Reply::Catalog(reply) => Ok(*reply),
            _ => Err(describe_wrong_reply("catalog")),
        }
    }

    /// Returns the local address of the connection to the leader.
    pub async fn get_local_ip(&self) -> Result<IpAddr, Error> {
        Ok(self
            .wait_for_leader(&self.get_budget())
            .await?
            .link
            .local_ip())
    }

    /// Returns whether a call would be sent or rejected at once, however long the link has been idle.
    pub fn is_connected(&self) -> bool {
        self.view.borrow().get_result().is_some()
    }

    /// Returns whether a leader has sent anything recently. It does so only for a call or a session.
    pub fn has_leader(&self) -> bool {
        (self.view.borrow().leader.as_ref())
            .is_some_and(|leader| leader.link.last_received().elapsed() < LEASE_TIMEOUT)
    }

    /// Returns the error for an operation that no leader has answered within `limit`.
    pub fn describe_timeout(&self, limit: Duration) -> Error {
        let replicas = &self.view.borrow().description;
        Error::retry(format_args!(
            "no answer from a scheduler leader within {limit:.0?} ({replicas})"
        ))
    }

    fn get_budget(&self) -> WaitBudget {
        let shared = self.shared_budget.clone();
        shared.unwrap_or_else(|| WaitBudget::new(LEADER_TIMEOUT))
    }

    /// Returns the link to the leader. Fails at once if the replicas reject the credential.
    async fn wait_for_leader(&self, budget: &WaitBudget) -> Result<Arc<LeaderLink>, Error> {
        let (mut stopwatch, limit) = (Stopwatch::start_at(Duration::ZERO), budget.get_remaining());
        let result = stopwatch
            .run_until(limit, self.wait_for_view(LeaderView::get_result))
            .await;
        budget.spend(stopwatch.read_elapsed());
        result.unwrap_or_else(|| Err(self.describe_timeout(LEADER_TIMEOUT)))
    }

    /// Returns once `leader` is no longer the link to the leader.
    async fn wait_for_replacement(&self, leader: &Arc<LeaderLink>) {
        let is_current = |view: &LeaderView| {
            view.leader
                .as_ref()
                .is_some_and(|link| Arc::ptr_eq(link, leader))
        };
        self.wait_for_view(|view| (!is_current(view)).then_some(()))
            .await;
    }

    /// Returns the first value that `select` extracts from the view.
    async fn wait_for_view<T>(&self, select: impl Fn(&LeaderView) -> Option<T>) -> T {
        let mut view = self.view.clone();
        loop {
            let known_epoch = self.addresses.known_epoch().get();
            // The link to a leader of an earlier epoch is about to close.
            let is_outdated = |view: &LeaderView| {
                (view.leader.as_ref()).is_some_and(|leader| !known_epoch.accepts(leader.epoch))
            };
            if let Some(value) = Some(view.borrow_and_update())
                .filter(|view| !is_outdated(view))
                .and_then(|view| select(&view))
            {
                return value;
            }
            if view.changed().await.is_err() {
                // The last view has a rejection, which `select` has ignored.
                return std::future::pending().await;
            }
        }
    }

    /// Waits for about `delay` or for another leader, doubles `delay`, and returns the time waited.
    async fn back_off(&self, leader: &Arc<LeaderLink>, delay: &mut Duration) -> Duration {
        let mut stopwatch = Stopwatch::start_at(Duration::ZERO);
        tokio::select! {
            () = sleep(delay.mul_f64(rand::random_range(0.5..1.0))) => {}
            () = self.wait_for_replacement(leader) => {}
        }
        *delay = (*delay * 2).min(MAX_RETRY_DELAY);
        stopwatch.read_elapsed()
    }
}

impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        let kind = match error {
            CallError::Invalid(_) => ErrorKind::Invalid,
            CallError::Denied(_) | CallError::SecretMismatch(..) | CallError::Failed(_) => {
                ErrorKind::Other
            }
            CallError::NotFound(_) | CallError::VersionRemoved(_) => ErrorKind::NotFound,
            CallError::IncarnationEnded(_) => ErrorKind::Retry,
            CallError::Retry(_) => ErrorKind::Retry,
        };
        let is_version_removed = matches!(error, CallError::VersionRemoved(_));
        let (is_secret_mismatch, drain) = match &error {
            CallError::SecretMismatch(_, drain) => (true, drain.clone()),
            _ => (false, None),
        };
        let mut error = Self::new(kind, error);
        error.is_secret_mismatch = is_secret_mismatch;
        error.drain = drain;
        error.is_version_removed = is_version_removed;
        error
    }
}

/// Refuses a call that does not fit a frame, which would otherwise close the connection.
fn check_call_size(call: &Call) -> Result<(), Error> {
    match cep_messages::encode(call).len() {
        length if length > MAX_CALL_BYTES => Err(Error::invalid(format_args!(
            "the request encodes to {length} bytes, above the limit of {MAX_CALL_BYTES}"
        ))),
        _ => Ok(()),
    }
}

pub fn describe_wrong_reply(call_name: &str) -> Error {
    Error::other(format_args!(
        "the scheduler answered a {call_name} call with a reply of another type"
    ))
}
