//! Random histories of chains, compared with a model in which each version is a map of its files.

use cep_layout::{
    Extent, FileRun, Lineage, Manifest, ManifestBuilder, RecordCursor, RequestLayout, Selection,
    SelectionItem,
};
use cep_messages::catalog::Parent;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;

const NODE: NodeId = NodeId(7);

/// Each file's length, and a number that no other published file has. The root of a segment starts with it.
type Files = BTreeMap<String, (u64, u32)>;

fn create_manifest(files: &Files) -> Manifest {
    let mut builder = ManifestBuilder::new();
    for (name, &(length, number)) in files {
        let mut root = [0; 32];
        root[..4].copy_from_slice(&number.to_le_bytes());
        let extents = (0..length)
            .step_by(1 << 30)
            .map(|start| start..length.min(start + (1 << 30)));
        (builder.add_file(
            name,
            length,
            extents.map(|range| (Extent::from(range), root)),
        ))
        .unwrap();
    }
    builder.finish()
}

/// Returns the numbers of the files of `segments`.
fn list_numbers(layer: &SealedVersion, segments: impl Iterator<Item = u32>) -> Vec<u32> {
    let roots = segments.map(|segment| layer.manifest.get_segment_root(segment));
    roots
        .map(|root| u32::from_le_bytes(*root.first_chunk().unwrap()))
        .collect()
}

struct Model {
    rng: StdRng,
    catalog: Catalog,
    last_index: u64,
    sealed: BTreeMap<VersionName, Files>,
    /// The parent's files of each open version, and the directory that it removes.
    open: BTreeMap<VersionName, (Files, Option<String>)>,
    /// The files with pinned copies whose deletion nobody has confirmed.
    pinned: BTreeSet<u32>,
    /// The root and the first cell that each ID of a pull has had.
    segments: BTreeMap<(VersionId, u32), (Hash, u32)>,
}

impl Model {
    fn apply(&mut self, command: CatalogCommand) -> Result<CatalogReply, CallError> {
        if self.rng.random_bool(0.1) {
            self.catalog = cep_messages::decode(&cep_messages::encode(&self.catalog)).unwrap();
        }
        self.last_index += 1;
        self.catalog.apply(self.last_index, command)
    }

    fn open_version(&mut self) {
        let (name, nonce): (VersionName, _) =
            (format!("a@{}", self.last_index).parse().unwrap(), [0; 3]);
        let Some((parent, files)) = self.sealed.clone().into_iter().choose(&mut self.rng) else {
            self.open.insert(name.clone(), Default::default());
            return drop(
                self.apply(CatalogCommand::OpenWithNonce { name, nonce })
                    .unwrap(),
            );
        };
        let removed = files
            .keys()
            .choose(&mut self.rng)
            .filter(|_| self.rng.random_bool(0.3));
        let removed = removed.map(|path| path[..2].to_owned());
        let parent = Parent {
            name: parent,
            removed_paths: Vec::from_iter(removed.clone()),
        };
        self.open.insert(name.clone(), (files, removed));
        let publication = None;
        self.apply(CatalogCommand::OpenChild {
            name,
            nonce,
            parent,
            publication,
        })
        .unwrap();
    }

    fn seal_version(&mut self, name: VersionName) {
        let (mut files, removed) = self.open.remove(&name).unwrap();
        files.retain(|path, _| removed.as_ref().is_none_or(|it| !path.starts_with(it)));
        let mut added = Files::new();
        for index in 0..1 << self.rng.random_range(0..7) {
            let path = format!(
                "{}/{}",
                self.rng.random_range(0..3),
                self.rng.random_range(0..60)
            );
            let length = [0, 1, 50_000, 50_000, 3 << 29][self.rng.random_range(0..5)];
            added.insert(path, (length, self.last_index as u32 * 100 + index));
        }
        let manifest = Arc::new(create_manifest(&added));
        let placement = Arc::new((0..manifest.segment_count()).map(|_| [NodeId(1)]).collect());
        let version = self.catalog.find_version(&name).unwrap();
        let child = (self.catalog.find_open_child(version)).map(|(chain, child)| {
            chain
                .prepare_child(&child, |_| true, &RangeSet::new(), &manifest)
                .unwrap()
        });
        let (digest, attempt, time) = (manifest.digest(), TaskId::default(), 0);
        let bytes = cep_messages::encode(&SealedContent {
            manifest,
            placement,
        });
        self.apply(CatalogCommand::AddManifestChunk {
            version,
            attempt,
            index: 0,
            bytes,
        })
        .unwrap();
        let revision = self.catalog.get_open(version).unwrap().revision;
        let commit = match child {
            None => CatalogCommand::CommitSealWithTime {
                version,
                attempt,
                revision,
                digest,
                time,
            },
            Some(child) => CatalogCommand::CommitChildSeal {
                version,
                attempt,
                revision,
                digest,
                time,
                child,
            },
        };
        self.apply(commit.clone()).unwrap();
        self.apply(commit).unwrap();
        files.extend(added);
        self.sealed.insert(name, files);
    }

    fn pin_segments(&mut self) {
        let Some(layer) = self.catalog.iter_sealed().choose(&mut self.rng).cloned() else {
            return;
        };
        let ids = Vec::from_iter(
            layer
                .iter_segments(None, 0)
                .filter(|_| self.rng.random_bool(0.2)),
        );
        self.pinned
            .extend(list_numbers(&layer, ids.iter().copied()));
        let pinned = ids
            .into_iter()
            .map(|id| id.into()..u64::from(id) + 1)
            .collect();
        let (version, published) = (layer.info.id, RangeSet::new());
        self.apply(CatalogCommand::RecordCopies {
            version,
            node: NODE,
            pinned,
            published,
        })
        .unwrap();
    }

    fn remove_version(&mut self, name: VersionName) {
        let root = self.catalog.find_version(&name).unwrap();
        let is_plain_open =
            self.open.contains_key(&name) && self.catalog.find_open_child(root).is_none();
        self.sealed.remove(&name);
        self.open.remove(&name);
        let (nonce, used) = (self.last_index, self.list_used_files());
        let result = self.apply(CatalogCommand::Remove {
            name: name.clone(),
            nonce,
        });
        assert_eq!(
            result.is_err(),
            !is_plain_open && !self.pinned.is_subset(&used),
            "{result:?}"
        );
        if result.is_err() {
            self.apply(CatalogCommand::RemoveWithPinnedCopies { name, nonce })
                .unwrap();
            self.pinned.retain(|number| used.contains(number));
        }
    }

    fn list_used_files(&self) -> BTreeSet<u32> {
        let versions = self
            .sealed
            .values()
            .chain(self.open.values().map(|open| &open.0));
        let files = versions.flat_map(Files::values).filter(|file| file.0 > 0);
        files.map(|file| file.1).collect()
    }

    fn check_layers(&self) {
        let (mut used, mut kept) = (BTreeSet::new(), BTreeSet::new());
        for layer in self.catalog.iter_sealed() {
            used.extend(list_numbers(layer, layer.iter_segments(None, 0)));
            let freed = match self.catalog.get_node_version(layer.info.id, None) {
                NodeVersion::PartlyUnused { freed_segments, .. } => freed_segments,
                _ => RangeSet::new(),
            };
            let segments = layer.list_all_segments().subtract(&freed);
            kept.extend(list_numbers(
                layer,
                segments.iter().flatten().map(|id| id as u32),
            ));
        }
        assert_eq!(used, self.list_used_files());
        assert!(used.is_subset(&kept) && self.pinned.is_subset(&kept));
    }

    /// Compares the holdings of all versions with the sums over the layers of each.
    fn check_holdings(&self) {
        let names = Vec::from_iter(self.sealed.keys().cloned());
        for (name, actual) in names.iter().zip(self.catalog.list_holdings(NODE, &names)) {
            let version = self.catalog.find_version(name).unwrap();
            let (mut files, mut byte_count, mut pinned_bytes) = (BTreeSet::new(), 0, 0);
            for layer in self.catalog.list_version_layers(version).unwrap() {
                let ids = layer.iter_segments(Some(NODE), 0).map(u64::from);
                let ids: RangeSet = ids.map(|id| id..id + 1).collect();
                files.extend(list_numbers(&layer, layer.iter_segments(Some(NODE), 0)));
                byte_count += layer.count_bytes(&ids);
                pinned_bytes += self.catalog.count_pinned_bytes(&layer, NODE, &ids);
            }
            let actual = actual.map(|it| (it.file_count, it.byte_count, it.pinned_bytes));
            let expected = (files.len() as u64, byte_count, pinned_bytes);
            assert_eq!(actual, (byte_count > 0).then_some(expected), "{name}");
        }
    }

    fn check_version(&mut self, name: &VersionName) {
        let (view, expected) = (
            self.catalog.find_view(name).unwrap(),
            create_manifest(&self.sealed[name]),
        );
        assert_eq!(view.info.digest, expected.digest());
        assert_eq!(
            (view.info.file_count, view.info.byte_count),
            (expected.file_count(), expected.byte_count())
        );
        let (id, mut numbers) = (view.info.get_catalog_id(), BTreeSet::new());
        for layer in self.catalog.iter_sealed() {
            let layer = self
                .catalog
                .require_used_layer(layer.info.id, Some(id))
                .unwrap();
            numbers.extend(list_numbers(&layer, layer.iter_segments(None, 0)));
        }
        let files = self.sealed[name].values().filter(|file| file.0 > 0);
        assert_eq!(numbers, files.map(|file| file.1).collect());
        let listed = view.list_directory("", true, 0).unwrap().entries;
        assert!(
            listed
                .iter()
                .map(|entry| &entry.path)
                .eq(self.sealed[name].keys())
        );

        let (first, stride) = (
            self.rng.random_range(0..expected.file_count()),
            self.rng.random_range(1..4),
        );
        let count = (expected.file_count() - first).div_ceil(stride);
        let selection = Arc::new(
            Selection::new([SelectionItem::new(
                FileRun {
                    first,
                    count,
                    stride,
                },
                None,
            )])
            .unwrap(),
        );
        assert_eq!(
            view.check_selection(&selection),
            expected.check_selection(&selection)
        );
        let fetch_layout = |view: &VersionView, selection: Arc<Selection>| {
            let (mut files, mut segments, mut next) =
                (Vec::new(), Vec::new(), Some(RecordCursor::default()));
            while let Some(start) = next {
                let page = view.get_page(&selection, start, 100);
                files.extend(page.files);
                segments.extend(page.segments);
                next = page.next;
            }
            RequestLayout::new(view.info.clone(), selection, files, segments).unwrap()
        };
        let layout = fetch_layout(&view, selection.clone());
        let roots = expected
            .iter_selected_segments(&selection, 0)
            .map(|id| expected.get_segment_root(id));
        assert!(
            layout
                .iter_segments_in_file_order()
                .map(|record| record.root)
                .eq(roots)
        );
        for record in layout.segments() {
            let identity = (record.root, record.first_cell);
            assert_eq!(
                *self
                    .segments
                    .entry((view.info.id, record.id))
                    .or_insert(identity),
                identity
            );
            assert!(record.holders.contains(&NodeId(1)));
        }

        // The planner and its stages find the same cells under the chain's file IDs.
        let converted = view.convert_selection(selection).unwrap();
        let all_files = self
            .catalog
            .require_view(view.info.id.select_all_files())
            .unwrap();
        assert_eq!(
            fetch_layout(&all_files, converted.clone()).get_cells(),
            layout.get_cells()
        );
        if view.info.lineage != Lineage::Root {
            let (chain, _) = self.catalog.find_chain(view.info.get_catalog_id()).unwrap();
            let manifest = chain
                .get_all_files(view.info.id)
                .unwrap()
                .concatenate_layers();
            assert_eq!(manifest.get_selected_cells(&converted), layout.get_cells());
        }
    }
}

#[test]
fn random_chains_keep_exactly_the_segments_that_their_versions_use() {
    let mut rescaled_count = 0;
    for seed in 0..40 {
        let mut model = Model {
            rng: StdRng::seed_from_u64(seed),
            catalog: Catalog::default(),
            last_index: 0,
            sealed: BTreeMap::new(),
            open: BTreeMap::new(),
            pinned: BTreeSet::new(),
            segments: BTreeMap::new(),
        };
        model.open_version();
        for step in 0.. {
            let open = model.open.keys().choose(&mut model.rng).cloned();
            let sealed = model.sealed.keys().choose(&mut model.rng).cloned();
            let Some(any) = open.iter().chain(&sealed).choose(&mut model.rng).cloned() else {
                break;
            };
            match (model.rng.random_range(0..10), open) {
                (0..3, _) if step < 80 && sealed.is_some() => model.open_version(),
                (..7, Some(open)) => model.seal_version(open),
                (..8, _) => model.pin_segments(),
                _ if step > 10 => model.remove_version(any),
                _ => {}
            }
            model.check_layers();
            model.check_holdings();
            if let Some(name) = model.sealed.keys().choose(&mut model.rng).cloned() {
                model.check_version(&name);
            }
        }
        let catalog = &model.catalog;
        assert!(
            catalog.sealed.is_empty()
                && catalog.pinned.is_empty()
                && catalog.chains.members.is_empty()
        );
        rescaled_count += usize::from(
            model
                .segments
                .keys()
                .any(|(id, _)| id.get_cell_shift().is_some()),
        );
    }
    assert!(rescaled_count > 0);
}
