//! Updates of an earlier output.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use cep_layout::RangeSet;
use cep_store::worker::{OutputForm, OutputLock, StoreError, WorkerStore, verify_output};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::fixture::*;

type Files = BTreeMap<String, Vec<u8>>;

fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn generate_files(files: &[(&str, u64, usize)]) -> Files {
    let generate =
        |&(name, seed, length): &(&str, _, _)| (name.into(), generate_bytes(seed, length));
    files.iter().map(generate).collect()
}

/// Returns the version of `files` whose segments `cut` derives from each length.
fn create_cut_version(files: &Files, mut cut: impl FnMut(u64) -> Vec<RangeSet>) -> Version {
    Version::from_files(files.iter().map(|(name, content)| {
        let mut extents = cut(content.len() as u64);
        extents.retain(|offsets| !offsets.is_empty());
        (name.as_str(), content.clone(), extents)
    }))
}

fn create_version(files: &Files) -> Version {
    create_cut_version(files, |length| vec![(0..length).into()])
}

fn create_tree_output() -> Output {
    let strip_prefix = String::new();
    Output::new(OutputForm::Tree { strip_prefix })
}

fn open_update(
    output: &Output,
    version: &Version,
    offsets: Option<&RangeSet>,
) -> Result<WorkerStore, StoreError> {
    let lock = OutputLock::acquire(&output.path, false)?.with_update(true);
    output.open_locked(&version.select(offsets), lock)
}

/// Acts as the worker for `round_count` rounds: it pulls only what is neither held nor unverified.
/// Returns the received bytes.
fn run_rounds(store: &WorkerStore, version: &Version, round_count: usize) -> u64 {
    let mut unverified = BTreeMap::<_, RangeSet>::new();
    for (segment, spans) in store.get_unverified_leaves() {
        let all_spans = unverified.entry(segment).or_default();
        *all_spans = all_spans.union(&spans);
    }
    let mut received_bytes = 0;
    for _ in 0..round_count {
        while let Some(step) = store.verify_next().unwrap() {
            let (spans, reported) = (
                unverified.entry(step.segment),
                step.intact.union(&step.damaged),
            );
            let spans = spans.or_default();
            assert_eq!(reported.subtract(spans), RangeSet::new());
            assert!(!step.intact.intersects(&step.damaged));
            *spans = spans.subtract(&reported);
        }
        let is_last = !store.is_awaiting_probes();
        for segment in store.layout().segments() {
            let missing = get_missing_leaves(store, segment.id);
            let missing = missing.subtract(unverified.entry(segment.id).or_default());
            received_bytes += pull_block(store, version, segment.id, missing).unwrap();
        }
        if is_last {
            assert!(unverified.values().all(RangeSet::is_empty));
            break;
        }
    }
    received_bytes
}

/// Runs a whole update, and returns the received bytes.
fn run_update(output: &Output, version: &Version) -> Result<u64, StoreError> {
    let store = open_update(output, version, None)?;
    let received_bytes = run_rounds(&store, version, 20);
    store.finish().map(|()| received_bytes)
}

fn read_files(root: &Path) -> Files {
    let entries = walkdir::WalkDir::new(root).into_iter().map(Result::unwrap);
    let files = entries
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| {
            let name = entry.path().strip_prefix(root).unwrap().to_str().unwrap();
            (name.to_owned(), fs::read(entry.path()).unwrap())
        });
    files.collect()
}

#[track_caller]
fn assert_output(output: &Output, expected: &Files) {
    assert!(read_files(&output.path) == *expected);
    verify_output(&output.path).unwrap();
}

#[track_caller]
fn assert_nothing_is_kept(output: &Output) {
    assert!(!output.path.with_extension("kept-1").exists());
}

#[test]
fn update_links_unchanged_files_and_fetches_only_what_differs() {
    let output = create_tree_output();
    let mut files = generate_files(&[
        ("d/kept", 1, 300_000),
        ("empty", 0, 0),
        ("grown", 2, 3_000_000),
        ("old", 3, 100_000),
        ("removed/a", 4, 10),
    ]);
    run_update(&output, &create_version(&files)).unwrap();
    fs::set_permissions(&output.path, fs::Permissions::from_mode(0o750)).unwrap();
    let get_inode = |name: &str| fs::metadata(output.path.join(name)).unwrap().ino();
    let kept_inode = get_inode("d/kept");

    let grown = files.get_mut("grown").unwrap();
    grown[7] ^= 1;
    grown.extend(generate_bytes(5, 50_000));
    let content = files.remove("old").unwrap();
    files.extend([
        ("renamed".into(), content.clone()),
        ("renamed2".into(), content),
    ]);
    files.remove("removed/a");
    files.insert("new".into(), vec![1; 1000]);

    // The last leaf of the earlier length is partial, and each probe is one leaf.
    let expected_bytes = 1000 + 50_000 + 3_000_000 % 256 + 2 * 256;
    assert_eq!(
        run_update(&output, &create_version(&files)).unwrap(),
        expected_bytes
    );
    assert_output(&output, &files);
    assert_eq!(get_inode("d/kept"), kept_inode);
    assert_ne!(get_inode("renamed"), get_inode("renamed2"));
    assert_eq!(fs::metadata(&output.path).unwrap().mode() & 0o777, 0o750);

    files.get_mut("grown").unwrap()[1_234_567] ^= 1;
    assert!(run_update(&output, &create_version(&files)).unwrap() < 20_000);
    fs::remove_file(output.path.join("new")).unwrap();
    assert_eq!(run_update(&output, &create_version(&files)).unwrap(), 1000);
    assert_output(&output, &files);
}

#[test]
fn file_without_common_bytes_takes_one_round_of_probes() {
    let output = create_tree_output();
    let [earlier, later] = [1, 2].map(|seed| generate_files(&[("a", seed, 2_000_000)]));
    run_update(&output, &create_version(&earlier)).unwrap();
    let version = create_version(&later);
    let store = open_update(&output, &version, None).unwrap();
    assert_eq!(run_rounds(&store, &version, 2), 2_000_000);
}

#[test]
fn packed_ranges_reuse_the_segments_that_have_not_changed() {
    let output = Output::new(OutputForm::Packed);
    let offsets = stride_offsets(1000, 700, 3000, 90_000);
    let mut files = generate_files(&[("b", 1, 100_000), ("c", 2, 100_000)]);
    for (name, expected_file_count) in [("d", 3), ("a", 1)] {
        files.insert(
            name.into(),
            generate_bytes(expected_file_count + 2, 100_000),
        );
        let version = create_version(&files);
        let store = open_update(&output, &version, Some(&offsets)).unwrap();
        assert_eq!(
            run_rounds(&store, &version, 1),
            expected_file_count * offsets.count()
        );
        store.finish().unwrap();
        let expected = files
            .values()
            .flat_map(|content| gather_bytes(content, &offsets));
        assert!(output.read() == Vec::from_iter(expected));
    }
}

#[test]
fn no_change_of_the_user_is_lost_whenever_it_is_made() {
    let earlier = generate_files(&[
        ("changed", 1, 100_000),
        ("kept", 2, 100_000),
        ("removed", 3, 100_000),
    ]);
    let later = generate_files(&[
        ("changed", 4, 100_000),
        ("kept", 2, 100_000),
        ("new", 5, 1000),
    ]);
    let edits: [fn(&Path); 3] = [
        |path| {
            let file = fs::File::options()
                .create(true)
                .write(true)
                .truncate(false)
                .open(path);
            file.unwrap().write_all_at(b"edit", 50_000).unwrap();
        },
        |path| edit_or_create(path, |content| content.push(1)),
        |path| {
            fs::write(path.with_extension("tmp"), [7; 100_000]).unwrap();
            fs::rename(path.with_extension("tmp"), path).unwrap();
        },
    ];
    fn edit_or_create(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
        fs::File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        edit_file(path, edit);
    }
    let version = create_version(&later);
    for name in ["changed", "kept", "removed", "new", "own"] {
        for (edit, is_during_update) in edits.iter().flat_map(|edit| [(edit, false), (edit, true)])
        {
            let output = create_tree_output();
            run_update(&output, &create_version(&earlier)).unwrap();
            let store = is_during_update.then(|| open_update(&output, &version, None).unwrap());
            edit(&output.path.join(name));
            let expected = read_files(&output.path);
            let result = match store {
                Some(store) => {
                    run_rounds(&store, &version, 20);
                    store.finish()
                }
                None => run_update(&output, &version).map(drop),
            };
            assert!(
                matches!(result, Err(StoreError::OutputModified { .. })),
                "{name}: {result:?}"
            );
            assert!(read_files(&output.path) == expected, "{name}");

            // The remedy that the error names.
            let moved_path = output.directory.path().join("moved");
            fs::rename(output.path.join(name), &moved_path).unwrap();
            run_update(&output, &version).unwrap();
            assert_output(&output, &later);
            assert!(fs::read(moved_path).unwrap() == expected[name], "{name}");
        }
    }
}

/// Leaves the state of an update to `version` that has crashed just after it has replaced the output.
/// `edit` changes the earlier output just before that.
fn crash_after_replacement(
    output: &Output,
    version: &Version,
    has_exchange: bool,
    edit: impl FnOnce(),
) {
    let store = open_update(output, version, None).unwrap();
    run_rounds(&store, version, 20);
    store.sync().unwrap();
    drop(store);
    edit();
    let state = cep_store::worker::get_state_directory(&output.path).unwrap();
    let payload = state.join("payload");
    let name = match has_exchange {
        true => format!("exchange-{}", fs::metadata(&payload).unwrap().ino()),
        false => "output.previous".to_owned(),
    };
    fs::rename(&output.path, state.join(name)).unwrap();
    fs::rename(payload, &output.path).unwrap();
}

#[test]
fn changes_after_the_last_check_are_kept_beside_the_output() {
    let earlier = generate_files(&[
        ("d/changed", 1, 100_000),
        ("d/empty", 0, 0),
        ("e/f/removed", 3, 100_000),
        ("linked", 2, 100_000),
    ]);
    let later = generate_files(&[("d/changed", 4, 100_000), ("linked", 2, 100_000)]);
    let version = create_version(&later);
    let names = ["d/changed", "d/empty", "e/f/removed", "linked", "e/own"];
    for (name, has_exchange) in names.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let output = create_tree_output();
        run_update(&output, &create_version(&earlier)).unwrap();
        let taken_path = output.path.with_extension("kept-1");
        fs::create_dir(&taken_path).unwrap();
        crash_after_replacement(&output, &version, has_exchange, || {
            fs::write(output.path.join("new"), [7; 100_000]).unwrap();
            fs::rename(output.path.join("new"), output.path.join(name)).unwrap();
        });

        assert_eq!(run_update(&output, &version).unwrap(), 0);

        assert_output(&output, &later);
        let kept_files = read_files(&output.path.with_extension("kept-2"));
        assert!(kept_files == [(name.into(), vec![7; 100_000])].into());
        assert!(read_files(&taken_path).is_empty());
    }
}

#[test]
fn a_replaced_file_is_deleted_only_if_it_is_unmodified() {
    let [earlier, later] = [1, 2].map(|seed| generate_files(&[("a", seed, 100_000)]));
    for is_modified in [false, true] {
        let (output, version) = (Output::new(OutputForm::Packed), create_version(&later));
        run_update(&output, &create_version(&earlier)).unwrap();
        let mut content = earlier["a"].clone();
        content[50_000] ^= u8::from(is_modified);
        crash_after_replacement(&output, &version, true, || {
            fs::write(&output.path, &content).unwrap();
        });

        run_update(&output, &version).unwrap();

        assert!(output.read() == later["a"]);
        let kept = fs::read(output.path.with_extension("kept-1")).ok();
        assert!(kept == is_modified.then_some(content));
    }
}

#[test]
fn no_file_is_deleted_through_a_link_in_the_replaced_output() {
    let [earlier, later] = [1, 2].map(|seed| generate_files(&[("d/a", seed, 1000)]));
    let (output, version) = (create_tree_output(), create_version(&later));
    run_update(&output, &create_version(&earlier)).unwrap();
    let moved_path = output.directory.path().join("moved");
    crash_after_replacement(&output, &version, true, || {
        fs::rename(output.path.join("d"), &moved_path).unwrap();
        std::os::unix::fs::symlink(&moved_path, output.path.join("d")).unwrap();
    });

    run_update(&output, &version).unwrap();

    assert!(fs::read(output.path.with_extension("kept-1").join("d/a")).unwrap() == earlier["d/a"]);
}

#[test]
fn overwrite_after_an_interrupted_update_does_not_write_through_its_links() {
    let output = create_tree_output();
    let mut files = generate_files(&[("a", 1, 10_000)]);
    run_update(&output, &create_version(&files)).unwrap();
    files.insert("b".into(), vec![1; 10]);
    let version = create_version(&files);
    drop(open_update(&output, &version, None).unwrap());
    let own_link = output.directory.path().join("own");
    fs::hard_link(output.path.join("a"), &own_link).unwrap();
    edit_file(&own_link, |content| content.fill(0));

    complete(
        &output.try_open(&version.select(None), true).unwrap(),
        &version,
    );

    assert_output(&output, &files);
    assert_eq!(fs::read(own_link).unwrap(), [0; 10_000]);
}

#[test]
fn random_updates_and_interruptions_leave_one_whole_version() {
    for seed in 0..12 {
        let (mut random, output) = (StdRng::seed_from_u64(seed), create_tree_output());
        let mut files = generate_files(&[("a", 1, 1_200_000), ("b/c", 2, 150_000)]);
        run_update(&output, &create_version(&files)).unwrap();
        let mut installed = files.clone();
        for _ in 0..6 {
            let name = ["a", "a", "b/c", "b/d/e", "f"][random.random_range(..5usize)];
            let content = files.entry(name.into()).or_default();
            let (position, bytes) = (
                random.random_range(0..=content.len()),
                generate_bytes(random.random(), random.random_range(..100_000usize)),
            );
            match random.random_range(0..4) {
                0 => content.extend(bytes),
                1 => content.truncate(position),
                2 => (content[position..].iter_mut().zip(bytes)).for_each(|(old, new)| *old = new),
                _ if name != "a" => drop(files.remove(name)),
                _ => {}
            }
            let version = create_cut_version(&files, |length| {
                let (all, cut) = (RangeSet::from(0..length), random.random_range(0..=length));
                let first = match random.random_range(0..4) {
                    0 => (0..cut).into(),
                    1 => stride_offsets(0, 5000, 9000, cut),
                    _ => all.clone(),
                };
                vec![first.clone(), all.subtract(&first)]
            });
            while random.random_bool(0.5) {
                let store = open_update(&output, &version, None).unwrap();
                run_rounds(&store, &version, random.random_range(0..3));
                drop(store);
                assert_output(&output, &installed);
            }
            if random.random_bool(0.7) {
                run_update(&output, &version)
                    .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
                installed = files.clone();
                assert_output(&output, &installed);
                assert_nothing_is_kept(&output);
            }
        }
    }
}

#[test]
fn interrupted_download_keeps_what_the_next_version_inherits() {
    let first = generate_files(&[("linked", 1, 100_000), ("other", 2, 10)]);
    let mut second = first.clone();
    second.extend(generate_files(&[
        ("inherited", 3, 300_000),
        ("rewritten", 4, 5000),
    ]));
    let mut third = second.clone();
    third.extend(generate_files(&[
        ("added", 5, 700),
        ("linked", 6, 1000),
        ("rewritten", 7, 4000),
    ]));
    for has_output in [false, true] {
        let output = create_tree_output();
        if has_output {
            run_update(&output, &create_version(&first)).unwrap();
        }
        let version = create_version(&second);
        run_rounds(&open_update(&output, &version, None).unwrap(), &version, 20);

        let version = create_version(&third);
        let store = open_update(&output, &version, None).unwrap();
        assert_eq!(run_rounds(&store, &version, 20), 700 + 1000 + 4000);
        if has_output {
            assert_output(&output, &first);
        }
        store.finish().unwrap();
        assert_output(&output, &third);
    }
}

#[test]
fn interrupted_download_of_one_file_becomes_part_of_a_tree() {
    let mut output = Output::new(OutputForm::Packed);
    let mut files = generate_files(&[("d/spinup", 1, 300_000)]);
    let version = create_version(&files);
    run_rounds(&open_update(&output, &version, None).unwrap(), &version, 1);

    files.insert("a".into(), vec![1; 10]);
    output.form = create_tree_output().form;

    assert_eq!(run_update(&output, &create_version(&files)).unwrap(), 10);
    assert_output(&output, &files);
}

#[test]
fn conversion_of_the_state_survives_a_crash_at_each_rename() {
    let earlier = generate_files(&[("b", 1, 100_000), ("c", 2, 100_000)]);
    let mut later = earlier.clone();
    later.insert("a".into(), vec![1; 10]);
    let [earlier_version, version] = [&earlier, &later].map(create_version);
    for names in [&["journal"][..], &["journal", "request"]] {
        let output = create_tree_output();
        let store = open_update(&output, &earlier_version, None).unwrap();
        run_rounds(&store, &earlier_version, 1);
        drop(store);
        let paths = Vec::from_iter(names.iter().map(|name| output.get_state_path(name)));
        let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
        drop(open_update(&output, &version, None).unwrap());
        for (path, content) in paths.iter().zip(contents) {
            fs::rename(path, path.with_extension("converted")).unwrap();
            fs::write(path, content).unwrap();
        }

        assert_eq!(run_update(&output, &version).unwrap(), 10);
        assert_output(&output, &later);
    }
}

#[test]
fn edit_after_a_crash_in_the_exchange_is_one_of_the_new_output() {
    let [first, second, third] =
        [1, 2, 3].map(|seed| generate_files(&[("a", seed, 1000), ("b", seed + 3, 1000)]));
    for has_exchange in [false, true] {
        let output = create_tree_output();
        run_update(&output, &create_version(&first)).unwrap();
        crash_after_replacement(&output, &create_version(&second), has_exchange, || {});
        edit_file(&output.path.join("a"), |content| content[0] ^= 1);

        let result = run_update(&output, &create_version(&third));
        assert!(matches!(result, Err(StoreError::OutputModified { .. })));
        fs::remove_file(output.path.join("a")).unwrap();
        run_update(&output, &create_version(&third)).unwrap();
        assert_output(&output, &third);
    }
}

#[test]
fn comparison_takes_the_earlier_hashes_from_the_journal() {
    let output = create_tree_output();
    let mut files = generate_files(&[("a", 1, 8 << 20)]);
    run_update(&output, &create_version(&files)).unwrap();
    files.get_mut("a").unwrap().extend([1; 1000]);
    let version = create_version(&files);
    let store = open_update(&output, &version, None).unwrap();
    run_rounds(&store, &version, 1);

    let [path, moved_path] = [&output.path, output.directory.path()].map(|it| it.join("a"));
    let content = fs::read(&path).unwrap();
    let mut zeroed = content.clone();
    zeroed[1 << 20..7 << 20].fill(0);
    fs::rename(&path, &moved_path).unwrap();
    fs::write(&path, zeroed).unwrap();
    let step = store.verify_next().unwrap().unwrap();

    assert!(step.damaged.is_empty() && step.compared.is_empty());
}
