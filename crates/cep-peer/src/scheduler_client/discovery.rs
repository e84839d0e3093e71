//! The task that opens the links which the [`Locator`] asks for, and publishes the leader's.

use std::sync::Arc;
use std::time::Duration;

use cep_messages::session::Leadership;
use cep_transport::{Endpoint, SchedulerAddress};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::link::{Link, connect_replica, run_link};
use super::locator::{Claim, Locator};
use crate::Error;

/// A link to the serving leader of one term.
pub(super) struct LeaderLink {
    pub link: Arc<Link>,
    term: u64,
}

/// What the client currently knows about the leader.
#[derive(Default)]
pub(super) struct LeaderView {
    pub leader: Option<Arc<LeaderLink>>,
    /// Set while the replicas refuse this client for a reason that a retry cannot fix.
    rejection: Option<Error>,
    /// The state of each replica that was tried, for error messages.
    pub description: String,
}

impl LeaderView {
    /// Returns the leader or the rejection, or `None` while the search goes on.
    pub(super) fn get_result(&self) -> Option<Result<Arc<LeaderLink>, Error>> {
        self.leader
            .clone()
            .map(Ok)
            .or_else(|| self.rejection.clone().map(Err))
    }
}

/// The latest observation of one replica.
enum Observation {
    Open(Arc<Link>, Leadership),
    Failed(cep_transport::Error),
}

struct Discovery {
    endpoint: Endpoint,
    schedulers: Vec<SchedulerAddress>,
    observations: Vec<Option<Observation>>,
    /// The address of each replica according to the other replicas.
    hinted_addresses: Vec<Option<String>>,
    locator: Locator,
    origin: Instant,
    /// Dropping it closes the links.
    tasks: JoinSet<()>,
}

/// Starts the task. It ends when the last receiver is dropped.
pub(super) fn start_discovery(
    endpoint: Endpoint,
    schedulers: Vec<SchedulerAddress>,
) -> watch::Receiver<LeaderView> {
    let (sender, receiver) = watch::channel(LeaderView::default());
    let discovery = Discovery {
        endpoint,
        observations: schedulers.iter().map(|_| None).collect(),
        hinted_addresses: vec![None; schedulers.len()],
        locator: Locator::new(schedulers.len(), rand::random()),
        schedulers,
        origin: Instant::now(),
        tasks: JoinSet::new(),
    };
    tokio::spawn(discovery.run(sender));
    receiver
}

impl Discovery {
    async fn run(mut self, view: watch::Sender<LeaderView>) {
        let (sender, mut observations) = mpsc::unbounded_channel();
        loop {
            if let Some((link, _)) = self.get_leader() {
                let last_received = link.last_received().duration_since(self.origin);
                self.locator.handle_leader_activity(last_received);
            }
            while let Some(index) = self.locator.poll_connect(self.origin.elapsed()) {
                self.start_link(index, sender.clone());
            }
            let timeout = self.locator.poll_timeout();
            tokio::select! {
                Some((index, observation)) = observations.recv() => {
                    self.handle_observation(index, observation);
                    view.send_modify(|view| self.update_view(view));
                }
                () = sleep_until(self.origin + timeout.unwrap_or(Duration::ZERO)), if timeout.is_some() => {}
                Some(_) = self.tasks.join_next() => {}
                () = view.closed() => return,
            }
        }
    }

    fn start_link(&mut self, index: usize, sender: mpsc::UnboundedSender<(usize, Observation)>) {
        let endpoint = self.endpoint.clone();
        // The replicas' address may be newer, but only the configured one may be routable from here.
        let has_failed = matches!(self.observations[index], Some(Observation::Failed(_)));
        let hinted_address = self.hinted_addresses[index]
            .as_ref()
            .filter(|_| has_failed && rand::random());
        let address = hinted_address
            .unwrap_or(&self.schedulers[index].address)
            .clone();
        self.tasks.spawn(async move {
            let report = |observation| drop(sender.send((index, observation)));
            let report_leadership =
                |link: &Arc<Link>, leadership| report(Observation::Open(link.clone(), leadership));
            let error = match connect_replica(&endpoint, &address).await {
                Ok(connection) => run_link(connection, report_leadership).await,
                Err(error) => error,
            };
            tracing::debug!("connection to scheduler {address} ended: {error}");
            report(Observation::Failed(error));
        });
    }

    fn handle_observation(&mut self, index: usize, observation: Observation) {
        let now = self.origin.elapsed();
        match &observation {
            Observation::Open(
                _,
                Leadership {
                    term,
                    is_serving,
                    leader,
                    leader_address,
                },
            ) => {
                let is_leader =
                    |scheduler: &SchedulerAddress| Some(&scheduler.name) == leader.as_ref();
                let leader = if *is_serving {
                    Some(index)
                } else {
                    self.schedulers.iter().position(is_leader)
                };
                if let (Some(leader), Some(address), false) = (leader, leader_address, is_serving) {
                    self.hinted_addresses[leader] = Some(address.clone());
                }
                self.locator.handle_claim(
                    now,
                    index,
                    Claim {
                        term: *term,
                        is_serving: *is_serving,
                        leader,
                    },
                );
            }
            Observation::Failed(_) => self.locator.handle_closed(now, index),
        }
        self.observations[index] = Some(observation);
    }

    fn get_leader(&self) -> Option<(&Arc<Link>, u64)> {
        let (index, term) = self.locator.get_leader()?;
        match &self.observations[index] {
            Some(Observation::Open(link, _)) => Some((link, term)),
            _ => None,
        }
    }

    fn update_view(&self, view: &mut LeaderView) {
        view.leader = self.get_leader().map(|(link, term)| {
            let is_same = |old: &Arc<LeaderLink>| Arc::ptr_eq(&old.link, link) && old.term == term;
            let create = || {
                Arc::new(LeaderLink {
                    link: link.clone(),
                    term,
                })
            };
            view.leader.take().filter(is_same).unwrap_or_else(create)
        });
        view.rejection = self.find_rejection();
        view.description = self.describe_replicas();
    }

    /// Returns a permanent error once a majority has given one, or every replica has failed and
    /// some with one. A single one may be another cluster's process on a reused address.
    fn find_rejection(&self) -> Option<Error> {
        let failures: Vec<_> = self
            .schedulers
            .iter()
            .zip(&self.observations)
            .filter_map(|(scheduler, observation)| match observation {
                Some(Observation::Failed(error)) => Some((scheduler, error)),
                _ => None,
            })
            .collect();
        let mut rejections = failures.iter().filter(|(_, error)| error.is_permanent());
        let (scheduler, error) = rejections.next()?;
        let is_majority = 2 * (1 + rejections.count()) > self.schedulers.len();
        (is_majority || failures.len() == self.schedulers.len())
            .then(|| Error::failed(format_args!("connect to {scheduler}"), error))
    }

    fn describe_replicas(&self) -> String {
        let describe =
            |(scheduler, observation): (&SchedulerAddress, &Option<Observation>)| match observation
            {
                None => format!("{scheduler}: no answer"),
                Some(Observation::Failed(error)) => format!("{scheduler}: {error}"),
                Some(Observation::Open(_, leadership)) => {
                    let role = if leadership.is_serving {
                        "leader"
                    } else {
                        "not the leader"
                    };
                    format!("{scheduler}: {role} in term {}", leadership.term)
                }
            };
        let descriptions: Vec<_> = self
            .schedulers
            .iter()
            .zip(&self.observations)
            .map(describe)
            .collect();
        descriptions.join("; ")
    }
}
