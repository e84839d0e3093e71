//! The hashes of 16 KiB groups, which are the unit of storage, comparison and retirement.

use std::fs::File;
use std::io;
use std::ops::Range;

use cep_layout::{Extent, GROUP_BYTES, Hash, RangeSet, format_ranges};
use cep_proof::{GROUP_LEVEL, Row, Tree};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};

use super::open_file::{ReadAt, restart_call_clock};
use super::progress::{check_not_cancelled, record_progress};
use super::source_file::{SourceFile, SourceReader};
use crate::filesystem::DirectFile;
use crate::io_error::keep_transient_error;

/// The groups that are read and hashed at a time. They stay in the processor's cache.
const GROUPS_PER_READ: u64 = 16;
/// The groups of one parallel job: 8 MiB of a contiguous extent.
const GROUPS_PER_JOB: u64 = 512;

/// Returns the groups in which `extent` has bytes.
pub(super) fn list_groups(extent: &Extent) -> RangeSet {
    extent.expand_blocks(extent.bounds(), GROUP_BYTES.ilog2())
}

/// Returns the groups that overlap the nonempty range `leaves`.
pub(super) fn get_covering_groups(leaves: Range<u64>) -> Range<u64> {
    leaves.start >> GROUP_LEVEL..leaves.end.div_ceil(1 << GROUP_LEVEL)
}

/// Returns the file offsets that `groups` cover.
pub(super) fn get_group_bytes(groups: Range<u64>) -> Range<u64> {
    groups.start * GROUP_BYTES..groups.end * GROUP_BYTES
}

/// Formats the bytes of `extent` in `groups` for an error message.
pub(super) fn format_groups(extent: &Extent, groups: &RangeSet) -> String {
    format_ranges(
        groups
            .iter()
            .map(|run| extent.clip(get_group_bytes(run)).bounds()),
    )
}

/// Returns the root of the tree over `extent`, whose group hashes are `groups`.
pub(super) fn fold_groups(extent: &Extent, groups: Row) -> Hash {
    let top = groups.fold_to(Tree::new(extent).get_root().level);
    top.hashes().first().copied().unwrap_or_default()
}

/// Returns the indexes at which two rows of the same nodes differ.
pub(super) fn find_differences(left: &Row, right: &Row) -> RangeSet {
    let pairs = left.iter().zip(right.hashes());
    let different = pairs.filter(|((_, left_hash), right_hash)| left_hash != *right_hash);
    different
        .map(|((node, _), _)| node.index..node.index + 1)
        .collect()
}

/// Splits `groups` into runs that are small enough for one read.
pub(super) fn split_into_reads(groups: &RangeSet) -> impl Iterator<Item = Range<u64>> {
    split_runs(groups, GROUPS_PER_READ)
}

/// Reads the bytes of `extent` in `groups` into `data`. Returns their offsets and group hashes.
pub(super) fn read_groups(
    reader: &mut SourceReader,
    extent: &Extent,
    groups: Range<u64>,
    data: &mut Vec<u8>,
) -> io::Result<(RangeSet, Row)> {
    check_not_cancelled()?;
    let offsets = extent.expand(get_group_bytes(groups));
    data.clear();
    let result = reader.read_bytes(&offsets, data);
    // A read that fails also shows that the disk is not blocked.
    record_progress();
    restart_call_clock();
    result?;
    let row = Row::from_bytes(&offsets, data).fold_to(GROUP_LEVEL);
    Ok((offsets, row))
}

/// Hashes all groups of `extent` on the current thread pool.
pub(super) fn hash_groups(file: &File, source: &SourceFile, extent: &Extent) -> io::Result<Row> {
    hash_in_jobs(extent, |job| hash_run(file, source, extent, job))
}

/// Like [`hash_groups`], without the page cache.
pub(super) fn hash_groups_on_disk(source: &SourceFile, extent: &Extent) -> io::Result<Row> {
    hash_in_jobs(extent, |job| {
        let offsets = extent.clip(get_group_bytes(job.clone())).bounds();
        let file = DirectFile::open(&source.path, source.get_positions(offsets).end)?;
        hash_run(&file, source, extent, job)
    })
}

fn hash_run(
    file: &dyn ReadAt,
    source: &SourceFile,
    extent: &Extent,
    groups: Range<u64>,
) -> io::Result<Vec<Hash>> {
    let mut reader = SourceReader::new(file, source);
    let (mut data, mut hashes) = (Vec::new(), Vec::new());
    for run in split_into_reads(&groups.into()) {
        let (_, row) = read_groups(&mut reader, extent, run, &mut data)?;
        hashes.extend_from_slice(row.hashes());
    }
    Ok(hashes)
}

fn hash_in_jobs(
    extent: &Extent,
    hash_job: impl Fn(Range<u64>) -> io::Result<Vec<Hash>> + Send + Sync,
) -> io::Result<Row> {
    let groups = list_groups(extent);
    let jobs: Vec<_> = split_runs(&groups, GROUPS_PER_JOB).collect();
    let hashes: Vec<_> = jobs
        .into_par_iter()
        .map(hash_job)
        .collect::<io::Result<_>>()?;
    Ok(Row::new(GROUP_LEVEL, groups, hashes.concat()))
}

/// Returns whether the bytes of `extent` in `group` can be read, or a transient error. Read-ahead
/// would wait for a bad sector nearby.
pub(super) fn is_group_readable(
    source: &SourceFile,
    extent: &Extent,
    group: u64,
) -> io::Result<bool> {
    let result = File::open(&source.path).and_then(|file| {
        let _ = fadvise(&file, 0, None, Advice::Random);
        hash_run(&file, source, extent, group..group + 1)
    });
    Ok(keep_transient_error(result)?.is_some())
}

/// Hashes `groups` of `extent` on this thread. An unreadable group gets a hash that matches none.
/// Only a transient error fails the call.
pub(super) fn hash_readable_groups(
    source: &SourceFile,
    extent: &Extent,
    groups: RangeSet,
) -> io::Result<Row> {
    hash_opened_groups(File::open(&source.path), source, extent, groups)
}

/// Like [`hash_readable_groups`], given the result of opening the file of `source`.
pub(super) fn hash_opened_groups(
    file: io::Result<impl ReadAt>,
    source: &SourceFile,
    extent: &Extent,
    groups: RangeSet,
) -> io::Result<Row> {
    let mut hashes = Vec::new();
    if let Some(file) = keep_transient_error(file)? {
        let mut reader = SourceReader::new(&file, source);
        let mut data = Vec::new();
        let mut read_row = |run| {
            keep_transient_error(
                read_groups(&mut reader, extent, run, &mut data).map(|read| read.1),
            )
        };
        for run in split_into_reads(&groups) {
            if let Some(row) = read_row(run.clone())? {
                hashes.extend_from_slice(row.hashes());
                continue;
            }
            for group in run {
                let row = read_row(group..group + 1)?;
                hashes.push(row.map_or(Hash::default(), |row| row.hashes()[0]));
            }
        }
    }
    hashes.resize(groups.count() as usize, Hash::default());
    Ok(Row::new(GROUP_LEVEL, groups, hashes))
}

fn split_runs(runs: &RangeSet, max_length: u64) -> impl Iterator<Item = Range<u64>> {
    runs.iter().flat_map(move |run| {
        let starts = run.clone().step_by(max_length as usize);
        starts.map(move |start| start..run.end.min(start + max_length))
    })
}
