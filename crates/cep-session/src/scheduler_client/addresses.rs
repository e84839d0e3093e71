//! The addresses of the replicas: those of the configuration, and those that the replicas announce.
//!
//! An announced address is newer if a replica has been replaced, but only the configured one may be
//! routable from this host. Both are therefore tried. Terms only order the announced ones, since
//! a restore of the schedulers lowers the term.
//!
//! A task and its agent tell each other the addresses that they know, since either may outlive the other.
//!
//! A leader that accepts no TCP connection from this host is reached through a follower. So is one
//! whose path passes a handshake right after it has failed: such a path drops only large packets.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cep_messages::node_secret::NodeSecret;
use cep_messages::session::{IDLE_TIMEOUT, Leadership, MAX_FRAME_BYTES, ToScheduler};
use cep_transport::tunnel::open_tunnel;
use cep_transport::{Connection, Endpoint, Error, SchedulerAddress, Service, open_socket};
use futures_util::FutureExt;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::epoch::KnownEpoch;

/// How long an address is tried before the next. A replaced replica may still answer for a moment.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(200);
/// A leader is unreachable for this long before a tunnel is tried. Followers replace a dead one sooner.
const TUNNEL_DELAY: Duration = Duration::from_secs(2);
/// How long the other followers are tried before one whose tunnel was silent. They may be farther away.
const SILENT_FOLLOWER_DELAY: Duration = Duration::from_millis(1500);
/// The limit for each attempt to open a tunnel, without its delay and TLS.
const TUNNEL_TIMEOUT: Duration = Duration::from_secs(2);

/// A tunnel closes after this much silence. The leader's heartbeats are more frequent, and a lease is longer.
pub(super) const TUNNEL_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// The interval at which the user of a tunnel tests the direct path.
const DIRECT_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a tunnel avoids a path that drops large packets. A handshake cannot test that path.
const LOSSY_PATH_DURATION: Duration = Duration::from_secs(300);

/// The limit of the addresses of one replica that are kept from an agent or from its tasks.
const MAX_FORWARDED_ADDRESS_COUNT: usize = 8;

/// A session connection to a replica.
pub(super) struct ReplicaConnection {
    pub connection: Connection,
    /// TCP cannot detect the failure of a tunnel, so its user must close it when it is silent.
    pub is_tunneled: bool,
    /// The index of a tunnel's follower.
    pub follower: Option<usize>,
}

/// Shared by the clients that descend from one configuration. Replicas are identified by their index.
pub struct ReplicaAddresses {
    endpoint: Endpoint,
    configured: Vec<SchedulerAddress>,
    service: Service,
    /// Set for a node.
    pub(super) node_secret: Option<NodeSecret>,
    /// For each replica, the addresses that another process of this host knows, the most probable first.
    forwarded: Mutex<Vec<Vec<String>>>,
    known_epoch: KnownEpoch,
    /// The latest announcement of each replica.
    announcements: watch::Sender<Vec<Leadership>>,
    /// For each replica, the start of the first attempt since its last direct connection.
    unreachable_since: Mutex<Vec<Option<Instant>>>,
    /// For each replica, whether its last connection was a tunnel.
    was_tunneled: Mutex<Vec<bool>>,
    /// The followers whose tunnels have become silent, the most recent last.
    silent_followers: Mutex<Vec<usize>>,
    /// For each replica, when its last link has ended, if its path had failed.
    path_failed_at: Mutex<Vec<Option<Instant>>>,
}

impl ReplicaAddresses {
    pub fn new(endpoint: Endpoint, configured: Vec<SchedulerAddress>, service: Service) -> Self {
        Self {
            endpoint,
            service,
            node_secret: None,
            forwarded: Mutex::new(vec![Vec::new(); configured.len()]),
            known_epoch: KnownEpoch::default(),
            announcements: watch::Sender::new(vec![Leadership::default(); configured.len()]),
            unreachable_since: Mutex::new(vec![None; configured.len()]),
            was_tunneled: Mutex::new(vec![false; configured.len()]),
            path_failed_at: Mutex::new(vec![None; configured.len()]),
            silent_followers: Mutex::default(),
            configured,
        }
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    pub fn configured(&self) -> &[SchedulerAddress] {
        &self.configured
    }

    pub(super) fn known_epoch(&self) -> &KnownEpoch {
        &self.known_epoch
    }

    /// Adopts the addresses that the replica `index` has announced.
    pub fn handle_leadership(&self, index: usize, leadership: &Leadership) {
        self.announcements
            .send_modify(|known| known[index].clone_from(leadership));
    }

    /// Returns every address that this process would try.
    pub(super) fn list_known(&self) -> Vec<SchedulerAddress> {
        let announcements = self.announcements.borrow();
        let list = |(index, replica): (usize, &SchedulerAddress)| {
            let name = replica.name.clone();
            let addresses = self
                .list_replica_addresses(index, &announcements)
                .into_iter();
            addresses.map(move |address| SchedulerAddress {
                name: name.clone(),
                address,
            })
        };
        self.configured.iter().enumerate().flat_map(list).collect()
    }

    /// Adds the result of [`Self::list_known`] of another client of this cluster.
    pub(super) fn add_forwarded(&self, known: &[SchedulerAddress]) {
        for (replica, addresses) in self.configured.iter().zip(&mut *self.forwarded.lock()) {
            let added = known.iter().filter(|other| other.name == replica.name);
            *addresses = collect_distinct(added.map(|other| &other.address).chain(&*addresses));
            addresses.truncate(MAX_FORWARDED_ADDRESS_COUNT);
        }
    }

    fn list_replica_addresses(&self, index: usize, announcements: &[Leadership]) -> Vec<String> {
        let own = list_addresses(&self.configured[index], announcements);
        collect_distinct(own.iter().chain(&self.forwarded.lock()[index]))
    }

    /// Returns a receiver that changes with each later announcement of any replica.
    pub fn watch_announcements(&self) -> watch::Receiver<Vec<Leadership>> {
        self.announcements.subscribe()
    }

    /// Notes that the direct path to the replica `index` has failed, or is still to be avoided.
    pub(super) fn handle_path_failure(&self, index: usize) {
        self.path_failed_at.lock()[index] = Some(Instant::now());
    }

    /// Notes whether the latest tunnel through `follower` `is_silent`. If so, it is tried last.
    pub(super) fn set_follower_silent(&self, follower: usize, is_silent: bool) {
        let mut silent_followers = self.silent_followers.lock();
        silent_followers.retain(|&other| other != follower);
        silent_followers.extend(is_silent.then_some(follower));
    }

    /// Sends the secret of a node as the first message of `connection`.
    pub(super) async fn send_node_secret(&self, connection: &mut Connection) -> Result<(), Error> {
        match self.node_secret {
            Some(secret) => {
                connection
                    .writer
                    .send(&ToScheduler::NodeSecret(secret))
                    .await
            }
            None => Ok(()),
        }
    }

    /// Like [`Self::connect`], for large messages. Also returns the minimum duration of a tunnel.
    pub(super) async fn connect_link(
        &self,
        index: usize,
    ) -> Result<(ReplicaConnection, Duration), Error> {
        let failed_at = self.path_failed_at.lock()[index].take();
        let connection = self.connect(index).await?;
        if !connection.is_tunneled
            && failed_at.is_some_and(|time| time.elapsed() < TUNNEL_DELAY)
            && let Some(tunnel) = self.connect_tunnel(index).await
        {
            return Ok((tunnel, LOSSY_PATH_DURATION));
        }
        Ok((connection, Duration::ZERO))
    }

    /// Connects to the replica `index`, through a tunnel if necessary.
    pub(super) async fn connect(&self, index: usize) -> Result<ReplicaConnection, Error> {
        self.unreachable_since.lock()[index].get_or_insert_with(Instant::now);
        let has_socket = AtomicBool::new(false);
        let tunneled = async {
            sleep(NEXT_ADDRESS_DELAY).await;
            loop {
                // A handshake that is only slow must not double the load of the leader.
                let was_tunneled = self.was_tunneled.lock()[index];
                if (was_tunneled || !has_socket.load(Ordering::Relaxed))
                    && let Some(connection) = self.connect_through_follower(index).await
                {
                    return connection;
                }
                sleep(TUNNEL_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            result = self.connect_directly(index, &has_socket) => match result {
                Ok(connection) => Ok(ReplicaConnection { connection, is_tunneled: false, follower: None }),
                Err(error) => self.connect_through_follower(index).await.ok_or(error),
            },
            connection = tunneled => Ok(connection),
        }
    }

    /// Returns once the replica `index` needs no tunnel.
    pub(super) async fn wait_for_direct_path(&self, index: usize) {
        loop {
            sleep(DIRECT_PROBE_INTERVAL).await;
            if self
                .connect_directly(index, &AtomicBool::new(false))
                .await
                .is_ok()
            {
                return;
            }
        }
    }

    /// Tries a tunnel if the replica `index` has been unreachable long enough.
    async fn connect_through_follower(&self, index: usize) -> Option<ReplicaConnection> {
        self.unreachable_since.lock()[index].filter(|time| time.elapsed() >= TUNNEL_DELAY)?;
        self.connect_tunnel(index).await
    }

    /// Returns each replica that names `index` as its leader, with an address and the delay of the attempt.
    fn list_tunnel_routes(&self, index: usize) -> Vec<(usize, String, Duration)> {
        let (announcements, silent_followers) =
            (self.announcements.borrow(), self.silent_followers.lock());
        let mut routes = Vec::new();
        for follower in 0..self.configured.len() {
            if follower != index
                && announcements[follower].leader.as_ref() == Some(&self.configured[index].name)
            {
                let rank = silent_followers.iter().position(|&other| other == follower);
                let mut delay = rank.map_or(Duration::ZERO, |rank| {
                    SILENT_FOLLOWER_DELAY + NEXT_ADDRESS_DELAY * rank as u32
                });
                for address in self.list_replica_addresses(follower, &announcements) {
                    routes.push((follower, address, delay));
                    delay += NEXT_ADDRESS_DELAY;
                }
            }
        }
        let min_delay = routes.iter().map(|route| route.2).min().unwrap_or_default();
        routes.iter_mut().for_each(|route| route.2 -= min_delay);
        routes
    }

    /// Tries the replicas that name `index` as their leader.
    async fn connect_tunnel(&self, index: usize) -> Option<ReplicaConnection> {
        let name = &self.configured[index].name;
        let attempts: Vec<_> = (self.list_tunnel_routes(index).into_iter())
            .map(|(follower, address, delay)| async move {
                sleep(delay).await;
                let socket = timeout(TUNNEL_TIMEOUT, open_tunnel(&address, name)).await?;
                socket.map(|socket| (socket, follower))
            })
            .map(FutureExt::boxed)
            .collect();
        if attempts.is_empty() {
            return None;
        }
        let ((socket, follower), _) = select_ok(attempts).await.ok()?;
        // A handshake that stalls may be cancelled before it fails.
        self.set_follower_silent(follower, true);
        let connection = self.start_tls(socket).await.ok()?;
        self.set_follower_silent(follower, false);
        self.was_tunneled.lock()[index] = true;
        Some(ReplicaConnection {
            connection,
            is_tunneled: true,
            follower: Some(follower),
        })
    }

    /// Connects to the replica `index` at whichever of its addresses answers first.
    async fn connect_directly(
        &self,
        index: usize,
        has_socket: &AtomicBool,
    ) -> Result<Connection, Error> {
        let addresses = self.list_replica_addresses(index, &self.announcements.borrow());
        let attempts = (0..).zip(addresses).map(|(rank, address)| async move {
            if rank > 0 {
                sleep(NEXT_ADDRESS_DELAY * rank).await;
            }
            let socket = open_socket(&address).await?;
            has_socket.store(true, Ordering::Relaxed);
            self.start_tls(socket).await
        });
        let (connection, _) = select_ok(attempts.map(FutureExt::boxed)).await?;
        self.unreachable_since.lock()[index] = None;
        self.was_tunneled.lock()[index] = false;
        Ok(connection)
    }

    /// Opens a session connection on `socket`.
    async fn start_tls(&self, socket: TcpStream) -> Result<Connection, Error> {
        let connect = (self.endpoint).start_tls(socket, self.service, MAX_FRAME_BYTES);
        timeout(IDLE_TIMEOUT, connect)
            .await
            .unwrap_or(Err(Error::Idle(IDLE_TIMEOUT)))
    }
}

/// Returns the distinct addresses of `replica`, the most probable one first.
fn list_addresses(replica: &SchedulerAddress, announcements: &[Leadership]) -> Vec<String> {
    let mut announcements = Vec::from_iter(announcements);
    announcements.sort_by_key(|leadership| Reverse((leadership.term, leadership.is_serving)));
    let announced =
        (announcements.iter()).filter_map(|leadership| leadership.addresses.get(&replica.name));
    collect_distinct(announced.chain([&replica.address]))
}

fn collect_distinct<'a>(addresses: impl Iterator<Item = &'a String>) -> Vec<String> {
    let mut distinct = Vec::new();
    for address in addresses {
        if !distinct.contains(address) {
            distinct.push(address.clone());
        }
    }
    distinct
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_of_a_lower_term_is_tried_too() {
        let announcements = [(3, "new:1"), (90, "old:1")].map(|(term, address)| Leadership {
            term,
            addresses: [("a".to_owned(), address.to_owned())].into(),
            ..Leadership::default()
        });
        let addresses = list_addresses(&"a=old:1".parse().unwrap(), &announcements);
        assert_eq!(addresses, ["old:1", "new:1"]);
    }
}
