//! What a check of copies reads, and what a removal keeps.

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
            .scrub_segments(VERSION, &segments, &Arc::default());
    }

    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

#[test]
fn new_node_refuses_a_directory_with_content_under_its_names() {
    let (text, mut record) = (b"content".to_vec(), Vec::new());
    crate::checksummed_record::append_record(&mut record, &[]);
    record.pop();
    for (name, content, is_accepted) in [
        ("versions/1/a.nc", &record, false),
        ("identity", &text, false),
        ("versions/1/1.segments", &text, false),
        ("versions/1/1.segments", &record, true),
        ("a.nc", &text, true),
    ] {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();

        for _ in 0..2 {
            let store = HolderStore::open(NodeDirectory::new(root.path()), NonZeroUsize::MIN);
            assert_eq!(store.is_ok(), is_accepted, "{name}");
        }
    }
}

#[test]
fn node_deletes_only_files_with_its_own_names() {
    let (mut fixture, _) = Fixture::create_sealed();
    let root = fixture.store.directory.root().to_owned();
    let incoming =
        ["cruise.nc", "0123456789abcdef.parts.tmp"].map(|name| root.join("incoming").join(name));
    for path in incoming.iter().chain([&fixture.get_version_path("notes")]) {
        fs::write(path, b"content").unwrap();
    }

    fixture.writer.remove_version(VERSION).unwrap();
    fixture.store.directory.clean_incoming().unwrap();

    assert_eq!(incoming.map(|path| path.exists()), [true, false]);
    let orphan = fs::read_dir(root.join("orphaned")).unwrap().next().unwrap();
    let entries = fs::read_dir(orphan.unwrap().path()).unwrap();
    assert_eq!(
        Vec::from_iter(entries.map(|entry| entry.unwrap().file_name())),
        ["notes"]
    );
}

#[test]
fn report_does_not_count_a_copy_that_its_check_has_skipped() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    fixture.path = fixture.directory.path().join("replica/a");
    fs::create_dir(fixture.path.parent().unwrap()).unwrap();
    fs::write(&fixture.path, &fixture.content).unwrap();
    let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
    fixture
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None)
        .unwrap();
    let (store, segments) = (&fixture.store, RangeSet::from(0..1));
    let skipped = store.scrub_segments(VERSION, &segments, &Arc::default());

    flip_byte(&fixture.path, 0);
    assert_eq!(fixture.find_missing_bytes(&sealed), []);

    assert_eq!(
        store
            .report_copies(VERSION, &segments, &skipped)
            .missing_keys,
        (0..1).into()
    );
}

#[test]
fn recheck_notices_a_changed_or_deleted_file() {
    let changes: [fn(&Path); 2] = [
        |path| flip_byte(path, 30 * GROUP_BYTES),
        |path| fs::remove_file(path).unwrap(),
    ];
    for change in changes {
        let (fixture, _) = Fixture::create_sealed();
        assert!(fixture.store.are_copies_unchanged(VERSION, &(0..1).into()));

        change(&fixture.path);

        assert!(!fixture.store.are_copies_unchanged(VERSION, &(0..1).into()));
    }
}
