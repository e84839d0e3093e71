//! Fixed seeds, and one injected bug for each checker.

use super::*;

/// The seeds of every test run. `cargo xtask sim` runs more.
const SEEDS: std::ops::Range<u64> = 0..300;
/// The seeds of each overload scenario.
const OVERLOAD_SEEDS: std::ops::Range<u64> = 0..8;

fn run_seed(seed: u64, bug: Option<InjectedBug>) -> Result<Counts, Violation> {
    run_simulation(Options {
        seed,
        bug,
        ..Options::default()
    })
}

fn assert_detected(bug: InjectedBug, promise: Promise) {
    let is_detected =
        |seed| run_seed(seed, Some(bug)).is_err_and(|violation| violation.promise == promise);
    assert!(
        SEEDS.into_iter().any(is_detected),
        "no seed in {SEEDS:?} reports {bug:?} as a violation of {promise:?}"
    );
}

#[test]
fn fixed_seeds_keep_every_promise_and_reach_every_mechanism() {
    let mut reached = std::collections::BTreeSet::new();
    for seed in SEEDS {
        reached.extend(
            run_seed(seed, None)
                .unwrap_or_else(|violation| panic!("{violation}"))
                .into_keys(),
        );
    }
    for counter in [
        Counter::Completions,
        Counter::UnavailableAnswers,
        Counter::Abandonments,
        Counter::Resumptions,
        Counter::FailedProofs,
        Counter::RelayedPulls,
        Counter::DeferredPulls,
        Counter::DirectPulls,
        Counter::StagedPulls,
        Counter::CachedPulls,
    ] {
        assert!(
            reached.contains(&counter),
            "no seed in {SEEDS:?} reaches {counter:?}"
        );
    }
}

fn run_streams(seed: u64, bug: Option<InjectedBug>) -> Result<Counts, Violation> {
    run_simulation(Options {
        seed,
        bug,
        has_streams: true,
        ..Options::default()
    })
}

#[test]
fn streams_keep_every_promise() {
    let run = |seed| run_streams(seed, None).unwrap_or_else(|violation| panic!("{violation}"));
    let reached: Counts = SEEDS.flat_map(run).collect();
    for counter in [Counter::TestPulls, Counter::WindowSteps] {
        assert!(
            reached.contains_key(&counter),
            "no seed reaches {counter:?}"
        );
    }
}

fn assert_detected_in_streams(bug: InjectedBug, promise: Promise) {
    let mut violations = SEEDS.filter_map(|seed| run_streams(seed, Some(bug)).err());
    assert!(violations.any(|violation| violation.promise == promise));
}

#[test]
fn window_checker_detects_a_stream_that_stores_everything() {
    assert_detected_in_streams(InjectedBug::IgnoreWindow, Promise::BoundedWindow);
}

#[test]
fn coverage_checker_detects_a_stream_of_discarded_leaves() {
    assert_detected_in_streams(InjectedBug::DiscardUnconsumed, Promise::ExactCoverage);
}

#[test]
fn removal_checker_detects_a_cache_that_keeps_the_version() {
    assert_detected(InjectedBug::IgnoreCacheRemoval, Promise::CacheRemoval);
}

#[test]
fn every_request_completes_under_overload() {
    for (name, overload) in Overload::ALL {
        for seed in OVERLOAD_SEEDS {
            let options = Options {
                seed,
                overload: Some(overload),
                ..Options::default()
            };
            let counts =
                run_simulation(options).unwrap_or_else(|violation| panic!("{name}: {violation}"));
            assert!(
                counts[&Counter::Completions] >= 32,
                "{name}, seed {seed}: {counts:?}"
            );
        }
    }
}

#[test]
fn seed_determines_the_run() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed, None), run_seed(seed, None));
    }
}

#[test]
fn integrity_checker_detects_skipped_verification() {
    assert_detected(InjectedBug::SkipVerification, Promise::Integrity);
}

#[test]
fn durability_checker_detects_an_acknowledgement_before_the_commit() {
    assert_detected(
        InjectedBug::AcknowledgeBeforeCommit,
        Promise::DurableRequests,
    );
}

#[test]
fn coverage_checker_detects_a_dropped_leaf() {
    assert_detected(InjectedBug::DropLeaf, Promise::ExactCoverage);
}

#[test]
fn silence_checker_detects_fake_probe_replies() {
    assert_detected(InjectedBug::FakeProbeReply, Promise::BoundedSilence);
}

#[test]
fn false_unavailability_checker_detects_a_report_without_a_probe() {
    assert_detected(
        InjectedBug::ForgetHolderAddresses,
        Promise::NoFalseUnavailability,
    );
}

#[test]
fn resend_checker_detects_an_ignored_journal() {
    assert_detected(InjectedBug::IgnoreJournal, Promise::NoResend);
}

#[test]
fn liveness_checker_detects_a_worker_that_is_never_served() {
    assert_detected(InjectedBug::SkipSnapshotAfterFailover, Promise::Liveness);
}

#[test]
fn seeds_with_rare_faults_keep_every_promise() {
    for result in [
        run_seed(2_111_689, None),
        run_streams(1_194_217, None),
        run_streams(1_102_378, None),
        run_seed(22_055_078, None),
        run_streams(25_019_378, None),
        run_streams(41_004_523, None),
        run_seed(74_015_574, None),
        run_seed(110_008_568, None),
        run_streams(83_041_801, None),
        run_streams(61_025_476, None),
        run_streams(73_000_249, None),
        run_streams(73_002_229, None),
        run_streams(73_025_012, None),
    ] {
        result.unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
#[ignore = "an unrelated change can make this seed pass"]
#[should_panic = "Liveness"]
fn starved_leader_is_expected_to_leave_a_throttled_holder_idle() {
    run_overload_seed(Overload::SchedulerCpu, 81_000_233);
}

#[test]
#[ignore = "an unrelated change can make this seed pass"]
#[should_panic = "Liveness"]
fn relays_behind_one_slow_link_are_expected_to_stall() {
    run_overload_seed(Overload::WorkerLink, 81_000_048);
}

#[test]
#[ignore = "an unrelated change can make this seed pass"]
#[should_panic = "Liveness"]
fn relays_of_damaged_cells_are_expected_to_wait_for_each_other() {
    run_seed(7_300_181, None).unwrap_or_else(|violation| panic!("{violation}"));
}

fn run_overload_seed(overload: Overload, seed: u64) {
    let options = Options {
        seed,
        overload: Some(overload),
        ..Options::default()
    };
    run_simulation(options).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn slow_holder_link_keeps_every_promise() {
    for seed in [5_000_061, 5_000_145, 5_000_164, 5_000_174, 5_000_193] {
        run_holder_link_seed(None, seed).unwrap_or_else(|violation| panic!("{violation}"));
    }
}

#[test]
#[ignore = "an unrelated change can make these seeds pass"]
#[should_panic = "Liveness"]
fn workers_progress_behind_a_very_slow_holder_link() {
    assert_kept_behind_holder_link(Promise::Liveness, 4_000.0, 91_000_000);
}

#[test]
fn removal_passes_the_queue_of_a_very_slow_holder_link() {
    assert_kept_behind_holder_link(Promise::CacheRemoval, 6_000.0, 5_000_145);
}

/// Any change of the product changes the run of a seed, so this tries 100 from `first_seed` on.
fn assert_kept_behind_holder_link(promise: Promise, bytes_per_s: f64, first_seed: u64) {
    for seed in first_seed..first_seed + 100 {
        if let Err(violation) = run_holder_link_seed(Some(bytes_per_s), seed) {
            // Each of these two has its own test.
            let is_known = matches!(violation.promise, Promise::Liveness | Promise::CacheRemoval);
            assert!(is_known && violation.promise != promise, "{violation}");
        }
    }
}

fn run_holder_link_seed(bytes_per_s: Option<f64>, seed: u64) -> Result<Counts, Violation> {
    run_simulation(Options {
        seed,
        overload: Some(Overload::HolderLink),
        holder_link_bytes_per_s: bytes_per_s,
        ..Options::default()
    })
}

#[test]
fn replica_that_is_added_and_lost_without_a_leader_is_reported_in_time() {
    run_seed(7_411_847, None).unwrap_or_else(|violation| panic!("{violation}"));
}
