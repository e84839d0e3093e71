//! The list of what a holder does not serve, and its revision.

use super::*;

fn request_leaves(leaves: Range<u64>) -> BlockRequest {
    BlockRequest {
        segment: 0,
        leaves: leaves.into(),
        anchors: Anchors::root(),
    }
}

#[test]
fn holder_finds_a_changed_byte_itself_and_lists_exactly_its_group() {
    let (fixture, _) = Fixture::create_sealed();
    let (store, request) = (&fixture.store, request_leaves(0..640));
    let mut list = AbsenceList::new(store.clone(), 0);
    assert!(!store.has_invalid_proof(VERSION, &request));

    flip_byte(&fixture.path, 7 * GROUP_BYTES + 1);
    assert!(store.has_invalid_proof(VERSION, &request));
    store.check_block(VERSION, &request);

    assert!(!store.has_invalid_proof(VERSION, &request));
    let absences = list.list_absences(VERSION);
    assert_eq!(absences.leaves, [(0, Absence::Damaged, (448..512).into())]);
    assert_eq!(
        absences.segments,
        [(Absence::NotHeld, (1..1 << 32).into())].into()
    );

    fs::remove_file(&fixture.path).unwrap();
    store.check_block(VERSION, &request);
    assert!(list.list_absences(VERSION).segments[&Absence::NotHeld].contains(0));
}

#[test]
fn revision_changes_exactly_when_an_entry_does() {
    let (fixture, _) = Fixture::create_sealed();
    let mut list = AbsenceList::new(fixture.store.clone(), 0);
    for (reason, expected_revision) in [
        (None, 0),
        (Some(Absence::Blocked), 1),
        (Some(Absence::Blocked), 1),
        (Some(Absence::TimedOut), 2),
        (None, 3),
    ] {
        let entry = reason.map(|reason| (fixture.path.as_path().into(), reason));
        fixture.store.set_blocked_files(entry.into_iter().collect());
        fixture.store.request_announcement(None);

        let mut entries = list.list_absences(VERSION).segments.into_iter();

        let listed_reason = entries.find_map(|(reason, ids)| ids.contains(0).then_some(reason));
        assert_eq!(
            (listed_reason, list.has_entries()),
            (reason, reason.is_some())
        );
        assert_eq!(list.get_revision(), expected_revision);
    }
}

#[test]
fn untested_groups_are_not_final_until_each_has_been_read_alone() {
    let (fixture, _) = Fixture::create_sealed();
    let mut list = AbsenceList::new(fixture.store.clone(), 0);
    let segment = fixture.store.get_segment(VERSION, (0, 1)).unwrap();
    let file = File::options().write(true).open(&fixture.path).unwrap();
    file.set_len(39 * GROUP_BYTES).unwrap();
    fixture
        .store
        .check_block(VERSION, &request_leaves(40 * 64..40 * 64 + 1));
    segment.health.lock().untested_groups = (37..40).into();

    let (served, reason) = ((0..37 * 64).into(), Absence::Untested);
    assert_eq!(
        fixture.get_outcome(0..40 * 64 + 1),
        BlockOutcome::Partial { served, reason }
    );
    assert_eq!(
        list.list_absences(VERSION).leaves,
        [
            (0, reason, (37 * 64..40 * 64).into()),
            (0, Absence::Damaged, (40 * 64..41 * 64).into())
        ]
    );

    segment.test_groups(|| fixture.store.record_health_change(VERSION));

    assert_eq!(
        list.list_absences(VERSION).leaves,
        [(0, Absence::Damaged, (39 * 64..41 * 64).into())]
    );
}
