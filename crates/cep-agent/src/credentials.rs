//! The agent acts for each task with that task's credential, so that it has no rights of its own to lend.
//!
//! The tasks of one credential share a session, a pool and receivers. They get nothing from the cache
//! before a leader has accepted the credential, after the replicas have refused it, or after its expiry,
//! and nothing of a version that the grants deny to it. All credentials share one table of grants.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cep_layout::VersionName;
use cep_peer::internal::Pool;
use cep_session::{Error, SchedulerClient};
use cep_transport::{Config, Endpoint};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::host::Host;
use crate::receivers::{Receivers, Upstream};

/// A credential without a task keeps its connections and its relays for this long.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_CREDENTIAL_COUNT: usize = 256;
/// The wall clock may jump, so a wait for an expiry reads it again at this interval.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Credential {
    pub host: Arc<Host>,
    pub client: SchedulerClient,
    pub pool: Pool,
    pub receivers: Receivers,
    pub refusal: CancellationToken,
    acceptance: OnceCell<()>,
    _refusal_task: AbortOnDropHandle<()>,
}

impl Credential {
    fn new(host: Arc<Host>, config: &Config, endpoint: Endpoint) -> Result<Arc<Self>, Error> {
        let client = SchedulerClient::with_endpoint(config, endpoint)
            .with_location(host.peer.location.clone());
        let (pool, refusal) = (Pool::new(&client), CancellationToken::new());
        let (watcher, token) = (client.clone(), refusal.clone());
        let expires_at = config.get_expiry().map_err(Error::invalid)?;
        let refusal_task = tokio::spawn(async move {
            let error = tokio::select! {
                error = watcher.wait_for_rejection() => error,
                () = wait_for_expiry(expires_at) => Error::other("its credential has expired"),
            };
            let name = &watcher.endpoint().identity().name;
            tracing::warn!("ending the connections of {name:?}: {error}");
            token.cancel();
        });
        let upstream = Upstream {
            host: host.clone(),
            client: client.clone(),
            pool: pool.clone(),
        };
        Ok(Arc::new(Self {
            host,
            client,
            pool,
            receivers: Receivers::start(upstream),
            refusal,
            acceptance: OnceCell::new(),
            _refusal_task: AbortOnDropHandle::new(refusal_task),
        }))
    }

    /// Returns whether its tasks may get bytes of `version` now.
    pub fn may_read(&self, version: &VersionName) -> bool {
        let endpoint = self.client.endpoint();
        (endpoint.grants().get_known()).permits_read(endpoint.identity(), version.get_dataset())
    }

    /// Returns once any leader has accepted the credential.
    pub async fn wait_for_acceptance(&self) -> Result<(), Error> {
        let acceptance = self
            .acceptance
            .get_or_try_init(|| self.client.wait_for_acceptance());
        acceptance.await.copied()
    }
}

async fn wait_for_expiry(expires_at: SystemTime) {
    while let Ok(remaining) = expires_at.duration_since(SystemTime::now()) {
        sleep(remaining.min(EXPIRY_CHECK_INTERVAL)).await;
    }
}

/// A credential, and the time of its last use.
type Entry = (Arc<Credential>, Instant);

/// The credentials by their encoded configuration.
pub(crate) struct Credentials {
    own: Arc<Credential>,
    table: Mutex<FxHashMap<Vec<u8>, Entry>>,
}

impl Credentials {
    pub fn new(host: Arc<Host>, config: &Config) -> Result<Self, Error> {
        let own = Credential::new(host, config, Endpoint::new(config).map_err(Error::other)?)?;
        let entry = (cep_messages::encode(config), (own.clone(), Instant::now()));
        let table = Mutex::new([entry].into_iter().collect());
        Ok(Self { own, table })
    }

    /// Returns the credential of the agent's configuration, with which it relays.
    pub fn get_own(&self) -> &Credential {
        &self.own
    }

    /// Returns the credential of a task whose configuration is `encoded`.
    pub fn find(&self, encoded: &[u8]) -> Result<Arc<Credential>, Error> {
        let mut table = self.table.lock();
        if let Some((credential, used_at)) = table.get_mut(encoded)
            && !credential.refusal.is_cancelled()
        {
            *used_at = Instant::now();
            return Ok(credential.clone());
        }
        let config: Config = cep_messages::decode(encoded).map_err(Error::invalid)?;
        config.validate().map_err(Error::invalid)?;
        if *config.parse_authority().map_err(Error::invalid)?
            != *self.own.client.endpoint().get_authority()
        {
            return Err(Error::invalid("the credential belongs to another cluster"));
        }
        if table.len() >= MAX_CREDENTIAL_COUNT {
            table.retain(|_, (credential, _)| Arc::strong_count(credential) > 1);
        }
        if table.len() >= MAX_CREDENTIAL_COUNT {
            return Err(Error::retry(format_args!(
                "{MAX_CREDENTIAL_COUNT} credentials are in use"
            )));
        }
        let endpoint = Endpoint::new(&config).map_err(Error::other)?;
        let endpoint = endpoint.with_grants_of(self.own.client.endpoint());
        let credential = Credential::new(self.own.host.clone(), &config, endpoint)?;
        // The task may have started before the schedulers have moved.
        credential.client.add_addresses_of(&self.own.client);
        table.insert(encoded.to_vec(), (credential.clone(), Instant::now()));
        Ok(credential)
    }

    pub async fn remove_unused(&self) -> Infallible {
        loop {
            sleep(UNUSED_TIMEOUT / 60).await;
            self.table.lock().retain(|_, (credential, used_at)| {
                if Arc::strong_count(credential) > 1 {
                    *used_at = Instant::now();
                }
                used_at.elapsed() < UNUSED_TIMEOUT && !credential.refusal.is_cancelled()
            });
        }
    }
}
