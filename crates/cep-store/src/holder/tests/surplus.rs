//! When a node obeys the order to delete a surplus binding.

use cep_layout::NodeId;
use cep_messages::replication::RunId;

use super::orphans::{LocalFetcher, pin_copy, pin_file};
use super::*;

const PINNED_NUMBER: u64 = 2;
const RUN: RunId = 1;
const OTHER_RUN: RunId = 2;

/// Returns a node whose only copy is pinned, and whose deletion [`RUN`] has prepared.
fn create_prepared() -> (Fixture, Sealed) {
    let mut fixture = Fixture::new();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    pin_copy(&mut fixture, &sealed, true);
    fs::remove_file(&fixture.path).unwrap();
    fixture.writer.prepare_deletion(VERSION, (0..1).into(), RUN);
    (fixture, sealed)
}

#[track_caller]
fn assert_deletion(mut fixture: Fixture, sealed: &Sealed) {
    let deleted_bytes = fixture.writer.delete_binding(VERSION, PINNED_NUMBER, RUN);
    assert_eq!(deleted_bytes.unwrap(), FILE_BYTES);
    assert!(!fixture.get_version_path("2.data").exists());
    let missing = RangeSet::from_iter(fixture.restart().find_missing_bytes(sealed));
    assert_eq!(missing, (0..FILE_BYTES).into());
}

#[track_caller]
fn assert_refusal(mut fixture: Fixture, sealed: &Sealed) {
    let result = fixture.writer.delete_binding(VERSION, PINNED_NUMBER, RUN);
    assert_error(result, "since its deletion was prepared");
    assert_eq!(fixture.restart().find_missing_bytes(sealed), []);
}

#[test]
fn only_a_check_of_its_own_segments_invalidates_a_deletion() {
    let (mut fixture, sealed) = create_prepared();
    (fixture
        .writer
        .repair_indexes(VERSION, &(1..2).into(), OTHER_RUN))
    .unwrap();
    assert_deletion(fixture, &sealed);

    let (mut fixture, sealed) = create_prepared();
    (fixture
        .writer
        .repair_indexes(VERSION, &(0..2).into(), OTHER_RUN))
    .unwrap();
    assert_refusal(fixture, &sealed);
}

#[test]
fn a_restart_or_another_preparation_invalidates_a_deletion() {
    let (fixture, sealed) = create_prepared();
    assert_refusal(fixture.restart(), &sealed);

    let (mut fixture, sealed) = create_prepared();
    (fixture.writer).prepare_deletion(VERSION, (0..1).into(), OTHER_RUN);
    assert_refusal(fixture, &sealed);
}

#[test]
fn a_published_or_unprepared_segment_is_not_deleted() {
    for ((mut fixture, sealed), number, segments) in [
        (Fixture::create_sealed(), 1, 0..1),
        (create_prepared(), PINNED_NUMBER, 1..2),
    ] {
        fixture
            .writer
            .prepare_deletion(VERSION, segments.into(), RUN);

        let deleted_bytes = fixture.writer.delete_binding(VERSION, number, RUN);

        assert_eq!(deleted_bytes.unwrap(), 0);
        assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
    }
}

#[test]
fn a_requested_copy_with_the_number_of_a_repair_copy_is_not_deleted() {
    let (fixture, sealed) = create_prepared();
    // A crash has interrupted the deletion of the repair copy just before its end.
    for name in ["2.data", "2.trees", "2.mirror", "2.segments"] {
        fs::remove_file(fixture.get_version_path(name)).unwrap();
    }
    // The node has also lost the published binding, so both numbers are used again.
    fs::remove_file(fixture.get_version_path("1.segments")).unwrap();
    let mut fixture = fixture.restart();
    fs::write(&fixture.path, &fixture.content).unwrap();
    pin_file(&mut fixture, &sealed);
    fixture.writer.prepare_deletion(VERSION, (0..1).into(), RUN);

    let deleted_bytes = fixture.writer.delete_binding(VERSION, PINNED_NUMBER, RUN);

    assert_eq!(deleted_bytes.unwrap(), 0);
    assert!(fixture.get_version_path("2.data").exists());
}

/// Pins the segment for repair from `source`, and returns whether repair may delete that copy.
fn restore_copy(fixture: &mut Fixture, source: &Fixture, sealed: &Sealed) -> bool {
    let options = crate::holder::PinOptions {
        sources: vec![NodeId(1)],
        shared_segments: (0..1).into(),
        is_repair: true,
    };
    let (records, create_fetcher) = (sealed.get_records(), || LocalFetcher(&source.store));
    let staged = (fixture.store).stage_copies((), &records, &options, create_fetcher, &0.into());
    let binding = (fixture.writer).add_pinned_copies(&sealed.version, staged.unwrap());
    binding.unwrap().is_some()
}

#[test]
fn a_published_file_outlasts_the_repair_copy_beside_it() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    assert!(restore_copy(
        &mut fixture,
        &Fixture::create_sealed().0,
        &sealed
    ));
    let mut fixture = fixture.restart();
    fixture.writer.prepare_deletion(VERSION, (0..1).into(), RUN);

    let deleted_bytes = fixture.writer.delete_binding(VERSION, PINNED_NUMBER, RUN);

    assert_eq!(deleted_bytes.unwrap(), FILE_BYTES);
    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

#[test]
fn a_restored_copy_keeps_its_protection() {
    let (source, sealed) = Fixture::create_sealed();
    for (pin_for_repair, is_deletable) in [(None, false), (Some(false), false), (Some(true), true)]
    {
        let mut fixture = Fixture::create_sealed().0;
        let mut damaged_path = fixture.path.clone();
        if let Some(is_repair) = pin_for_repair {
            fixture = Fixture::new();
            pin_copy(&mut fixture, &sealed, is_repair);
            fs::remove_file(&fixture.path).unwrap();
            damaged_path = fixture.get_version_path("2.data");
        }
        fs::write(damaged_path, vec![0; FILE_BYTES as usize]).unwrap();

        assert_eq!(restore_copy(&mut fixture, &source, &sealed), is_deletable);

        assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
    }
}

#[test]
fn an_intact_pinned_copy_is_not_downloaded_again() {
    let (source, sealed) = Fixture::create_sealed();
    let mut fixture = Fixture::new();
    pin_file(&mut fixture, &sealed);

    assert!(!restore_copy(&mut fixture, &source, &sealed));

    assert!(!fixture.get_version_path("3.data").exists());
}

#[test]
fn a_deletion_needs_no_free_space() {
    let (fixture, sealed) = create_prepared();
    // As on a full disk, the record of damage cannot be replaced.
    fs::create_dir(fixture.get_version_path("health.tmp")).unwrap();

    assert_deletion(fixture, &sealed);
}

#[test]
fn an_interrupted_deletion_can_be_repeated() {
    let (fixture, sealed) = create_prepared();
    fs::remove_file(fixture.get_version_path("2.data")).unwrap();

    let mut fixture = fixture.restart();
    fixture.writer.prepare_deletion(VERSION, (0..1).into(), RUN);

    assert_deletion(fixture, &sealed);
}
