//! Episodes that a failure detector can get wrong: slow is not dead, and a loss is not a stall.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;

use super::cluster::{ANSWER_TIMEOUT, Cluster, Disruption};
use super::damage::get_file_path;
use super::environment::block_reads;
use super::jobs::{Job, Jobs, run_jobs, run_with_version, split_into_jobs, start_attempt};
use super::load::{create_request, run_request};
use super::overload::{delay_reads, run_competing_flows};
use super::scheduler_faults::{disrupt_all, list_replicas, run_exclusively};
use crate::blackbox::attempt::Download;
use crate::blackbox::network::{Direction, Host};
use crate::blackbox::record::Effect;
use crate::blackbox::service::wait_until;

/// A slow shared link: 4 Mbit/s.
const LINK_BYTES_PER_S: u64 = 500_000;

pub fn read_from_slow_disk(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const DENSE_BYTES: u64 = 16 << 20;
    const STRIDE: u64 = 20_000;
    const RUN_COUNT: u64 = 3_000;
    let holder = &cluster.lone_holder;
    let seek_time = Duration::from_millis(rng.random_range(8..40));
    let byte_count = DENSE_BYTES + STRIDE * RUN_COUNT;
    run_with_version(cluster, byte_count, rng, |version, rng| {
        // The first reads are fast. They open the window, so that pulls have many short runs.
        let mut job = Job::new(cluster, version, &[DENSE_BYTES, 256, STRIDE, RUN_COUNT]);
        job.request.selection.push(vec![0, DENSE_BYTES]);
        run_jobs(cluster, rng, |jobs| {
            let group = block_reads(&[get_file_path(version, holder)])?;
            cluster.restart_holder(holder, Some("1GB"))?;
            let _fault = cluster.begin_fault("holder_slow_disk", &holder.host, Effect::Slow);
            let get_sent_bytes = || {
                anyhow::Ok(
                    holder
                        .host
                        .read_traffic()?
                        .map(|traffic| traffic.sent_bytes),
                )
            };
            let cached_end = get_sent_bytes()?.map(|sent_bytes| sent_bytes + DENSE_BYTES / 4);
            let get_delay = || Ok(seek_time * u32::from(get_sent_bytes()? >= cached_end));
            delay_reads(group, get_delay, || jobs.run_during_fault([job]))
        })?;
        cluster.restart_holder(holder, None)
    })
}

pub fn block_one_file(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 2_000_000;
    let holder = &cluster.lone_holder;
    run_with_version(cluster, VERSION_BYTES, rng, |healthy, rng| {
        run_with_version(cluster, VERSION_BYTES, rng, |blocked, rng| {
            let blocked_count = rng.random_range(1..=24);
            run_jobs(cluster, rng, |jobs| {
                let effect = Effect::FileBlocked {
                    version: blocked.name.clone(),
                };
                let _fault = cluster.begin_fault("holder_blocked_file", &holder.host, effect);
                let _group = block_reads(&[get_file_path(blocked, holder)])?;
                cluster.restart_holder(holder, None)?;
                jobs.start(split_into_jobs(cluster, blocked, blocked_count));
                // A report of the healthy version counts as false once the restart is 10 s old.
                for _ in 0..3 {
                    jobs.wait(11.0..14.0);
                    jobs.start(split_into_jobs(cluster, healthy, 1));
                }
                jobs.wait(5.0..10.0);
                if jobs.rng.random_bool(0.3) {
                    // The loss becomes final after the holder's disk timeout.
                    jobs.wait(58.0..62.0);
                }
                Ok(())
            })
        })
    })
}

pub fn starve_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 2_000_000;
    const REQUEST_BYTES: u64 = 500_000;
    let holder = &cluster.lone_holder;
    let core_fraction = rng.random_range(0.0005..0.003);
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let create_job = |_| {
            let offset = rng.random_range(0..VERSION_BYTES - REQUEST_BYTES);
            Job::new(cluster, version, &[offset, REQUEST_BYTES])
        };
        let overlapping_jobs: Vec<_> = (0..64).map(create_job).collect();
        run_jobs(cluster, rng, |jobs| {
            cluster.starve_service(holder, "holder_of_64_workers", core_fraction, || {
                jobs.run_during_fault(overlapping_jobs)
            })
        })
    })
}

/// Returns the name of the workers' downlink or of the holder's uplink, its host and its direction.
fn choose_link<'a>(cluster: &'a Cluster, rng: &mut StdRng) -> (&'a str, &'a Host, Direction) {
    if rng.random_bool(0.6) {
        (
            "worker_downlink",
            &cluster.shared_worker,
            Direction::Inbound,
        )
    } else {
        (
            "holder_uplink",
            &cluster.lone_holder.host,
            Direction::Outbound,
        )
    }
}

pub fn congest_link(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const WORKER_COUNT: u64 = 128;
    let (name, host, direction) = choose_link(cluster, rng);
    run_with_version(cluster, WORKER_COUNT << 18, rng, |version, rng| {
        run_jobs(cluster, rng, |jobs| {
            let kind = format!("{name}_congested");
            let _fault = cluster.begin_fault(&kind, host, Effect::Overloaded);
            let _limit = cluster
                .get_network()?
                .limit_rate(host, direction, LINK_BYTES_PER_S)?;
            jobs.start(split_into_jobs(cluster, version, WORKER_COUNT));
            jobs.wait(50.0..80.0);
            Ok(())
        })
    })
}

pub fn compete_for_link(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let (name, host, direction) = choose_link(cluster, rng);
    let (source, destination) = match direction {
        Direction::Inbound => (&cluster.relay_worker, host),
        Direction::Outbound => (host, &cluster.relay_worker),
    };
    let flow_count = rng.random_range(4..=48);
    run_with_version(cluster, 16_000_000, rng, |version, rng| {
        run_jobs(cluster, rng, |jobs| {
            let kind = format!("{name}_competing_traffic");
            let _fault = cluster.begin_fault(&kind, host, Effect::Overloaded);
            run_competing_flows(source, destination, flow_count, || {
                let _limit =
                    cluster
                        .get_network()?
                        .limit_rate(host, direction, 2 * LINK_BYTES_PER_S)?;
                jobs.run_during_fault(split_into_jobs(cluster, version, 8))
            })
        })
    })
}

/// Every request has a working source throughout, so its first attempt must complete.
pub fn read_through_relay(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 18 * LINK_BYTES_PER_S;
    let (network, host) = (cluster.get_network()?, &cluster.shared_worker);
    let (relay_host, holder_host) = (&cluster.relay_worker, &cluster.lone_holder.host);
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let create_job =
            || Job::new(cluster, version, &[0, VERSION_BYTES]).with_expected_completion();
        let read_from_relay = |jobs: &mut Jobs| {
            let _fault = cluster.begin_fault("worker_slow_link", host, Effect::Overloaded);
            let _limit = network.limit_rate(host, Direction::Inbound, LINK_BYTES_PER_S / 2)?;
            let download = create_job().with_observed_holder(holder_host);
            jobs.run_during_fault([download, create_job().with_python()])
        };
        let request = create_request(cluster, relay_host, version, vec![vec![0, VERSION_BYTES]]);
        // Only a leader tells a worker of relays.
        run_exclusively(cluster, || {
            run_request(cluster, relay_host, version.clone(), request, |download| {
                let mut relay = start_attempt(cluster, download, &["--linger", "10m"])?;
                relay.wait_for_answer(ANSWER_TIMEOUT)?;
                let effect = Effect::CutFrom(holder_host.name.clone());
                let _fault = cluster.begin_fault("holder_reachable_only_by_relay", host, effect);
                let _rules = network.partition_host(host, Some(holder_host))?;
                run_jobs(cluster, rng, read_from_relay)?;
                relay.kill().map(drop)
            })
        })
    })
}

pub fn reboot_holder(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const PART_BYTES: u64 = 1_000_000;
    let holder = &cluster.lone_holder;
    run_with_version(cluster, 4 * PART_BYTES, rng, |version, rng| {
        let create_job = |index| Job::new(cluster, version, &[index * PART_BYTES, PART_BYTES]);
        let create_slow_job =
            |index| create_job(index).with_options(&["--download-limit", "100kB"]);
        // A machine that boots answers nothing, whereas the host of a killed process refuses.
        let network = cluster.network.as_ref().filter(|_| rng.random_bool(0.5));
        run_jobs(cluster, rng, |jobs| {
            jobs.start([create_slow_job(0), create_slow_job(1).with_waiting()]);
            jobs.wait(1.0..5.0);
            let _fault = cluster.begin_fault("holder_reboot", &holder.host, Effect::Down);
            let rules = network.map(|network| network.partition_host(&holder.host, None));
            let rules = rules.transpose()?;
            holder.kill();
            jobs.start([create_job(2).with_waiting()]);
            jobs.start([
                create_job(3).with_python(),
                create_job(3).with_python().with_waiting(),
            ]);
            jobs.wait(25.0..60.0);
            drop(rules);
            holder.start()
        })
    })
}

pub fn drop_large_packets(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let host = &cluster.shared_worker;
    run_with_version(cluster, 3_000_000, rng, |version, rng| {
        run_jobs(cluster, rng, |jobs| {
            let _fault =
                cluster.begin_fault("path_drops_large_packets", host, Effect::LargePacketsLost);
            let _limit = cluster.get_network()?.drop_large_packets(host)?;
            jobs.start(split_into_jobs(cluster, version, 1));
            jobs.wait(35.0..70.0);
            Ok(())
        })
    })
}

pub fn rerun_without_quorum(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    const VERSION_BYTES: u64 = 3_000_000;
    let host = &cluster.shared_worker;
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let job = Job::new(cluster, version, &[0, VERSION_BYTES]).with_expected_completion();
        let interrupt_and_rerun = |download: &Download| {
            let attempt = start_attempt(cluster, download, &["--download-limit", "500kB"])?;
            wait_until(ANSWER_TIMEOUT, || {
                attempt.get_progress().request_id.is_some() || attempt.has_answered()
            });
            cluster.sleep_randomly(rng, 0.0..2.0);
            let fault = cluster.begin_fault("worker_rerun_without_quorum", host, Effect::Down);
            attempt.kill()?;
            drop(fault);
            let replicas = list_replicas(cluster, rng)?;
            let lost = &replicas[rng.random_range(0..=replicas.len() / 2)..];
            let disruption = [Disruption::Kill, Disruption::Pause][rng.random_range(0..2)];
            disrupt_all(cluster, lost, disruption, &mut || {
                let attempt = start_attempt(cluster, download, &[])?;
                attempt.finish(ANSWER_TIMEOUT).map(drop)
            })
        };
        run_exclusively(cluster, || {
            run_request(cluster, host, job.version, job.request, interrupt_and_rerun)
        })
    })
}
