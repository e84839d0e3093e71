//! Seeded sequences of runs, interruptions and damage to the state of one output.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use cep_layout::{RangeSet, RequestLayout};
use cep_store::worker::{OutputForm, StoreError};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

const FILE_BYTES: u64 = 40_000;
const FILE_NAMES: [&str; 2] = ["a", "b"];
const STEP_COUNT: usize = 12;

/// The content of each file of an output, and of its index.
type Files = BTreeMap<String, Vec<u8>>;

/// All requests of one kind have outputs with equal names and lengths.
struct Request {
    version: Version,
    layout: Arc<RequestLayout>,
    form: OutputForm,
    offsets: RangeSet,
}

impl Request {
    fn generate(kind: u64, version_seed: u64, shift: u64) -> Self {
        let files = ["a", "b"].map(|name| (name, vec![(0..FILE_BYTES).into()]));
        let version = Version::generate(version_seed, &files);
        let strip_prefix = String::new();
        let (form, offsets) = match kind {
            0 => (OutputForm::Tree { strip_prefix }, (0..FILE_BYTES).into()),
            1 => (OutputForm::Packed, (0..FILE_BYTES).into()),
            2 => (OutputForm::Packed, (10 + shift..39_000 + shift).into()),
            _ => (
                OutputForm::Packed,
                stride_offsets(shift, 50, 1000, FILE_BYTES),
            ),
        };
        let layout = version.select(Some(&offsets));
        Self {
            version,
            layout,
            form,
            offsets,
        }
    }

    /// Returns the offsets of each file that `actual` has, if all its bytes are requested and right.
    fn decode_output(&self, actual: &Files) -> Option<[RangeSet; 2]> {
        let offsets = FILE_NAMES.map(|name| match actual.get("out.index.json") {
            Some(index) => parse_index(index, name),
            None if actual.contains_key("out") => self.offsets.clone(),
            None if actual.contains_key(&format!("out/{name}")) => (0..FILE_BYTES).into(),
            None => RangeSet::new(),
        });
        let expected = [0, 1].map(|file| {
            gather_bytes(
                self.version.get_content(file),
                &offsets[file].intersect(&self.offsets),
            )
        });
        let bytes =
            ["out", "out/a", "out/b"].map(|name| actual.get(name).map_or(&[][..], Vec::as_slice));
        (bytes.concat() == expected.concat()).then_some(offsets)
    }
}

fn parse_index(index: &[u8], file_name: &str) -> RangeSet {
    let index: serde_json::Value = serde_json::from_slice(index).unwrap();
    let entries = index["ranges"].as_array().unwrap().iter();
    let runs = entries
        .filter(|entry| entry["file"] == file_name)
        .flat_map(|entry| {
            let [offset, length, stride, count] =
                ["offset", "length", "stride", "count"].map(|key| entry[key].as_u64().unwrap());
            (0..count).map(move |run| offset + run * stride..offset + run * stride + length)
        });
    runs.collect()
}

fn read_output(output: &Output) -> Files {
    let read = |name: &str| {
        Some((
            name.to_owned(),
            fs::read(output.directory.path().join(name)).ok()?,
        ))
    };
    ["out", "out/a", "out/b", "out.index.json"]
        .into_iter()
        .filter_map(read)
        .collect()
}

fn damage_state(output: &Output, random: &mut StdRng) {
    let entries = fs::read_dir(output.get_state_path(""))
        .into_iter()
        .flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    let probability = [0.0, 0.2, 0.5, 1.0][random.random_range(0..7) / 2];
    paths.retain(|_| random.random_bool(probability));
    for path in paths {
        match random.random_range(0..4) {
            _ if path.is_dir() => fs::remove_dir_all(path).unwrap(),
            0 => edit_file(&path, |bytes| bytes.fill(0)),
            1 => edit_file(&path, |bytes| bytes.truncate(bytes.len() / 2)),
            _ => fs::remove_file(path).unwrap(),
        }
    }
    if random.random_bool(0.03) {
        let _ = fs::remove_dir_all(output.get_state_path(""));
    }
}

/// Returns whether the run has delivered an output, or was interrupted.
fn run_request(
    output: &Output,
    request: &Request,
    overwrite: bool,
    random: &mut StdRng,
) -> Result<bool, StoreError> {
    let store = output.try_open(&request.layout, overwrite)?;
    if store.is_finished() || random.random_bool(0.1) {
        return Ok(store.is_finished());
    }
    resume(&store);
    // Each segment has its own holder.
    for segment in (0..2).filter(|_| random.random_bool(0.4)) {
        pull_segment(&store, &request.version, segment);
    }
    // A run without `allow_partial` ends like an interrupted one.
    if random.random_bool(0.4) {
        store.sync().map(|_| false)
    } else if store.get_held_bytes() == request.layout.requested_bytes() {
        store.finish().map(|()| true)
    } else {
        store.finish_partial().map(|_| true)
    }
}

fn check_sequence(seed: u64, has_damage: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let kind = seed % 4;
    let other = match random.random_range(0..5) {
        0 => Request::generate((kind + 1) % 4, 1, 0),
        1 | 2 if kind >= 2 => Request::generate(kind, 1, 4),
        _ => Request::generate(kind, 2, 0),
    };
    let requests = [Request::generate(kind, 1, 0), other];
    let mut output = Output::new(OutputForm::Packed);
    let mut owner_index = 0;
    for step in 0..STEP_COUNT {
        let (index, overwrite) = (random.random_range(0..2), random.random_bool(0.8));
        let request = &requests[index];
        let before = read_output(&output);
        output.form = request.form.clone();

        let result = run_request(&output, request, overwrite, &mut random);

        let (after, context) = (
            read_output(&output),
            format!("seed {seed}, step {step}: {result:?}"),
        );
        assert!(
            result.is_ok() || has_damage || !overwrite,
            "refused; {context}"
        );
        if matches!(result, Ok(true)) {
            let new = request.decode_output(&after);
            let new = new.unwrap_or_else(|| panic!("wrong bytes; {context}"));
            let has_all_bytes = request
                .decode_output(&before)
                .is_some_and(|old| (0..2).all(|file| old[file].subtract(&new[file]).is_empty()));
            let is_allowed = has_all_bytes || (overwrite && owner_index != index);
            if overwrite || after != before {
                owner_index = index;
            }
            assert!(is_allowed, "the last copy is destroyed; {context}");
        } else {
            assert!(after == before, "the output has changed; {context}");
        }
        if has_damage {
            damage_state(&output, &mut random);
        }
    }
}

/// `CEP_SEED_COUNT` sets the length of a longer search.
fn get_seed_count(default: u64) -> u64 {
    std::env::var("CEP_SEED_COUNT").map_or(default, |count| count.parse().unwrap())
}

#[test]
fn no_damage_to_the_state_lets_a_run_destroy_the_last_copy() {
    (0..get_seed_count(100)).for_each(|seed| check_sequence(seed, true));
}

#[test]
fn overwrite_with_an_intact_state_is_never_refused() {
    (0..get_seed_count(30)).for_each(|seed| check_sequence(seed, false));
}
