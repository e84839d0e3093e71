//! Measures the CPU time that a holder spends on reading blocks and building their proofs.

use std::hint::black_box;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cep_layout::{ManifestBuilder, Placement, RangeSet, VersionId};
use cep_messages::publication::PublicationId;
use cep_messages::pull::{BlockOutcome, BlockRequest};
use cep_proof::{Anchors, get_leaves};
use cep_store::BlockSource;
use cep_store::holder::{
    HolderStore, HolderWriter, NodeDirectory, PublicationSource, SealedRecords, StagedPublication,
};

use super::roofline::measure_cpu;

const VERSION: VersionId = VersionId(1);
const FILE_BYTES: u64 = 1 << 30;
/// The name, and the run length, stride and run count of one block.
const PATTERNS: [(&str, u64, u64, u64); 5] = [
    ("dense, 1 MiB", 1 << 20, 1 << 20, 1),
    ("dense, 4 kB", 4000, 4000, 1),
    ("5,800 B at stride 14,400", 5800, 14_400, 128),
    ("640 B at stride 2,880", 640, 2880, 512),
    ("5,800 B at stride 69,120", 5800, 69_120, 128),
];

/// Prints the requested GB per CPU second for each pattern, from the page cache.
pub fn run_benchmark() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let store = create_store(directory.path())?;
    println!("| Block | Requested GB per CPU second | µs per block |\n|---|---|---|");
    let mut payload = Vec::new();
    for (name, length, stride, count) in PATTERNS {
        let span = stride * count;
        let cpu_s_per_gb = measure_cpu((length * count) as usize, |index| {
            let start = 77 + index as u64 % (FILE_BYTES / span - 1) * span;
            let starts = (0..count).map(|run| start + run * stride);
            let offsets: RangeSet = starts.map(|start| start..start + length).collect();
            let request = BlockRequest {
                segment: 0,
                leaves: get_leaves(&offsets),
                anchors: Anchors::root(),
            };
            payload.clear();
            let outcome = store.read_block(VERSION, &request, black_box(&mut payload));
            ensure!(
                outcome == BlockOutcome::Complete,
                "the block was not served: {outcome:?}"
            );
            Ok(())
        })?;
        let block_us = cpu_s_per_gb * (length * count) as f64 / 1e3;
        println!("| {name} | {:.2} | {block_us:.0} |", cpu_s_per_gb.recip());
    }
    Ok(())
}

/// Returns a store that serves one segment.
fn create_store(directory: &Path) -> Result<Arc<HolderStore>> {
    let source = PublicationSource {
        path: directory.join("a"),
        ..Default::default()
    };
    std::fs::write(&source.path, vec![1; FILE_BYTES as usize])?;
    let node_directory = NodeDirectory::new(directory.join("node"));
    let store = Arc::new(HolderStore::open(
        node_directory.clone(),
        NonZeroUsize::try_from(16)?,
    )?);
    let mut writer = HolderWriter::new(store.clone());
    let staged = StagedPublication::create(
        &node_directory,
        PublicationId(1),
        source.scan(&node_directory)?,
    )?;
    writer.adopt_publication(VERSION, staged.id)?;
    let parts = writer.list_parts(VERSION, 0)?.check_files()?.parts;
    let parts = parts.into_parts().collect::<Result<Vec<_>, _>>()?;
    let mut builder = ManifestBuilder::new();
    builder.add_file(
        "a",
        FILE_BYTES,
        parts.into_iter().map(|part| (part.extent, part.root)),
    )?;
    let manifest = builder.finish();
    writer.bind_parts(&SealedRecords {
        version: &manifest.get_version_info(VERSION, "ocean@v1".parse()?),
        files: &[manifest.get_file_record(0)],
        segments: &[manifest.get_segment_record(0, &Placement::default())],
    })?;
    Ok(store)
}
