//! Publication, replacement, the roots at cuts, and replicas.

use rand::Rng;

use super::*;

#[test]
fn segments_cut_from_a_part_have_the_roots_of_their_own_bytes() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..20 {
        let mut create_pattern = || {
            let offset = random.random_range(0..FILE_BYTES / 2);
            let max_length: u64 = 100_000 >> random.random_range(0..12u32);
            let length = random.random_range(1..=max_length);
            let stride = length + random.random_range(1..50_000);
            let count = random.random_range(1..=(FILE_BYTES - offset) / stride);
            format!("{offset}:{length}:{stride}:{count}")
        };
        let patterns = [(); 3].map(|()| create_pattern());
        let mut extents = patterns
            .each_ref()
            .map(|pattern| parse_extent(pattern))
            .to_vec();
        extents.push((0..FILE_BYTES).into());
        let mut fixture = Fixture::new();
        let sealed = Sealed::new(&fixture.content, &extents);
        fixture.publish(&fixture.describe_source(&[])).unwrap();
        fixture
            .publish(&fixture.describe_source(&[&patterns[0]]))
            .unwrap();

        for (index, part) in fixture.list_parts().unwrap().iter().enumerate() {
            let covered = sealed
                .segments
                .iter()
                .filter(|segment| part.extent.covers(&segment.extent));
            let (queries, expected): (Vec<_>, Vec<_>) = covered
                .map(|segment| ((index as u32, segment.extent.clone()), segment.root))
                .unzip();
            assert_eq!(
                fixture.writer.compute_roots(VERSION, &queries).unwrap(),
                expected,
                "{patterns:?}"
            );
        }
        fixture.writer.bind_parts(&sealed.get_records()).unwrap();
        assert_eq!(
            fixture.restart().find_missing_bytes(&sealed),
            [],
            "{patterns:?}"
        );
    }
}

#[test]
fn stored_tree_skips_long_runs_of_missing_nodes() {
    let mut fixture = Fixture::new();
    let ends = parse_extent("0:100:640000:2");
    let sealed = Sealed::new(
        &fixture.content,
        &[ends, (100..640_000).into(), (640_100..FILE_BYTES).into()],
    );
    fixture
        .publish(&fixture.describe_source(&["0:100:640000:2"]))
        .unwrap();

    fixture.writer.bind_parts(&sealed.get_records()).unwrap();

    assert_eq!(
        fixture.find_missing_bytes(&sealed),
        [100..640_000, 640_100..FILE_BYTES]
    );
    // Groups 0 and 39 are two arrays. The five levels above span 20, 10, 5, 3 and 2 nodes.
    assert_eq!(
        fixture
            .get_version_path("1.trees")
            .metadata()
            .unwrap()
            .len(),
        42 * 32
    );
}

#[test]
fn part_at_an_offset_is_split_at_the_segment_limit() {
    let mut fixture = Fixture::new();
    let (offset, limit) = ((1 << 30) - 1_001, 1 << 30);
    let mut source = fixture.describe_source(&["1:2001"]);
    (source.offset, source.file_size) = (Some(offset), Some(1 << 40));

    fixture.publish(&source).unwrap();

    let parts = fixture.list_parts().unwrap();
    let bounds: Vec<_> = parts.iter().map(|part| part.extent.bounds()).collect();
    assert_eq!(bounds, [offset + 1..limit, limit..limit + 1_001]);
    let row = Row::from_bytes(&bounds[1].clone().into(), &fixture.content[1_001..2_002]);
    assert_eq!(
        row.fold_to(MAX_LEVEL).hashes(),
        [parts[1].root],
        "{parts:?}"
    );
}

#[test]
fn later_publication_replaces_only_the_parts_that_it_covers() {
    let mut fixture = Fixture::new();
    let mut publish = |pattern| {
        fixture
            .publish(&fixture.describe_source(&[pattern]))
            .unwrap();
        let parts = fixture.list_parts().unwrap();
        parts
            .iter()
            .map(|part| part.extent.bounds())
            .collect::<Vec<_>>()
    };
    publish("0:100");
    assert_eq!(publish("50:100"), [50..150, 0..100]);
    assert_eq!(publish("0:100"), [0..100, 50..150]);
    assert_eq!(publish("10:140"), [10..150, 0..100]);
}

#[test]
fn contiguous_part_neither_replaces_nor_serves_the_strided_part_around_it() {
    let patterns = ["0:8:100000:4", "8:99992"];
    let mut parts = patterns.map(parse_extent).to_vec();
    let published = parts[0].union(&parts[1]).unwrap();
    parts.push(Extent::from(0..FILE_BYTES).subtract(&published).unwrap());
    let mut fixture = Fixture::new();
    for pattern in patterns {
        fixture
            .publish(&fixture.describe_source(&[pattern]))
            .unwrap();
    }
    assert_eq!(fixture.list_parts().unwrap().len(), 2);
    let sealed = Sealed::new(&fixture.content, &parts);
    // An interrupted binding leaves this file.
    fs::write(fixture.get_version_path("1.trees"), "").unwrap();
    let mut fixture = fixture.restart();

    fixture.writer.bind_parts(&sealed.get_records()).unwrap();

    assert_eq!(
        fixture.find_missing_bytes(&sealed),
        parts[2].expand(0..FILE_BYTES).ranges()
    );
}

#[test]
fn replacement_of_random_parts_matches_plain_byte_sets() {
    let mut random = StdRng::seed_from_u64(3);
    let mut fixture = Fixture::new();
    let mut expected: Vec<(u64, RangeSet)> = Vec::new();
    for _ in 0..60 {
        let (offset, length) = (random.random_range(0..12), random.random_range(1..8));
        let stride = length + random.random_range(0..2) * random.random_range(1..12);
        let pattern = format!("{offset}:{length}:{stride}:{}", random.random_range(1..4));
        let file_length = FILE_BYTES + u64::from(random.random_ratio(1, 20));
        let mut source = fixture.describe_source(&[&pattern]);
        source.file_size = Some(file_length);
        fixture.publish(&source).unwrap();

        let bytes = parse_extent(&pattern).expand(0..FILE_BYTES);
        expected.retain(|older| older.0 == file_length && !older.1.subtract(&bytes).is_empty());
        expected.insert(0, (file_length, bytes));
        let parts = fixture.list_parts().unwrap().into_iter();
        let actual = parts.map(|part| (part.file_length, part.extent.expand(0..FILE_BYTES)));
        assert_eq!(actual.collect::<Vec<_>>(), expected, "{pattern}");
    }
}

/// Publishes `path`, and returns the names of the current parts.
fn publish_path(fixture: &mut Fixture, path: &Path) -> Vec<String> {
    let source = PublicationSource {
        path: path.to_owned(),
        ..Default::default()
    };
    fixture.publish(&source).unwrap();
    let parts = fixture.list_parts().unwrap();
    parts.into_iter().map(|part| part.name).collect()
}

fn create_directory(fixture: &Fixture, name: &str, file_names: &[&str]) -> PathBuf {
    let path = fixture.directory.path().join(name);
    fs::create_dir(&path).unwrap();
    for file_name in file_names {
        fs::write(path.join(file_name), &fixture.content).unwrap();
    }
    path
}

#[test]
fn replaced_file_does_not_return_but_is_bound_if_it_was_sealed() {
    let mut fixture = Fixture::new();
    let first = create_directory(&fixture, "first", &["a", "b"]);
    let second = create_directory(&fixture, "second", &["a", "c"]);
    publish_path(&mut fixture, &first);
    assert_eq!(publish_path(&mut fixture, &second), ["a", "b", "c"]);
    fs::remove_file(second.join("a")).unwrap();
    assert_eq!(publish_path(&mut fixture, &second), ["b", "c"]);

    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn publication_replaces_those_of_its_given_path_and_of_its_target() {
    let mut fixture = Fixture::new();
    let first = create_directory(&fixture, "first", &["a"]);
    let second = create_directory(&fixture, "second", &["b", "c"]);
    let link = first.with_file_name("latest");
    std::os::unix::fs::symlink(&first, &link).unwrap();
    assert_eq!(publish_path(&mut fixture, &link), ["a"]);

    fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&second, &link).unwrap();
    assert_eq!(
        publish_path(&mut fixture, &first.join("../latest/")),
        ["b", "c"]
    );

    fs::remove_file(second.join("b")).unwrap();
    assert_eq!(publish_path(&mut fixture, &second), ["c"]);
}

#[test]
fn replica_in_another_file_leaves_the_original_served() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    fixture.path = create_directory(&fixture, "replica", &["a"]).join("a");
    let replica_path = fixture.path.clone();
    let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
    fixture
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None)
        .unwrap();
    let fixture = fixture.restart();

    let block = BlockRequest {
        segment: 0,
        leaves: (0..1).into(),
        anchors: Anchors::root(),
    };
    fixture
        .store
        .set_blocked_files([(replica_path.as_path().into(), Absence::Blocked)].into());
    assert_eq!(
        *fixture.store.get_block_path(VERSION, &block).unwrap(),
        *fixture.path
    );
    fixture.store.set_blocked_files([].into());

    flip_byte(&replica_path, 0);
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
    fs::write(&replica_path, "").unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn overlapping_parts_in_two_files_of_one_node_are_both_served() {
    let mut fixture = Fixture::new();
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    fixture.path = create_directory(&fixture, "piece", &["a"]).join("a");
    fixture
        .publish(&fixture.describe_source(&["0:50000"]))
        .unwrap();
    let sealed = Sealed::new(
        &fixture.content,
        &[(0..FILE_BYTES).into(), (0..50_000).into()],
    );
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();

    fs::remove_file(&fixture.path).unwrap();

    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn directory_is_replaced_as_a_whole_and_excludes_the_data_directory() {
    let mut fixture = Fixture::new();
    let path = fixture.directory.path().to_owned();
    fs::create_dir(path.join("b")).unwrap();
    fs::write(path.join("b/empty"), "").unwrap();
    let source = PublicationSource {
        path,
        file_name: Some("run/".into()),
        ..Default::default()
    };
    let list_names = |fixture: &mut Fixture| {
        fixture.publish(&source).unwrap();
        fixture
            .list_parts()
            .unwrap()
            .into_iter()
            .map(|part| part.name)
            .collect::<Vec<_>>()
    };
    assert_eq!(list_names(&mut fixture), ["run/a", "run/b/empty"]);
    fs::remove_file(&fixture.path).unwrap();
    assert_eq!(list_names(&mut fixture), ["run/b/empty"]);
}

#[test]
fn invalid_sources_are_refused_and_leave_no_file() {
    let fixture = Fixture::new();
    let check = |edit: fn(&mut PublicationSource), patterns: &[&str], fragment| {
        let mut source = fixture.describe_source(patterns);
        edit(&mut source);
        assert_error(fixture.stage(&source), fragment);
    };
    check(|source| source.offset = Some(1), &[], "--file-size");
    check(
        |source| source.file_size = Some(5),
        &[],
        "exceeds file size 5",
    );
    check(|source| source.file_size = Some(u64::MAX), &[], "limit");
    check(
        |source| (source.offset, source.file_size) = (Some(u64::MAX), Some(9)),
        &[],
        "exceeds",
    );
    check(
        |source| source.file_name = Some("../a".into()),
        &[],
        "invalid file name",
    );
    check(|source| source.path.set_file_name("absent"), &[], "absent");
    check(
        |source| source.path.set_file_name("node/versions"),
        &[],
        "no file",
    );
    check(
        |source| source.path.set_file_name(""),
        &["0:1"],
        "must name its file",
    );
    check(|_| {}, &["655000:1000"], "range end 656000");
    drop(fixture.stage(&fixture.describe_source(&[])).unwrap());
    assert_eq!(
        fixture
            .directory
            .path()
            .join("node/incoming")
            .read_dir()
            .unwrap()
            .count(),
        0
    );
}

#[test]
fn seal_names_changed_groups_but_accepts_a_rewrite_of_the_same_bytes() {
    let mut fixture = Fixture::new();
    fixture.publish(&fixture.describe_source(&[])).unwrap();

    flip_byte(&fixture.path, 20_000);
    assert_error(fixture.list_parts(), "16384..32768");
    let query = [(0, Extent::from(0..17_000))];
    assert_error(
        fixture.writer.compute_roots(VERSION, &query),
        "16384..32768",
    );

    flip_byte(&fixture.path, 20_000);
    assert_eq!(fixture.list_parts().unwrap().len(), 1);
}

#[test]
fn replica_must_equal_the_sealed_content() {
    let mut fixture = Fixture::new();
    let sealed = Sealed::new(
        &fixture.content,
        &[(0..1_000).into(), (1_000..FILE_BYTES).into()],
    );
    let add_replica = |fixture: &mut Fixture, edit: fn(&mut PublicationSource)| {
        let mut source = fixture.describe_source(&[]);
        edit(&mut source);
        let staged = fixture.stage(&source).unwrap();
        fixture
            .writer
            .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None)
    };
    assert_error(
        add_replica(&mut fixture, |source| source.file_name = Some("b".into())),
        "not one of",
    );
    assert_error(
        add_replica(&mut fixture, |source| source.file_size = Some(1 << 20)),
        "1048576 bytes",
    );
    flip_byte(&fixture.path, 999);
    assert_error(
        add_replica(&mut fixture, |_| {}),
        "differs from the sealed content within bytes 0..1000",
    );
    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(0..41));

    flip_byte(&fixture.path, 999);
    assert_eq!(add_replica(&mut fixture, |_| {}).unwrap(), (0..2).into());
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn removal_frees_the_hashes_and_keeps_the_published_file() {
    let (mut fixture, sealed) = Fixture::create_sealed();

    fixture.writer.remove_version(VERSION).unwrap();

    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(0..41));
    assert_eq!(fixture.writer.list_versions(None).unwrap(), []);
    assert_eq!(fs::read(&fixture.path).unwrap(), fixture.content);
}

#[test]
fn only_links_to_published_files_outside_the_directory_are_refused() {
    let fixture = Fixture::new();
    let root = fixture.directory.path().join("run");
    fs::create_dir_all(root.join("grid")).unwrap();
    fs::write(root.join("grid/mask"), "mask").unwrap();
    let create_link = |name, target: &Path| std::os::unix::fs::symlink(target, root.join(name));
    create_link("relative", "../run/grid".as_ref()).unwrap();
    create_link("absolute", &root.join("grid/mask")).unwrap();
    let mut source = PublicationSource {
        path: root.clone(),
        ..Default::default()
    };
    assert_eq!(fixture.stage(&source).unwrap().file_count, 3);

    create_link("grid/external", &fixture.path).unwrap();
    create_link("indirect", "grid/external".as_ref()).unwrap();
    assert_error(fixture.stage(&source), "--follow-external-links");

    let select = |name: &str| {
        let (file, pattern) = (Some(name.into()), "0:1".parse().unwrap());
        Some(vec![NamedPattern { file, pattern }])
    };
    for name in ["indirect", "relative/external"] {
        source.selection = select(name);
        assert_error(fixture.stage(&source), name);
    }
    source.selection = select("relative/mask");
    assert_eq!(fixture.stage(&source).unwrap().file_count, 1);
}

#[test]
fn subdirectories_of_the_node_are_not_published() {
    let (fixture, _) = Fixture::create_sealed();
    let source = PublicationSource {
        path: fixture.get_version_path(""),
        ..Default::default()
    };
    assert_error(fixture.stage(&source), "no file");
}

#[test]
fn node_refuses_a_publication_with_any_file_that_it_cannot_open() {
    let mut fixture = Fixture::new();
    let path = create_directory(&fixture, "run", &["a", "b"]);
    let source = PublicationSource {
        path: path.clone(),
        ..Default::default()
    };
    let staged = fixture.stage(&source).unwrap();
    fs::remove_file(path.join("b")).unwrap();
    assert_error(
        fixture.writer.adopt_publication(VERSION, staged.id),
        "run/b",
    );

    let staged = fixture.stage(&source).unwrap();
    fs::remove_file(path.join("a")).unwrap();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    let replica = fixture
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None);
    assert_error(replica, "run/a");
}

#[test]
fn replica_of_a_publisher_that_has_ended_is_not_bound() {
    let mut fixture = Fixture::new();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
    drop(PublicationMarker::create(&fixture.store.directory, staged.id).unwrap());

    let replica = fixture
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None);

    assert_error(replica, "has ended");
    assert_eq!(fixture.find_missing_bytes(&sealed), get_groups(0..41));
}

#[test]
fn large_directory_is_described_before_its_scan_ends() {
    let fixture = Fixture::new();
    let path = create_directory(&fixture, "run", &[]);
    (0..40).for_each(|index| fs::write(path.join(index.to_string()), "").unwrap());
    let (source, mut reported) = (
        PublicationSource {
            path,
            ..Default::default()
        },
        None,
    );

    let scan = source.scan_and_report(&fixture.store.directory, |text| reported = Some(text));

    assert_eq!(reported, Some(scan.unwrap().description));
}

#[test]
fn scrub_reads_an_earlier_file_only_if_the_later_one_is_damaged() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    fixture.path = create_directory(&fixture, "replica", &["a"]).join("a");
    let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
    fixture
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None)
        .unwrap();
    let count_checked_bytes = || {
        let byte_count = Arc::default();
        fixture
            .store
            .scrub_segments(VERSION, &(0..1).into(), &byte_count);
        byte_count.load(std::sync::atomic::Ordering::Relaxed)
    };
    assert_eq!(count_checked_bytes(), FILE_BYTES);
    flip_byte(&fixture.path, 0);
    assert_eq!(count_checked_bytes(), 2 * FILE_BYTES);
}

#[test]
fn large_directory_with_a_selection_is_described_before_its_scan_ends() {
    let fixture = Fixture::new();
    let path = create_directory(&fixture, "run", &[]);
    (0..40).for_each(|index| fs::write(path.join(index.to_string()), [0; 99]).unwrap());
    let selection =
        [("9", "0:1:3:5"), ("/10", "4:2"), ("9", "50:7")].map(|(name, text)| NamedPattern {
            file: Some(name.into()),
            pattern: text.parse().unwrap(),
        });
    let source = PublicationSource {
        path,
        file_name: Some("prefix/".into()),
        selection: Some(selection.into()),
        ..Default::default()
    };
    let mut reported = None;

    let scan = source.scan_and_report(&fixture.store.directory, |text| reported = Some(text));

    assert_eq!(reported, Some(scan.unwrap().description));
}

#[test]
fn seal_refuses_a_grown_file_unless_its_size_was_announced() {
    for file_size in [None, Some(FILE_BYTES + 1)] {
        let mut fixture = Fixture::new();
        let source = PublicationSource {
            file_size,
            ..fixture.describe_source(&[])
        };
        fixture.publish(&source).unwrap();
        let file = File::options().write(true).open(&fixture.path).unwrap();
        file.set_len(FILE_BYTES + 1).unwrap();

        assert_eq!(fixture.list_parts().is_ok(), file_size.is_some());
    }
}

#[test]
fn node_without_a_placement_binds_only_the_segments_that_it_has() {
    let mut fixture = Fixture::new();
    let sealed = Sealed::new(
        &fixture.content,
        &[(0..1_000).into(), (1_000..FILE_BYTES).into()],
    );
    flip_byte(&fixture.path, 999);
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    assert_eq!(fixture.writer.list_unbound_files(VERSION).unwrap(), ["a"]);

    fixture
        .writer
        .bind_matching_parts(&sealed.get_records())
        .unwrap();

    assert_eq!(
        fixture.store.list_published_segments(VERSION, true),
        (1..2).into()
    );
    assert_eq!(fixture.find_missing_bytes(&sealed), vec![0..1_000; 1]);
}

#[test]
fn report_counts_no_copy_that_its_check_has_not_read() {
    let (mut fixture, sealed) = Fixture::create_sealed();
    fixture.writer.release_version(VERSION).unwrap();
    for name in ["older", "newer"] {
        fixture.path = create_directory(&fixture, name, &["a"]).join("a");
        let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
        fixture
            .writer
            .add_replica(staged.id, &sealed.get_records(), &mut |_, _| None)
            .unwrap();
    }
    let (store, segments) = (fixture.store.clone(), (0..1).into());
    let skipped = store.scrub_segments(VERSION, &segments, &Default::default());
    let has_copy = || {
        store
            .report_copies(VERSION, &segments, &skipped)
            .missing_keys
            .is_empty()
    };
    assert!(has_copy());

    fs::remove_file(&fixture.path).unwrap();
    let newer = store.get_segment(VERSION, (0, 2)).unwrap();
    store
        .check_segment(VERSION, &newer, check::CheckScope::ChangedFile(None))
        .unwrap();
    assert!(!has_copy());

    let (orphan, _) = fixture.writer.list_orphans().unwrap().remove(0);
    fixture.writer.restore_orphan(&orphan, VERSION).unwrap();
    assert!(!has_copy());
}

#[test]
fn publication_replaces_those_with_another_spelling_of_its_name() {
    for names in [[Some("run/"), Some("./run")], [Some("."), None]] {
        let mut fixture = Fixture::new();
        let path = create_directory(&fixture, "source", &["a", "b"]);
        let [first, second] = names.map(|name| PublicationSource {
            path: path.clone(),
            file_name: name.map(str::to_owned),
            ..Default::default()
        });
        fixture.publish(&first).unwrap();
        fs::remove_file(path.join("b")).unwrap();

        fixture.publish(&second).unwrap();

        assert_eq!(fixture.list_parts().unwrap().len(), 1);
    }
}

#[test]
fn sealed_part_is_bound_although_an_unsealed_publication_has_replaced_it() {
    let cuts: [&[Extent]; 2] = [
        &[(0..FILE_BYTES).into()],
        &[(0..FILE_BYTES).into(), (5..99_999).into()],
    ];
    for parts in cuts {
        let mut fixture = Fixture::new();
        fixture.publish(&fixture.describe_source(&[])).unwrap();
        let path = fixture.path.with_file_name("unsealed");
        fs::create_dir(&path).unwrap();
        fs::write(path.join("a"), vec![0; FILE_BYTES as usize]).unwrap();
        fixture
            .publish(&PublicationSource {
                path,
                ..Default::default()
            })
            .unwrap();

        let sealed = Sealed::new(&fixture.content, parts);
        fixture.writer.bind_parts(&sealed.get_records()).unwrap();

        assert_eq!(fixture.find_missing_bytes(&sealed), []);
    }
}

#[test]
fn fingerprint_is_not_trusted_if_its_file_was_open_for_writing() {
    let mut fixture = Fixture::new();
    let file = File::options().write(true).open(&fixture.path).unwrap();
    fixture.publish(&fixture.describe_source(&[])).unwrap();

    let table = parts::PartTable::load_version(&fixture.get_version_path("")).unwrap();
    let source = &table.entries[0].part.source;
    let is_unchanged = source.read_fingerprint() == Some(source.fingerprint);
    assert!(!(is_unchanged && recent_change::has_reliable_timestamps(&file)));
    assert_eq!(fixture.list_parts().unwrap().len(), 1);
}

#[test]
fn start_takes_the_existing_directories_of_copies_from_other_users() {
    use std::os::unix::fs::PermissionsExt;

    let fixture = Fixture::new();
    let paths = ["versions", "orphaned"].map(|name| fixture.store.directory.root().join(name));
    for path in &paths {
        fs::create_dir_all(path).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    }

    let _fixture = fixture.restart();

    let modes = paths.map(|path| path.metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(modes, [0o700; 2]);
}

#[test]
fn replica_is_served_only_if_its_publisher_confirms_it() {
    for is_confirmed in [false, true] {
        let mut fixture = Fixture::new();
        let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
        let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
        let mut marker = PublicationMarker::create(&fixture.store.directory, staged.id).unwrap();
        let layer = (
            sealed.get_records(),
            Box::new(|_: &_, _: &_| None) as Box<FetchBlock>,
        );
        (fixture
            .writer
            .stage_replica(staged.id, std::iter::once(layer), &[].into()))
        .unwrap();
        assert_eq!(fixture.writer.settle_replica(staged.id).unwrap(), []);
        assert_eq!(fixture.store.list_held_versions(), []);

        if is_confirmed {
            marker.confirm().unwrap();
        }
        let id = staged.id;
        drop((marker, staged));
        let mut fixture = fixture.restart();
        assert_eq!(fixture.writer.list_pending_replicas().unwrap(), [id].into());
        fixture.writer.settle_replica(id).unwrap();

        assert_eq!(fixture.find_missing_bytes(&sealed).is_empty(), is_confirmed);
        assert_eq!(fixture.writer.list_pending_replicas().unwrap(), [].into());
    }
}
