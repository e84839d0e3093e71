//! The overview of nodes, versions and requests.

use cep_layout::NodeId;
use cep_messages::admin::Availability;
use cep_messages::dispatch::Holdings;

use super::*;
use crate::leader::HolderObservation;
use crate::state_fixture::{SEGMENT_BYTES, StateFixture, VERSION, create_holdings};

/// Returns the overview of nodes 1 and 2, of which those in `live_holdings` are alive.
fn create_overview(live_holdings: Vec<(u64, Holdings)>) -> Overview {
    let mut fixture = StateFixture::new();
    fixture.register_node(1, 1);
    fixture.register_node(2, 1);
    let observe_holder = |(node, holdings)| {
        let holdings = [(VERSION, Arc::new(holdings))].into();
        (
            NodeId(node),
            HolderObservation {
                load: None,
                holdings,
            },
        )
    };
    let observation = Observation {
        holders: live_holdings.into_iter().map(observe_holder).collect(),
        demand: [(VERSION, vec![5])].into(),
        ..Observation::default()
    };
    OverviewDraft::new(&fixture.state).complete(Some(observation))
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
fn damaged_cells_and_unknown_segments_are_not_copies() {
    let holdings = Holdings {
        version: VERSION,
        segments: (0..u64::MAX).into(),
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
    let overview = OverviewDraft::new(&fixture.state).complete(None);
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
