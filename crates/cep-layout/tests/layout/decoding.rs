//! Mutates valid encodings. A decoder must fail, or return a value whose methods are consistent.

use cep_layout::*;
use rand::prelude::*;
use serde::{Serialize, de::DeserializeOwned};

use crate::oracle::*;

const MUTATION_COUNT: usize = 300;

fn mutate(rng: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..4) {
        let index = rng.random_range(0..bytes.len());
        let end = bytes.len().min(index + rng.random_range(1..10));
        match rng.random_range(0..4) {
            0 => bytes[index] = rng.random(),
            1 => bytes[index] = rng.random_range(0..3),
            2 => bytes[index..end].fill(0xff),
            _ => rng.fill(&mut bytes[index..end]),
        }
    }
    bytes
}

fn check_mutations<T: Serialize + DeserializeOwned>(
    rng: &mut StdRng,
    value: &T,
    check: impl Fn(T),
) {
    let bytes = postcard::to_stdvec(value).unwrap();
    (0..MUTATION_COUNT)
        .filter_map(|_| postcard::from_bytes(&mutate(rng, &bytes)).ok())
        .for_each(check);
}

#[test]
fn mutated_encodings_fail_or_stay_consistent() {
    check_seeds(100, |rng| {
        let (extent, _) = generate_extent(rng, 4000);
        check_mutations(rng, &extent.expand(0..400), |set| {
            assert_eq!(set.union(&set), set);
        });
        check_mutations(rng, &extent, |decoded| {
            assert_eq!(
                decoded.expand(0..4000).count(),
                decoded.count_bytes(0..4000)
            );
            assert_eq!(decoded.count_bytes(decoded.bounds()), decoded.byte_count());
            assert!(decoded.count_overlap(&extent, 0..u64::MAX) <= extent.byte_count());
        });
        let manifest = generate_manifest(rng, 4000);
        check_mutations(rng, &manifest, |decoded| {
            assert_eq!(round_trip(&decoded), decoded);
        });
        let items = [
            SelectionItem::new(0, None),
            SelectionItem::new(1..3, Some(extent)),
        ];
        let selection = Selection::new(items).unwrap();
        check_mutations(rng, &selection, |decoded| {
            let cell_count = manifest.get_selected_cells(&decoded).count();
            assert!(manifest.check_selection(&decoded).is_err() || cell_count > 0);
        });
        check_mutations(rng, &build_layout(&manifest, &selection, 1000), |decoded| {
            assert_eq!(
                decoded.get_packed_offset(FileId::MAX, 0),
                decoded.requested_bytes()
            );
            assert!(!decoded.get_cells().is_empty());
        });
    });
}

#[test]
fn deep_nesting_and_huge_counts_are_rejected() {
    let decode =
        |bytes: Vec<u8>| postcard::from_bytes::<Extent>(&postcard::to_stdvec(&bytes).unwrap());
    assert!(decode([1, 0, 0, 100, 2].repeat(100_000)).is_err());
    assert!(decode([[0xff; 9].as_slice(), &[1]].concat()).is_err());
    assert!(Manifest::decode(&[1, 0xff, 0xff, 0xff, 0xff, 0x0f]).is_err());
    assert_eq!(
        Manifest::decode(&[2, 0]),
        Err(LayoutError::UnsupportedFormat {
            expected: 1,
            actual: 2
        })
    );
}

#[test]
fn mutated_selection_files_fail_or_parse_within_limits() {
    let files = [
        "file;offset;length;stride;count\r\n\"é\";1 024,0;2KiB;4096;3\r\n",
        "[[\"a\",1,2.0,4,3]]",
    ];
    check_seeds(3000, |rng| {
        let file = files.choose(rng).unwrap();
        let patterns = parse_selection_file(&mutate(rng, file.as_bytes()))
            .unwrap_or_default()
            .patterns;
        assert!(
            patterns
                .iter()
                .all(|named| named.pattern.end() <= MAX_FILE_BYTES)
        );
    });
}
