//! The task that opens the links which the [`Locator`] asks for, and publishes the leader's.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_messages::session::Leadership;
use cep_transport::SchedulerAddress;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::addresses::ReplicaAddresses;
use super::direct_links::DirectLinkUsers;
use super::leader_view::{LeaderLink, LeaderView};
use super::link::{Link, run_link};
use super::locator::{Announcement, Locator};
use super::proxy::{follow_agent, wait_for_agent};
use crate::Error;
use crate::agent::Agent;

/// Ends all calls and sessions if the task is dropped with its runtime, while another runtime still
/// uses the client.
struct ViewSender(watch::Sender<LeaderView>);

impl Drop for ViewSender {
    fn drop(&mut self) {
        self.0.send_replace(LeaderView {
            rejection: Some(Error::other(
                "the tokio runtime in which this client was created has shut down; create another client",
            )),
            is_rejection_final: true,
            ..LeaderView::default()
        });
    }
}

/// The latest observation of one replica.
enum Observation {
    Open(Arc<Link>, Leadership),
    Failed(cep_transport::Error),
}

fn is_credential_invalid(observation: &Observation) -> bool {
    matches!(observation, Observation::Failed(error) if error.is_credential_invalid())
}

struct Discovery {
    addresses: Arc<ReplicaAddresses>,
    observations: Vec<Option<Observation>>,
    locator: Locator,
    origin: Instant,
    /// Dropping it closes the links.
    tasks: JoinSet<()>,
    /// The rejection of an expired or revoked credential, until a leader accepts the credential. It
    /// outlasts an outage, and overrides a former leader that has yet to learn of it.
    final_rejection: Option<Error>,
}

/// Starts the task. It ends when the last receiver is dropped.
pub(super) fn start_discovery(
    addresses: Arc<ReplicaAddresses>,
    agent: Option<Agent>,
    users: DirectLinkUsers,
) -> watch::Receiver<LeaderView> {
    let (sender, receiver) = watch::channel(LeaderView::default());
    let view = ViewSender(sender);
    tokio::spawn(async move {
        tokio::select! {
            () = view.0.closed() => {}
            never = follow_leaders(&addresses, agent.as_ref(), &users, &view.0) => match never {},
        }
        drop(view);
    });
    receiver
}

/// Publishes the leader's link in `view`. That is the link through `agent` whenever possible.
async fn follow_leaders(
    addresses: &Arc<ReplicaAddresses>,
    agent: Option<&Agent>,
    users: &DirectLinkUsers,
    view: &watch::Sender<LeaderView>,
) -> Infallible {
    let Some(agent) = agent else {
        return Discovery::new(addresses.clone()).run(view).await;
    };
    loop {
        follow_agent(agent, addresses, users, view).await;
        tokio::select! {
            never = Discovery::new(addresses.clone()).run(view) => match never {},
            () = wait_for_agent(agent, addresses, users) => {}
        }
        let direct = view.send_replace(LeaderView::default());
        direct.links.iter().for_each(|link| link.close());
    }
}

impl Discovery {
    fn new(addresses: Arc<ReplicaAddresses>) -> Self {
        let schedulers = addresses.configured();
        Self {
            observations: schedulers.iter().map(|_| None).collect(),
            locator: Locator::new(schedulers.len(), rand::random()),
            addresses,
            origin: Instant::now(),
            tasks: JoinSet::new(),
            final_rejection: None,
        }
    }

    async fn run(mut self, view: &watch::Sender<LeaderView>) -> Infallible {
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
            }
        }
    }

    fn start_link(&mut self, index: usize, sender: mpsc::UnboundedSender<(usize, Observation)>) {
        let addresses = self.addresses.clone();
        self.tasks.spawn(async move {
            let report = |observation| drop(sender.send((index, observation)));
            let report_leadership =
                |link: &Arc<Link>, leadership| report(Observation::Open(link.clone(), leadership));
            let error = run_link(&addresses, index, report_leadership).await;
            let scheduler = &addresses.configured()[index];
            tracing::debug!("connection to scheduler {scheduler} ended: {error}");
            report(Observation::Failed(error));
        });
    }

    fn handle_observation(&mut self, index: usize, observation: Observation) {
        let now = self.origin.elapsed();
        match &observation {
            Observation::Open(
                _,
                leadership @ Leadership {
                    term,
                    is_serving,
                    leader,
                    ..
                },
            ) => {
                let is_leader =
                    |scheduler: &SchedulerAddress| Some(&scheduler.name) == leader.as_ref();
                let leader = if *is_serving {
                    Some(index)
                } else {
                    self.addresses.configured().iter().position(is_leader)
                };
                self.addresses.handle_leadership(index, leadership);
                self.locator.handle_announcement(
                    now,
                    index,
                    Announcement {
                        term: *term,
                        is_serving: *is_serving,
                        leader,
                    },
                );
            }
            Observation::Failed(_) => self.locator.handle_closed(now, index),
        }
        let is_refusal = is_credential_invalid(&observation);
        if matches!(&observation, Observation::Open(_, leadership) if leadership.is_serving) {
            self.final_rejection = None;
        }
        self.observations[index] = Some(observation);
        if is_refusal && let Some(rejection) = self.find_rejection() {
            self.final_rejection = Some(rejection);
        }
    }

    fn get_leader(&self) -> Option<(&Arc<Link>, &Leadership)> {
        let (index, _) = self.locator.get_leader()?;
        match &self.observations[index] {
            Some(Observation::Open(link, leadership)) => Some((link, leadership)),
            _ => None,
        }
    }

    fn update_view(&self, view: &mut LeaderView) {
        view.leader = self
            .get_leader()
            .filter(|_| self.final_rejection.is_none())
            .map(|(link, &Leadership { epoch, term, .. })| {
                let is_same =
                    |old: &Arc<LeaderLink>| Arc::ptr_eq(&old.link, link) && old.term == term;
                let create = || Arc::new(LeaderLink::new(link.clone(), epoch, term));
                view.leader.take().filter(is_same).unwrap_or_else(create)
            });
        let get_link = |observation: &Observation| match observation {
            Observation::Open(link, _) => Some(link.clone()),
            Observation::Failed(_) => None,
        };
        view.links = self
            .observations
            .iter()
            .flatten()
            .filter_map(get_link)
            .collect();
        view.rejection = self.find_rejection().or(self.final_rejection.clone());
        view.is_rejection_final = self.final_rejection.is_some()
            || (self.observations.iter().flatten()).any(is_credential_invalid);
        view.description = self.describe_replicas();
    }

    /// Returns a permanent error once a majority has given one, or every replica has failed and
    /// some with one. A single one may be another cluster's process on a reused address.
    fn find_rejection(&self) -> Option<Error> {
        let failures: Vec<_> = self
            .addresses
            .configured()
            .iter()
            .zip(&self.observations)
            .filter_map(|(scheduler, observation)| match observation {
                Some(Observation::Failed(error)) => Some((scheduler, error)),
                _ => None,
            })
            .collect();
        let mut rejections = failures.iter().filter(|(_, error)| error.is_permanent());
        let (scheduler, error) = rejections.next()?;
        let is_majority = 2 * (1 + rejections.count()) > self.addresses.configured().len();
        (is_majority || failures.len() == self.addresses.configured().len())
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
                    let term = leadership.epoch.get_relative_term(leadership.term);
                    format!("{scheduler}: {role} in term {term}")
                }
            };
        let descriptions: Vec<_> = self
            .addresses
            .configured()
            .iter()
            .zip(&self.observations)
            .map(describe)
            .collect();
        descriptions.join("; ")
    }
}
