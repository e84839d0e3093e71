//! When a node deletes its copies of `--appendable`.

use super::*;
use crate::holder::preserved::parse_copy_path;

/// Publishes the content as a Zarr metadata file, which the node copies whole.
fn publish_appendable(fixture: &mut Fixture) -> PublicationId {
    let path = fixture.directory.path().join("zarr.json");
    fs::write(&path, &fixture.content).unwrap();
    let source = PublicationSource {
        path,
        file_name: Some("a".to_owned()),
        appends: Some(Appends::default()),
        ..Default::default()
    };
    let staged = fixture.stage(&source).unwrap();
    (fixture.writer.adopt_publication(VERSION, staged.id)).unwrap();
    staged.id
}

/// Returns the number of the publication of each copy.
fn list_copies(fixture: &Fixture) -> Vec<u64> {
    let entries = fs::read_dir(fixture.get_version_path("")).unwrap();
    let mut numbers = Vec::from_iter(entries.filter_map(|it| parse_copy_path(&it.unwrap().path())));
    numbers.sort_unstable();
    numbers
}

#[test]
fn the_seal_deletes_the_copies_of_a_replaced_publication() {
    let mut fixture = Fixture::new();
    publish_appendable(&mut fixture);
    fixture.content[0] ^= 1;
    publish_appendable(&mut fixture);
    assert_eq!(list_copies(&fixture), [1, 2]);

    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();

    assert_eq!(list_copies(&fixture), [2]);
    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

#[test]
fn a_discarded_publication_loses_its_copies_and_its_predecessor_is_served() {
    let mut fixture = Fixture::new();
    let recorded = publish_appendable(&mut fixture);
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.content[0] ^= 1;
    publish_appendable(&mut fixture);
    fixture.content[0] ^= 1;

    (fixture.writer.retain_publications(VERSION, &[recorded])).unwrap();

    assert_eq!(list_copies(&fixture), [1]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}

#[test]
fn the_seal_keeps_used_copies_if_the_versions_directory_is_a_symbolic_link() {
    let fixture = Fixture::new();
    let [link_path, target_path] =
        ["node/versions", "other-disk"].map(|name| fixture.directory.path().join(name));
    fs::rename(&link_path, &target_path).unwrap();
    std::os::unix::fs::symlink(&target_path, &link_path).unwrap();
    let mut fixture = fixture.restart();
    publish_appendable(&mut fixture);
    publish_appendable(&mut fixture);

    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();

    assert_eq!(list_copies(&fixture), [2]);
    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

/// Returns a node whose sealed version has a copy, and whose published file is gone.
fn create_sealed_copy(damaged_index: Option<&str>) -> (Fixture, Sealed) {
    let mut fixture = Fixture::new();
    publish_appendable(&mut fixture);
    damaged_index.inspect(|name| flip_byte(&fixture.get_version_path(name), 40));
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    fs::remove_file(fixture.directory.path().join("zarr.json")).unwrap();
    (fixture, sealed)
}

#[test]
fn copies_survive_a_damaged_index_before_and_after_their_binding() {
    let (fixture, sealed) = create_sealed_copy(Some("1.parts"));
    flip_byte(&fixture.get_version_path("1.segments"), 40);

    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

#[test]
fn only_a_confirmed_removal_deletes_the_copies_of_unused_segments() {
    let (mut fixture, sealed) = create_sealed_copy(None);
    let (all, none) = (RangeSet::from(0..1), RangeSet::new());
    assert_eq!(fixture.store.list_preserved_segments(VERSION), all);

    (fixture
        .writer
        .release_segments(&sealed.version, &all, &none))
    .unwrap();
    assert_eq!(list_copies(&fixture), [1]);
    (fixture.writer.release_segments(&sealed.version, &all, &all)).unwrap();
    assert!(list_copies(&fixture).is_empty());
}

#[test]
fn orphaned_copies_block_a_drain_and_leave_their_directory_in_a_merge() {
    let (mut fixture, sealed) = create_sealed_copy(None);
    fixture.writer.release_version(VERSION).unwrap();
    let orphans = fixture.writer.list_pinned_orphans().unwrap();
    assert_eq!(orphans.len(), 1);
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();

    fixture.writer.restore_orphan(&orphans[0], VERSION).unwrap();

    assert!(!orphans[0].exists());
    fs::remove_file(&fixture.path).unwrap();
    let fixture = fixture.restart();
    assert_eq!(
        fixture.store.list_preserved_segments(VERSION),
        (0..1).into()
    );
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}
