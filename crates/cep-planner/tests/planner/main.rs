//! Checks what the planner assigns, and that every request with a source completes.

mod admission;
mod batches;
mod caches;
mod churn;
mod cluster;
mod large_requests;
mod lost_cells;
mod rates;
mod relays;
mod routes;
mod scarcity;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{
    Extent, ManifestBuilder, NodeId, Pattern, PeerId, Placement, RangeSet, Selection, SelectionItem,
};
use cep_messages::admin::Bottleneck;
use cep_messages::dispatch::{Holdings, Progress, Snapshot, WorkerCommand, WorkerReport};
use cep_planner::{Output, Planner};
use cluster::{Cluster, SEGMENT_BYTES, VERSIONS};
use rand::Rng;
use rand::seq::IteratorRandom;

const TIMEOUT: Duration = Duration::from_secs(120);
const FIRST_SEGMENT: Range<u64> = 0..SEGMENT_BYTES;

fn create_rows(offset: u64, length: u64, row_count: u64) -> Extent {
    Extent::from_patterns([Pattern::new(offset, length, [(14_400, row_count)]).unwrap()]).unwrap()
}

fn add_worker(cluster: &mut Cluster, extent: impl Into<Extent>) -> PeerId {
    cluster.add_worker(VERSIONS[0], extent.into(), true)
}

fn get_sent_bytes(cluster: &Cluster, source: u64) -> u64 {
    cluster
        .sent_bytes
        .get(&PeerId(source))
        .copied()
        .unwrap_or(0)
}

fn add_random_worker(cluster: &mut Cluster, length: u64) {
    let rng = &mut cluster.rng;
    let offset = rng.random_range(0..length / 2) / 14_400 * 14_400 + rng.random_range(0..3) * 700;
    let extent = match rng.random_range(0..3) {
        0 => (length / 3..length / 3 + 1_000_000).into(),
        1 => (offset..offset + rng.random_range(1..length / 3)).into(),
        _ => create_rows(
            offset,
            rng.random_range(3000..6000),
            rng.random_range(1..90),
        ),
    };
    let (version, has_address) = (VERSIONS[rng.random_range(0..5) / 4], rng.random_bool(0.8));
    cluster.add_worker(version, extent, has_address);
}

#[test]
fn completes_despite_lost_messages_deaths_and_elections() {
    check_completion_with_faults(false);
}

#[test]
fn a_busy_leader_completes_despite_lost_messages_deaths_and_elections() {
    check_completion_with_faults(true);
}

fn check_completion_with_faults(is_leader_busy: bool) {
    let holder_sets = [vec![0, 1], vec![1], vec![2, 0], vec![1, 2, 3], vec![3]];
    for seed in 0..25 {
        let mut cluster = Cluster::new(seed, 5, &holder_sets);
        (cluster.fault_probability, cluster.is_leader_busy) = (0.1, is_leader_busy);
        for _ in 0..40 {
            add_random_worker(&mut cluster, 5 * SEGMENT_BYTES);
            let worker = *cluster.receivers.keys().choose(&mut cluster.rng).unwrap();
            let source = *cluster.receivers.keys().choose(&mut cluster.rng).unwrap();
            match cluster.rng.random_range(0..25) {
                0 => cluster.start_term(),
                1 => cluster.remove_peer(PeerId(0)),
                2..5 => cluster.remove_peer(worker),
                5..9 => drop(cluster.blocked_pairs.insert((worker, source))),
                9..15 => cluster.run_tick(),
                15..22 if seed % 2 == 1 => cluster.report_late_answer(worker, PeerId(seed % 4)),
                _ => {}
            }
        }
        assert!(cluster.run_until_complete(TIMEOUT), "seed {seed}");
    }
}

#[test]
fn workers_relay_most_of_a_hot_region() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 4]);
    for _ in 0..40 {
        add_worker(&mut cluster, 0..4 * SEGMENT_BYTES);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    assert!(get_sent_bytes(&cluster, 0) < 40 * 4 * SEGMENT_BYTES / 5);
}

#[test]
fn the_workers_of_one_host_fetch_a_common_range_about_once() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 4]);
    cluster.workers_per_host = 128;
    for _ in 0..256 {
        add_worker(&mut cluster, 0..4 * SEGMENT_BYTES);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    let copies_per_host = cluster.remote_bytes as f64 / (2 * 4 * SEGMENT_BYTES) as f64;
    assert!(copies_per_host < 1.2, "{copies_per_host}");
}

#[test]
fn neighbors_that_wait_for_a_failed_assignment_do_not_block_its_replacement() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 64]);
    cluster.workers_per_host = 6;
    let workers = [(); 6].map(|()| add_worker(&mut cluster, 0..64 * SEGMENT_BYTES));
    cluster.run_planner();
    let find_assignment = |cluster: &Cluster, worker, cells: &RangeSet| {
        let mut assignments = cluster.get_assignments(worker).iter();
        let found = assignments.find(|assignment| !assignment.cells.intersect(cells).is_empty());
        found.map(|assignment| assignment.source)
    };
    let has_child = |cells| {
        let mut sources = workers
            .iter()
            .filter_map(|&worker| find_assignment(&cluster, worker, cells));
        sources.any(|source| source.peer == workers[0])
    };
    let mut assignments = cluster.get_assignments(workers[0]).iter();
    let failed = assignments
        .find(|assignment| assignment.source.node.is_some() && has_child(&assignment.cells))
        .unwrap()
        .clone();
    cluster
        .blocked_pairs
        .insert((workers[0], failed.source.peer));
    cluster.run_tick();
    cluster.deliver_outputs();
    let source = find_assignment(&cluster, workers[0], &failed.cells);
    assert_eq!(
        source.map(|source| source.peer),
        Some(PeerId(1 - failed.source.peer.0))
    );
}

#[test]
fn a_hot_holder_promptly_sends_the_bytes_that_the_only_relay_lacks() {
    const CELL_BYTES: u64 = 16_384;
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    for _ in 0..250 {
        add_worker(&mut cluster, 0..CELL_BYTES);
    }
    // The holder sends cell 40 twice, after which it leaves the cell to the relays.
    for extent in [
        40 * CELL_BYTES..40 * CELL_BYTES + 100,
        0..40 * CELL_BYTES + 8000,
    ] {
        add_worker(&mut cluster, extent);
        assert!(cluster.run_until_complete(TIMEOUT));
    }
    add_worker(&mut cluster, 0..41 * CELL_BYTES);
    assert!(cluster.run_until_complete(Duration::from_secs(3)));
}

#[test]
fn the_assignments_of_a_dead_holder_move_without_delay() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 4]);
    let worker = add_worker(&mut cluster, 0..4 * SEGMENT_BYTES);
    cluster.run_planner();
    let orphan = cluster.get_assignments(worker)[0].clone();
    cluster.remove_peer(orphan.source.peer);
    cluster.run_planner();
    let assignments = cluster.get_assignments(worker);
    assert!(
        assignments
            .iter()
            .all(|assignment| assignment.source != orphan.source)
    );
    let cells: RangeSet = assignments
        .iter()
        .flat_map(|assignment| assignment.cells.iter())
        .collect();
    assert_eq!(orphan.cells.subtract(&cells), RangeSet::new());
}

#[test]
fn a_new_leader_does_not_repeat_assignments_in_progress() {
    let mut cluster = Cluster::new(1, 2, &vec![vec![0, 1]; 4]);
    let worker = add_worker(&mut cluster, 0..4 * SEGMENT_BYTES);
    cluster.run_planner();
    cluster.start_term();
    cluster.run_planner();
    let assignments = cluster.get_assignments(worker).iter();
    let cells: Vec<_> = assignments
        .flat_map(|assignment| assignment.cells.iter().flatten())
        .collect();
    let distinct: RangeSet = cells.iter().map(|&cell| cell..cell + 1).collect();
    assert!(!cells.is_empty());
    assert_eq!(distinct.count(), cells.len() as u64);
}

#[test]
fn routes_through_another_holder_when_a_worker_cannot_reach_the_only_one() {
    let mut cluster = Cluster::new(1, 2, &[vec![0]]);
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    cluster.blocked_pairs.insert((worker, PeerId(0)));
    assert!(cluster.run_until_complete(Duration::from_secs(10)));
    assert_eq!(get_sent_bytes(&cluster, 0), SEGMENT_BYTES);
    for _ in 0..100 {
        cluster.run_tick();
    }
    assert_eq!(cluster.receivers.len(), 1, "the stage has been stopped");
}

#[test]
fn a_damaged_holder_serves_its_other_bytes() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    cluster.damage_bytes(PeerId(0), 20_000..21_000);
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    assert!(!cluster.run_until_complete(Duration::from_secs(10)));
    assert_eq!(cluster.receivers[&worker].missing, (20_000..21_000).into());
    assert_eq!(cluster.planner.get_lost_cells(worker), (1..2).into());
}

#[test]
fn relays_of_any_coverage_replace_a_dead_holder() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    for column in 0..4 {
        add_worker(&mut cluster, create_rows(column * 3600, 3600, 40));
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.remove_peer(PeerId(0));
    let worker = add_worker(&mut cluster, 0..40 * 14_400);
    cluster.run_planner();
    assert_eq!(
        cluster.planner.get_lost_cells(worker),
        cluster.get_cells(&(0..40 * 14_400).into())
    );
    assert!(cluster.run_until_complete(Duration::from_secs(15)));
}

#[test]
fn a_busy_receiver_is_assigned_the_lost_cells_of_a_partial_relay() {
    let mut holder_sets = vec![vec![1]; 400];
    holder_sets[0] = vec![0];
    let mut cluster = Cluster::new(1, 2, &holder_sets);
    let relay = add_worker(&mut cluster, 20_000..21_000);
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.remove_peer(PeerId(0));
    let worker = add_worker(&mut cluster, 0..400 * SEGMENT_BYTES);
    let uses_relay = |cluster: &Cluster| {
        let mut assignments = cluster.get_assignments(worker).iter();
        assignments.any(|assignment| assignment.source.peer == relay)
    };
    cluster.run_planner();
    assert!(!uses_relay(&cluster));
    cluster.planner.assign_lost_cells(cluster.now, worker);
    cluster.run_planner();
    assert!(uses_relay(&cluster));
}

#[test]
fn the_only_relay_of_lost_cells_is_not_assigned_every_receiver() {
    const RECEIVER_COUNT: usize = 600;
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    let relay = add_worker(&mut cluster, FIRST_SEGMENT);
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.remove_peer(PeerId(0));
    let workers: Vec<_> = (0..RECEIVER_COUNT)
        .map(|_| add_worker(&mut cluster, FIRST_SEGMENT))
        .collect();
    cluster.run_planner();
    for &worker in &workers {
        cluster.planner.assign_lost_cells(cluster.now, worker);
    }
    cluster.run_planner();
    let is_child = |&&worker: &&PeerId| {
        let mut assignments = cluster.get_assignments(worker).iter();
        assignments.any(|assignment| assignment.source.peer == relay)
    };
    let child_count = workers.iter().filter(is_child).count();
    assert!(child_count < RECEIVER_COUNT / 4, "{child_count}");
    assert!(cluster.run_until_complete(TIMEOUT));
}

#[test]
fn only_a_few_relays_are_tried_for_bytes_that_none_has() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    for index in 0..60 {
        add_worker(&mut cluster, create_rows(index, 10_000, 10 + index % 30));
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.remove_peer(PeerId(0));
    let assignment_count = cluster.assignment_count;
    add_worker(&mut cluster, 0..10 * 14_400);
    assert!(!cluster.run_until_complete(Duration::from_secs(10)));
    let cell_count = cluster.get_cells(&(0..10 * 14_400).into()).count() as usize;
    let tried_count = cluster.assignment_count - assignment_count;
    assert!(tried_count <= 8 * cell_count, "{tried_count} assignments");
}

#[test]
fn another_version_is_no_source() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    add_worker(&mut cluster, FIRST_SEGMENT);
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.remove_peer(PeerId(0));
    let worker = cluster.add_worker(VERSIONS[1], FIRST_SEGMENT.into(), true);
    let assignment_count = cluster.assignment_count;
    assert!(!cluster.run_until_complete(Duration::from_secs(5)));
    assert_eq!(cluster.assignment_count, assignment_count);
    let status = cluster
        .planner
        .get_request_status(worker, Default::default(), |_| false)
        .unwrap();
    assert_eq!(status.bottleneck, Bottleneck::NoSource);
    let demand = cluster.planner.get_region_demand(VERSIONS[1], 2);
    assert_eq!(
        demand
            .iter()
            .map(|demand| demand.waiting_request_count)
            .collect::<Vec<_>>(),
        [1, 1]
    );
}

#[test]
fn an_assignment_that_was_unsent_at_a_snapshot_is_replaced_when_its_source_dies() {
    for step_count in 1..20 {
        let mut cluster = Cluster::new(1, 1, &vec![vec![0]; 8]);
        let relay = add_worker(&mut cluster, 0..8 * SEGMENT_BYTES);
        assert!(cluster.run_until_complete(TIMEOUT));
        cluster.remove_peer(PeerId(0));
        let worker = add_worker(&mut cluster, 0..8 * SEGMENT_BYTES);
        for _ in 0..step_count {
            cluster.planner.run_step(cluster.now);
        }
        cluster.deliver_outputs();
        cluster.now += Duration::from_secs(3);
        cluster.send_snapshot(worker);
        cluster.deliver_outputs();
        cluster.remove_peer(relay);
        cluster.run_planner();
        assert_eq!(cluster.get_assignments(worker), [], "{step_count} steps");
    }
}

#[test]
fn reports_of_cells_that_do_not_exist_are_clipped() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    let snapshot = Snapshot {
        missing_cells: (0..u64::MAX).into(),
        held_cells: (5..u64::MAX).into(),
        ..Snapshot::default()
    };
    let progress = Progress {
        completed_cells: (9..u64::MAX).into(),
        held_bytes: u64::MAX,
        download_bytes_per_s: u64::MAX,
        ..Progress::default()
    };
    for report in [
        WorkerReport::Snapshot(snapshot),
        WorkerReport::Progress(progress),
    ] {
        cluster.planner.handle_report(cluster.now, worker, &report);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
}

#[test]
fn a_request_beyond_its_window_of_entries_is_assigned_every_cell_once() {
    const FILE_COUNT: u32 = 64 * 20_000;
    let mut builder = ManifestBuilder::new();
    for file in 0..FILE_COUNT {
        builder
            .add_file(&format!("{file:07}"), 1, [((0..1).into(), [0; 32])])
            .unwrap();
    }
    let (holder, worker, address) = (PeerId(1), PeerId(2), "127.0.0.1:1".parse().unwrap());
    let all = RangeSet::from(0..u64::from(FILE_COUNT));
    let placement: Placement = (0..FILE_COUNT).map(|_| [NodeId(1)]).collect();
    let selection = Selection::new([SelectionItem::new(0..FILE_COUNT, None)]).unwrap();
    let (mut planner, now, version) = (Planner::new(1), Duration::ZERO, VERSIONS[0]);
    planner.set_version(version, Arc::new(builder.finish()), Arc::new(placement));
    planner.add_holder(now, holder, NodeId(1), address);
    let (segments, damaged_cells) = (all.clone(), RangeSet::new());
    planner.handle_holdings(
        now,
        holder,
        &Holdings {
            damaged_cells,
            ..Holdings::new(version, segments)
        },
    );
    planner.add_worker(
        now,
        worker,
        Some(address),
        version,
        Arc::new(selection),
        Default::default(),
    );

    let mut report = WorkerReport::Snapshot(Snapshot {
        missing_cells: all.clone(),
        ..Snapshot::default()
    });
    let (mut missing, mut assigned_count) = (all, 0);
    for tick in 1.. {
        let now = Duration::from_millis(50 * tick);
        planner.handle_report(now, worker, &report);
        while planner.run_step(now) {}
        let mut completed_cells = RangeSet::new();
        while let Some((_, Output::Worker(WorkerCommand::Assign { assignments, .. }))) =
            planner.poll_output()
        {
            for assignment in assignments {
                assigned_count += assignment.cells.count();
                completed_cells = completed_cells.union(&assignment.cells);
            }
        }
        if completed_cells.is_empty() {
            break;
        }
        missing = missing.subtract(&completed_cells);
        report = WorkerReport::Progress(Progress {
            completed_cells,
            ..Progress::default()
        });
    }
    assert_eq!(
        (missing, assigned_count),
        (RangeSet::new(), u64::from(FILE_COUNT))
    );
}

#[test]
fn cells_of_a_holder_outside_the_placement_are_lost() {
    let mut cluster = Cluster::new(1, 2, &[vec![0]]);
    cluster.remove_peer(PeerId(0));
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    cluster.run_tick();
    let expected = cluster.planner.get_lost_cells(worker);
    assert!(!expected.is_empty());

    let holdings = Holdings::new(VERSIONS[0], (0..1).into());
    cluster
        .planner
        .handle_holdings(cluster.now, PeerId(1), &holdings);

    assert_eq!(cluster.planner.get_lost_cells(worker), expected);
}

#[test]
fn an_idle_planner_has_no_timeout() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    add_worker(&mut cluster, FIRST_SEGMENT);
    assert!(cluster.planner.poll_timeout().is_some());
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.planner.remove_version(VERSIONS[0]);
    for _ in 0..10 {
        cluster.run_tick();
    }
    assert_eq!(cluster.planner.poll_timeout(), None);
}

#[test]
fn remainders_without_a_source_do_not_delay_the_other_cells_of_their_region() {
    const CELL_BYTES: u64 = 16_384;
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    add_worker(&mut cluster, 0..100);
    assert!(cluster.run_until_complete(TIMEOUT));
    cluster.damage_bytes(PeerId(0), 100..CELL_BYTES);
    let worker = add_worker(&mut cluster, 0..8 * CELL_BYTES);
    assert!(!cluster.run_until_complete(Duration::from_secs(2)));
    assert_eq!(cluster.receivers[&worker].missing, (100..CELL_BYTES).into());
}

#[test]
fn retries_of_damaged_cells_do_not_starve_an_intact_cell_with_a_high_price() {
    const CELL_BYTES: u64 = 16_384;
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    cluster.settings = "min_round_s=0.5,cut_through_blocks=1e9".parse().unwrap();
    cluster.workers_per_host = 128;
    cluster.start_term();
    // A paused worker on the same host is assigned cell 1, so a second copy has the entry price.
    let paused_worker = add_worker(&mut cluster, CELL_BYTES..2 * CELL_BYTES);
    cluster.run_planner();
    cluster.receivers.remove(&paused_worker);
    cluster.damage_bytes(PeerId(0), 0..CELL_BYTES);
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    assert!(!cluster.run_until_complete(Duration::from_secs(30)));
    assert_eq!(cluster.receivers[&worker].missing, (0..CELL_BYTES).into());
}

#[test]
fn replaces_a_stage_that_cannot_reach_the_holder() {
    let mut cluster = Cluster::new(1, 3, &[vec![0]]);
    let worker = add_worker(&mut cluster, FIRST_SEGMENT);
    cluster.blocked_pairs.insert((worker, PeerId(0)));
    let first_stage = PeerId(worker.0 + 1);
    cluster.blocked_pairs.insert((first_stage, PeerId(0)));
    assert!(cluster.run_until_complete(Duration::from_secs(30)));
    assert!(cluster.receivers.contains_key(&PeerId(first_stage.0 + 1)));
}

#[test]
fn holder_replaces_relays_that_answer_without_bytes() {
    let mut cluster = Cluster::new(1, 1, &[vec![0]]);
    for _ in 0..150 {
        add_worker(&mut cluster, FIRST_SEGMENT);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    for relay in cluster.receivers.values_mut() {
        relay.held = RangeSet::new();
    }
    let assignment_count = cluster.assignment_count;
    add_worker(&mut cluster, FIRST_SEGMENT);
    assert!(cluster.run_until_complete(TIMEOUT));
    let tried_count = cluster.assignment_count - assignment_count;
    assert!(tried_count < 100, "{tried_count} assignments");
}
