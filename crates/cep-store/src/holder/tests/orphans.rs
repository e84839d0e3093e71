//! The return of an orphaned directory beside other copies of its version.

use std::sync::atomic::AtomicU64;

use cep_layout::NodeId;

use super::*;

pub(super) struct LocalFetcher<'a>(pub &'a HolderStore);

impl FetchBlocks for LocalFetcher<'_> {
    fn report_failed_proof(&mut self, _: NodeId, block: &BlockRequest) {
        self.0.check_block(VERSION, block);
    }

    fn fetch_blocks(
        &mut self,
        holders: &[NodeId],
        blocks: Vec<BlockRequest>,
    ) -> Option<(NodeId, Vec<bytes::Bytes>)> {
        let read_payload = |block| {
            let mut payload = Vec::new();
            self.0.read_block(VERSION, block, &mut payload);
            payload.into()
        };
        Some((holders[0], blocks.iter().map(read_payload).collect()))
    }
}

/// Publishes the file, and replaces it by a pinned copy in the binding 2.
pub(super) fn pin_file(fixture: &mut Fixture, sealed: &Sealed) {
    pin_copy(fixture, sealed, false);
}

/// Like [`pin_file`], on behalf of automatic repair if `is_repair`.
pub(super) fn pin_copy(fixture: &mut Fixture, sealed: &Sealed, is_repair: bool) {
    fixture.publish(&fixture.describe_source(&[])).unwrap();
    let (store, records) = (&fixture.store, sealed.get_records());
    fixture.writer.bind_parts(&records).unwrap();
    let (segments, written_bytes) = ((0..1).into(), AtomicU64::default());
    let create_fetcher = || LocalFetcher(store);
    let staged = store.stage_copies(
        (),
        &records,
        &crate::holder::PinOptions {
            sources: vec![NodeId(1)],
            shared_segments: segments,
            is_repair,
        },
        create_fetcher,
        &written_bytes,
    );
    fixture
        .writer
        .add_pinned_copies(&sealed.version, staged.unwrap())
        .unwrap();
}

/// Returns a node with one pinned copy that it serves, and the directory of an orphaned one.
fn create_two_copies() -> (Fixture, Sealed, PathBuf) {
    let mut fixture = Fixture::new();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);
    pin_file(&mut fixture, &sealed);
    fixture.writer.release_version(VERSION).unwrap();
    pin_file(&mut fixture, &sealed);
    fs::remove_file(&fixture.path).unwrap();
    let (orphan, _) = fixture.writer.list_orphans().unwrap().remove(0);
    (fixture, sealed, orphan)
}

#[test]
fn merged_orphan_and_served_copy_complete_each_other() {
    let (mut fixture, sealed, orphan) = create_two_copies();
    flip_byte(&orphan.join("2.data"), 0);
    flip_byte(&fixture.get_version_path("2.data"), 30 * GROUP_BYTES);

    fixture.writer.restore_orphan(&orphan, VERSION).unwrap();

    assert!(!orphan.exists());
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
    assert_eq!(fixture.restart().find_missing_bytes(&sealed), []);
}

#[test]
fn failed_merge_keeps_the_orphan_and_is_repeated() {
    let (mut fixture, sealed, orphan) = create_two_copies();
    flip_byte(&fixture.get_version_path("2.data"), 0);
    let obstacle = fixture.get_version_path("3.segments.tmp");
    fs::create_dir(&obstacle).unwrap();

    assert_error(
        fixture.writer.restore_orphan(&orphan, VERSION),
        "3.segments",
    );
    assert_eq!(fs::read(orphan.join("2.data")).unwrap(), fixture.content);

    fs::remove_dir(obstacle).unwrap();
    let mut fixture = fixture.restart();
    fixture.writer.restore_orphan(&orphan, VERSION).unwrap();
    assert_eq!(fixture.find_missing_bytes(&sealed), []);
}
