//! The versions of a chaos cluster, and which holder stores which ranges.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::blackbox::dataset::Version;
use crate::blackbox::ranges::Selection;

/// The length of the versions that have one file.
pub const DATASET_BYTES: u64 = 48_000_017;
/// Most requests are for this region, which only the first two holders store.
pub const HOT_REGION: Range<u64> = 19_200_777..27_200_003;
const TREE_FILE_COUNT: usize = 60;

/// Returns two versions of one name with different content, and a version of many files.
pub fn build_versions(rng: &mut impl Rng, holders: &[String]) -> [Version; 3] {
    let extents = place_extents(rng, holders);
    [
        Version::with_single_file("ocean@v1", rng.random(), DATASET_BYTES, extents.clone()),
        Version::with_single_file("ocean@v2", rng.random(), DATASET_BYTES, extents),
        build_tree(rng, holders),
    ]
}

/// Returns one holder for a fifth of the calls, and otherwise two or three.
fn choose_replicas<'a>(rng: &mut impl Rng, holders: &'a [String]) -> Vec<&'a String> {
    let replica_count = [1, 2, 2, 2, 3][rng.random_range(0..5)];
    holders.choose_multiple(rng, replica_count).collect()
}

fn place_extents(rng: &mut impl Rng, holders: &[String]) -> BTreeMap<String, Selection> {
    let mut extents = BTreeMap::<String, Selection>::new();
    let mut add_extent = |holder: &String, range: Range<u64>| {
        extents
            .entry(holder.clone())
            .or_default()
            .push(vec![range.start, range.end - range.start]);
    };
    holders[..2]
        .iter()
        .for_each(|holder| add_extent(holder, HOT_REGION));
    for mut region in [0..HOT_REGION.start, HOT_REGION.end..DATASET_BYTES] {
        while !region.is_empty() {
            let end = region
                .end
                .min(region.start + rng.random_range(500_000..1_500_000));
            for (index, holder) in choose_replicas(rng, holders).into_iter().enumerate() {
                let is_partial = index > 0 && rng.random_bool(0.25);
                let start = if is_partial {
                    rng.random_range(region.start..end)
                } else {
                    region.start
                };
                add_extent(holder, start..end);
            }
            region.start = end;
        }
    }
    extents
}

fn build_tree(rng: &mut impl Rng, holders: &[String]) -> Version {
    let mut version = Version {
        name: "tree@v1".into(),
        seed: rng.random(),
        files: BTreeMap::new(),
        holders: BTreeMap::new(),
    };
    let mut offset = 0;
    for index in 0..TREE_FILE_COUNT {
        let max_length = if index % 3 == 0 { 300 } else { 400_000 };
        let length = rng.random_range(1..max_length);
        version
            .files
            .insert(format!("chunk-{index:03}"), offset..offset + length);
        for holder in choose_replicas(rng, holders) {
            version
                .holders
                .entry(holder.clone())
                .or_default()
                .push(vec![offset, length]);
        }
        offset += length;
    }
    version
}
