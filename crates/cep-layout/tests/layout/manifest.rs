//! Manifests, selections, records and placements.

use cep_layout::*;
use rand::prelude::*;

use crate::oracle::*;

const FILE_LENGTH: u64 = 80_000;

/// Returns a selection of overlapping items, and a bitmap for each of the three files.
fn generate_selection(rng: &mut StdRng) -> (Selection, Vec<Bitmap>) {
    let mut bitmaps = vec![Bitmap::from_ranges(FILE_LENGTH, []); 3];
    let mut items = Vec::new();
    while items.len() < 2 {
        let (extent, bitmap) = if rng.random_ratio(1, 8) {
            (None, Bitmap(vec![true; FILE_LENGTH as usize]))
        } else {
            let (extent, bitmap) = generate_extent(rng, FILE_LENGTH);
            (Some(extent), bitmap)
        };
        let runs = [
            0.into(),
            2.into(),
            (1..3).into(),
            FileRun {
                first: 0,
                count: 2,
                stride: 2,
            },
        ];
        let files = *runs.choose(rng).unwrap();
        for file in files.iter().map(|file| file as usize) {
            bitmaps[file] = bitmaps[file].combine(&bitmap, |left, right| left || right);
        }
        if bitmap.0.contains(&true) {
            items.push(SelectionItem::new(files, extent));
        }
    }
    (Selection::new(items).unwrap(), bitmaps)
}

fn restrict_to_segment(manifest: &Manifest, segment: SegmentId, bitmaps: &[Bitmap]) -> Bitmap {
    let ranges = manifest.get_segment_extent(segment).expand(0..FILE_LENGTH);
    let selected = &bitmaps[manifest.get_segment_file(segment) as usize];
    Bitmap::from_ranges(FILE_LENGTH, ranges).combine(selected, |left, right| left && right)
}

#[test]
fn cell_demand_matches_bitmap() {
    check_seeds(40, |rng| {
        let manifest = generate_manifest(rng, FILE_LENGTH);
        let (selection, bitmaps) = generate_selection(rng);
        let (other, other_bitmaps) = generate_selection(rng);
        let mut expected_cells = RangeSet::new();
        for segment in 0..manifest.segment_count() {
            let selected = restrict_to_segment(&manifest, segment, &bitmaps);
            for id in manifest.get_segment_cells(segment) {
                let cell = manifest.get_cell(id);
                let offsets: Vec<_> = selected.iter_offsets(cell.offsets.clone()).collect();
                let is_shared =
                    |offset: &&u64| other_bitmaps[cell.file as usize].0[**offset as usize];
                assert_eq!(cell.segment, segment);
                assert_eq!(cell.count_selected_bytes(&selection), offsets.len() as u64);
                let shared_count = offsets.iter().filter(is_shared).count() as u64;
                assert_eq!(cell.count_overlap(&selection, &other), shared_count);
                if !offsets.is_empty() {
                    expected_cells.push(id.into()..u64::from(id) + 1);
                }
            }
        }
        assert_eq!(manifest.get_selected_cells(&selection), expected_cells);
        assert_eq!(
            build_layout(&manifest, &selection, 1000).get_cells(),
            expected_cells
        );
    });
}

#[test]
fn request_layout_matches_bitmap() {
    check_seeds(40, |rng| {
        let manifest = generate_manifest(rng, FILE_LENGTH);
        let (selection, bitmaps) = generate_selection(rng);
        let layout = build_layout(&manifest, &selection, rng.random_range(0..400));
        assert_eq!(round_trip(&layout), layout);
        assert_eq!(
            manifest.check_selection(&selection),
            Ok(layout.requested_bytes())
        );
        let all_files = Bitmap(bitmaps.iter().flat_map(|bitmap| bitmap.0.clone()).collect());
        for file in 0..3 {
            let offset = rng.random_range(0..=FILE_LENGTH);
            let expected = all_files
                .iter_offsets(0..u64::from(file) * FILE_LENGTH + offset)
                .count();
            assert_eq!(layout.get_packed_offset(file, offset), expected as u64);
        }
        for segment in 0..manifest.segment_count() {
            let selected = restrict_to_segment(&manifest, segment, &bitmaps);
            assert_eq!(
                layout.get_segment(segment).is_some(),
                selected.0.contains(&true)
            );
            let leaves = generate_window(rng, FILE_LENGTH / LEAF_BYTES + 2);
            let window = leaves.start * LEAF_BYTES..leaves.end * LEAF_BYTES;
            let next = selected.iter_offsets(window.start..FILE_LENGTH).next();
            let previous = selected.iter_offsets(0..window.end).next_back();
            let get_leaf = |offset| offset / LEAF_BYTES;
            assert_eq!(
                layout.find_selected_leaf(segment, leaves.start),
                next.map(get_leaf)
            );
            assert_eq!(
                layout.find_previous_selected_leaf(segment, leaves.end),
                previous.map(get_leaf)
            );
            assert_eq!(
                layout.get_selected_leaves(segment, leaves).ranges(),
                selected.get_blocks(window, 8)
            );
        }
    });
}

fn build_manifest(files: &[(&str, u64)], root: Hash) -> Result<Manifest, LayoutError> {
    let mut builder = ManifestBuilder::new();
    for &(name, length) in files {
        let cuts = cut_parts(length, &[(0..length).into()]).unwrap();
        builder.add_file(name, length, cuts.into_iter().map(|cut| (cut.extent, root)))?;
    }
    Ok(builder.finish())
}

#[test]
fn directories_are_id_ranges() {
    let names = ["a.txt", "a/b", "a/c/d", "a/c/e", "a/f", "a0", "é/x"];
    let manifest = build_manifest(&names.map(|name| (name, 0)), [0; 32]).unwrap();
    assert_eq!(Manifest::decode(&manifest.encode()).as_ref(), Ok(&manifest));
    assert_eq!(
        manifest.resolve_path("./a/"),
        Some(PathEntry::Directory(1..5))
    );
    assert_eq!(manifest.resolve_path("a0"), Some(PathEntry::File(5)));
    assert_eq!(manifest.resolve_path("."), Some(PathEntry::Directory(0..7)));
    assert_eq!(
        manifest.resolve_path("a/c/"),
        Some(PathEntry::Directory(2..4))
    );
    assert_eq!(manifest.resolve_path("a."), None);
    let list = |path, first| {
        manifest
            .list_directory(path, first)
            .map(|entry| entry.0)
            .collect::<Vec<_>>()
    };
    assert_eq!(list("", 0), ["a.txt", "a", "a0", "é"]);
    assert_eq!(list("a", 0), ["a/b", "a/c", "a/f"]);
    assert_eq!(list("a", 4), ["a/f"]);

    let selection = Selection::new([SelectionItem::new(1..5, None)]).unwrap();
    let layout = build_layout(&manifest, &selection, 100);
    assert_eq!((layout.files().len(), layout.requested_bytes()), (4, 0));
}

#[test]
fn unsafe_unsorted_and_conflicting_names_are_rejected() {
    for name in ["", "/etc/passwd", "../x", "a/../../x", "a//b", "a/", "a\0"] {
        let result = build_manifest(&[(name, 1)], [0; 32]);
        assert!(
            matches!(result, Err(LayoutError::InvalidFileName { .. })),
            "{name:?}"
        );
    }
    let unsorted = build_manifest(&[("b", 1), ("a", 1)], [0; 32]);
    assert!(matches!(unsorted, Err(LayoutError::UnsortedFile { .. })));
    let conflict = build_manifest(&[("a", 1), ("a.txt", 1), ("a/b", 1)], [0; 32]);
    assert_eq!(conflict, Err(LayoutError::FileIsDirectory("a".into())));
    for name in [
        "ocean", "@v1", "ocean@", "a@b@c", "a/b@v1", "..@v1", "a b@v1",
    ] {
        assert!(name.parse::<VersionName>().is_err(), "{name:?}");
    }
}

#[test]
fn digest_commits_to_names_lengths_and_roots() {
    let get_digest = |name, length, root| {
        build_manifest(&[(name, length)], [root; 32])
            .unwrap()
            .digest()
    };
    let digest = get_digest("a", 10, 1);
    assert_eq!(digest, get_digest("a", 10, 1));
    assert!(
        ![
            get_digest("b", 10, 1),
            get_digest("a", 11, 1),
            get_digest("a", 10, 2)
        ]
        .contains(&digest)
    );
}

#[test]
fn cell_size_follows_version_size() {
    for (length, expected_shift) in [(1000, 14), (2_000_000_000, 14), (120_000_000_000_000, 28)] {
        let manifest = build_manifest(&[("a", length)], [0; 32]).unwrap();
        assert_eq!(manifest.cell_shift(), expected_shift);
        assert_eq!(
            u64::from(manifest.cell_count()),
            length.div_ceil(1 << expected_shift)
        );
    }
}

#[test]
fn invalid_selections_and_incomplete_records_are_rejected() {
    let manifest = build_manifest(&[("a", 8192)], [0; 32]).unwrap();
    let check = |file, end| {
        manifest.check_selection(&Selection::new([SelectionItem::new(
            file,
            Some((0..end).into()),
        )])?)
    };
    let message = check(0, 9000).unwrap_err().to_string();
    assert_eq!(message, "range end 9000 exceeds length 8192 of file \"a\"");
    assert_eq!(check(1, 1), Err(LayoutError::UnknownFile(1)));
    assert_eq!(check(0, 0), Err(LayoutError::EmptySelection));

    let layout = build_layout(
        &manifest,
        &Selection::new([SelectionItem::new(0, Some((0..5).into()))]).unwrap(),
        100,
    );
    let (version, selection) = (layout.version().clone(), layout.selection().clone());
    let result = RequestLayout::new(version, selection, layout.files().to_vec(), Vec::new());
    assert_eq!(
        result,
        Err(LayoutError::IncompleteRecords {
            expected: 5,
            actual: 0
        })
    );
}

#[test]
fn evenly_spaced_files_become_one_item() {
    let items = (0..1000)
        .rev()
        .map(|index| SelectionItem::new(5 + 3 * index, None));
    let expected = SelectionItem::new(
        FileRun {
            first: 5,
            count: 1000,
            stride: 3,
        },
        None,
    );
    assert_eq!(Selection::new(items).unwrap().items(), [expected]);
}

#[test]
fn placement_shares_classes_and_accepts_new_replicas() {
    let placement: Placement = [[2, 1], [3, 3], [1, 2]]
        .into_iter()
        .map(|ids| ids.map(NodeId))
        .collect();
    assert_eq!(placement.segment_classes(), [0, 1, 0]);
    assert_eq!(round_trip(&placement), placement);
    let updated = placement.add_holder(NodeId(1), &(0..u64::MAX).into());
    assert_eq!(updated.classes(), [[1, 2].map(NodeId), [1, 3].map(NodeId)]);
}

#[test]
fn manifest_is_decoded_from_pieces_of_any_size_and_serialized_as_a_byte_string() {
    check_seeds(20, |rng| {
        let manifest = generate_manifest(rng, FILE_LENGTH);
        let mut bytes = manifest.encode();
        let byte_string = postcard::to_stdvec(serde_bytes::Bytes::new(&bytes)).unwrap();
        assert_eq!(postcard::to_stdvec(&manifest).unwrap(), byte_string);
        for piece_bytes in [1, 2, 50, bytes.len()] {
            let decode = |bytes: &[u8]| Manifest::decode_pieces(bytes.chunks(piece_bytes));
            assert_eq!(decode(&bytes).as_ref(), Ok(&manifest));
            assert!(decode(&bytes[..bytes.len() - 1]).is_err());
            bytes.push(0);
            assert!(decode(&bytes).is_err());
            bytes.pop();
        }
    });
}
