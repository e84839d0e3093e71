//! Changes that inotify finds before the poll would.

use super::*;

const FILE_COUNT: u64 = 2_000;

/// Returns a node with [`FILE_COUNT`] files of one byte in `outer/inner`, which the poll visits in eight
/// steps, and a monitor that has run one step.
fn watch_files() -> (Fixture, Monitor, PathBuf) {
    let mut fixture = Fixture::new();
    let directory = fixture.directory.path().join("outer/inner");
    bind_files(&mut fixture, VERSION, &directory);
    let mut monitor = Monitor::new(fixture.store.clone());
    monitor.run_step();
    (fixture, monitor, directory)
}

fn bind_files(fixture: &mut Fixture, version: VersionId, directory: &Path) {
    fs::create_dir_all(directory).unwrap();
    let (mut builder, extent) = (ManifestBuilder::new(), Extent::from(0..1));
    let root = Row::from_bytes(&(0..1).into(), &[7])
        .fold_to(MAX_LEVEL)
        .hashes()[0];
    for name in (0..FILE_COUNT).map(|index| format!("{index:04}")) {
        fs::write(directory.join(&name), [7]).unwrap();
        builder
            .add_file(&name, 1, [(extent.clone(), root)])
            .unwrap();
    }
    let source = PublicationSource {
        path: directory.into(),
        ..Default::default()
    };
    let staged = fixture.stage(&source).unwrap();
    fixture
        .writer
        .adopt_publication(version, staged.id)
        .unwrap();
    let (manifest, ids) = (builder.finish(), 0..FILE_COUNT as u32);
    let sealed = Sealed {
        version: manifest.get_version_info(version, "ocean@v1".parse().unwrap()),
        files: ids.clone().map(|id| manifest.get_file_record(id)).collect(),
        segments: ids
            .map(|id| manifest.get_segment_record(id, &Placement::default()))
            .collect(),
    };
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
}

fn list_segments(fixture: &Fixture, reason: Absence) -> RangeSet {
    let mut absences = AbsenceList::new(fixture.store.clone(), 0).list_absences(VERSION);
    absences
        .segments
        .remove(&reason)
        .unwrap_or_default()
        .clip(0..FILE_COUNT)
}

#[test]
fn next_step_finds_a_deleted_and_a_truncated_file() {
    let (fixture, mut monitor, directory) = watch_files();
    fs::remove_file(directory.join("1998")).unwrap();
    File::create(directory.join("1999")).unwrap();

    monitor.run_step();

    assert_eq!(
        list_segments(&fixture, Absence::NotHeld),
        (1998..1999).into()
    );
    assert_eq!(
        list_segments(&fixture, Absence::Damaged),
        (1999..2000).into()
    );
}

#[test]
fn one_step_finds_many_changes_without_an_event() {
    let (fixture, mut monitor, directory) = watch_files();
    // inotify reports nothing about a change through another directory.
    let link = fixture.directory.path().join("link");
    for entry in fs::read_dir(directory).unwrap() {
        fs::hard_link(entry.unwrap().path(), &link).unwrap();
        File::create(&link).unwrap();
        fs::remove_file(&link).unwrap();
    }

    monitor.run_step();

    assert_eq!(
        list_segments(&fixture, Absence::Damaged),
        (0..FILE_COUNT).into()
    );
}

#[test]
fn move_of_an_ancestor_is_found_and_the_new_directory_is_watched() {
    let (fixture, mut monitor, directory) = watch_files();
    let (ancestor, moved) = (
        directory.parent().unwrap(),
        fixture.directory.path().join("moved"),
    );
    fs::rename(ancestor, &moved).unwrap();
    monitor.run_step();
    assert_eq!(
        list_segments(&fixture, Absence::NotHeld),
        (0..FILE_COUNT).into()
    );

    fs::rename(&moved, ancestor).unwrap();
    (0..24).for_each(|_| monitor.run_step());
    fs::remove_file(directory.join("1999")).unwrap();
    monitor.run_step();

    assert_eq!(
        list_segments(&fixture, Absence::NotHeld),
        (1999..2000).into()
    );
}

/// Returns the entry in `/proc/self/fdinfo` of the inotify watch on `directory`, if there is one.
fn find_watch(directory: &Path) -> Option<String> {
    let inode = std::os::unix::fs::MetadataExt::ino(&directory.metadata().unwrap());
    let entries = fs::read_dir("/proc/self/fdinfo").unwrap().flatten();
    let mut texts = entries.filter_map(|entry| fs::read_to_string(entry.path()).ok());
    texts.find_map(|text| {
        let is_match =
            |line: &&str| line.starts_with("inotify") && line.contains(&format!(" ino:{inode:x} "));
        text.lines().find(is_match).map(String::from)
    })
}

#[test]
fn removal_of_a_version_and_its_directory_keeps_the_other_watches() {
    for is_deleted_first in [false, true] {
        let (mut fixture, mut monitor, directory) = watch_files();
        let (other, other_directory) = (VersionId(1), directory.with_file_name("other"));
        bind_files(&mut fixture, other, &other_directory);
        monitor.run_step();
        let watch = find_watch(&other_directory).unwrap();

        if is_deleted_first {
            fs::remove_dir_all(&directory).unwrap();
            monitor.run_step();
        }
        fixture.writer.remove_version(VERSION).unwrap();
        monitor.run_step();
        if !is_deleted_first {
            assert_eq!(find_watch(&directory), None);
            fs::remove_dir_all(&directory).unwrap();
        }
        monitor.run_step();

        // A new inotify instance would give the directory a lower watch descriptor.
        assert_eq!(find_watch(&other_directory), Some(watch));
        assert!(find_watch(directory.parent().unwrap()).is_some());
    }
}

#[test]
fn deleted_directory_is_found_and_its_successor_is_watched() {
    let (fixture, mut monitor, directory) = watch_files();
    fs::remove_dir_all(&directory).unwrap();
    monitor.run_step();
    assert_eq!(
        list_segments(&fixture, Absence::NotHeld),
        (0..FILE_COUNT).into()
    );

    fs::create_dir(&directory).unwrap();
    (0..24).for_each(|_| monitor.run_step());

    assert!(find_watch(&directory).is_some());
}
