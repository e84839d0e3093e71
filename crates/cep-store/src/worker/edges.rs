//! Separates the bytes of leaves into requested ones, which go to the payload, and *edge bytes*.
//!
//! No list of runs is built here: a selection can have a run every two bytes.

use std::borrow::Cow;
use std::ops::Range;

use cep_layout::{Extent, LEAF_BYTES, RangeSet};
use cep_proof::get_covering_leaves;

/// The bytes of some leaves, each kind in file order.
pub(super) struct SeparatedBytes<'a> {
    pub requested: Cow<'a, [u8]>,
    pub edges: Vec<u8>,
    /// The number of leaves with a requested byte.
    pub selected_leaf_count: u64,
}

impl<'a> SeparatedBytes<'a> {
    /// Separates `data`, the bytes at `offsets`, by the requested bytes `selected`.
    pub fn new(selected: &Extent, offsets: &RangeSet, data: &'a [u8]) -> Self {
        if let [run] = offsets.ranges()
            && selected.count_bytes(run.clone()) == data.len() as u64
        {
            let leaves = get_covering_leaves(run.clone());
            return Self {
                requested: data.into(),
                edges: Vec::new(),
                selected_leaf_count: leaves.end - leaves.start,
            };
        }
        let max_requested_bytes = selected.count_bytes(offsets.bounds().unwrap_or_default());
        let mut requested = Vec::with_capacity(data.len().min(max_requested_bytes as usize));
        let mut edges = Vec::with_capacity(data.len() - requested.capacity());
        let (mut remaining, mut selected_leaf_count, mut counted_end) = (data, 0, 0);
        for run in offsets {
            let bytes;
            (bytes, remaining) = remaining.split_at((run.end - run.start) as usize);
            let append = |piece: Range<u64>, bytes: &[u8]| {
                requested.extend_from_slice(bytes);
                let end = piece.end.div_ceil(LEAF_BYTES);
                selected_leaf_count += end - (piece.start / LEAF_BYTES).max(counted_end);
                counted_end = end;
            };
            separate_run(selected, run.start, bytes, append, &mut edges);
        }
        Self {
            requested: requested.into(),
            edges,
            selected_leaf_count,
        }
    }
}

/// Passes each `selected` run of `data`, which is at the file offset `offset`, to `append_requested`, and
/// appends the others to `edges`.
pub fn separate_run(
    selected: &Extent,
    offset: u64,
    data: &[u8],
    mut append_requested: impl FnMut(Range<u64>, &[u8]),
    edges: &mut Vec<u8>,
) {
    let mut edge_start = 0;
    selected.for_each_run(offset..offset + data.len() as u64, |piece| {
        let positions = get_positions(&piece, offset);
        edges.extend_from_slice(&data[edge_start..positions.start]);
        edge_start = positions.end;
        append_requested(piece, &data[positions]);
    });
    edges.extend_from_slice(&data[edge_start..]);
}

/// Fills `output` with the bytes at the offsets `run`, and removes them from the start of `requested`
/// and `edges`.
pub(super) fn merge_bytes(
    selected: &Extent,
    run: Range<u64>,
    [requested, edges]: [&mut &[u8]; 2],
    output: &mut [u8],
) {
    let move_bytes = |source: &mut &[u8], target: &mut [u8]| {
        let bytes;
        (bytes, *source) = source.split_at(target.len());
        target.copy_from_slice(bytes);
    };
    let mut edge_start = 0;
    selected.for_each_run(run.clone(), |piece| {
        let positions = get_positions(&piece, run.start);
        move_bytes(edges, &mut output[edge_start..positions.start]);
        edge_start = positions.end;
        move_bytes(requested, &mut output[positions]);
    });
    move_bytes(edges, &mut output[edge_start..]);
}

fn get_positions(offsets: &Range<u64>, base: u64) -> Range<usize> {
    (offsets.start - base) as usize..(offsets.end - base) as usize
}
