//! Issues assignments, and collects the commands for each receiver into one message.

use cep_layout::RangeSet;
use cep_messages::dispatch::{Assignment, AssignmentId, Rank, Revocation, WorkerCommand};
use rustc_hash::FxHashMap;

use crate::assignments::{self, ActiveAssignment, Piece};
use crate::cells;
use crate::peers::PeerKey;
use crate::routing::Draft;
use crate::state::{Output, State};

#[derive(Debug, Default)]
pub struct Outbox {
    commands: FxHashMap<PeerKey, (Vec<Assignment>, Vec<Revocation>)>,
}

pub fn collect_cells(pieces: &[Piece]) -> RangeSet {
    cells::collect_cells(pieces.iter().map(|piece| (piece.region, piece.cells)))
}

impl Outbox {
    /// Records `draft` as an assignment of `key`, and adds it to the receiver's next message.
    pub fn issue(&mut self, state: &mut State, key: PeerKey, draft: &Draft) {
        let (term, sequence) = (state.term, state.allocate_sequence_number());
        let id = AssignmentId { term, sequence };
        let mut assignment = ActiveAssignment::new(id, draft.pieces.clone(), state.now);
        let loaded = draft.iter_loaded_legs();
        for leg in loaded.clone() {
            state.histories[key].record_connection(leg.source);
            if let Some(due_at) = leg.due_at {
                // The relay must know its own assignment before the child's pull arrives.
                self.flush(state, leg.source);
                (assignment.is_cut_through, assignment.due_at) =
                    (true, due_at.max(assignment.due_at));
            }
            if leg.is_holder
                && let Some(version) = state.versions.get_mut(&state.index[key].version)
            {
                for piece in &draft.pieces {
                    let byte_count = assignments::count_bytes(&[*piece]) as f64
                        * leg.share
                        * (1.0 - leg.duplicate_share);
                    version.consume_flow(leg.source, piece.region, piece.cells, byte_count);
                }
            }
        }
        state.add_assignment(key, assignment, loaded.map(|leg| (leg.source, leg.share)));
        let legs = draft.legs.iter();
        let mut sources = legs.filter_map(|leg| state.peers.get_source(leg.source));
        // The lowest rank passes the source's queue, and keeps the receiver's children waiting.
        let order = if draft.is_replacement || draft.is_small {
            0
        } else {
            sequence
        };
        self.commands.entry(key).or_default().0.push(Assignment {
            id,
            rank: Rank { term, order },
            // Both ends serve equal priorities in the order of issue. More classes let old
            // assignments starve.
            priority: u8::from(!draft.is_small && !state.index[key].share.is_short),
            cells: collect_cells(&draft.pieces),
            source: sources
                .next()
                .expect("only peers with an address are sources"),
            fallbacks: sources.collect(),
        });
    }

    pub fn revoke(&mut self, key: PeerKey, assignment: &ActiveAssignment) {
        let (assignments, revocations) = self.commands.entry(key).or_default();
        assignments.retain(|unsent| unsent.id != assignment.id);
        revocations.push(Revocation {
            id: assignment.id,
            cells: collect_cells(&assignment.pieces),
        });
    }

    pub fn list_unsent(&self, key: PeerKey) -> Vec<AssignmentId> {
        let commands = self.commands.get(&key).into_iter();
        let assignments = commands.flat_map(|commands| &commands.0);
        assignments.map(|assignment| assignment.id).collect()
    }

    /// Sends the new assignments and revocations of `key`, or drops them if it has been removed.
    pub fn flush(&mut self, state: &mut State, key: PeerKey) {
        if let Some((assignments, revocations)) = self.commands.remove(&key)
            && state.peers.contains(key)
        {
            let report_interval_ms = (state.get_time_scale(key).round_s * 1000.0) as u32;
            let command = WorkerCommand::Assign {
                assignments,
                revocations,
                report_interval_ms,
            };
            state.send(key, Output::Worker(command));
        }
    }
}
