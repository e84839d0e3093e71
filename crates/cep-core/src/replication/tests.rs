//! Single cases of the rules. `model` combines them at random.

use cep_layout::Location;

use super::*;

fn create_entry(location: Location) -> NodeEntry {
    NodeEntry {
        name: String::new(),
        address: ([127, 0, 0, 1], 1).into(),
        incarnation: PeerId(1),
        drain: None,
        location: Some(location),
        is_lease_expired: false,
        processed_bytes: 0,
    }
}

/// Returns a batch of one segment without holders, and one node at each of `locations`.
fn create_batch(locations: &[&str]) -> (BatchCopies, NodeEntries) {
    let batch = SegmentBatch {
        segments: (0..1).into(),
        ..SegmentBatch::default()
    };
    let entries = locations
        .iter()
        .map(|text| create_entry(text.parse().unwrap()));
    (
        BatchCopies::new(batch, Purpose::Replication),
        (0..).map(NodeId).zip(entries).collect(),
    )
}

/// Returns the cheapest targets of the keys that have fewer than `copy_count` copies.
fn list_best_targets(copies: &BatchCopies, nodes: &NodeEntries, copy_count: usize) -> Vec<u64> {
    let keys = copies.find_underreplicated(nodes, copy_count);
    let counted = copies.count_copies(nodes);
    let get_cost = |node: &NodeId| counted.get_target_cost(*node, &keys);
    let min_cost = nodes.keys().filter_map(get_cost).min();
    nodes
        .keys()
        .filter(|node| get_cost(node) == min_cost)
        .map(|node| node.0)
        .collect()
}

#[test]
fn files_count_twice_only_if_their_inodes_birth_times_or_filesystems_differ() {
    for (files, is_shared) in [
        ([(7, Some(1), Some(5)), (7, Some(1), Some(5))], true),
        ([(7, Some(1), Some(5)), (7, None, None)], true),
        ([(7, None, None), (7, Some(1), Some(5))], true),
        ([(7, Some(1), None), (7, Some(2), None)], false),
        ([(7, Some(1), Some(5)), (7, Some(1), Some(6))], false),
        ([(7, None, None), (8, None, None)], false),
    ] {
        let (mut copies, nodes) = create_batch(&["a", "b"]);
        let segments = RangeSet::from(0..1);
        for (node, (inode, birth_time, filesystem_uuid)) in (0..).zip(files) {
            let file = FileIdentity {
                inode,
                birth_time,
                filesystem_uuid,
            };
            let report = CopyReport {
                published_keys: [(file, get_group_keys(&segments))].into(),
                ..CopyReport::default()
            };
            copies.add_report(NodeId(node), PeerId(1), &segments, &report);
        }

        let underreplicated = copies.find_underreplicated(&nodes, 2);
        assert_eq!(!underreplicated.is_empty(), is_shared, "{files:?}");
    }
}

#[test]
fn keys_are_lost_only_if_each_holder_lacks_them_or_has_an_expired_lease() {
    let (mut copies, mut nodes) = create_batch(&["a", "b"]);
    let (segments, keys) = (RangeSet::from(0..1), RangeSet::from(0..10));
    let [first, second] = [0, 1].map(NodeId);
    copies.batch.holders = vec![first, second];
    let report = CopyReport {
        missing_keys: keys.clone(),
        untested_keys: (0..4).into(),
        ..CopyReport::default()
    };
    copies.add_report(first, PeerId(1), &segments, &report);
    nodes.get_mut(&second).unwrap().location = None;
    let expected = [(first, (0..4).into()), (second, keys.clone())];
    assert_eq!(copies.list_possible_holders(&nodes, &keys), expected);
    assert_eq!(copies.iter_unchecked(&nodes).count(), 2);

    nodes.get_mut(&second).unwrap().is_lease_expired = true;
    assert_eq!(copies.list_possible_holders(&nodes, &keys), expected[..1]);

    // A restart may have brought the files back.
    nodes.get_mut(&first).unwrap().incarnation = PeerId(2);
    assert_eq!(
        copies.list_possible_holders(&nodes, &keys),
        [(first, keys.clone())]
    );
}

#[test]
fn group_without_a_source_is_retried_on_the_node_that_has_the_rest_of_its_segment() {
    let (mut copies, nodes) = create_batch(&["a", "a", "b"]);
    let report = CopyReport {
        missing_keys: (5..6).into(),
        ..CopyReport::default()
    };
    copies.add_report(NodeId(1), PeerId(1), &(0..1).into(), &report);

    assert_eq!(list_best_targets(&copies, &nodes, 1), [1]);
}

#[test]
fn target_that_cannot_reach_the_source_is_followed_by_one_in_another_location() {
    let (mut copies, nodes) = create_batch(&["a", "a", "b", "b"]);
    let segments = RangeSet::from(0..1);
    copies.add_report(NodeId(0), PeerId(1), &segments, &CopyReport::default());
    assert_eq!(list_best_targets(&copies, &nodes, 2), [2, 3]);

    let report = CopyReport {
        missing_keys: get_group_keys(&segments),
        unreachable_sources: vec![NodeId(0)],
        ..CopyReport::default()
    };
    copies.add_report(NodeId(2), PeerId(1), &segments, &report);

    assert_eq!(list_best_targets(&copies, &nodes, 2), [1]);
}

#[test]
fn copies_count_by_group_and_only_on_the_live_incarnation_of_a_node_that_is_not_draining() {
    let entry = create_entry(Location::default());
    let segments = RangeSet::from(0..2);
    let mut copies = BatchCopies::new(
        SegmentBatch {
            segments: segments.clone(),
            ..SegmentBatch::default()
        },
        Purpose::Replication,
    );
    let mut nodes = NodeEntries::new();
    for (node, missing) in [(NodeId(0), 0..6), (NodeId(1), 4..9)] {
        let report = CopyReport {
            missing_keys: missing.into(),
            ..CopyReport::default()
        };
        nodes.insert(node, entry.clone());
        // A repeated report is no second copy.
        copies.add_report(node, entry.incarnation, &segments, &report);
        copies.add_report(node, entry.incarnation, &segments, &report);
    }
    let actual = [1, 2, 3].map(|copy_count| copies.find_underreplicated(&nodes, copy_count));
    assert_eq!(
        actual,
        [(4..6).into(), (0..9).into(), get_group_keys(&segments)]
    );

    let changes: [fn(&mut NodeEntry); 3] = [
        |entry| entry.drain = Some(1),
        |entry| entry.location = None,
        |entry| entry.incarnation = PeerId(2),
    ];
    for change in changes {
        let mut nodes = nodes.clone();
        change(nodes.get_mut(&NodeId(1)).unwrap());
        assert_eq!(copies.find_underreplicated(&nodes, 1), (0..6).into());
    }
}

#[test]
fn published_file_justifies_no_removal_while_a_leaving_holder_is_unlisted() {
    let [leaving, witness, removed] = [0, 1, 2].map(NodeId);
    let segments = RangeSet::from(0..1);
    for is_forgotten in [false, true] {
        for (purpose, is_published, is_counted) in [
            (Purpose::Removal(removed), true, false),
            (Purpose::Removal(removed), false, true),
            (Purpose::Removal(leaving), true, true),
            (Purpose::Replication, true, true),
        ] {
            let (BatchCopies { mut batch, .. }, mut nodes) = create_batch(&["a", "a", "b"]);
            let entry = nodes.get_mut(&leaving).unwrap();
            (entry.drain, entry.location) = (Some(1), None);
            if is_forgotten {
                nodes.remove(&leaving);
            }
            batch.holders = vec![leaving, witness];
            let file = (FileIdentity::from_inode(7), get_group_keys(&segments));
            let report = CopyReport {
                published_keys: is_published.then_some(file).into_iter().collect(),
                ..CopyReport::default()
            };
            let mut copies = BatchCopies::new(batch, purpose);
            copies.add_report(witness, PeerId(1), &segments, &report);

            let underreplicated = copies.find_underreplicated(&nodes, 1);
            assert_eq!(underreplicated.is_empty(), is_counted, "{purpose:?}");
        }
    }
}
