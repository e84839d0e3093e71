//! The scheduler and the holders of one machine: their setup, their faults and their restarts.

use std::thread;

use nix::sys::signal::Signal;

use super::{AUDIT_DURATION_S, Arguments, Launcher, get_duration_until, get_scheduler_name};
use crate::blackbox::cli::retry_operation;
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Host;
use crate::blackbox::record::{Event, get_time};
use crate::blackbox::service::{Service, wait_until};
use crate::fleet::monitor::record_usage;
use crate::fleet::workload::{Action, Fault, Node, SCHEDULER_COUNT};

/// The version is sealed this long before the start. Every holder must have published by then.
const SEAL_LEAD_S: f64 = 15.0;
const MONITOR_INTERVAL_S: f64 = 2.0;
/// The target of a fault of the leader is looked up this long before it.
const LEADER_LOOKUP_S: f64 = 6.0;

impl Launcher {
    pub(super) fn run_scheduler(&self) -> anyhow::Result<()> {
        let Arguments {
            index,
            data_directory,
            output_directory,
            ..
        } = &self.arguments;
        let host = Host::without_namespace(&get_scheduler_name(*index));
        let service = self.cli.create_scheduler(
            host.clone(),
            data_directory,
            output_directory,
            &self.recorder,
        );
        service.start()?;
        if *index == 0 && !self.has_recorded(|event| matches!(event, Event::Sealed { .. })) {
            self.seal_version(&host)?;
        }
        let observe = || record_usage(&self.recorder, &service);
        for (time_s, fault) in self.list_faults("leader") {
            // All replicas must ask before the leader is gone, or its successor would be hit too.
            self.supervise_service(&service, time_s - LEADER_LOOKUP_S, observe)?;
            let leader = retry_operation(get_duration_until(time_s - MONITOR_INTERVAL_S), || {
                self.cli.get_leader(&host)
            });
            let is_leader = leader.as_ref().is_ok_and(|leader| *leader == host.name);
            self.record_error(leader.map(drop));
            self.supervise_service(&service, time_s, observe)?;
            if is_leader {
                self.disrupt_service(&service, fault, || self.measure_failover(&host))?;
            }
        }
        self.supervise_service(&service, self.end_time_s, observe)?;
        let audit_end_s = self.end_time_s + AUDIT_DURATION_S;
        if *index == 0 {
            retry_operation(get_duration_until(audit_end_s), || {
                self.cli.audit_requests(&host, &self.recorder)
            })?;
        }
        self.supervise_service(&service, audit_end_s, || {})
    }

    fn seal_version(&self, host: &Host) -> anyhow::Result<()> {
        self.recorder.record(Event::Schedulers(
            (0..SCHEDULER_COUNT).map(get_scheduler_name).collect(),
        ));
        self.recorder
            .record(Event::Version(Version::clone(&self.version)));
        thread::sleep(get_duration_until(self.arguments.start_time - SEAL_LEAD_S));
        retry_operation(get_duration_until(self.end_time_s), || {
            self.cli.seal_version(&self.version, host)
        })?;
        self.recorder.record(Event::Sealed {
            version: self.version.name.clone(),
        });
        Ok(())
    }

    fn measure_failover(&self, old_leader: &Host) {
        let start_s = get_time();
        let has_new_leader = || {
            self.cli
                .get_leader(old_leader)
                .is_ok_and(|leader| leader != old_leader.name)
        };
        if wait_until(get_duration_until(self.end_time_s), has_new_leader) {
            self.recorder.record(Event::Failover {
                duration_s: get_time() - start_s,
            });
        }
    }

    pub(super) fn run_holder(&self, index: usize, holder: &Node) -> anyhow::Result<()> {
        let Arguments {
            data_directory,
            output_directory,
            ..
        } = &self.arguments;
        let mut command = self
            .cli
            .build_command("node", &["node", "--name", &holder.id]);
        command.args(self.build_peer_options(index, holder));
        let service = Service::new(
            Host::without_namespace(&holder.id),
            command,
            data_directory,
            output_directory,
            &self.recorder,
        );
        service.start()?;
        if !self.has_recorded(
            |event| matches!(event, Event::Published { holder: id } if *id == holder.id),
        ) {
            self.version
                .write_holder_files(&holder.id, &service.directory)?;
            retry_operation(get_duration_until(self.end_time_s), || {
                self.cli.publish_part(&self.version, &service)
            })?;
            self.recorder.record(Event::Published {
                holder: holder.id.clone(),
            });
        }
        for (time_s, fault) in self.list_faults(&holder.id) {
            self.supervise_service(&service, time_s, || {})?;
            self.disrupt_service(&service, fault, || {})?;
        }
        self.supervise_service(&service, self.end_time_s, || {})
    }

    /// Keeps `service` running until `time_s`, and calls `observe` periodically.
    fn supervise_service(
        &self,
        service: &Service,
        time_s: f64,
        observe: impl Fn(),
    ) -> anyhow::Result<()> {
        while get_time() < time_s {
            thread::sleep(get_duration_until(
                time_s.min(get_time() + MONITOR_INTERVAL_S),
            ));
            service.restart_after_crash()?;
            observe();
        }
        Ok(())
    }

    /// Applies `fault` to `service`, and calls `observe` at its beginning.
    fn disrupt_service(
        &self,
        service: &Service,
        fault: &Fault,
        observe: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let (_fault, end_time_s) = (
            self.begin_fault(fault, &service.host),
            get_time() + fault.duration_s,
        );
        match fault.action {
            Action::Kill => service.kill(),
            Action::Pause => service.send_signal(Signal::SIGSTOP),
        }
        observe();
        thread::sleep(get_duration_until(end_time_s));
        service.send_signal(Signal::SIGCONT);
        if service.get_process_id().is_none() {
            service.start()
        } else {
            Ok(())
        }
    }
}
