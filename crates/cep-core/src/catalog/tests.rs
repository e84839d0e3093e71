//! Tests of the catalog's commands and listings, and of the assembly of a seal.

mod repair;

use std::ops::Range;

use cep_layout::{Extent, RecordCursor, Selection, SelectionItem};
use cep_messages::catalog::SealOptions;
use cep_messages::publication::{PartSummary, PublicationId};

use super::*;

const ATTEMPT: TaskId = TaskId {
    term: 2,
    sequence: 0,
};

fn get_name() -> VersionName {
    "ocean@v1".parse().unwrap()
}

/// Returns a part whose root is `root` repeated.
fn create_part(name: &str, file_length: u64, bytes: Range<u64>, root: u8) -> PartSummary {
    PartSummary {
        name: name.to_owned(),
        file_length,
        extent: bytes.into(),
        root: [root; 32],
    }
}

/// Assembles the parts of nodes 0, 1 and so on.
fn assemble(parts: Vec<Vec<PartSummary>>, options: SealOptions) -> Result<Assembly, SealError> {
    let inventories = (0..)
        .zip(parts)
        .map(|(index, parts)| Inventory::new(NodeId(index), format!("node-{index}"), parts));
    Assembly::new(inventories.collect(), options)
}

/// Returns a version of one-byte files on node 0.
fn create_content(names: impl IntoIterator<Item = String>, root: u8) -> SealedContent {
    let parts = names
        .into_iter()
        .map(|name| create_part(&name, 1, 0..1, root))
        .collect();
    assemble(vec![parts], SealOptions::default())
        .unwrap()
        .finish(&[Vec::new()])
        .unwrap()
}

#[derive(Default)]
struct Log {
    catalog: Catalog,
    last_index: u64,
}

impl Log {
    /// Applies `command` to a catalog that has passed through a snapshot.
    fn apply(&mut self, command: CatalogCommand) -> Result<CatalogReply, CallError> {
        self.catalog = cep_messages::decode(&cep_messages::encode(&self.catalog)).unwrap();
        self.last_index += 1;
        self.catalog.apply(self.last_index, command)
    }

    /// Opens the version and uploads `content` in two chunks. Returns the command that commits it.
    fn upload(&mut self, content: &SealedContent, attempt: TaskId) -> CatalogCommand {
        self.upload_as(get_name(), content, attempt)
    }

    fn upload_as(
        &mut self,
        name: VersionName,
        content: &SealedContent,
        attempt: TaskId,
    ) -> CatalogCommand {
        self.apply(CatalogCommand::Open { name: name.clone() })
            .unwrap();
        let (version, revision) = (self.catalog.find_version(&name).unwrap(), self.last_index);
        let encoding = cep_messages::encode(content);
        let chunks = encoding
            .chunks(encoding.len().div_ceil(2))
            .enumerate()
            .rev();
        for (index, bytes) in chunks.map(|(index, bytes)| (index as u32, bytes.to_vec())) {
            self.apply(CatalogCommand::AddManifestChunk {
                version,
                attempt,
                index,
                bytes,
            })
            .unwrap();
        }
        CatalogCommand::CommitSeal {
            version,
            attempt,
            revision,
            digest: content.manifest.digest(),
        }
    }

    fn seal(&mut self, content: &SealedContent) -> Result<SealedVersion, CallError> {
        let commit = self.upload(content, ATTEMPT);
        self.apply(commit)?;
        let version = self.catalog.find_view(&get_name())?.info.id;
        self.catalog.require_sealed(version).cloned()
    }

    fn remove(&mut self, nonce: u64) -> Result<CatalogReply, CallError> {
        self.apply(CatalogCommand::Remove {
            name: get_name(),
            nonce,
        })
    }
}

#[track_caller]
fn assert_error<T>(result: Result<T, impl ToString>, fragment: &str) {
    let message = result.err().expect("an error").to_string();
    assert!(message.contains(fragment), "{message}");
}

#[test]
fn manifest_is_invisible_until_the_latest_attempt_commits() {
    let mut log = Log::default();
    let stale_commit = log.upload(&create_content(["a".into()], 1), ATTEMPT);
    let content = create_content(["a".into()], 2);
    let commit = log.upload(
        &content,
        TaskId {
            term: 3,
            sequence: 0,
        },
    );
    assert_error(log.apply(stale_commit), "another seal");
    assert_error(log.catalog.find_view(&get_name()), "not sealed");

    log.apply(commit.clone()).unwrap();
    log.apply(commit).unwrap();

    assert_eq!(
        log.catalog.find_view(&get_name()).unwrap().info.digest,
        content.manifest.digest()
    );
    assert_eq!(log.catalog.get_generation(), 1);
}

#[test]
fn publication_during_a_seal_prevents_its_commit() {
    let mut log = Log::default();
    let commit = log.upload(&create_content(["a".into()], 1), ATTEMPT);
    let (version, node, publication) = (VersionId(1), NodeId(1), PublicationId(1));
    log.apply(CatalogCommand::AddPublication {
        version,
        node,
        source: "b".into(),
        publication,
    })
    .unwrap();

    assert_error(log.apply(commit), "changed during the seal");
    assert_eq!(
        log.catalog.get_node_version(version, None),
        NodeVersion::Open(None)
    );
}

#[test]
fn removed_name_is_sealed_again_only_with_the_same_content() {
    let mut log = Log::default();
    let content = create_content(["a".into()], 1);
    let info = log.seal(&content).unwrap().info;
    let first = info.id;
    log.remove(1).unwrap();
    // A restored catalog has the removal, but not a later seal of the same name.
    assert_eq!(
        log.catalog
            .get_node_version(VersionId(first.0 + 1), Some(&info.name)),
        NodeVersion::Unknown
    );
    assert_eq!(
        log.catalog.get_node_version(first, None),
        NodeVersion::Removed(
            Removal {
                sealed: Some(info),
                deletes_pinned_copies: false
            },
            RangeSet::new()
        )
    );
    assert_error(log.remove(2), "was removed");

    assert_error(log.seal(&create_content(["a".into()], 2)), "never reused");
    log.remove(3).unwrap();
    assert_error(log.seal(&create_content(["b".into()], 1)), "never reused");
    assert_ne!(log.seal(&content).unwrap().info.id, first);

    log.remove(1).unwrap();
    assert_eq!(
        log.catalog.iter_sealed().count(),
        1,
        "a repeated removal has no effect"
    );
}

#[test]
fn pages_list_every_record_and_entry_once() {
    const FILE_COUNT: u32 = 10_000;
    let mut log = Log::default();
    let names = (0..FILE_COUNT).map(|index| format!("store/{}/{index:05}", index / 5_000));
    let version = log.seal(&create_content(names, 1)).unwrap().info.id;
    let segments = (1..u64::from(FILE_COUNT)).into();
    log.apply(CatalogCommand::AddReplica {
        version,
        node: NodeId(9),
        segments,
    })
    .unwrap();
    let sealed = log.catalog.get_sealed(version).unwrap();
    let selection = Selection::new([SelectionItem::new(0..FILE_COUNT, None)]).unwrap();

    let view = log.catalog.find_view(&get_name()).unwrap();
    let check_pages = |expected: Range<u32>, get_page: &dyn Fn(RecordCursor) -> _| {
        let get_next = |page: &cep_messages::catalog::RecordPage| page.next.map(get_page);
        let pages: Vec<_> =
            std::iter::successors(Some(get_page(RecordCursor::default())), get_next).collect();
        assert!(pages.len() > 1);
        assert!(
            pages
                .iter()
                .flat_map(|page| &page.files)
                .map(|file| file.id)
                .eq(expected.clone())
        );
        assert!(
            pages
                .iter()
                .flat_map(|page| &page.segments)
                .map(|segment| segment.id)
                .eq(expected)
        );
    };
    check_pages(0..FILE_COUNT, &|start| view.list_records(&selection, start));
    check_pages(1..FILE_COUNT, &|start| {
        sealed.list_node_records(NodeId(9), start.segment)
    });

    let first = view.list_directory("store", true, 0).unwrap();
    let second = view
        .list_directory("store", true, first.next.unwrap())
        .unwrap();
    assert!(
        first
            .entries
            .iter()
            .chain(&second.entries)
            .map(|entry| entry.files.start)
            .eq(0..FILE_COUNT)
    );
    let children = view.list_directory("/store/", false, 0).unwrap().entries;
    assert_eq!(
        children.iter().map(|entry| &entry.path).collect::<Vec<_>>(),
        ["store/0", "store/1"]
    );
    assert_error(view.list_directory("absent", false, 0), "does not exist");

    let resolution = view
        .resolve_paths(&["store/1/05000".into(), "stor".into()], None)
        .unwrap();
    assert_eq!(resolution.entries[1], None);
    assert_eq!(
        resolution.records.unwrap().segments[0].holders,
        [NodeId(0), NodeId(9)]
    );
    assert!(
        view.resolve_paths(&["store".into()], None)
            .unwrap()
            .records
            .is_none()
    );
    let paths = Vec::from_iter((5000..5100).map(|index| format!("store/1/{index:05}")));
    let count_segments = |extent| {
        Some(
            view.resolve_paths(&paths, extent)
                .unwrap()
                .records?
                .segments
                .len(),
        )
    };
    let extents = [
        None,
        Some(Extent::everything().clone()),
        Some((1 << 40..1 << 41).into()),
    ];
    assert_eq!(extents.map(count_segments), [None, Some(100), Some(0)]);
}

#[test]
fn assembly_queries_only_the_cut_parts_and_compares_their_roots() {
    let parts = vec![
        vec![create_part("a", 100, 0..100, 1)],
        vec![create_part("a", 100, 60..100, 2)],
    ];
    let create_assembly = || assemble(parts.clone(), SealOptions::default()).unwrap();
    let assembly = create_assembly();
    let queries: Vec<_> = assembly
        .iter_queries()
        .map(|(_, queries)| queries.to_vec())
        .collect();
    assert_eq!(
        queries,
        [
            vec![(0, Extent::from(0..60)), (0, Extent::from(60..100))],
            vec![]
        ]
    );

    let content = assembly.finish(&[vec![[3; 32], [2; 32]], vec![]]).unwrap();
    assert_eq!(content.manifest.get_segment_root(0), [3; 32]);
    assert_eq!(content.placement.get_holders(1), [NodeId(0), NodeId(1)]);

    let disagreement = create_assembly().finish(&[vec![[3; 32], [4; 32]], vec![]]);
    assert_error(disagreement, "node-0 and node-1 disagree in bytes 60..100");
    assert_error(create_assembly().finish(&[vec![], vec![]]), "wrong number");
}

#[test]
fn assembly_reports_every_incomplete_file_and_unexpected_totals() {
    let first = vec![
        create_part("a", 9, 0..5, 0),
        create_part("b", 9, 2..9, 0),
        create_part("c", 9, 0..9, 0),
    ];
    let error = assemble(
        vec![first, vec![create_part("c", 8, 0..8, 0)]],
        SealOptions::default(),
    );
    assert_eq!(
        error.err().unwrap().to_string(),
        "file \"a\": missing tail: no part covers 4 of its 9 bytes, in bytes 5..9; \
         file \"b\": gap: no part covers 2 of its 9 bytes, in bytes 0..2; \
         file \"c\": its size is 9 bytes on node-0 but 8 bytes on node-1"
    );

    let parts = vec![vec![
        create_part("a", 9, 0..9, 0),
        create_part("empty", 0, 0..0, 0),
    ]];
    let options = SealOptions {
        expected_file_count: Some(3),
        expected_byte_count: Some(9),
        ..SealOptions::default()
    };
    assert_eq!(
        assemble(parts, options).err().unwrap().to_string(),
        "it has 2 files, expected 3"
    );
    assert_error(assemble(Vec::new(), options), "no file");
}

#[test]
fn commit_uses_the_manifest_that_was_decoded_before_it() {
    let content = create_content(["a".to_owned()], 1);
    let (mut catalog, version, attempt) = (Catalog::default(), VersionId(1), ATTEMPT);
    catalog
        .apply(1, CatalogCommand::Open { name: get_name() })
        .unwrap();
    let bytes = cep_messages::encode(&content);
    let chunk = CatalogCommand::AddManifestChunk {
        version,
        attempt,
        index: 0,
        bytes,
    };
    catalog.apply(2, chunk).unwrap();

    let prepared = catalog
        .get_open(version)
        .unwrap()
        .prepare_content(attempt)
        .unwrap();
    let digest = content.manifest.digest();
    let commit = CatalogCommand::CommitSeal {
        version,
        attempt,
        revision: 1,
        digest,
    };
    catalog.apply(3, commit).unwrap();

    let sealed = catalog.get_sealed(version).unwrap();
    assert!(Arc::ptr_eq(&sealed.manifest, &prepared.manifest));
}

#[test]
fn snapshot_keeps_the_numbered_parts() {
    let mut log = Log::default();
    log.apply(CatalogCommand::Open { name: get_name() })
        .unwrap();
    let (version, node) = (VersionId(1), NodeId(1));
    let mut publish = |part: &str| {
        log.apply(CatalogCommand::AddNumberedPublication {
            version,
            node,
            source: part.into(),
            publication: PublicationId(1),
            part: part.parse().unwrap(),
        })
    };
    publish("1/4294967295").unwrap();
    assert_error(publish("0/2"), "count 4294967295");

    let open = log.catalog.get_open(version).unwrap();
    assert_error(
        open.check_numbered_parts(&Vec::from_iter(
            open.runs[&node].iter_adopted().filter_map(|run| run.part),
        )),
        "part 0/4294967295 is missing; parts 2/4294967295 to 4294967294/4294967295 are missing",
    );
}

#[test]
fn draining_node_gains_nothing_from_commands_that_were_proposed_before_its_drain() {
    let mut log = Log::default();
    let version = log
        .seal(&create_content(["a", "b", "c"].map(Into::into), 1))
        .unwrap()
        .info
        .id;
    let node = NodeId(7);
    let name = "ocean@v2".parse().unwrap();
    log.apply(CatalogCommand::Open { name }).unwrap();
    let commands = [
        CatalogCommand::AddPinnedCopies {
            version,
            node,
            segments: (0..1).into(),
        },
        CatalogCommand::AddReplica {
            version,
            node,
            segments: (2..3).into(),
        },
        CatalogCommand::AddPublication {
            version: VersionId(log.last_index),
            node,
            source: "a".into(),
            publication: PublicationId(1),
        },
    ];
    log.apply(CatalogCommand::StartDrain(node)).unwrap();
    for command in &commands {
        assert_error(log.apply(command.clone()), "is draining");
    }

    log.apply(CatalogCommand::CancelDrain(node)).unwrap();
    for command in commands.iter().chain(&commands) {
        log.apply(command.clone()).unwrap();
    }

    let page = log
        .catalog
        .get_sealed(version)
        .unwrap()
        .list_batches(Some(node), 0);
    let segments: Vec<_> = page
        .batches
        .iter()
        .map(|batch| batch.segments.ranges())
        .collect();
    assert_eq!(segments, [[0..1, 2..3]]);
    assert_error(log.remove(1), "1 bytes of pinned copies");
}

#[test]
fn seal_never_includes_a_publication_from_after_its_first_start() {
    let mut log = Log::default();
    let open_version = |log: &mut Log| {
        log.apply(CatalogCommand::Open { name: get_name() })
            .unwrap();
        log.catalog.find_version(&get_name()).unwrap()
    };
    let version = open_version(&mut log);
    let publication = CatalogCommand::AddPublication {
        version,
        node: NodeId(0),
        source: "a".into(),
        publication: PublicationId(1),
    };
    let [first, second, third] = [1, 2, 3].map(SealId);
    for seal in [first, second] {
        log.apply(CatalogCommand::StartSeal { version, seal })
            .unwrap();
        log.apply(CatalogCommand::EndSeal(seal)).unwrap();
        log.apply(CatalogCommand::StartSeal { version, seal })
            .unwrap();
    }
    for seal in [first, second] {
        assert_error(log.apply(publication.clone()), "is being sealed");
        log.apply(CatalogCommand::EndSeal(seal)).unwrap();
    }

    log.apply(publication).unwrap();
    let start = CatalogCommand::StartSeal {
        version,
        seal: first,
    };
    assert_error(log.apply(start), "since this command started");

    let seal = third;
    log.apply(CatalogCommand::StartSeal { version, seal })
        .unwrap();
    log.remove(1).unwrap();
    let version = open_version(&mut log);
    let start = CatalogCommand::StartSeal { version, seal };
    assert_error(log.apply(start), "since this command started");
    assert_eq!(log.catalog.find_running_seal(&get_name()), None);
}

#[test]
fn assembly_numbers_the_parts_across_pages_and_refuses_unsorted_ones() {
    let assemble_pages = |names: [&str; 2]| {
        let pages = names.map(|name| [create_part(name, 9, 0..9, 1)].into_iter().collect());
        let paged = Inventory {
            pages: pages.into(),
            ..Inventory::new(NodeId(0), "paged".into(), Vec::new())
        };
        let other = Inventory::new(
            NodeId(1),
            "other".into(),
            vec![create_part("b", 9, 0..4, 2)],
        );
        Assembly::new(vec![paged, other], SealOptions::default())
    };
    let assembly = assemble_pages(["a", "b"]).unwrap();
    let (_, queries) = assembly.iter_queries().next().unwrap();
    assert_eq!(queries, [(1, (0..4).into()), (1, (4..9).into())]);
    assert_error(
        assemble_pages(["b", "a"]),
        "paged: its list of parts is malformed",
    );
}

#[test]
fn latest_follows_the_order_of_seals_and_not_names_openings_or_clocks() {
    let mut log = Log::default();
    let content = create_content(["a".into()], 1);
    let parse = |name: &str| name.parse::<VersionName>().unwrap();
    let find_latest = |log: &Log| {
        let sealed = log.catalog.resolve_latest(&parse("ocean@latest"));
        sealed.map(|sealed| sealed.info.name.to_string())
    };
    let add_time = |commit, time| match commit {
        CatalogCommand::CommitSeal {
            version,
            attempt,
            revision,
            digest,
        } => CatalogCommand::CommitSealWithTime {
            version,
            attempt,
            revision,
            digest,
            time,
        },
        _ => unreachable!(),
    };
    let [old_b, old_a, late, early, other] =
        ["ocean@b", "ocean@a", "ocean@0", "ocean@z", "ocean2@v"]
            .map(|name| log.upload_as(parse(name), &content, ATTEMPT));
    assert_error(find_latest(&log), "ocean has no sealed version");

    // The seals of earlier releases count in the order of their openings.
    log.apply(old_a).unwrap();
    log.apply(old_b).unwrap();
    assert_eq!(find_latest(&log).unwrap(), "ocean@a");
    log.apply(add_time(early.clone(), 200)).unwrap();
    log.apply(add_time(late, 100)).unwrap();
    log.apply(add_time(early, 300)).unwrap();
    log.apply(add_time(other, 400)).unwrap();
    let rows = log.catalog.list_versions(None).into_iter();
    assert_eq!(
        Vec::from_iter(rows.map(|row| (row.sealed_at, row.is_latest))),
        [
            (Some(400), true),
            (Some(100), true),
            (None, false),
            (None, false),
            (Some(200), false)
        ]
    );
    for (nonce, expected) in (0..).zip(["ocean@0", "ocean@z", "ocean@a", "ocean@b"]) {
        assert_eq!(find_latest(&log).unwrap(), expected);
        let name = parse(expected);
        log.apply(CatalogCommand::Remove { name, nonce }).unwrap();
    }
    assert_error(find_latest(&log), "ocean has no sealed version");

    assert_error(
        log.catalog.check_not_reserved(&parse("ocean@latest")),
        "alias",
    );
    let [literal, newer] =
        ["ocean@latest", "ocean@new"].map(|name| log.upload_as(parse(name), &content, ATTEMPT));
    log.apply(literal).unwrap();
    log.apply(add_time(newer, 500)).unwrap();
    assert_eq!(find_latest(&log).unwrap(), "ocean@latest");
    log.catalog
        .check_not_reserved(&parse("ocean@latest"))
        .unwrap();
}
