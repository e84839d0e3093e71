//! Records faults that were injected from outside, and the resource usage of schedulers.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::thread;
use std::time::Duration;

use anyhow::Context;

use crate::blackbox::record::{ActiveFault, Effect, Event, Record, Recorder, get_time};
use crate::blackbox::service::Service;
use crate::usage::{read_cpu_seconds, read_peak_rss_bytes};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Silence of this length is an outage. Shorter ones excuse nothing.
const SILENCE_LIMIT_S: f64 = 1.5;

/// If there are `earlier_records`, ends their open faults and records the time since as an outage.
pub fn record_restart(recorder: &Recorder, machine: &str, earlier_records: &[Record]) {
    let Some(last_time_s) = earlier_records
        .iter()
        .map(|record| record.time_s)
        .reduce(f64::max)
    else {
        return;
    };
    let mut open_faults = BTreeSet::new();
    for record in earlier_records {
        match &record.event {
            Event::FaultStarted(fault) => open_faults.insert(&fault.id),
            Event::FaultEnded { fault } => open_faults.remove(fault),
            _ => continue,
        };
    }
    for id in open_faults {
        recorder.record(Event::FaultEnded { fault: id.clone() });
    }
    drop(recorder.begin_fault_at(last_time_s, "machine_restart", machine, Effect::Down));
}

/// Until `end_time_s`, records each silent machine as a cut link, and own delays as pauses.
pub fn observe_faults(
    recorder: &Recorder,
    machines: &[&str],
    index: usize,
    port: u16,
    end_time_s: f64,
) -> anyhow::Result<()> {
    let resolve_machine = |name: &&str| {
        let address = (*name, port).to_socket_addrs()?.find(SocketAddr::is_ipv4);
        address.with_context(|| format!("{name} has no IPv4 address"))
    };
    let addresses: Vec<SocketAddr> = machines
        .iter()
        .map(resolve_machine)
        .collect::<anyhow::Result<_>>()?;
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port))?;
    socket.set_nonblocking(true)?;
    let mut previous_s = get_time();
    let mut peers: Vec<(f64, Option<ActiveFault>)> =
        machines.iter().map(|_| (previous_s, None)).collect();
    while previous_s < end_time_s {
        thread::sleep(HEARTBEAT_INTERVAL);
        let (now_s, mut message) = (get_time(), [0; size_of::<usize>()]);
        if now_s - previous_s > SILENCE_LIMIT_S {
            drop(recorder.begin_fault_at(
                previous_s,
                "observed_pause",
                machines[index],
                Effect::Paused,
            ));
        }
        while socket.recv(&mut message).is_ok() {
            if let Some(peer) = peers.get_mut(usize::from_le_bytes(message)) {
                *peer = (now_s, None);
            }
        }
        for (peer_index, (heard_s, fault)) in peers
            .iter_mut()
            .enumerate()
            .filter(|(peer_index, _)| *peer_index != index)
        {
            // A failure to send is itself observed, by the peer.
            let _ = socket.send_to(&index.to_le_bytes(), addresses[peer_index]);
            if fault.is_none() && now_s - *heard_s > SILENCE_LIMIT_S {
                let effect = Effect::CutFrom(machines[peer_index].to_owned());
                *fault = Some(recorder.begin_fault_at(
                    *heard_s,
                    "observed_cut_link",
                    machines[index],
                    effect,
                ));
            }
        }
        previous_s = now_s;
    }
    Ok(())
}

/// Records the CPU time and the peak memory of the process of `service`, if it is running.
pub fn record_usage(recorder: &Recorder, service: &Service) {
    if let Some(process_id) = service.get_process_id()
        && let Ok(cpu_s) = read_cpu_seconds(process_id)
        && let Ok(peak_rss_bytes) = read_peak_rss_bytes(process_id)
    {
        recorder.record(Event::Usage {
            host: service.host.name.clone(),
            cpu_s,
            peak_rss_bytes,
        });
    }
}
