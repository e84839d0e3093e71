//! The conditions under which the catalog releases a copy that automatic repair has made.

use cep_messages::repair::{PinnedBinding, RepairCommand, RepairCopy, SettingsChange};

use super::*;

/// The publisher, and two nodes with a repair copy.
const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

impl Log {
    /// Returns a version with one segment on all [`NODES`] and a target of 1, and its two repair copies.
    fn create_with_repair_copies() -> (Self, [RepairCopy; 2]) {
        let mut log = Self::default();
        let version = log.seal(&create_content(["a".into()], 1)).unwrap().info.id;
        log.set_target(Some(1));
        let copies = [NODES[1], NODES[2]].map(|node| {
            let segments = RangeSet::from(0..1);
            let (pinned, published) = (segments.clone(), RangeSet::new());
            log.apply(CatalogCommand::RecordCopies {
                version,
                node,
                pinned,
                published,
            })
            .unwrap();
            let binding = PinnedBinding {
                number: 1,
                segments,
            };
            let copy = RepairCopy {
                version,
                node,
                binding,
            };
            log.apply_repair(RepairCommand::RecordCopy(copy.clone()))
                .unwrap();
            copy
        });
        (log, copies)
    }

    fn apply_repair(&mut self, command: RepairCommand) -> Result<CatalogReply, CallError> {
        self.apply(CatalogCommand::Repair(command))
    }

    fn set_target(&mut self, copy_count: Option<u32>) {
        let change = SettingsChange {
            copy_count: Some(copy_count),
            repair_delay: None,
        };
        let dataset = "ocean".to_owned();
        self.apply_repair(RepairCommand::ChangeSettings { dataset, change })
            .unwrap();
    }

    /// Releases `copy` after checks for a target of 1. Asserts that exactly a success changes the placement.
    #[track_caller]
    fn release_copy(
        &mut self,
        copy: &RepairCopy,
        witnesses: &[NodeId],
        deletion_count: u64,
    ) -> bool {
        let result = self.apply_repair(RepairCommand::ReleaseCopy {
            copy: copy.clone(),
            witnesses: witnesses.to_vec(),
            copy_count: 1,
            deletion_count,
        });
        let sealed = self.catalog.require_sealed(copy.version).unwrap();
        let is_placed = sealed.placement.get_holders(0).contains(&copy.node);
        assert_eq!(is_placed, result.is_err());
        result.is_ok()
    }
}

#[test]
fn a_release_invalidates_the_checks_that_preceded_it() {
    let (mut log, [first, second]) = Log::create_with_repair_copies();

    assert!(log.release_copy(&first, &[second.node], 0));

    assert!(!log.release_copy(&second, &[first.node], 0));
    assert!(log.release_copy(&second, &[NODES[0]], 1));
}

#[test]
fn a_release_needs_enough_other_witnesses_that_are_not_draining() {
    let (mut log, [copy, _]) = Log::create_with_repair_copies();
    log.apply(CatalogCommand::StartDrain(NODES[0])).unwrap();

    for witnesses in [&[][..], &[copy.node], &[NODES[0]], &[NODES[0], NODES[2]]] {
        assert!(!log.release_copy(&copy, witnesses, 0), "{witnesses:?}");
    }

    assert!(log.release_copy(&copy, &[NODES[2]], 0));
}

#[test]
fn a_release_fails_if_the_target_has_increased_or_is_removed() {
    let (mut log, [copy, _]) = Log::create_with_repair_copies();

    for copy_count in [Some(2), None, Some(1)] {
        log.set_target(copy_count);
        let is_released = log.release_copy(&copy, &[NODES[0], NODES[2]], 0);
        assert_eq!(is_released, copy_count == Some(1), "{copy_count:?}");
    }
}

#[test]
fn only_a_recorded_repair_copy_is_released() {
    let (mut log, [copy, forgotten]) = Log::create_with_repair_copies();
    log.apply_repair(RepairCommand::ForgetCopy(forgotten.clone()))
        .unwrap();
    let [mut published, mut other_number, mut other_segments] = [(); 3].map(|()| copy.clone());
    published.node = NODES[0];
    other_number.binding.number = 2;
    other_segments.binding.segments = (0..2).into();

    for unrecorded in [published, other_number, other_segments] {
        assert!(
            !log.release_copy(&unrecorded, &[NODES[2]], 0),
            "{unrecorded:?}"
        );
    }
    assert!(!log.release_copy(&forgotten, &[NODES[0]], 0));
}

#[test]
fn a_copy_without_used_segments_is_not_recorded() {
    let (mut log, [mut copy, _]) = Log::create_with_repair_copies();
    copy.binding = PinnedBinding {
        number: 2,
        segments: RangeSet::new(),
    };

    log.apply_repair(RepairCommand::RecordCopy(copy.clone()))
        .unwrap();

    let copies = log.catalog.get_repair_state().get_copies(copy.version);
    assert_eq!(copies.unwrap().len(), 2);
}

#[test]
fn all_pages_of_segments_are_grouped() {
    const SEGMENT_COUNT: u64 = 4096;
    let names = (0..SEGMENT_COUNT).map(|index| format!("{index:04}"));
    let mut sealed = Log::default().seal(&create_content(names, 1)).unwrap();
    let mut placement = cep_layout::PlacementBuilder::default();
    for first in 0..SEGMENT_COUNT {
        placement.add_segment((first..first + 100).map(NodeId));
    }
    sealed.placement = placement.finish().into();
    let page = sealed.group_segments(&mut (0..SEGMENT_COUNT as u32), u64::MAX);
    assert!(page.len() < SEGMENT_COUNT as usize);

    let batches = sealed.group_all_segments(&(0..SEGMENT_COUNT).into(), u64::MAX);

    let segments = RangeSet::from_iter(batches.into_iter().flat_map(|batch| batch.segments));
    assert_eq!(segments, (0..SEGMENT_COUNT).into());
}
