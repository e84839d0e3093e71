//! The overview of nodes, versions and requests.

use std::sync::Arc;

use cep_layout::{Extent, ManifestBuilder};
use cep_messages::admin::{Availability, MAX_OVERVIEW_VERSIONS};
use cep_messages::log::RequestCommand;
use cep_messages::session::Outcome;

use super::*;
use crate::leader::HolderObservation;
use crate::state_fixture::{OWNER, SEGMENT_BYTES, StateFixture, VERSION, create_holdings};

/// Returns the overview of nodes 1 and 2, of which those in `live_holdings` are alive.
fn create_overview(live_holdings: Vec<(u64, Holdings)>) -> Overview {
    create_overview_at(live_holdings, ATTACHMENT_PERIOD)
}

fn create_overview_at(live_holdings: Vec<(u64, Holdings)>, leader_age: Duration) -> Overview {
    let mut fixture = StateFixture::new();
    fixture.register_node(1, 1);
    fixture.register_node(2, 1);
    let observation = create_observation(live_holdings);
    OverviewDraft::new(&fixture.state, &OriginTable::default(), "")
        .complete(Some(observation), leader_age)
}

fn create_observation(live_holdings: Vec<(u64, Holdings)>) -> Observation {
    let observe_holder = |(node, holdings)| {
        let holdings = [(VERSION, Arc::new(holdings))].into();
        (
            NodeId(node),
            HolderObservation {
                load: None,
                cache: None,
                holdings,
            },
        )
    };
    Observation {
        holders: live_holdings.into_iter().map(observe_holder).collect(),
        demand: [(VERSION, vec![5])].into(),
        ..Observation::default()
    }
}

#[test]
fn dead_node_makes_its_only_copies_unavailable() {
    let overview = create_overview(vec![(2, create_holdings(2))]);
    let liveness: Vec<_> = overview.nodes.iter().map(|node| node.is_alive).collect();
    assert_eq!(liveness, [Some(false), Some(true)]);
    let version = &overview.versions[0];
    let expected = Availability {
        single_copy_bytes: SEGMENT_BYTES,
        unavailable_bytes: SEGMENT_BYTES,
    };
    assert_eq!(version.availability, Some(expected));
    let lost_offsets: Vec<_> = version
        .lost_ranges
        .iter()
        .map(|range| (range.offsets.start, range.offsets.end))
        .collect();
    assert_eq!(lost_offsets, [(0, SEGMENT_BYTES)]);
    assert_eq!(
        version
            .map
            .iter()
            .map(|slice| slice.byte_count)
            .sum::<u64>(),
        2 * SEGMENT_BYTES
    );
    let (first, last) = (&version.map[0], version.map.last().unwrap());
    assert_eq!(
        (first.live_replica_count, first.waiting_request_count),
        (0, 5)
    );
    assert_eq!(
        (last.live_replica_count, last.waiting_request_count),
        (1, 0)
    );
}

#[test]
fn announced_segments_outside_the_placement_are_not_copies() {
    let live_holdings = vec![(2, create_holdings(1)), (3, create_holdings(1))];
    let fixture = StateFixture::new();
    let sealed = fixture.state.catalog.get_sealed(VERSION).unwrap();

    let overview = create_overview(live_holdings.clone());
    let lost = list_lost_cells(
        sealed,
        0,
        &create_observation(live_holdings),
        ATTACHMENT_PERIOD,
    );

    let expected = Availability {
        single_copy_bytes: SEGMENT_BYTES,
        unavailable_bytes: SEGMENT_BYTES,
    };
    assert_eq!(overview.versions[0].availability, Some(expected));
    assert_eq!(
        lost.cells,
        (0..sealed.manifest.get_segment_cells(0).end.into()).into()
    );
}

#[test]
fn loss_of_the_oldest_of_many_versions_is_counted_and_listed() {
    let mut fixture = StateFixture::new();
    for index in 0..MAX_OVERVIEW_VERSIONS {
        fixture.seal_version(format!("daily@{index}").parse().unwrap());
    }
    let mut observation = create_observation(vec![(1, create_holdings(2))]);
    let holder = observation.holders.get_mut(&NodeId(1)).unwrap();
    for version in fixture
        .state
        .catalog
        .iter_sealed()
        .map(|sealed| sealed.info.id)
    {
        let holdings = Holdings {
            damaged_bytes: 0,
            version,
            ..create_holdings(1)
        };
        holder.holdings.entry(version).or_insert(Arc::new(holdings));
    }

    let overview = OverviewDraft::new(&fixture.state, &OriginTable::default(), "")
        .complete(Some(observation), ATTACHMENT_PERIOD);

    let listed: Vec<_> = overview.iter_listed_versions().collect();
    assert_eq!(
        [overview.versions.len() - 1, listed.len()],
        [MAX_OVERVIEW_VERSIONS; 2]
    );
    let oldest = listed.last().unwrap();
    assert_eq!(
        (oldest.id, oldest.availability.unwrap().unavailable_bytes),
        (VERSION, SEGMENT_BYTES)
    );
}

#[test]
fn holders_of_parts_of_a_cell_are_a_copy_if_they_serve_all_its_groups() {
    let fixture = StateFixture::new();
    let manifest = &fixture.state.catalog.get_sealed(VERSION).unwrap().manifest;
    let cell = manifest.get_segment_cells(1).start;
    for (second_unserved, is_available) in [(1..2, true), (0..1, false)] {
        let holdings = [(1, 0..1), (2, second_unserved)].map(|(node, unserved)| {
            let holdings = Holdings {
                damaged_bytes: 0,
                damaged_cells: (u64::from(cell)..u64::from(cell) + 1).into(),
                partial_cells: vec![(cell, unserved.into())],
                ..create_holdings(node)
            };
            (node, holdings)
        });

        let availability = create_overview(holdings.into()).versions[0].availability;

        assert_eq!(availability.unwrap().unavailable_bytes == 0, is_available);
    }
}

#[test]
fn damaged_cells_and_unknown_segments_are_not_copies() {
    let holdings = Holdings {
        damaged_bytes: 0,
        version: VERSION,
        segments: (0..u64::MAX).into(),
        partial_cells: Vec::new(),
        damaged_cells: (0..1).into(),
    };
    let overview = create_overview(vec![(1, holdings), (2, create_holdings(2))]);
    let cell_bytes = 1
        << StateFixture::new()
            .state
            .catalog
            .get_sealed(VERSION)
            .unwrap()
            .info
            .cell_shift;
    let expected = Availability {
        single_copy_bytes: SEGMENT_BYTES - cell_bytes,
        unavailable_bytes: cell_bytes,
    };
    assert_eq!(overview.versions[0].availability, Some(expected));
}

#[test]
fn follower_lists_requests_in_order_of_registration_without_liveness() {
    let mut fixture = StateFixture::new();
    fixture.register_node(1, 1);
    for request in [9, 8, 7] {
        fixture.register(request, 1).unwrap();
    }
    fixture.cancel(None, 8).unwrap();
    let overview = OverviewDraft::new(&fixture.state, &OriginTable::default(), "")
        .complete(None, Duration::ZERO);
    let requests: Vec<_> = overview
        .oldest_requests
        .iter()
        .map(|request| request.id.0)
        .collect();
    assert_eq!(requests, [9, 7]);
    assert_eq!(overview.describe_request_counts(), "2 active, 1 cancelled");
    assert_eq!(
        (
            overview.nodes[0].is_alive,
            overview.versions[0].availability
        ),
        (None, None)
    );
}

#[test]
fn search_finds_requests_beyond_the_first_page_and_only_an_owner_sets_an_origin() {
    let (mut fixture, mut origins) = (StateFixture::new(), OriginTable::default());
    for request in 1..=300 {
        fixture.register(request, 1).unwrap();
    }
    fixture.cancel(None, 300).unwrap();
    let requests = &fixture.state.requests;
    let owner = &requests.get(RequestId(1)).unwrap().owner;
    let origin = cep_messages::admin::WorkerOrigin {
        host: "Rack7".to_owned(),
        job_id: None,
    };
    for (caller, request) in [(owner.as_str(), 250), (owner, 300), ("other", 260)] {
        origins.insert(requests, caller, RequestId(request), &origin);
    }

    let overview = OverviewDraft::new(&fixture.state, &origins, " rACK ").overview;

    let lists = [overview.oldest_requests, overview.ended_requests];
    let ids = lists.map(|rows| rows.iter().map(|row| row.id.0).collect::<Vec<_>>());
    assert_eq!(ids, [[250], [300]]);
}

#[test]
fn failed_requests_do_not_displace_an_older_unavailable_one() {
    let mut fixture = StateFixture::new();
    for request in 0..150 {
        let peer = fixture.register(request, 1).unwrap();
        let outcome = if request == 0 {
            Outcome::Unavailable
        } else {
            Outcome::Failed
        };
        let (owner, request) = (OWNER.to_owned(), RequestId(request));
        fixture
            .apply_request(RequestCommand::Finish {
                owner,
                request,
                peer,
                outcome,
            })
            .unwrap();
    }

    let overview = OverviewDraft::new(&fixture.state, &OriginTable::default(), "").overview;

    assert_eq!(overview.ended_requests.len(), MAX_OVERVIEW_REQUESTS + 1);
    assert_eq!(
        overview.ended_requests[MAX_OVERVIEW_REQUESTS].id,
        RequestId(0)
    );
}

#[test]
fn new_leader_reports_absent_nodes_and_their_copies_as_unknown() {
    let overview = create_overview_at(vec![(2, create_holdings(2))], Duration::ZERO);
    let liveness: Vec<_> = overview.nodes.iter().map(|node| node.is_alive).collect();
    assert_eq!(liveness, [None, Some(true)]);
    assert_eq!(overview.versions[0].availability, None);
    assert!(overview.versions[0].map.is_empty());

    let all_holdings = vec![(1, create_holdings(1)), (2, create_holdings(2))];
    let overview = create_overview_at(all_holdings, Duration::ZERO);
    let availability = overview.versions[0].availability.unwrap();
    assert_eq!(availability.unavailable_bytes, 0);
}

#[test]
fn slice_names_the_lost_file_and_not_its_neighbor() {
    let mut builder = ManifestBuilder::new();
    for (name, length) in [("a", 100_020_000), ("b", 40_000), ("c", 100_000_000)] {
        let segments = [(Extent::from(0..length), [0; 32])];
        builder.add_file(name, length, segments).unwrap();
    }
    let holdings = Holdings {
        damaged_bytes: 0,
        version: VERSION,
        segments: [0..1, 2..3].into_iter().collect(),
        partial_cells: Vec::new(),
        damaged_cells: RangeSet::new(),
    };

    let (_, map) = copies::count_copies(&builder.finish(), [&holdings].into_iter(), Some(&[]));

    assert!(map.iter().any(|slice| slice.live_replica_count == 0));
    for slice in map {
        assert_eq!(
            slice.file == "b",
            slice.live_replica_count == 0,
            "{slice:?}"
        );
    }
}

#[test]
fn lost_cells_are_provisional_while_a_holder_may_announce_them() {
    let fixture = StateFixture::new();
    let sealed = fixture.state.catalog.get_sealed(VERSION).unwrap();
    let mut observation = create_observation(vec![(2, create_holdings(2))]);

    let lost = list_lost_cells(sealed, 3, &observation, ATTACHMENT_PERIOD);
    let first_segment_end = sealed.manifest.get_segment_cells(0).end;
    assert_eq!(lost.cells, (3..first_segment_end.into()).into());
    assert_eq!(
        (lost.dead_holders, lost.is_provisional),
        (vec![NodeId(1)], false)
    );
    assert!(list_lost_cells(sealed, 0, &observation, Duration::ZERO).is_provisional);
    let holder = observation.holders.get_mut(&NodeId(2)).unwrap();
    holder.holdings.clear();
    assert!(list_lost_cells(sealed, 0, &observation, ATTACHMENT_PERIOD).is_provisional);
}
