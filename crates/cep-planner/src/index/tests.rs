//! Compares the index with an array of cell states, under random reports.

use std::sync::Arc;

use cep_layout::{ManifestBuilder, RangeSet, Selection, SelectionItem};
use cep_messages::dispatch::{StreamWindow, WindowChange};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use slotmap::SlotMap;

use super::*;

const VERSION: VersionId = VersionId(1);
/// More regions than a first step indexes.
const CELL_COUNT: u64 = 64 * 200;

#[derive(Clone, Copy, PartialEq, Eq)]
enum CellState {
    Open,
    Deferred,
    Held,
    Expired,
}

fn create_layout() -> Layout {
    let mut builder = ManifestBuilder::new();
    for file in 0..CELL_COUNT {
        let segments = [((0..1).into(), [0; 32])];
        (builder.add_file(&format!("{file:05}"), 1, segments)).unwrap();
    }
    Layout::new(Arc::new(builder.finish()))
}

fn select_cells(states: &[CellState], selected: &[CellState]) -> RangeSet {
    let cells = (0..).zip(states).filter(|(_, it)| selected.contains(it));
    cells.map(|(cell, _)| cell..cell + 1).collect()
}

fn create_snapshot(states: &[CellState]) -> Snapshot {
    Snapshot {
        missing_cells: select_cells(states, &[CellState::Open, CellState::Deferred]),
        held_cells: select_cells(states, &[CellState::Held, CellState::Expired]),
        window: Some(StreamWindow {
            open_cells: select_cells(states, &[CellState::Open]),
            expired_cells: select_cells(states, &[CellState::Expired]),
            byte_count: u64::MAX,
        }),
        ..Snapshot::default()
    }
}

/// Changes some runs of `states`, and returns the completed cells and the change of the window.
fn change_states(rng: &mut StdRng, states: &mut [CellState]) -> (RangeSet, WindowChange) {
    use CellState::{Deferred, Expired, Held, Open};
    let old = states.to_vec();
    for _ in 0..6 {
        let start = rng.random_range(0..states.len());
        let end = states.len().min(start + rng.random_range(1..300));
        states[start..end].fill([Open, Deferred, Held, Expired][rng.random_range(0..4)]);
    }
    let select_new = |it: &[_]| select_cells(states, it).subtract(&select_cells(&old, it));
    let change = WindowChange {
        opened_cells: select_new(&[Open]),
        deferred_cells: select_new(&[Deferred]),
        expired_cells: select_new(&[Expired]),
        ..WindowChange::default()
    };
    let completed = select_new(&[Held]).union(&select_new(&[Held, Expired]));
    (completed, change)
}

fn assert_states(index: &DemandIndex, key: PeerKey, states: &[CellState]) {
    let collect_cells = |select: fn(&Region) -> &region::Members| {
        let regions = (0..).zip(index.get_regions(VERSION));
        cells::collect_cells(regions.filter_map(|(id, region)| {
            let members = select(region.as_deref()?);
            let listed = members.workers.iter().map(|member| member.cells).sum();
            assert_eq!(members.counts.select_positive(), listed);
            Some((id, listed))
        }))
    };
    let open = select_cells(states, &[CellState::Open]);
    assert_eq!(collect_cells(|region| &region.waiters), open);
    let held = select_cells(states, &[CellState::Held]);
    assert_eq!(collect_cells(|region| &region.relays), held);
    let request = &index[key];
    let mut complete = Vec::from_iter(request.complete_entries.iter().copied());
    complete.sort_unstable();
    let entries = (0..).zip(&request.entries);
    assert!(
        (entries
            .filter(|(_, entry)| entry.missing == 0)
            .map(|it| it.0))
        .eq(complete)
    );
}

#[test]
fn changes_and_snapshots_give_the_receivers_states_also_while_it_is_partly_indexed() {
    let layout = create_layout();
    let selection = Selection::new([SelectionItem::new(0..CELL_COUNT as u32, None)]);
    let selection = Arc::new(selection.unwrap());
    let key = SlotMap::<PeerKey, ()>::with_key().insert(());
    for seed in 0..20 {
        let (mut rng, mut index) = (StdRng::seed_from_u64(seed), DemandIndex::default());
        index.add_version(VERSION, &layout);
        let request = Request::new(VERSION, selection.clone(), Role::Relay, Share::default());
        index.add_request(key, request);
        let initial = [CellState::Open, CellState::Expired][seed as usize % 2];
        let mut states = vec![initial; CELL_COUNT as usize];
        index.set_cells(key, &layout, &create_snapshot(&states));
        index.run_step(key, &layout, true);
        for _ in 0..20 {
            let (mut completed, mut change) = change_states(&mut rng, &mut states);
            if rng.random() {
                let (later_completed, mut later) = change_states(&mut rng, &mut states);
                later.merge_earlier(&change, &later_completed);
                (completed, change) = (completed.union(&later_completed), later);
            }
            // A snapshot stands for a lost report. Any other one may be repeated.
            let repeat_count = rng.random_range(0..3);
            if repeat_count == 0 {
                index.set_cells(key, &layout, &create_snapshot(&states));
            }
            for _ in 0..repeat_count {
                (layout.iter_masks(&completed))
                    .for_each(|it| index.complete_cells(key, &layout, it));
                index.change_window(key, &layout, &change);
            }
            let missing = select_cells(&states, &[CellState::Open, CellState::Deferred]);
            assert_eq!(index[key].missing_cell_count, missing.count());
            if rng.random_bool(0.2) {
                index.run_step(key, &layout, false);
                assert_states(&index, key, &states);
            }
        }
        index.remove_request(key);
        let mut regions = index.get_regions(VERSION).iter().flatten();
        assert!(regions.all(|region| region.waiters.len() + region.relays.len() == 0));
    }
}
