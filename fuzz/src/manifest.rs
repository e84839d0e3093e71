//! Manifests, the chains of versions with a parent, and the layouts of their requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::{
    Chain, ChainView, Extent, FileRun, FileTable, Hash, Lineage, Manifest, ManifestBuilder,
    PlacementBuilder, RangeSet, RecordCursor, RequestLayout, Selection, SelectionItem, VersionId,
    VersionInfo,
};
use cep_messages::{decode, encode};

use crate::Splice;

const MAX_LAYER_COUNT: usize = 8;

/// The length and the segments of each file.
type Files = BTreeMap<String, (u64, Vec<(Extent, Hash)>)>;

#[derive(serde::Deserialize)]
struct Layer<'a> {
    parent: u8,
    /// Bit `i` removes the parent's file `i`.
    removed_files: u64,
    files: BTreeMap<&'a str, u16>,
    /// Changes to the encoded manifest of `files`.
    #[serde(borrow)]
    splices: Vec<Splice<'a>>,
}

/// Each version of a chain has the digest of one manifest with the same files.
///
/// `input` has the layers, and changes to the encoded layout of a request for each version.
pub fn check_manifest(input: &[u8]) {
    let Ok((layers, layout_splices)) = postcard::from_bytes::<(Vec<Layer>, Vec<Splice>)>(input)
    else {
        return;
    };
    let root = create_files([("a", 1000), ("b/c", 0), ("b/d", 40_000)]);
    let mut chain = Chain::new(Arc::new(build_manifest(&root).unwrap()));
    let mut versions = vec![root];
    for layer in layers.into_iter().take(MAX_LAYER_COUNT) {
        let Some(manifest) = decode_manifest(&layer) else {
            continue;
        };
        let parent = usize::from(layer.parent) % versions.len();
        let is_removed = |file: &u64| *file < 64 && layer.removed_files >> file & 1 == 1;
        let indexes = (0..versions[parent].len() as u64).filter(is_removed);
        let removed = RangeSet::from_iter(indexes.map(|file| file..file + 1));
        let inherited = (0..).zip(versions[parent].clone());
        let inherited = inherited.filter_map(|(file, entry)| (!is_removed(&file)).then_some(entry));
        let files = Files::from_iter(inherited.chain(list_files(&manifest)));

        let index = chain.add_layer(parent, &removed, manifest.clone()).unwrap();
        let view = chain.get_version(index);
        let digest = view.check_directories(&manifest).and(view.compute_digest());
        let expected = build_manifest(&files);
        let expected_digest = expected.as_ref().map(|it| (it.digest(), it.byte_count()));
        assert_eq!(digest.ok(), expected_digest);
        let Some(expected) = expected else { return };
        let version = expected.get_version_info(VersionId(1), "a@1".parse().unwrap());
        check_layout(&view, version, &layout_splices);
        versions.push(files);
    }
}

pub(crate) fn create_files<'a>(lengths: impl IntoIterator<Item = (&'a str, u16)>) -> Files {
    let files = lengths.into_iter().map(|(name, length)| {
        let segment = (length > 0).then(|| (Extent::from(0..length.into()), [length as u8; 32]));
        (name.to_owned(), (length.into(), Vec::from_iter(segment)))
    });
    files.collect()
}

pub(crate) fn build_manifest(files: &Files) -> Option<Manifest> {
    let mut builder = ManifestBuilder::new();
    for (name, (length, segments)) in files {
        builder.add_file(name, *length, segments.clone()).ok()?;
    }
    Some(builder.finish())
}

fn decode_manifest(layer: &Layer) -> Option<Arc<Manifest>> {
    let mut bytes = build_manifest(&create_files(layer.files.clone()))?.encode();
    (layer.splices.iter()).for_each(|splice| splice.apply_to(&mut bytes));
    let manifest = Manifest::decode(&bytes).ok()?;
    let bytewise = Manifest::decode_pieces(bytes.chunks(1)).unwrap();
    assert_eq!(bytewise.digest(), manifest.digest());
    Some(Arc::new(manifest))
}

fn list_files(manifest: &Manifest) -> Files {
    let get_segment = |id| {
        (
            manifest.get_segment_extent(id),
            manifest.get_segment_root(id),
        )
    };
    let files = (0..manifest.file_count()).map(|file| {
        let segments = manifest.get_file_segments(file).map(get_segment).collect();
        let name = manifest.get_file_name(file).to_owned();
        (name, (manifest.get_file_length(file), segments))
    });
    files.collect()
}

/// The records of all files of `view` form a layout. An agent can query any layout that decodes.
fn check_layout(view: &ChainView, version: VersionInfo, splices: &[Splice]) {
    let files = FileRun {
        first: 0,
        count: view.file_count(),
        stride: 1,
    };
    let Ok(selection) = Selection::new([SelectionItem::new(files, None)]) else {
        return assert_eq!(view.file_count(), 0);
    };
    let placement = PlacementBuilder::default().finish();
    let page = view.list_records(&placement, &selection, RecordCursor::default(), usize::MAX);
    let version = VersionInfo {
        cell_shift: view.cell_shift(),
        lineage: Lineage::Child {
            catalog_id: VersionId(2),
        },
        ..version
    };
    let byte_count = version.byte_count;
    let layout = RequestLayout::new(version, selection, page.files, page.segments).unwrap();
    assert_eq!(layout.requested_bytes(), byte_count);

    let mut bytes = encode(&layout);
    splices
        .iter()
        .for_each(|splice| splice.apply_to(&mut bytes));
    if let Ok(layout) = decode::<RequestLayout>(&bytes) {
        let segments = layout.iter_segments_in_file_order();
        let counts = segments.map(|segment| layout.count_selected_bytes(segment.id, 0..u64::MAX));
        assert_eq!(counts.sum::<u64>(), layout.requested_bytes());
        layout.get_cells();
    }
}
