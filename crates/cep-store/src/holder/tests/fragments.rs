//! Replicas of only some bytes of a segment.

use cep_layout::NodeId;
use rand::Rng;

use super::*;

/// A node that serves all of a sealed version, and a node that gets replicas.
struct Pair {
    holder: Fixture,
    replica: Fixture,
    sealed: Sealed,
}

impl Pair {
    /// Seals the file with the segments that `parts` yield.
    fn new(parts: &[Extent]) -> Self {
        let mut holder = Fixture::new();
        holder.publish(&holder.describe_source(&[])).unwrap();
        let mut sealed = Sealed::new(&holder.content, parts);
        holder.writer.bind_parts(&sealed.get_records()).unwrap();
        for segment in &mut sealed.segments {
            segment.holders = vec![NodeId(0), NodeId(1)];
        }
        Self {
            holder,
            replica: Fixture::new(),
            sealed,
        }
    }

    fn with_one_segment() -> Self {
        Self::new(&[(0..FILE_BYTES).into()])
    }

    /// Publishes the ranges `patterns` as a replica. Node 0 answers every pull with wrong bytes.
    fn add_replica(&mut self, patterns: &[&str]) -> Result<RangeSet, HolderError> {
        let staged = self
            .replica
            .stage(&self.replica.describe_source(patterns))?;
        let mut fetch_block = |nodes: &[NodeId], block: &BlockRequest| {
            let node = nodes[0];
            let mut payload = Vec::new();
            self.holder.store.read_block(VERSION, block, &mut payload);
            if node == NodeId(0) {
                payload.fill(0);
            }
            Some((node, payload))
        };
        self.replica
            .writer
            .add_replica(staged.id, &self.sealed.get_records(), &mut fetch_block)
    }

    fn find_missing_bytes(&self) -> RangeSet {
        self.replica
            .find_missing_bytes(&self.sealed)
            .into_iter()
            .collect()
    }
}

/// Returns the bytes of the file outside `groups`.
fn get_other_groups(groups: Range<u64>) -> RangeSet {
    RangeSet::from(0..FILE_BYTES).subtract(&get_groups(groups).into_iter().collect())
}

#[test]
fn random_parts_of_contiguous_and_strided_segments_are_served_after_a_restart() {
    let mut random = StdRng::seed_from_u64(2);
    let tile = parse_extent("0:700:1000:600");
    let whole = Extent::from(0..FILE_BYTES);
    let layouts = [
        vec![whole.clone()],
        vec![whole.clone(), (100..5_000).into(), (70_001..300_003).into()],
        vec![whole, tile],
    ];
    for parts in layouts.iter().cycle().take(18) {
        let mut pair = Pair::new(parts);
        let (offset, length) = (
            random.random_range(0..100_000),
            random.random_range(1..60_000),
        );
        let stride = length + random.random_range(0..50_000);
        let pattern = format!("{offset}:{length}:{stride}:{}", random.random_range(1..5));

        pair.add_replica(&[&pattern]).unwrap();
        pair.replica = pair.replica.restart();

        let published = parse_extent(&pattern).expand(0..FILE_BYTES);
        assert!(
            pair.find_missing_bytes().intersect(&published).is_empty(),
            "{pattern}"
        );
    }
}

#[test]
fn contiguous_half_of_tiles_is_served() {
    let mut parts = vec![Extent::from(0..FILE_BYTES)];
    parts.extend((0..4).map(|index| parse_extent(&format!("{}:250:1000:600", index * 250))));
    let mut pair = Pair::new(&parts);

    pair.add_replica(&["0:300000"]).unwrap();

    assert!(!pair.find_missing_bytes().overlaps(&(0..300_000)));
}

#[test]
fn only_a_difference_within_the_part_refuses_it() {
    let mut pair = Pair::with_one_segment();
    for offset in [20_000, 50_000, 99_999] {
        flip_byte(&pair.replica.path, offset);
        assert_error(
            pair.add_replica(&["20000:80000"]),
            "differs from the sealed content",
        );
        assert_eq!(pair.find_missing_bytes(), (0..FILE_BYTES).into());
        flip_byte(&pair.replica.path, offset);
    }
    flip_byte(&pair.replica.path, 19_999);
    flip_byte(&pair.replica.path, 100_000);

    pair.add_replica(&["20000:80000"]).unwrap();

    assert_eq!(pair.find_missing_bytes(), get_other_groups(1..7));
}

#[test]
fn part_cannot_be_verified_without_a_holder() {
    let mut pair = Pair::with_one_segment();
    pair.holder.writer.remove_version(VERSION).unwrap();

    assert_error(
        pair.add_replica(&["20000:80000"]),
        "no holder serves the rest",
    );
}

#[test]
fn fragments_of_one_segment_add_up_and_a_whole_copy_replaces_them() {
    let mut pair = Pair::with_one_segment();
    let count_damaged_cells = |pair: &Pair| {
        pair.replica.store.take_announcements()[0]
            .damaged_cells
            .count()
    };
    pair.add_replica(&["0:300000"]).unwrap();
    assert!(count_damaged_cells(&pair) > 0);

    pair.add_replica(&[&format!("300000:{}", FILE_BYTES - 300_000)])
        .unwrap();
    assert_eq!(count_damaged_cells(&pair), 0);
    for leaves in [0..1_000, 1_500..2_500] {
        let offsets = pair
            .replica
            .pull_block(&pair.sealed.segments[0], leaves.into());
        assert_eq!(offsets.unwrap().count(), 256_000);
    }

    pair.add_replica(&[]).unwrap();
    assert!(pair.find_missing_bytes().is_empty());
    assert!(!pair.replica.get_version_path("2.trees").exists());
}

#[test]
fn fragment_loses_exactly_its_changed_groups_also_with_damaged_hashes() {
    let mut pair = Pair::with_one_segment();
    pair.add_replica(&["20000:80000"]).unwrap();
    flip_byte(&pair.replica.path, 5 * GROUP_BYTES);
    flip_byte(&pair.replica.get_version_path("1.trees"), 3 * 32);

    Monitor::new(pair.replica.store.clone()).run_step();

    let changed = get_groups(5..6).into_iter().collect();
    assert_eq!(
        pair.find_missing_bytes(),
        get_other_groups(1..7).union(&changed)
    );
}

#[test]
fn copy_of_a_group_is_accepted_although_the_only_holder_has_lost_that_group() {
    let mut pair = Pair::with_one_segment();
    flip_byte(&pair.holder.path, 5 * GROUP_BYTES);

    pair.add_replica(&[&format!("{}:{GROUP_BYTES}", 5 * GROUP_BYTES)])
        .unwrap();

    assert_eq!(pair.find_missing_bytes(), get_other_groups(5..6));
}

#[test]
fn missing_file_does_not_deny_the_fragment_in_another_file() {
    let mut pair = Pair::with_one_segment();
    pair.add_replica(&[]).unwrap();
    let whole_path = pair.replica.path.clone();
    pair.replica.path.set_file_name("fragment");
    fs::create_dir(&pair.replica.path).unwrap();
    pair.replica.path.push("a");
    fs::rename(whole_path, &pair.replica.path).unwrap();
    pair.add_replica(&["0:32768"]).unwrap();

    assert_eq!(pair.find_missing_bytes(), (32_768..FILE_BYTES).into());
    assert_eq!(
        pair.replica.get_outcome(200..300),
        BlockOutcome::absent(Absence::NotPublished)
    );
}

#[test]
fn holders_that_serve_a_segment_only_together_verify_a_part() {
    let halves = ["0:300000", &format!("300000:{}", FILE_BYTES - 300_000)].map(|pattern| {
        let mut pair = Pair::with_one_segment();
        pair.add_replica(&[pattern]).unwrap();
        pair.replica
    });
    let Pair {
        mut replica,
        sealed,
        ..
    } = Pair::with_one_segment();
    let staged = replica
        .stage(&replica.describe_source(&["20000:80000"]))
        .unwrap();
    let mut fetch_block = |nodes: &[NodeId], block: &BlockRequest| {
        let node = nodes[0];
        let mut payload = Vec::new();
        halves[node.0 as usize]
            .store
            .read_block(VERSION, block, &mut payload);
        Some((node, payload))
    };

    replica
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut fetch_block)
        .unwrap();

    assert_eq!(
        replica.find_missing_bytes(&sealed),
        get_other_groups(1..7).ranges()
    );
}

#[test]
fn truncated_hashes_of_a_fragment_are_restored() {
    let mut pair = Pair::with_one_segment();
    pair.add_replica(&["20000:80000"]).unwrap();
    for _ in 0..2 {
        fs::write(pair.replica.get_version_path("1.trees"), "").unwrap();

        assert_eq!(pair.find_missing_bytes(), get_other_groups(1..7));

        fs::remove_file(pair.replica.get_version_path("1.backup")).unwrap();
        pair.replica = pair.replica.restart();
    }
    pair.replica.writer.remove_version(VERSION).unwrap();
    assert_eq!(pair.replica.writer.list_versions(None).unwrap(), []);
}

/// Has a few bytes of each of the groups 0 to 36.
const TILE: &str = "0:1000:4000:150";

#[test]
fn edge_file_loses_exactly_its_damaged_groups_and_is_removed_with_its_binding() {
    let mut pair = Pair::with_one_segment();
    pair.add_replica(&[TILE]).unwrap();
    let path = pair.replica.get_version_path("1.edges");
    let scrub_replica = |pair: &Pair| {
        let store = &pair.replica.store;
        store.scrub_segments(VERSION, &(0..1).into(), &Default::default());
        store
            .find_missing_groups(VERSION, 0, &SkippedCopies::default())
            .unwrap()
    };
    assert_eq!(scrub_replica(&pair), (37..41).into());

    flip_byte(&path, 5 * GROUP_BYTES);
    assert_eq!(scrub_replica(&pair).ranges(), [5..6, 37..41]);
    flip_byte(&path, 5 * GROUP_BYTES);
    assert_eq!(scrub_replica(&pair), (37..41).into());

    File::options()
        .write(true)
        .open(&path)
        .unwrap()
        .set_len(9 * GROUP_BYTES)
        .unwrap();
    fs::write(pair.replica.get_version_path("1.trees"), "").unwrap();
    assert_eq!(pair.find_missing_bytes(), get_other_groups(0..9));

    pair.add_replica(&[TILE]).unwrap();
    assert_eq!(pair.find_missing_bytes(), get_other_groups(0..37));
    assert!(!path.exists());
    pair.replica.writer.remove_version(VERSION).unwrap();
    assert!(
        !pair
            .replica
            .store
            .directory
            .root()
            .join("orphaned")
            .exists()
    );
}

#[test]
fn refused_replica_leaves_no_edge_file() {
    let mut pair = Pair::with_one_segment();
    flip_byte(&pair.replica.path, 400_000);

    assert_error(pair.add_replica(&[TILE]), "differs");

    assert!(!pair.replica.get_version_path("1.edges").exists());
}

#[test]
fn part_is_verified_although_other_groups_are_lost_everywhere() {
    let mut pair = Pair::with_one_segment();
    for group in [0, 1, 4, 6, 7, 9].into_iter().chain(16..40) {
        flip_byte(&pair.holder.path, group * GROUP_BYTES);
    }
    let format_pattern = |groups: Range<u64>| {
        format!(
            "{}:{}",
            groups.start * GROUP_BYTES,
            (groups.end - groups.start) * GROUP_BYTES
        )
    };
    // No proof has the hash of group 1, and no holder has the rest of group 4.
    for pattern in [format_pattern(0..1), format!("{}:100", 4 * GROUP_BYTES)] {
        assert_error(pair.add_replica(&[&pattern]), "no holder serves the rest");
    }
    for group in 5..9 {
        flip_byte(&pair.replica.path, group * GROUP_BYTES);
        assert_error(pair.add_replica(&[&format_pattern(5..9)]), "differs");
        flip_byte(&pair.replica.path, group * GROUP_BYTES);
    }

    pair.add_replica(&[&format_pattern(5..9)]).unwrap();

    assert_eq!(pair.find_missing_bytes(), get_other_groups(5..9));
    fs::write(pair.replica.get_version_path("1.trees"), "").unwrap();
    assert_eq!(pair.find_missing_bytes(), get_other_groups(5..9));
}

#[test]
fn interleaved_fragments_serve_a_block_together() {
    let mut pair = Pair::with_one_segment();
    for index in 0..4 {
        let pattern = format!(
            "{}:{GROUP_BYTES}:{}:10",
            index * GROUP_BYTES,
            4 * GROUP_BYTES
        );
        pair.add_replica(&[&pattern]).unwrap();
    }
    assert_eq!(pair.replica.get_outcome(3..2_000), BlockOutcome::Complete);
    assert_eq!(pair.find_missing_bytes(), get_other_groups(0..40));

    flip_byte(&pair.replica.path, 0);

    assert_eq!(pair.find_missing_bytes(), get_other_groups(1..40));
    let (served, reason) = ((64..2_000).into(), Absence::Damaged);
    assert_eq!(
        pair.replica.get_outcome(3..2_000),
        BlockOutcome::Partial { served, reason }
    );
}

#[test]
fn holder_without_the_bytes_gets_no_pull_for_each_group() {
    let Pair {
        mut replica,
        sealed,
        ..
    } = Pair::with_one_segment();
    let staged = replica
        .stage(&replica.describe_source(&["0:32768"]))
        .unwrap();
    let mut pull_count = 0;
    let mut fetch_block = |nodes: &[NodeId], _: &BlockRequest| {
        pull_count += 1;
        Some((nodes[0], Vec::new()))
    };

    let result = replica
        .writer
        .add_replica(staged.id, &sealed.get_records(), &mut fetch_block);

    assert_error(result, "no holder serves the rest");
    assert_eq!(pull_count, 4);
}

#[test]
fn whole_groups_are_served_without_the_edge_file() {
    let mut pair = Pair::with_one_segment();
    pair.add_replica(&["1000:100000:200000:3"]).unwrap();

    fs::remove_file(pair.replica.get_version_path("1.edges")).unwrap();

    let missing = pair.find_missing_bytes().clip(0..6 * GROUP_BYTES);
    assert_eq!(missing.ranges(), get_groups(0..1));
}
