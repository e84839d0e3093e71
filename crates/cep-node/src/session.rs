//! A holder's session: its announcements to each leader, and the leader's commands to stage.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_messages::dispatch::UploadLoad;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::session::{HolderRegistration, HolderReport, Registration, Report};
use cep_peer::internal::Stages;
use cep_server::RangeServer;
use cep_session::{Error, SchedulerClient, Session, SessionEnd, SessionEvent};
use cep_store::holder::HolderStore;
use tokio::time::{MissedTickBehavior, interval};

use super::tasks::TaskRunner;
use crate::cache::Cache;

/// The interval at which changes of the load and of the holdings are reported.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The size of one report of holdings, unless a single version needs more.
const MAX_TABLE_BYTES: usize = 1 << 20;

/// The parts of a node that its session reports on and commands.
pub(super) struct NodeServices {
    pub store: Arc<HolderStore>,
    pub server: RangeServer,
    pub stages: Stages,
    pub cache: Arc<Cache>,
    pub address: SocketAddr,
}

impl NodeServices {
    /// Keeps the session with whichever replica leads, and returns the reason for its end.
    pub(super) async fn run_session(
        &mut self,
        client: &SchedulerClient,
        registration: HolderRegistration,
        tasks: &TaskRunner,
    ) -> Error {
        let mut session = client.open_session(Registration::Holder(registration));
        let mut ticks = interval(REPORT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut attachment = None;
        loop {
            let event = tokio::select! {
                event = session.next_event() => Some(event),
                _ = ticks.tick() => {
                    self.cache.demand.sample_load(self.server.get_upload_load());
                    None
                }
                () = self.cache.demand.has_urgent_report.notified() => None,
                () = tasks.holdings_changed.notified() => None,
            };
            match event {
                Some(SessionEvent::Attached { peer }) => {
                    self.store.request_announcement(None);
                    self.cache.set_attached(true);
                    self.server.record_attachment();
                    tasks.handle_attachment();
                    attachment = Some((peer, UploadLoad::default()));
                }
                Some(SessionEvent::Detached) => {
                    self.cache.set_attached(false);
                    self.server.record_detachment();
                    attachment = None;
                }
                Some(SessionEvent::Cache(command)) => self.cache.handle_command(command),
                Some(SessionEvent::Holder(command)) => {
                    if let Some((peer, _)) = attachment {
                        self.stages.handle_command(peer, self.address, command);
                    }
                }
                Some(SessionEvent::Ended(SessionEnd::Rejected(error))) => return error,
                Some(SessionEvent::Ended(end)) => {
                    return Error::other(format_args!("the node's session has ended: {end:?}"));
                }
                Some(SessionEvent::Worker(_)) | None => {}
            }
            let announcements = self.store.take_announcements();
            for holdings in &announcements {
                tasks.retry_incomplete_record(holdings.version);
            }
            if let Some((_, reported_load)) = &mut attachment {
                for table in HoldingsTable::from_iter(announcements).split(MAX_TABLE_BYTES) {
                    session.send(Report::Holder(HolderReport::Holdings(table)));
                }
                self.report_changes(&session, reported_load);
            }
        }
    }

    fn report_changes(&self, session: &Session, reported_load: &mut UploadLoad) {
        let send = |report| session.send(Report::Holder(report));
        let contents = self.cache.take_report().into_iter();
        for report in contents.chain(self.cache.demand.take_reports()) {
            send(HolderReport::Cache(report));
        }
        let load = self.server.get_upload_load();
        if std::mem::replace(reported_load, load) != load {
            send(HolderReport::UploadLoad(load));
        }
    }
}
