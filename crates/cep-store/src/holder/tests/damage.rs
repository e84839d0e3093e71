//! Changed, truncated and repaired files, and damaged hashes.

use super::*;

fn get_damaged_cells(fixture: &Fixture) -> RangeSet {
    fixture.store.request_announcement(None);
    fixture.store.take_announcements().remove(0).damaged_cells
}

fn run_monitor(fixture: &Fixture) {
    let owner_count = Arc::strong_count(&fixture.store);
    Monitor::new(fixture.store.clone()).run_step();
    // A slow fsync outlasts the step.
    while Arc::strong_count(&fixture.store) > owner_count {
        std::thread::yield_now();
    }
}

#[test]
fn failed_proof_retires_exactly_the_changed_group() {
    let (fixture, sealed) = Fixture::create_sealed();
    flip_byte(&fixture.path, 7 * GROUP_BYTES + 1);
    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(7..8));
    assert_eq!(get_damaged_cells(&fixture), (7..8).into());
}

#[test]
fn false_report_and_malformed_requests_retire_nothing() {
    let (fixture, sealed) = Fixture::create_sealed();
    for leaves in [0..100, 2_000..u64::MAX, u64::MAX - 1..u64::MAX] {
        let request = BlockRequest {
            segment: 0,
            leaves: leaves.into(),
            anchors: Anchors::root(),
        };
        fixture.store.check_block(VERSION, &request);
        fixture.store.read_block(VERSION, &request, &mut Vec::new());
    }
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn truncated_file_serves_its_whole_groups() {
    let (fixture, sealed) = Fixture::create_sealed();
    fs::write(
        &fixture.path,
        &fixture.content[..30 * GROUP_BYTES as usize + 5],
    )
    .unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(30..41));
}

#[test]
fn monitor_retires_a_missing_file_and_restores_its_replacement() {
    let (fixture, sealed) = Fixture::create_sealed();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
    fs::remove_file(&fixture.path).unwrap();
    run_monitor(&fixture);
    let fixture = fixture.restart();
    assert_eq!(get_damaged_cells(&fixture), (0..41).into());

    fs::write(&fixture.path, &fixture.content).unwrap();
    run_monitor(&fixture);

    assert_eq!(get_damaged_cells(&fixture), RangeSet::new());
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn file_on_a_late_mount_is_missing_and_then_served_without_hashing() {
    let mut fixture = Fixture::new();
    let [mounted, unmounted] =
        ["mounted", "unmounted"].map(|name| fixture.path.with_file_name(name));
    fs::create_dir(&mounted).unwrap();
    fixture.path = mounted.join("a");
    fs::write(&fixture.path, &fixture.content).unwrap();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    flip_byte(&fixture.path, 0);
    run_monitor(&fixture);
    // Any check of the segment's bytes would rebuild this file.
    let trees_path = fixture.get_version_path("1.trees");
    fs::remove_file(&trees_path).unwrap();

    for is_found_by_read in [false, true] {
        fs::rename(&mounted, &unmounted).unwrap();
        if !is_found_by_read {
            run_monitor(&fixture);
            fixture = fixture.restart();
        }
        assert_eq!(
            fixture.get_outcome(100..200),
            BlockOutcome::absent(Absence::NotHeld)
        );
        assert_eq!(get_damaged_cells(&fixture), (0..41).into());

        fs::rename(&unmounted, &mounted).unwrap();
        run_monitor(&fixture);

        assert_eq!(get_damaged_cells(&fixture), (0..1).into());
        assert!(!trees_path.exists());
    }
}

#[test]
fn every_damaged_hash_is_rebuilt_with_or_without_damaged_data() {
    let (fixture, sealed) = Fixture::create_sealed();
    let trees_path = fixture.get_version_path("1.trees");
    let trees = fs::read(&trees_path).unwrap();
    for expected in [Vec::new(), get_groups(6..7)] {
        // Group 6 cannot be told from its sibling once both its bytes and its hash are damaged.
        for index in (0..trees.len() as u64 / 32).filter(|&index| index != 6) {
            flip_byte(&trees_path, index * 32);
            let request = BlockRequest {
                segment: 0,
                leaves: (0..1).into(),
                anchors: Anchors::root(),
            };
            fixture.store.check_block(VERSION, &request);
            assert_eq!(
                fixture.find_missing_bytes(&sealed),
                expected,
                "hash {index}"
            );
            assert_eq!(fs::read(&trees_path).unwrap(), trees, "hash {index}");
        }
        flip_byte(&fixture.path, 6 * GROUP_BYTES);
    }
}

#[test]
fn rebuild_overwrites_no_hash_that_it_cannot_confirm() {
    let (fixture, sealed) = Fixture::create_sealed();
    flip_byte(&fixture.path, 6 * GROUP_BYTES);
    let segment = fixture.store.get_segment(VERSION, (0, 1)).unwrap();
    let tree = segment.get_tree();
    // Every read of a directory fails.
    let (stored, result) = tree.read_rows(fixture.directory.path(), &segment.bound.extent);
    assert!(result.is_err());

    segment.rebuild_tree(tree, &stored, false).unwrap();

    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(6..7));
}

#[test]
fn unreadable_index_is_skipped_and_outlasts_the_next_binding() {
    let (fixture, sealed) = Fixture::create_sealed();
    let [index_path, saved_path] =
        ["1.segments", "saved"].map(|name| fixture.get_version_path(name));
    fs::rename(&index_path, &saved_path).unwrap();
    fs::create_dir(&index_path).unwrap();

    let mut fixture = fixture.restart();

    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(0..41));
    let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
    fixture
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None)
        .unwrap();
    assert!(fixture.get_version_path("1.trees").exists());
}

#[test]
fn lost_health_record_makes_the_monitor_hash_every_segment() {
    let (fixture, _) = Fixture::create_sealed();
    fs::write(fixture.get_version_path("health"), "damaged").unwrap();
    let trees_path = fixture.get_version_path("1.trees");
    fs::remove_file(&trees_path).unwrap();
    let fixture = fixture.restart();

    run_monitor(&fixture);

    assert!(trees_path.exists());
}

#[test]
fn failed_binding_is_a_definite_absence_until_a_later_one_succeeds() {
    let mut fixture = Fixture::new();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    assert_eq!(
        fixture.get_outcome(0..1),
        BlockOutcome::absent(Absence::Unready)
    );
    std::os::unix::fs::symlink("/dev/full", fixture.get_version_path("1.trees")).unwrap();

    assert_error(fixture.writer.bind_parts(&sealed.get_records()), "No space");
    assert_eq!(
        fixture.get_outcome(0..1),
        BlockOutcome::absent(Absence::NotHeld)
    );

    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn missing_hash_files_are_rebuilt_from_the_data() {
    let mut fixture = Fixture::new();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fs::write(fixture.get_version_path("1.hashes"), "").unwrap();
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    fs::remove_file(fixture.get_version_path("1.trees")).unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn file_that_changed_at_a_cut_before_the_binding_is_served_after_its_repair() {
    let mut fixture = Fixture::new();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let sealed = Sealed::new(
        &fixture.content,
        &[(0..99_999).into(), (0..FILE_BYTES).into()],
    );
    flip_byte(&fixture.path, 99_998);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    assert_ne!(fixture.find_missing_bytes(&sealed), []);

    flip_byte(&fixture.path, 99_998);
    run_monitor(&fixture);

    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn second_store_cannot_open_the_directory() {
    let fixture = Fixture::new();
    assert!(fixture.store.directory.is_node_running());
    assert_error(
        HolderStore::open(fixture.store.directory.clone(), NonZeroUsize::MIN),
        "in use",
    );
}

#[test]
fn no_byte_of_a_link_target_is_sent_unless_it_has_the_sealed_content() {
    for create_link in [
        std::os::unix::fs::symlink::<PathBuf, PathBuf>,
        fs::hard_link,
    ] {
        let (fixture, sealed) = Fixture::create_sealed();
        let target = fixture.path.with_file_name("target");
        fs::write(&target, &fixture.content).unwrap();
        flip_byte(&target, 0);
        fs::remove_file(&fixture.path).unwrap();
        create_link(target, fixture.path.clone()).unwrap();

        assert_eq!(
            fixture.get_outcome(0..1),
            BlockOutcome::absent(Absence::Damaged)
        );
        assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(0..1));
    }
}

#[test]
fn file_is_served_soon_after_a_long_period_of_read_errors() {
    let (fixture, sealed) = Fixture::create_sealed();
    let segment = fixture.store.get_segment(VERSION, (0, 1)).unwrap();
    let mut monitor = Monitor::new(fixture.store.clone());
    fs::remove_file(&fixture.path).unwrap();
    fs::create_dir(&fixture.path).unwrap();
    (0..130).for_each(|_| monitor.run_step());
    assert_eq!(get_damaged_cells(&fixture), (0..41).into());

    fs::remove_dir(&fixture.path).unwrap();
    fs::write(&fixture.path, &fixture.content).unwrap();
    // The end of read errors changes no fingerprint.
    segment.health.lock().fingerprint = segment.bound.source.read_fingerprint();
    (0..8).for_each(|_| monitor.run_step());

    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn blocked_check_does_not_stop_the_checks_of_other_files() {
    let mut fixture = Fixture::new();
    let paths = [fixture.path.clone(), fixture.path.with_file_name("other")];
    let patterns = ["0:16384", &format!("16384:{}", FILE_BYTES - 16384)];
    for (path, pattern) in paths.iter().zip(patterns) {
        fs::write(path, &fixture.content).unwrap();
        let source = PublicationSource {
            path: path.clone(),
            file_name: Some("a".into()),
            ..fixture.describe_source(&[pattern])
        };
        fixture.publish(&source).unwrap();
    }
    let sealed = Sealed::new(&fixture.content, &patterns.map(parse_extent));
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    paths.iter().try_for_each(fs::remove_file).unwrap();
    let blocked_segment = fixture.store.get_segment(VERSION, (0, 1)).unwrap();
    let _blocked_check = blocked_segment.check_lock.lock();

    Monitor::new(fixture.store.clone()).run_step();

    assert_eq!(get_damaged_cells(&fixture), (1..41).into());
}

#[test]
fn failed_write_of_the_health_is_repeated_and_noticed_by_a_restart() {
    let (fixture, _) = Fixture::create_sealed();
    let [health_path, temporary_path] =
        ["health", "health.tmp"].map(|name| fixture.get_version_path(name));
    fs::create_dir(&temporary_path).unwrap();
    flip_byte(&fixture.path, 0);
    run_monitor(&fixture);
    assert_eq!(health_path.metadata().unwrap().len(), 0);

    fs::remove_dir(&temporary_path).unwrap();
    run_monitor(&fixture);

    assert_eq!(get_damaged_cells(&fixture.restart()), (0..1).into());
}

#[test]
fn index_is_loaded_once_it_is_readable() {
    let (fixture, sealed) = Fixture::create_sealed();
    let [index_path, saved_path] =
        ["1.segments", "saved"].map(|name| fixture.get_version_path(name));
    fs::rename(&index_path, &saved_path).unwrap();
    fs::create_dir(&index_path).unwrap();
    let mut fixture = fixture.restart();
    assert_eq!(
        fixture.writer.list_unread_bindings().unwrap(),
        [(VERSION, 1)]
    );
    assert!(fixture.writer.reload_binding(VERSION, 1));

    fs::remove_dir(&index_path).unwrap();
    fs::rename(&saved_path, &index_path).unwrap();

    assert!(!fixture.writer.reload_binding(VERSION, 1));
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn marker_that_was_unreadable_at_the_start_is_not_taken_for_a_killed_publisher() {
    let fixture = Fixture::new();
    let path = fixture
        .directory
        .path()
        .join("node/incoming/0000000000000001.marker");
    fs::create_dir(&path).unwrap();
    let mut fixture = fixture.restart();
    assert_error(fixture.writer.retain_publications(VERSION, &[]), "1.marker");

    fs::remove_dir(&path).unwrap();
    fs::write(&path, "s").unwrap();
    run_monitor(&fixture);

    let states = fixture.writer.retain_publications(VERSION, &[]).unwrap();
    assert_eq!(
        states[&PublicationId(1)],
        cep_messages::publication::PublicationState::Undecided
    );
}

#[test]
fn segment_is_served_although_its_rebuilt_hashes_cannot_be_written() {
    let (fixture, sealed) = Fixture::create_sealed();
    let path = fixture.get_version_path("1.trees");
    let expected_hashes = fs::read(&path).unwrap();
    let scrub = || {
        fixture
            .store
            .scrub_segments(VERSION, &(0..1).into(), &Default::default())
    };
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();

    scrub();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);

    fs::remove_dir(&path).unwrap();
    scrub();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
    assert!(fs::read(&path).unwrap() == expected_hashes);
}

#[test]
fn returned_file_is_untested_until_a_pull_finds_it() {
    let mut fixture = Fixture::new();
    let [directory, moved] = ["store", "moved"].map(|name| fixture.directory.path().join(name));
    fs::create_dir_all(directory.join("array")).unwrap();
    fixture.path = directory.join("array/a");
    fs::write(&fixture.path, &fixture.content).unwrap();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    let mut monitor = MissingFileMonitor::new(fixture.store.clone());
    let mut list = AbsenceList::new(fixture.store.clone(), 0);
    let mut find_listed_reason = || {
        monitor.run_step();
        let mut entries = list.list_absences(VERSION).segments.into_iter();
        entries.find_map(|(reason, ids)| ids.contains(0).then_some(reason))
    };

    fs::rename(&directory, &moved).unwrap();
    let missing = BlockOutcome::absent(Absence::NotHeld);
    assert_eq!(fixture.get_outcome(0..1), missing);
    assert_eq!(find_listed_reason(), Some(Absence::NotHeld));

    fs::create_dir(&directory).unwrap();
    assert_eq!(find_listed_reason(), Some(Absence::Untested));
    assert_eq!(fixture.get_outcome(0..1), missing);
    assert_eq!(find_listed_reason(), Some(Absence::NotHeld));

    fs::rename(&moved, &directory).unwrap();
    assert_eq!(find_listed_reason(), Some(Absence::Untested));
    assert_eq!(fixture.get_outcome(0..1), BlockOutcome::Complete);
    assert_eq!(find_listed_reason(), None);
}
