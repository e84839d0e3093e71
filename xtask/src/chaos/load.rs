//! The requests of a chaos cluster. Each is run again until it completes, as a job script would.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::cluster::{ANSWER_TIMEOUT, Cluster};
use super::placement::{DATASET_BYTES, HOT_REGION};
use super::worker_faults::FaultyWorker;
use crate::blackbox::attempt::Download;
use crate::blackbox::dataset::Version;
use crate::blackbox::network::Host;
use crate::blackbox::ranges::{Selection, count_bytes, expand_selection};
use crate::blackbox::record::Request;
use crate::blackbox::stream::StreamOptions;

const MAX_ATTEMPT_COUNT: usize = 12;
const BURST_BYTES: u64 = 5_000_000;
const ROW_BYTES: u64 = 14_400;

/// Runs one request of several megabytes on worker `index`, with faults of that worker.
pub fn run_bulk_request(cluster: &Cluster, index: usize, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 0.0..1.0);
    let (version, selection) = choose_bulk_request(cluster, rng);
    run_faulty_request(
        cluster,
        &cluster.workers[index],
        &cluster.preemptions[index],
        version,
        selection,
        rng,
    )
}

/// Like `run_bulk_request`, on a `host` that is never preempted.
pub fn run_unpreempted_request(
    cluster: &Cluster,
    host: &Host,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 0.0..1.0);
    let (version, selection) = choose_bulk_request(cluster, rng);
    run_faulty_request(
        cluster,
        host,
        &AtomicBool::new(false),
        version,
        selection,
        rng,
    )
}

/// Like `run_bulk_request`, for an ordered stream on `host`.
pub fn run_stream(cluster: &Cluster, host: &Host, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 0.0..1.0);
    let (version, selection) = choose_bulk_request(cluster, rng);
    let mut stream = choose_stream_options(&selection, rng);
    if rng.random_bool(0.2) {
        let range_s = if rng.random_bool(0.25) {
            33.0..40.0
        } else {
            0.1..5.0
        };
        stream.blocked_s = cluster
            .get_remaining_time()
            .as_secs_f64()
            .min(rng.random_range(range_s));
        stream.blocked_offset = rng.random_range(0..count_bytes(&expand_selection(&selection)));
    }
    let request = Request {
        stream: Some(stream),
        waits_for_holders: rng.random_bool(0.1),
        ..create_request(cluster, host, &version, selection)
    };
    run_request(cluster, host, version, request, |download| {
        let preemption = AtomicBool::new(false);
        let mut worker = FaultyWorker::new(cluster, &preemption, download, rng);
        repeat_attempt(|attempt_index| worker.run_attempt(attempt_index))
    })
}

/// Returns a window of 256 KiB to 16 MiB, and in half of the calls some bytes to skip.
pub fn choose_stream_options(selection: &Selection, rng: &mut StdRng) -> StreamOptions {
    let first_offset = selection.iter().map(|item| item[0]).min().unwrap_or(0);
    StreamOptions {
        window_bytes: 1 << rng.random_range(18..=24),
        skip_bytes: rng.random_range(0..=first_offset) * rng.random_range(0..2),
        ..StreamOptions::default()
    }
}

/// If a burst is pending, all its workers request the same part of the hot region at once.
pub fn run_burst(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    if !cluster.has_pending_burst.swap(false, Ordering::Relaxed) {
        cluster.sleep(Duration::from_millis(50));
        return Ok(());
    }
    let offset = rng.random_range(HOT_REGION.start..HOT_REGION.end - BURST_BYTES);
    let run_worker = |host, mut rng: StdRng| {
        let (version, selection) = (cluster.versions[1].clone(), vec![vec![offset, BURST_BYTES]]);
        run_faulty_request(
            cluster,
            host,
            &AtomicBool::new(false),
            version,
            selection,
            &mut rng,
        )
    };
    thread::scope(|scope| {
        let start_request = |host| {
            let rng = StdRng::from_rng(rng);
            scope.spawn(move || run_worker(host, rng))
        };
        let threads: Vec<_> = cluster.burst_workers.iter().map(start_request).collect();
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a request panicked"))
    })
}

fn run_faulty_request(
    cluster: &Cluster,
    host: &Host,
    preemption: &AtomicBool,
    version: Arc<Version>,
    selection: Selection,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    let request = Request {
        allows_partial: rng.random_bool(0.25),
        waits_for_holders: rng.random_bool(0.1),
        ..create_request(cluster, host, &version, selection)
    };
    run_request(cluster, host, version, request, |download| {
        let mut worker = FaultyWorker::new(cluster, preemption, download, rng);
        repeat_attempt(|attempt_index| worker.run_attempt(attempt_index))
    })
}

/// Runs one request of a few kilobytes. Its worker exits at once and never registers again, so
/// that only the replicated log can make it appear in a later audit.
pub fn run_small_request(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    cluster.sleep_randomly(rng, 0.1..0.4);
    let selection = vec![vec![
        rng.random_range(HOT_REGION),
        rng.random_range(1..20_000),
    ]];
    let version = cluster.versions[rng.random_range(0..2)].clone();
    run_download(
        cluster,
        &cluster.small_worker,
        version,
        selection,
        |download| complete_download(cluster, download),
    )
}

/// Runs `download` without faults of its own until it completes.
pub fn complete_download(cluster: &Cluster, download: &Download) -> anyhow::Result<()> {
    repeat_attempt(|_| {
        download
            .start_attempt(download.build_command(&cluster.cli), false)?
            .finish(ANSWER_TIMEOUT)
    })
}

/// Requests all of `version`, until it is complete or reported as unavailable.
pub fn request_whole_version(cluster: &Cluster, version: Arc<Version>) -> anyhow::Result<()> {
    let selection = vec![vec![0, version.get_byte_count()]];
    run_download(
        cluster,
        &cluster.scratch_worker,
        version,
        selection,
        |download| {
            repeat_attempt(|_| {
                let mut attempt =
                    download.start_attempt(download.build_command(&cluster.cli), false)?;
                attempt.wait_for_answer(ANSWER_TIMEOUT)?;
                let is_unavailable = attempt.get_progress().state.as_deref() == Some("unavailable");
                Ok(attempt.finish(Duration::from_secs(10))? || is_unavailable)
            })
        },
    )
}

/// Calls `run_attempt` with the attempt's index until it returns true, up to a limit.
pub fn repeat_attempt(
    mut run_attempt: impl FnMut(usize) -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    for attempt_index in 0..MAX_ATTEMPT_COUNT {
        if run_attempt(attempt_index)? {
            break;
        }
    }
    Ok(())
}

/// Calls `run` with a new download, and then deletes its files.
pub fn run_download(
    cluster: &Cluster,
    host: &Host,
    version: Arc<Version>,
    selection: Selection,
    run: impl FnOnce(&Download) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let request = create_request(cluster, host, &version, selection);
    run_request(cluster, host, version, request, run)
}

/// Returns a request with a new name and no options.
pub fn create_request(
    cluster: &Cluster,
    host: &Host,
    version: &Version,
    selection: Selection,
) -> Request {
    Request {
        name: cluster.recorder.create_id("request"),
        host: host.name.clone(),
        version: version.name.clone(),
        selection,
        ..Request::default()
    }
}

/// Like `run_download`, for a result of `create_request`.
pub fn run_request(
    cluster: &Cluster,
    host: &Host,
    version: Arc<Version>,
    request: Request,
    run: impl FnOnce(&Download) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let directory = cluster.directory.join(&request.name);
    run(&Download::new(
        request,
        version,
        host.clone(),
        &directory,
        &cluster.log_directory,
        &cluster.recorder,
    )?)?;
    Ok(fs::remove_dir_all(directory)?)
}

/// Most requests overlap in the hot region, so that workers stream from each other in chains.
fn choose_bulk_request(cluster: &Cluster, rng: &mut StdRng) -> (Arc<Version>, Selection) {
    let version = cluster.versions[usize::from(rng.random_bool(0.15))].clone();
    if rng.random_bool(0.04) {
        // This takes longer than 30 s, so a holder can be lost while its ranges are still queued.
        return (version, vec![vec![0, DATASET_BYTES]]);
    }
    let hot_probability = if cluster.has_weak_uplinks { 0.7 } else { 0.45 };
    if rng.random_bool(hot_probability) {
        let [head, tail] = [(); 2].map(|()| rng.random_range(0..400_000));
        return (
            version,
            vec![vec![
                HOT_REGION.start + head,
                HOT_REGION.end - HOT_REGION.start - head - tail,
            ]],
        );
    }
    match rng.random_range(0..5) {
        0 => (
            cluster.versions[2].clone(),
            select_files(&cluster.versions[2], rng),
        ),
        1 | 2 => (version, select_box(rng)),
        3 => (version, select_ranges(rng, 3, 3_000_000)),
        _ => (version, select_ranges(rng, 150, 80_000)),
    }
}

fn select_files(version: &Version, rng: &mut StdRng) -> Selection {
    let slices = version
        .files
        .values()
        .enumerate()
        .filter(|(index, _)| *index < 2 || rng.random_bool(0.7));
    slices
        .map(|(_, slice)| vec![slice.start, slice.end - slice.start])
        .collect()
}

/// Returns rows of a box in a three-dimensional array, which often overlaps the hot region.
fn select_box(rng: &mut StdRng) -> Selection {
    let (row_count, level_count, level_bytes) = (rng.random_range(80..110), 10, 120 * ROW_BYTES);
    let offset = rng.random_range(0..DATASET_BYTES - (level_count + 1) * level_bytes);
    vec![vec![
        offset,
        rng.random_range(1_500..7_000),
        ROW_BYTES,
        row_count,
        level_bytes,
        level_count,
    ]]
}

/// Returns `count` ranges, in random order and possibly overlapping.
pub fn select_ranges(rng: &mut StdRng, count: usize, max_length: u64) -> Selection {
    (0..count)
        .map(|_| {
            vec![
                rng.random_range(0..DATASET_BYTES - max_length),
                rng.random_range(1..max_length),
            ]
        })
        .collect()
}
