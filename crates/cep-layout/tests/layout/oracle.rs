//! The reference representation, one flag per byte, and generators of random input.

use std::ops::Range;

use cep_layout::*;
use rand::prelude::*;

/// Runs `check` with `case_count` seeds, and prints the seed of a failing case.
pub fn check_seeds(case_count: u64, check: impl Fn(&mut StdRng) + std::panic::RefUnwindSafe) {
    for seed in 0..case_count {
        let result = std::panic::catch_unwind(|| check(&mut StdRng::seed_from_u64(seed)));
        assert!(result.is_ok(), "failed with seed {seed}");
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Bitmap(pub Vec<bool>);

impl Bitmap {
    pub fn from_ranges(length: u64, ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut flags = vec![false; length as usize];
        ranges
            .into_iter()
            .flatten()
            .for_each(|offset| flags[offset as usize] = true);
        Self(flags)
    }

    pub fn from_patterns(length: u64, patterns: &[Pattern]) -> Self {
        Self::from_ranges(length, patterns.iter().flat_map(enumerate_runs))
    }

    pub fn combine(&self, other: &Self, operation: fn(bool, bool) -> bool) -> Self {
        Self(
            self.0
                .iter()
                .zip(&other.0)
                .map(|(&left, &right)| operation(left, right))
                .collect(),
        )
    }

    pub fn iter_offsets(&self, window: Range<u64>) -> impl DoubleEndedIterator<Item = u64> {
        (window.start..window.end.min(self.0.len() as u64))
            .filter(|&offset| self.0[offset as usize])
    }

    /// Returns the maximal runs of `offset >> shift` over the offsets in `window`.
    pub fn get_blocks(&self, window: Range<u64>, shift: u32) -> Vec<Range<u64>> {
        let mut blocks: Vec<_> = self
            .iter_offsets(window)
            .map(|offset| offset >> shift)
            .collect();
        blocks.dedup();
        let runs = blocks.chunk_by(|left, right| left + 1 == *right);
        runs.map(|run| run[0]..run[run.len() - 1] + 1).collect()
    }

    pub fn get_ranges(&self) -> Vec<Range<u64>> {
        self.get_blocks(0..u64::MAX, 0)
    }
}

fn enumerate_runs(pattern: &Pattern) -> Vec<Range<u64>> {
    let mut starts = vec![pattern.offset()];
    for &(stride, count) in pattern.dimensions() {
        starts = (0..count)
            .flat_map(|index| starts.iter().map(move |s| s + index * stride))
            .collect();
    }
    starts
        .into_iter()
        .map(|start| start..start + pattern.length())
        .collect()
}

pub fn generate_window(rng: &mut StdRng, length: u64) -> Range<u64> {
    let start = rng.random_range(0..=length);
    start..rng.random_range(start..=length)
}

/// Returns patterns within `length`: irregular lists, and nested, unsorted or overlapping strides.
pub fn generate_patterns(rng: &mut StdRng, length: u64) -> Vec<Pattern> {
    let unit = length.div_ceil(4000);
    let list_length = *[0, 0, 0, 3, 90].choose(rng).unwrap();
    let strided_count = rng.random_range(1..4);
    let mut patterns = Vec::new();
    while patterns.len() < list_length + strided_count {
        let is_strided = patterns.len() >= list_length;
        let dimensions: Vec<_> = (0..if is_strided {
            rng.random_range(0..4)
        } else {
            0
        })
            .map(|_| {
                if rng.random() {
                    (
                        *[6, 12, 20, 60, 240].choose(rng).unwrap() * unit,
                        rng.random_range(1..30),
                    )
                } else {
                    (rng.random_range(0..300 * unit), rng.random_range(0..12))
                }
            })
            .collect();
        let max_length = if is_strided {
            *[4, 4, 20, 900].choose(rng).unwrap()
        } else {
            12
        };
        let run_length = rng.random_range(0..max_length * unit);
        let pattern = Pattern::new(rng.random_range(0..length), run_length, dimensions).unwrap();
        if pattern.end() <= length {
            patterns.push(pattern);
        }
    }
    patterns
}

pub fn generate_extent(rng: &mut StdRng, length: u64) -> (Extent, Bitmap) {
    let patterns = generate_patterns(rng, length);
    (
        Extent::from_patterns(&patterns).unwrap(),
        Bitmap::from_patterns(length, &patterns),
    )
}

pub fn parse_extent(patterns: &[&str]) -> Extent {
    Extent::from_patterns(patterns.iter().map(|text| text.parse::<Pattern>().unwrap())).unwrap()
}

/// Returns a manifest of three files, each cut at one complete and one random part.
pub fn generate_manifest(rng: &mut StdRng, file_length: u64) -> Manifest {
    let mut builder = ManifestBuilder::new();
    for name in ["a", "b/c", "b/d"] {
        let parts = [(0..file_length).into(), generate_extent(rng, file_length).0];
        let cuts = cut_parts(file_length, &parts).unwrap();
        let segments = cuts.into_iter().map(|cut| (cut.extent, rng.random()));
        builder.add_file(name, file_length, segments).unwrap();
    }
    builder.finish()
}

/// Returns the layout of `selection`, from pages of about `page_bytes`.
pub fn build_layout(
    manifest: &Manifest,
    selection: &Selection,
    page_bytes: usize,
) -> RequestLayout {
    let placement: Placement = (0..manifest.segment_count()).map(|_| [NodeId(1)]).collect();
    let (mut files, mut segments) = (Vec::new(), Vec::new());
    let mut next = Some(RecordCursor::default());
    while let Some(cursor) = next {
        let page = manifest.list_records(&placement, selection, cursor, page_bytes);
        files.extend(page.files);
        segments.extend(page.segments);
        next = page.next;
    }
    let version = manifest.get_version_info(VersionId(1), "ocean@v1".parse().unwrap());
    RequestLayout::new(version, selection.clone(), files, segments).unwrap()
}

pub fn round_trip<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}
