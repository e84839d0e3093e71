//! The overview of nodes, versions and requests.

use std::sync::Arc;

use cep_layout::{
    Extent, GROUP_BYTES, Manifest, ManifestBuilder, NodeId, Pattern, RangeSet, RequestId,
};
use cep_messages::access::{Grant, KnownGrant};
use cep_messages::admin::{Availability, MAX_OVERVIEW_LOST_RANGES, MAX_OVERVIEW_VERSIONS};
use cep_messages::dispatch::Holdings;
use cep_messages::log::RequestCommand;
use cep_messages::replication::FileIdentity;
use cep_messages::session::Outcome;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::copies::VersionCopies;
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
    count_overview(&fixture, observation, leader_age)
}

fn count_overview(
    fixture: &StateFixture,
    observation: Observation,
    leader_age: Duration,
) -> Overview {
    let mut draft = OverviewDraft::new(&fixture.state, &OriginTable::default(), "");
    draft
        .add_observation(observation, &mut CopyCache::default())
        .run();
    draft.complete(leader_age, 0)
}

fn create_observation(live_holdings: Vec<(u64, Holdings)>) -> Observation {
    let observe_holder = |(node, holdings): (_, Holdings)| {
        let holdings = Arc::new(holdings.into());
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
        ..Availability::default()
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
    let view = fixture.state.catalog.get_view(VERSION).unwrap();
    let layers = fixture.state.catalog.list_version_layers(VERSION).unwrap();

    let overview = create_overview(live_holdings.clone());
    let lost = list_lost_cells(
        &view,
        &layers,
        0,
        &create_observation(live_holdings),
        ATTACHMENT_PERIOD,
    );

    let expected = Availability {
        single_copy_bytes: SEGMENT_BYTES,
        unavailable_bytes: SEGMENT_BYTES,
        ..Availability::default()
    };
    assert_eq!(overview.versions[0].availability, Some(expected));
    assert_eq!(
        lost.cells,
        (0..layers[0].manifest.get_segment_cells(0).end.into()).into()
    );
}

#[test]
fn counts_are_reused_only_while_announcements_and_placement_are_unchanged() {
    let (mut fixture, mut cache) = (StateFixture::new(), CopyCache::default());
    // Returns whether the count was cached, and the bytes with one copy.
    let mut count = |fixture: &StateFixture, live_holdings| {
        let create_draft = || OverviewDraft::new(&fixture.state, &OriginTable::default(), "");
        let (mut early, mut late) = (create_draft(), create_draft());
        let observe = || create_observation(Vec::clone(&live_holdings));
        let is_cached = early.add_observation(observe(), &mut cache).is_empty();
        let availability = early.complete(ATTACHMENT_PERIOD, 0).versions[0].availability;
        assert_eq!(availability.is_some(), is_cached);
        late.add_observation(observe(), &mut cache).run();
        let availability = late.complete(ATTACHMENT_PERIOD, 0).versions[0].availability;
        (
            is_cached,
            availability.unwrap().single_copy_bytes / SEGMENT_BYTES,
        )
    };
    let both = vec![(1, create_holdings(1)), (2, create_holdings(1))];
    assert_eq!(count(&fixture, both.clone()), (false, 1));
    assert_eq!(count(&fixture, both.clone()), (true, 1));
    let replica = cep_messages::catalog::CatalogCommand::AddReplica {
        version: VERSION,
        node: NodeId(2),
        segments: (0..1).into(),
    };
    fixture
        .apply(cep_messages::log::Command::Catalog(replica))
        .unwrap();
    assert_eq!(count(&fixture, both.clone()), (false, 0));
    assert_eq!(count(&fixture, both[..1].to_vec()), (false, 2));
    assert_eq!(count(&fixture, both.clone()), (false, 0));
    assert_eq!(
        count(&fixture, vec![both[0].clone(), (2, create_holdings(2))]),
        (false, 1)
    );
}

/// Asserts that the size of the windows does not affect the counts of `all_holdings`.
fn assert_windows_agree(manifest: &Manifest, all_holdings: &[Holdings]) {
    let nodes = (0..all_holdings.len() as u64).map(NodeId);
    let sealed = SealedVersion {
        unused_segments: Default::default(),
        exclusions: Default::default(),
        info: manifest.get_version_info(VERSION, "ocean@v1".parse().unwrap()),
        manifest: Arc::new(manifest.clone()),
        placement: Arc::new(
            (0..manifest.segment_count())
                .map(|_| nodes.clone())
                .collect(),
        ),
    };
    let tables = all_holdings
        .iter()
        .map(|holdings| Arc::new(holdings.clone().into()));
    let tables = nodes.zip(tables).collect();
    let describe = |copies: VersionCopies| {
        let lost = (copies.find_lost_cells(), copies.list_lost_ranges());
        format!("{:?}", (copies.count_copies(Some(&[])), lost))
    };
    let expected = describe(VersionCopies::new(manifest, all_holdings.iter()));
    for window_length in [1, 7] {
        let copies = announcements::combine_in_windows(&sealed, &tables, window_length);
        assert_eq!(describe(copies), expected);
    }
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
        if !holder.holdings.contains(version) {
            Arc::make_mut(&mut holder.holdings).merge(holdings.into(), |_| false);
        }
    }

    let overview = count_overview(&fixture, observation, ATTACHMENT_PERIOD);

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

/// Returns the announcement of `segment` without `unserved_groups`, which count from its start.
fn create_partial_holdings(
    manifest: &Manifest,
    segment: u32,
    unserved_groups: &RangeSet,
) -> Holdings {
    let grid = manifest.get_cell_grid(segment);
    let get_offset = |group| grid.bounds.start + group * GROUP_BYTES;
    let offsets = unserved_groups
        .iter()
        .map(|run| get_offset(run.start)..get_offset(run.end));
    let offsets = Extent::from_periodic_runs(&offsets.collect());
    Holdings {
        damaged_cells: grid.find_cells(&offsets).collect(),
        partial_segments: vec![(segment, offsets)],
        ..Holdings::new(VERSION, (segment.into()..u64::from(segment) + 1).into())
    }
}

/// Returns a manifest with large cells, whose segment 0 is `extent`.
fn create_large_manifest(extent: Extent) -> Manifest {
    let mut builder = ManifestBuilder::new();
    let length = extent.bounds().end;
    let gaps = Extent::from(0..length).subtract(&extent).unwrap();
    let segments = [extent, gaps]
        .into_iter()
        .filter(|extent| !extent.is_empty());
    builder
        .add_file("a", length, segments.map(|extent| (extent, [0; 32])))
        .unwrap();
    for index in 0..64 {
        let segments = [(Extent::from(0..1 << 30), [0; 32])];
        builder
            .add_file(&format!("b{index:02}"), 1 << 30, segments)
            .unwrap();
    }
    builder.finish()
}

#[test]
fn copies_of_strided_replicas_match_a_count_of_each_group() {
    const GROUP_COUNT: u64 = 4096;
    let mut rng = StdRng::seed_from_u64(15);
    let sparse = Pattern::new(0, 100, [(GROUP_BYTES / 4, 4 * GROUP_COUNT)]).unwrap();
    let dense = Extent::from(0..GROUP_COUNT * GROUP_BYTES - 7);
    for extent in [dense, Extent::from_patterns([sparse]).unwrap()] {
        let manifest = create_large_manifest(extent.clone());
        assert!(1 << manifest.cell_shift() > GROUP_BYTES);
        for _ in 0..30 {
            let mut all_holdings = vec![Holdings::new(VERSION, (1..66).into()); 2];
            // The files on disks that serve each group, and the number of its copies in memory.
            let mut copies = vec![(BTreeSet::new(), 0); GROUP_COUNT as usize];
            for _ in 0..rng.random_range(1..5) {
                let file = FileIdentity {
                    birth_time: Some(rng.random_range(0..2)),
                    ..FileIdentity::from_inode(rng.random_range(0..2))
                };
                let stride = rng.random_range(1..9);
                let (length, phase) = (rng.random_range(0..=stride), rng.random_range(0..stride));
                let damaged = rng.random_range(0..2 * GROUP_COUNT);
                let is_served =
                    |group: &u64| (group + phase) % stride < length && *group != damaged;
                let is_volatile = rng.random_bool(0.2);
                let (served, unserved): (Vec<_>, Vec<_>) = (0..GROUP_COUNT).partition(is_served);
                for group in served {
                    let (files, volatile_count) = &mut copies[group as usize];
                    files.extend((!is_volatile).then_some(file));
                    *volatile_count += u32::from(is_volatile);
                }
                let unserved = unserved.into_iter().map(|group| group..group + 1).collect();
                all_holdings.push(Holdings {
                    volatile_segments: (0..is_volatile.into()).into(),
                    published_files: [(0, file)].into_iter().collect(),
                    ..create_partial_holdings(&manifest, 0, &unserved)
                });
            }
            let counts = copies
                .iter()
                .map(|(files, count)| [files.len() as u32, *count]);
            let counts = Vec::from_iter(counts);
            let (mut expected, mut lost_offsets) = (Availability::default(), RangeSet::new());
            for (group, counts) in (0..).zip(&counts) {
                let offsets =
                    group * GROUP_BYTES..extent.bounds().end.min((group + 1) * GROUP_BYTES);
                let byte_count = extent.count_bytes(offsets.clone());
                match counts {
                    [0, 0] => lost_offsets.push(offsets),
                    [0, _] => expected.volatile_bytes += byte_count,
                    [1, _] => expected.single_copy_bytes += byte_count,
                    _ => {}
                }
            }
            expected.unavailable_bytes =
                lost_offsets.iter().map(|run| extent.count_bytes(run)).sum();

            assert_windows_agree(&manifest, &all_holdings);
            let copies = VersionCopies::new(&manifest, all_holdings.iter());

            let (availability, map) = copies.count_copies(Some(&[]));
            assert_eq!(availability, expected);
            let min_count = counts.iter().map(|counts| counts[0]).min().unwrap();
            assert_eq!(map[0].live_replica_count, min_count.min(2));
            let ranges = copies
                .list_lost_ranges()
                .into_iter()
                .map(|range| range.offsets);
            assert!(ranges.eq(lost_offsets.iter().take(MAX_OVERVIEW_LOST_RANGES)));
            let lost_cells = manifest
                .get_cell_grid(0)
                .find_cells(&(&lost_offsets).into());
            assert_eq!(copies.find_lost_cells(), lost_cells.collect());
        }
    }
}

#[test]
fn copies_of_whole_cells_match_a_count_of_their_files() {
    let manifest = create_large_manifest((0..1 << 30).into());
    let mut rng = StdRng::seed_from_u64(101);
    for _ in 0..40 {
        // For each cell: its announced files, its pinned copies, and its copies in omitted files.
        let mut copies = vec![(BTreeSet::new(), 0, 0); manifest.cell_count() as usize];
        let mut all_holdings = Vec::new();
        for _ in 0..rng.random_range(1..5) {
            let (mut holdings, mut files) = (Holdings::new(VERSION, RangeSet::new()), Vec::new());
            let mut omitted_segments = RangeSet::new();
            for segment in 0..manifest.segment_count() {
                let (ids, kind) = (
                    segment.into()..u64::from(segment) + 1,
                    rng.random_range(0..8),
                );
                let file = FileIdentity {
                    filesystem_uuid: Some(rng.random_range(0..2)),
                    ..FileIdentity::from_inode(rng.random_range(0..2))
                };
                let cells = manifest.get_segment_cells(segment);
                let first_served = cells.start + rng.random_range(0..2);
                let served = copies[first_served as usize..cells.end as usize].iter_mut();
                match kind {
                    0 => continue,
                    1 => served.for_each(|copies| copies.1 += 1),
                    2 => {
                        served.for_each(|copies| copies.2 += 1);
                        omitted_segments.push(ids.clone());
                    }
                    _ => {
                        served.for_each(|copies| copies.0.extend([file]));
                        files.push((segment, file));
                    }
                }
                holdings.segments.push(ids);
                (holdings.damaged_cells).insert(cells.start.into()..first_served.into());
            }
            holdings.published_files = files.into_iter().collect();
            holdings.published_files.omitted_segments = omitted_segments;
            all_holdings.push(holdings);
        }
        let mut expected = Availability::default();
        for (files, pinned_count, omitted_count) in copies {
            let cell_bytes = 1 << manifest.cell_shift();
            match (files.len() + pinned_count, omitted_count) {
                (0, 0) => expected.unavailable_bytes += cell_bytes,
                (1, 0) | (0, 1) => expected.single_copy_bytes += cell_bytes,
                (0 | 1, _) => expected.unknown_bytes += cell_bytes,
                _ => {}
            }
        }
        // A holder that serves nothing makes every segment take the path of partial ones.
        let segments = (0..manifest.segment_count()).map(|id| (id, Extent::from(0..1 << 30)));
        assert_windows_agree(&manifest, &all_holdings);
        let empty_holdings = Holdings {
            partial_segments: segments.collect(),
            ..Holdings::new(VERSION, (0..manifest.segment_count().into()).into())
        };

        for extra_holdings in [None, Some(&empty_holdings)] {
            let copies = VersionCopies::new(&manifest, all_holdings.iter().chain(extra_holdings));
            assert_eq!(copies.count_copies(None).0, expected);
        }
    }
}

#[test]
fn partial_copies_are_counted_beyond_every_target() {
    let manifest = create_large_manifest((0..1 << 20).into());
    // Each of the ten holders lacks another group.
    let all_holdings = Vec::from_iter((0..10).map(|group| Holdings {
        damaged_cells: (0..1).into(),
        partial_segments: vec![(0, (group << 14..(group + 1) << 14).into())],
        ..Holdings::new(VERSION, (0..65).into())
    }));

    let copies = VersionCopies::new(&manifest, all_holdings.iter());

    assert_eq!(copies.iter_levels().map(|it| it.min_count).min(), Some(9));
}

#[test]
fn bytes_of_an_unlisted_segment_are_unknown_and_those_in_memory_no_copy() {
    let manifest = create_large_manifest((0..1 << 20).into());
    let holdings = Holdings {
        damaged_cells: (0..1).into(),
        unlisted_segments: (0..1).into(),
        volatile_segments: (1..2).into(),
        ..Holdings::new(VERSION, (0..64).into())
    };

    let (availability, _) =
        VersionCopies::new(&manifest, [&holdings].into_iter()).count_copies(None);

    let unknown_bytes = manifest.get_cell(0).count_bytes();
    let expected = Availability {
        single_copy_bytes: (62 << 30) + (1 << 20) - unknown_bytes,
        unavailable_bytes: 1 << 30,
        volatile_bytes: 1 << 30,
        unknown_bytes,
    };
    assert_eq!(availability, expected);
}

#[test]
fn damaged_cells_and_unknown_segments_are_not_copies() {
    let holdings = Holdings {
        damaged_cells: (0..1).into(),
        ..Holdings::new(VERSION, (0..u64::MAX).into())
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
        ..Availability::default()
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
    let overview =
        OverviewDraft::new(&fixture.state, &OriginTable::default(), "").complete(Duration::ZERO, 0);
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
        ..Default::default()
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
fn error_belongs_to_one_incarnation_of_the_owner_and_is_truncated_or_hidden() {
    let (mut fixture, mut origins) = (StateFixture::new(), OriginTable::default());
    let request = RequestId(1);
    let (owner, outcome) = (OWNER.to_owned(), Outcome::Failed);
    let peer = fixture.register(1, 1).unwrap();
    let requests = &fixture.state.requests;
    origins.insert_error(requests, OWNER, request, peer, &"é".repeat(600));
    origins.insert_error(requests, "other", request, peer, "foreign");
    origins.insert_error(requests, OWNER, request, cep_layout::PeerId(0), "late");
    assert_eq!(
        origins
            .describe_request(requests.get(request).unwrap())
            .error,
        None
    );

    let command = RequestCommand::Finish {
        owner,
        request,
        peer,
        outcome,
    };
    fixture.apply_request(command).unwrap();

    let mut record = fixture.state.requests.get(request).unwrap().clone();
    assert_eq!(
        origins.describe_request(&record).error,
        Some("é".repeat(512))
    );
    let count_matches = |origins: &_| {
        let draft = OverviewDraft::new(&fixture.state, origins, "éé");
        draft.overview.match_count
    };
    assert_eq!(count_matches(&origins), Some(1));
    let mut merged = Grant {
        dataset: "ocean".to_owned(),
        ..Grant::default()
    };
    merged.rules.readers = Some([OWNER.to_owned()].into());
    let sources = Vec::new();
    origins.grants = [Arc::new(KnownGrant { merged, sources })]
        .into_iter()
        .collect();
    assert_eq!(count_matches(&origins), Some(0));
    assert!(
        origins
            .describe_request(&record)
            .error
            .unwrap()
            .contains("restricted")
    );
    record.peer.0 += 1;
    assert_eq!(origins.describe_request(&record).error, None);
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
fn new_version_is_not_lost_before_its_live_holder_announces_it() {
    let fixture = StateFixture::new();
    let count_lost_bytes = |live_holdings, age: Duration| {
        let mut draft = OverviewDraft::new(&fixture.state, &OriginTable::default(), "");
        let observation = create_observation(live_holdings);
        (draft.add_observation(observation, &mut CopyCache::default())).run();
        let overview = draft.complete(ATTACHMENT_PERIOD, fixture.time + age.as_secs());
        (overview.versions[0].availability).map(|availability| availability.unavailable_bytes)
    };
    let other_holdings = Holdings::new(VersionId(VERSION.0 + 1), RangeSet::new());
    let unannounced = vec![(1, other_holdings), (2, create_holdings(2))];
    assert_eq!(count_lost_bytes(unannounced.clone(), Duration::ZERO), None);
    let lost = Some(SEGMENT_BYTES);
    assert_eq!(count_lost_bytes(unannounced, ATTACHMENT_PERIOD), lost);
    let with_dead_holder = vec![(2, create_holdings(2))];
    assert_eq!(count_lost_bytes(with_dead_holder, Duration::ZERO), lost);
}

#[test]
fn slice_names_the_lost_file_and_not_its_neighbor() {
    let mut builder = ManifestBuilder::new();
    for (name, length) in [("a", 100_020_000), ("b", 40_000), ("c", 100_000_000)] {
        let segments = [(Extent::from(0..length), [0; 32])];
        builder.add_file(name, length, segments).unwrap();
    }
    let holdings = Holdings::new(VERSION, [0..1, 2..3].into_iter().collect());

    let (_, map) =
        VersionCopies::new(&builder.finish(), [&holdings].into_iter()).count_copies(Some(&[]));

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
    let view = fixture.state.catalog.get_view(VERSION).unwrap();
    let layers = fixture.state.catalog.list_version_layers(VERSION).unwrap();
    let mut observation = create_observation(vec![(2, create_holdings(2))]);

    let lost = list_lost_cells(&view, &layers, 3, &observation, ATTACHMENT_PERIOD);
    let first_segment_end = layers[0].manifest.get_segment_cells(0).end;
    assert_eq!(lost.cells, (3..first_segment_end.into()).into());
    assert_eq!(
        (lost.dead_holders, lost.is_provisional),
        (vec![NodeId(1)], false)
    );
    assert!(list_lost_cells(&view, &layers, 0, &observation, Duration::ZERO).is_provisional);
    let holder = observation.holders.get_mut(&NodeId(2)).unwrap();
    holder.holdings = Arc::default();
    assert!(list_lost_cells(&view, &layers, 0, &observation, ATTACHMENT_PERIOD).is_provisional);
}
