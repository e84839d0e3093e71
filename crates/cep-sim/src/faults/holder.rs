//! The model of a holder's process: its announcements and its stages.

use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::dispatch::{Holdings, StageCommand};
use cep_messages::pull::{Absence, Absences};
use cep_messages::session::{
    HolderRegistration, HolderReport, Registration, Report, StageRegistration,
};

use super::cluster::VERSION;
use super::dataset::{get_segment_keys, select_segment_leaves};
use super::events::Timer;
use super::host::get_address;
use super::ids::{HostId, ProcessId};
use super::world::World;

/// The interval at which a holder reports changes of its load and of its blocked reads.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

impl World {
    pub fn start_holder(&mut self, process: ProcessId) {
        let host = self.network.get_host(process);
        let registration = HolderRegistration {
            node: NodeId(host as u64),
            name: format!("node-{host}"),
            address: get_address(host),
        };
        self.open_session(process, Registration::Holder(registration));
        self.step_holder(process);
        self.network
            .set_timer(process, Timer::Heartbeat, self.network.now);
    }

    pub fn announce_holdings(&mut self, process: ProcessId) {
        let holdings = self.get_holdings(self.network.get_host(process));
        self.send_report(
            process,
            Report::Holder(HolderReport::Holdings(holdings.into())),
        );
    }

    pub fn list_absences(&self, host: HostId) -> Absences {
        let (store, mut absences) = (&self.hosts[host].store, Absences::default());
        for segment in self.dataset.iter_placed_segments(host) {
            let reason = if self.hosts[host].is_blocked(self.network.now) {
                Absence::Blocked
            } else if !store.held.overlaps(&get_segment_keys(segment)) {
                Absence::NotHeld
            } else {
                let retired = select_segment_leaves(segment, &store.retired);
                absences.leaves.push((segment, Absence::Damaged, retired));
                continue;
            };
            let ids = absences.segments.entry(reason).or_default();
            ids.push(segment.into()..u64::from(segment) + 1);
        }
        absences
    }

    pub fn get_damage_id(&self, host: HostId) -> Option<u32> {
        let host = &self.hosts[host];
        let is_blocked = host.is_blocked(self.network.now);
        let revision = 2 * host.store.retired.count() as u32 + u32::from(is_blocked);
        (revision > 0).then_some(revision)
    }

    fn get_holdings(&self, host: HostId) -> Holdings {
        let is_blocked = self.hosts[host].is_blocked(self.network.now);
        let store = &self.hosts[host].store;
        let segments = self
            .dataset
            .iter_placed_segments(host)
            .filter(|&segment| store.held.overlaps(&get_segment_keys(segment)));
        Holdings {
            damaged_cells: self.dataset.find_cells(if is_blocked {
                &store.held
            } else {
                &store.retired
            }),
            ..Holdings::new(
                VERSION,
                segments
                    .map(|segment| u64::from(segment)..u64::from(segment) + 1)
                    .collect(),
            )
        }
    }

    pub fn step_holder(&mut self, process: ProcessId) {
        let now = self.network.now;
        let host = &mut self.hosts[self.network.get_host(process)];
        let (load, is_blocked) = (host.upload_load, host.is_blocked(now));
        let was_blocked = std::mem::replace(&mut host.reported_blocked, is_blocked);
        if std::mem::replace(&mut host.reported_load, load) != load {
            self.send_report(process, Report::Holder(HolderReport::UploadLoad(load)));
        }
        self.report_cache(process);
        if was_blocked != is_blocked {
            self.announce_holdings(process);
        }
        self.network
            .set_timer(process, Timer::Step, now + REPORT_INTERVAL);
    }

    pub fn handle_stage_command(&mut self, process: ProcessId, command: StageCommand) {
        let host = self.network.get_host(process);
        let (StageCommand::Start { stage_id, .. } | StageCommand::Stop { stage_id }) = command;
        let has_id = |stage: &ProcessId| matches!(&self.sessions[stage].registration, Registration::Stage(stage) if stage.stage_id == stage_id);
        let existing = self.iter_stages(host).find(has_id);
        if let Some(stage) = existing {
            self.stop_process(stage);
        }
        if let (
            StageCommand::Start {
                version,
                selection,
                share,
                ..
            },
            Some(holder),
        ) = (command, self.sessions[&process].peer)
        {
            let query = self.dataset.expand_selection(selection);
            let registration = StageRegistration {
                holder,
                stage_id,
                version,
                selection: query.selection.clone(),
                address: get_address(host),
                share,
                is_on_worker: false,
            };
            let stage = self.network.spawn_process(host);
            self.start_receiver(stage, query, Registration::Stage(registration));
        }
    }

    /// Iterates over the running stages of `host`.
    pub fn iter_stages(&self, host: HostId) -> impl Iterator<Item = ProcessId> {
        let is_stage_of_host = move |process: &ProcessId| {
            host < self.holder_count && self.network.get_host(*process) == host
        };
        self.receivers.keys().copied().filter(is_stage_of_host)
    }
}
