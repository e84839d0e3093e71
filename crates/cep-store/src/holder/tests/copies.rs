//! What a check of copies reads, and what a removal keeps.

use std::sync::atomic::AtomicU64;

use super::*;

#[test]
fn removal_keeps_an_orphan_that_was_moved_into_the_directory() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    fixture.writer.release_version(VERSION).unwrap();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let (orphan, _) = fixture.writer.list_orphans().unwrap().remove(0);
    fs::rename(orphan, fixture.get_version_path("7.0123")).unwrap();

    fixture.writer.remove_version(VERSION).unwrap();

    let (orphan, info) = fixture.writer.list_orphans().unwrap().remove(0);
    assert_eq!(info, sealed.version);
    fixture.writer.restore_orphan(&orphan, VERSION).unwrap();
    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

#[test]
fn release_withdraws_the_announcement() {
    let (mut fixture, _) = Fixture::create_sealed();

    fixture.writer.release_version(VERSION).unwrap();

    let announcements = fixture.store.take_announcements();
    assert!(matches!(&announcements[..], [holdings] if holdings.segments.is_empty()));
}

#[test]
fn release_keeps_pinned_bytes_without_an_index() {
    let mut fixture = Fixture::new();
    fs::create_dir(fixture.get_version_path("")).unwrap();
    fs::write(fixture.get_version_path("1.data"), b"pinned").unwrap();
    assert!(fixture.writer.has_bindings(VERSION).unwrap());

    fixture.writer.release_version(VERSION).unwrap();

    let mut orphans = fs::read_dir(fixture.store.directory.root().join("orphaned")).unwrap();
    let orphan = orphans.next().unwrap().unwrap().path();
    assert_eq!(fs::read(orphan.join("1.data")).unwrap(), b"pinned");
}

#[test]
fn each_run_restores_a_deleted_version_directory() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    let segments = RangeSet::from(0..1);
    for run in 0..2 {
        fs::remove_dir_all(fixture.get_version_path("")).unwrap();

        fixture
            .writer
            .repair_indexes(VERSION, &segments, run)
            .unwrap();
        fixture
            .store
            .scrub_segments(VERSION, &segments, &AtomicU64::default())
            .unwrap();
    }

    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}
