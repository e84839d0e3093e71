//! Checks which receivers a node gets. They run only where a test says so.

use std::time::Duration;

use cep_layout::PeerId;
use cep_messages::dispatch::{Progress, UploadLoad, WorkerReport};

use crate::cluster::{Cluster, SEGMENT_BYTES};
use crate::{TIMEOUT, add_worker};

const HOLDER: PeerId = PeerId(0);
const WORKER_COUNT: u64 = 30;
const STEP: Duration = Duration::from_millis(100);

/// Starts workers that each need another segment of one holder. One more segment has no worker.
fn create_cluster() -> (Cluster, Vec<PeerId>) {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; WORKER_COUNT as usize + 1]);
    let workers = (0..WORKER_COUNT).map(|index| add_segment_worker(&mut cluster, index));
    let workers = workers.collect();
    (cluster, workers)
}

fn add_segment_worker(cluster: &mut Cluster, index: u64) -> PeerId {
    add_worker(cluster, index * SEGMENT_BYTES..(index + 1) * SEGMENT_BYTES)
}

fn list_assigned(cluster: &Cluster) -> Vec<PeerId> {
    let peers = cluster.receivers.keys().copied();
    Vec::from_iter(peers.filter(|&peer| !cluster.get_assignments(peer).is_empty()))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Admission {
    Admitted,
    Queued,
    Unresponsive,
}

fn get_admission(cluster: &Cluster, worker: PeerId) -> Option<Admission> {
    let source = *cluster
        .planner
        .list_throttled(cluster.now, worker)
        .first()?;
    Some(match (source.is_unresponsive, source.is_admitted) {
        (true, _) => Admission::Unresponsive,
        (_, true) => Admission::Admitted,
        _ => Admission::Queued,
    })
}

/// Runs the planner for `duration_s`. If the holder `is_late`, its receivers report that.
fn run_planner_for(cluster: &mut Cluster, duration_s: f64, is_late: bool) {
    let deadline = cluster.now + Duration::from_secs_f64(duration_s);
    while cluster.now < deadline {
        cluster.now += STEP;
        for worker in list_assigned(cluster).into_iter().filter(|_| is_late) {
            cluster.report_late_answer(worker, HOLDER);
        }
        cluster.run_planner();
    }
}

/// Runs the planner while the holder sends 2 MB/s.
fn send_quickly(cluster: &mut Cluster, step_count: usize, is_late: bool) {
    for _ in 0..step_count {
        let load = UploadLoad {
            sent_bytes: 2 * cluster.now.as_micros() as u64,
            busy_ms: 0,
        };
        (cluster.planner).handle_upload_load(cluster.now, HOLDER, load);
        run_planner_for(cluster, STEP.as_secs_f64(), is_late);
    }
}

fn request_direct_slots(cluster: &mut Cluster, workers: &[PeerId]) {
    for &worker in workers {
        cluster.planner.update_direct_slots(cluster.now, worker);
    }
}

fn throttle_holder(cluster: &mut Cluster) {
    run_planner_for(cluster, 2.0, false);
    run_planner_for(cluster, 2.0, true);
}

#[test]
fn silence_delays_further_receivers_and_throttles_nothing() {
    let (mut cluster, workers) = create_cluster();
    run_planner_for(&mut cluster, 2.5, false);
    assert_eq!(list_assigned(&cluster).len(), 4);
    run_planner_for(&mut cluster, 2.5, false);
    assert_eq!(list_assigned(&cluster), workers);
    assert_eq!(get_admission(&cluster, workers[0]), None);
}

#[test]
fn one_earlier_receiver_does_not_end_the_start() {
    let mut cluster = Cluster::new(1, 1, &vec![vec![0]; WORKER_COUNT as usize]);
    add_segment_worker(&mut cluster, 0);
    run_planner_for(&mut cluster, 10.0, false);
    for index in 1..WORKER_COUNT {
        add_segment_worker(&mut cluster, index);
    }
    run_planner_for(&mut cluster, 2.5, false);
    assert_eq!(list_assigned(&cluster).len(), 4);
}

#[test]
fn only_a_prompt_completion_admits_further_receivers() {
    for (delay_s, is_prompt) in [(1.0, true), (2.0, false)] {
        let (mut cluster, _) = create_cluster();
        cluster.run_planner();
        run_planner_for(&mut cluster, delay_s, false);
        let worker = list_assigned(&cluster)[0];
        let index = (worker.0 - cluster.receivers.keys().next().unwrap().0) * SEGMENT_BYTES;
        let report = WorkerReport::Progress(Progress {
            completed_cells: cluster.get_cells(&(index..index + SEGMENT_BYTES).into()),
            ..Progress::default()
        });
        cluster.planner.handle_report(cluster.now, worker, &report);
        cluster.remove_peer(worker);
        run_planner_for(&mut cluster, 0.8, false);
        assert_eq!(list_assigned(&cluster).len() > 3, is_prompt);
    }
}

#[test]
fn answer_to_a_queued_receiver_ends_the_suspicion() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    run_planner_for(&mut cluster, 14.0, false);
    let address = cluster.planner.list_throttled(cluster.now, workers[0])[0].address;
    let report = WorkerReport::Answers(vec![address]);
    (cluster.planner).handle_report(cluster.now, workers[0], &report);
    let admission = get_admission(&cluster, workers[1]);
    assert_ne!(admission, Some(Admission::Unresponsive));
}

#[test]
fn late_answers_leave_one_receiver_and_queue_the_others() {
    let (mut cluster, workers) = create_cluster();
    run_planner_for(&mut cluster, 5.0, false);
    run_planner_for(&mut cluster, 20.0, true);
    let [admitted] = list_assigned(&cluster)[..] else {
        panic!("assigned: {:?}", list_assigned(&cluster));
    };
    for worker in workers {
        let expected = [Admission::Queued, Admission::Admitted][usize::from(worker == admitted)];
        assert_eq!(get_admission(&cluster, worker), Some(expected));
    }
}

#[test]
fn late_answers_of_one_receiver_throttle_nothing() {
    let (mut cluster, workers) = create_cluster();
    for _ in 0..100 {
        cluster.run_tick();
        cluster.report_late_answer(workers[0], HOLDER);
    }
    assert_eq!(get_admission(&cluster, workers[1]), None);
}

#[test]
fn fast_holder_is_not_throttled() {
    let (mut cluster, workers) = create_cluster();
    send_quickly(&mut cluster, 20, false);
    send_quickly(&mut cluster, 80, true);
    assert_eq!(get_admission(&cluster, workers[0]), None);
}

#[test]
fn slots_alternate_between_credentials() {
    let (mut cluster, workers) = create_cluster();
    let minority = &workers[workers.len() - 3..];
    for &worker in minority {
        cluster.planner.set_credential(worker, "minority");
    }
    throttle_holder(&mut cluster);
    let mut is_minority = Vec::new();
    for _ in 0..6 {
        cluster.remove_peer(list_assigned(&cluster)[0]);
        run_planner_for(&mut cluster, 3.0, true);
        is_minority.push(minority.contains(&list_assigned(&cluster)[0]));
    }
    let alternates = is_minority[..5].windows(2).all(|pair| pair[0] != pair[1]);
    assert!(alternates, "{is_minority:?}");
}

#[test]
fn every_receiver_gets_a_slot_although_none_completes() {
    let (mut cluster, mut waiting) = create_cluster();
    throttle_holder(&mut cluster);
    for _ in 0..45 * WORKER_COUNT {
        run_planner_for(&mut cluster, 1.0, true);
        let assigned = list_assigned(&cluster);
        assert!(assigned.len() <= 1, "{assigned:?}");
        waiting.retain(|worker| !assigned.contains(worker));
    }
    assert_eq!(waiting, []);
}

#[test]
fn new_request_tests_whether_its_path_is_better() {
    let (mut cluster, _) = create_cluster();
    throttle_holder(&mut cluster);
    run_planner_for(&mut cluster, 12.0, true);
    let worker = add_segment_worker(&mut cluster, WORKER_COUNT);
    run_planner_for(&mut cluster, 0.5, false);
    assert_eq!(get_admission(&cluster, worker), Some(Admission::Admitted));
    cluster.report_late_answer(worker, HOLDER);
    assert_eq!(get_admission(&cluster, worker), Some(Admission::Queued));
}

#[test]
fn silent_holder_gets_another_receiver_and_is_suspected() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    let assigned = list_assigned(&cluster);
    run_planner_for(&mut cluster, 14.0, false);
    assert_ne!(list_assigned(&cluster), assigned);
    for worker in workers {
        assert_eq!(
            get_admission(&cluster, worker),
            Some(Admission::Unresponsive)
        );
    }
}

#[test]
fn pause_of_the_leader_is_no_silence_of_a_holder() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    cluster.now += Duration::from_secs(14);
    for (duration_s, is_expected) in [(0.0, false), (5.0, false), (9.0, true)] {
        run_planner_for(&mut cluster, duration_s, false);
        let is_suspect = get_admission(&cluster, workers[0]) == Some(Admission::Unresponsive);
        assert_eq!(is_suspect, is_expected, "duration_s={duration_s}");
    }
}

#[test]
fn throttle_ends_with_the_late_answers() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    run_planner_for(&mut cluster, 125.0, false);
    assert_eq!(get_admission(&cluster, workers[0]), None);
    assert!(cluster.run_until_complete(TIMEOUT));
}

#[test]
fn throttle_ends_at_once_if_the_holder_becomes_fast() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    send_quickly(&mut cluster, 10, false);
    assert_eq!(get_admission(&cluster, workers[0]), None);
}

#[test]
fn detached_holder_admits_its_receivers_one_at_a_time() {
    let (mut cluster, mut workers) = create_cluster();
    throttle_holder(&mut cluster);
    cluster.remove_peer(HOLDER);
    for _ in 0..5 {
        run_planner_for(&mut cluster, 0.5, false);
        request_direct_slots(&mut cluster, &workers);
        let is_admitted =
            |worker: &mut _| get_admission(&cluster, *worker) == Some(Admission::Admitted);
        let admitted = Vec::from_iter(workers.extract_if(.., is_admitted));
        assert_eq!(admitted.len(), 1);
        cluster.remove_peer(admitted[0]);
    }
}

#[test]
fn direct_pull_ends_the_throttle_of_a_detached_holder() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    cluster.remove_peer(HOLDER);
    run_planner_for(&mut cluster, 10.0, false);
    request_direct_slots(&mut cluster, &workers);
    let is_admitted =
        |&worker: &_| cluster.planner.list_throttled(cluster.now, worker)[0].is_admitted;
    let admitted = workers.iter().copied().find(is_admitted).unwrap();
    let completed_cells = cluster.planner.get_lost_cells(admitted);
    let report = WorkerReport::Progress(Progress {
        completed_cells,
        ..Progress::default()
    });
    cluster
        .planner
        .handle_report(cluster.now, admitted, &report);
    assert_eq!(get_admission(&cluster, workers[1]), None);
}

#[test]
fn throttle_ends_if_nobody_waits() {
    let (mut cluster, workers) = create_cluster();
    throttle_holder(&mut cluster);
    let admitted = list_assigned(&cluster)[0];
    for worker in workers.into_iter().filter(|&worker| worker != admitted) {
        cluster.remove_peer(worker);
    }
    run_planner_for(&mut cluster, 8.0, false);
    assert_eq!(get_admission(&cluster, admitted), None);
}

#[test]
fn throttled_holder_sends_each_byte_once() {
    let mut cluster = Cluster::new(1, 1, &[vec![0], vec![0]]);
    let workers = [(); 24].map(|()| add_worker(&mut cluster, 0..2 * SEGMENT_BYTES));
    for &worker in &workers {
        cluster.report_late_answer(worker, HOLDER);
    }
    assert!(cluster.run_until_complete(TIMEOUT));
    assert_eq!(cluster.sent_bytes[&HOLDER], 2 * SEGMENT_BYTES);
}
