//! Issues pulls within the receiver's window and each source's window, and applies the responses.

use std::ops::Range;
use std::time::Duration;

use cep_core::worker::{DeliveryWindow, PullLimits};
use cep_layout::{CellId, Extent, GROUP_BYTES, RangeSet};
use cep_messages::dispatch::{AssignmentId, Rank, ShortfallCause};

use super::{Coverage, PeerIndex, Receiver, get_bounds, iter_cell_ranges, widen_range};
use crate::links::Dataset;
use crate::links::pull::{Granularity, Outcome, Pull, Response};

/// What a receiver needs to know in order to pull.
pub struct PullContext<'a> {
    pub now: Duration,
    pub peer: PeerIndex,
    /// The flat offsets of the receiver's selection.
    pub extent: &'a Extent,
    pub dataset: &'a Dataset,
    pub granularity: Granularity,
    pub round_trip: Duration,
}

#[derive(Default)]
pub(super) struct Connection {
    is_open: bool,
    outstanding_bytes: u64,
    window: DeliveryWindow,
}

pub(super) struct OutstandingPull {
    id: u64,
    pub assignment: AssignmentId,
    pub rank: Rank,
    /// The bounds of the requested cells. No other cell within them is missing.
    pub cells: Range<CellId>,
    source: PeerIndex,
    source_index: usize,
    byte_count: u64,
    /// The time until which the pull counts toward the receiver's window. A deferral ends it.
    counted_until: Duration,
}

impl OutstandingPull {
    fn is_deferred(&self) -> bool {
        self.counted_until.is_zero()
    }
}

impl Receiver {
    /// Gives the free window to the assignments in order, fallbacks first. Returns the time at
    /// which a full window opens without a delivery.
    pub fn issue_pulls(
        &mut self,
        context: &PullContext,
        output: &mut Vec<Pull>,
    ) -> Option<Duration> {
        let granularity = context.granularity;
        let recent_bytes =
            granularity.scale_down(self.window.get_bytes(context.now, Duration::ZERO));
        let mut limits = PullLimits::new(
            recent_bytes,
            self.rate_meter.get_bytes_per_s(),
            Duration::ZERO,
        );
        limits.pull_bytes = limits.pull_bytes.max(GROUP_BYTES);
        let is_counted = |pull: &&OutstandingPull| context.now < pull.counted_until;
        let count_bytes = |is_included: &dyn Fn(&&OutstandingPull) -> bool| {
            let pulls = self.pulls.iter().filter(is_included);
            granularity.scale_down(pulls.map(|pull| pull.byte_count).sum())
        };
        let (active_bytes, deferred_bytes) = (
            count_bytes(&is_counted),
            count_bytes(&|pull| pull.is_deferred()),
        );
        let mut free_bytes =
            granularity.scale_up(limits.get_free_bytes(active_bytes, deferred_bytes));
        for index in 0..self.assignments.len() {
            for source_index in (0..self.assignments[index].sources.len()).rev() {
                while !self.assignments[index].sources[source_index]
                    .pending
                    .is_empty()
                {
                    if free_bytes == 0 {
                        return self
                            .pulls
                            .iter()
                            .filter(is_counted)
                            .map(|pull| pull.counted_until)
                            .min();
                    }
                    let Some(pull) = self.issue_pull(context, index, source_index, limits) else {
                        break;
                    };
                    free_bytes = free_bytes.saturating_sub(pull.needed.byte_count());
                    output.push(pull);
                }
            }
        }
        None
    }

    fn issue_pull(
        &mut self,
        context: &PullContext,
        index: usize,
        source_index: usize,
        limits: PullLimits,
    ) -> Option<Pull> {
        let assignment = &mut self.assignments[index];
        let (message, assigned) = (&assignment.message, &mut assignment.sources[source_index]);
        let connection = self.connections.entry(assigned.peer).or_default();
        let granularity = context.granularity;
        let recent_bytes =
            granularity.scale_down(connection.window.get_bytes(context.now, Duration::ZERO));
        // Pulls of one assignment must not block another, whose rank may be lower.
        let is_blocking = |pull: &OutstandingPull| {
            pull.source == assigned.peer && (pull.assignment == message.id || !pull.is_deferred())
        };
        let window_bytes = granularity.scale_up(limits.get_source_window_bytes(recent_bytes));
        if connection.outstanding_bytes >= window_bytes && self.pulls.iter().any(is_blocking) {
            return None;
        }
        let max_bytes = granularity.scale_up(limits.pull_bytes);
        let (cells, needed, is_remainder) =
            self.coverage
                .claim(context, &self.pulls, &mut assigned.pending, max_bytes)?;
        connection.outstanding_bytes += needed.byte_count();
        assignment.pull_count += 1;
        self.pull_count += 1;
        self.pulls.push(OutstandingPull {
            id: self.pull_count,
            assignment: message.id,
            rank: message.rank,
            cells: get_bounds(&cells),
            source: assigned.peer,
            source_index,
            byte_count: needed.byte_count(),
            counted_until: context.now + granularity.scale_timeout(self.window.get_overdue_age()),
        });
        Some(Pull {
            id: self.pull_count,
            receiver: context.peer,
            source: assigned.peer,
            rank: message.rank,
            // Children wait for the cells that a fallback completes.
            priority: if source_index == 0 {
                message.priority
            } else {
                0
            },
            cells,
            needed,
            is_remainder,
            is_first_on_connection: !std::mem::replace(&mut connection.is_open, true),
        })
    }

    /// The source has deferred pull `id`, which therefore does not occupy the link.
    pub fn handle_deferral(&mut self, id: u64) {
        if let Some(pull) = self.pulls.iter_mut().find(|pull| pull.id == id) {
            pull.counted_until = Duration::ZERO;
        }
    }

    /// Ends a pull. A response to a pull that has already ended is ignored.
    pub fn handle_response(&mut self, context: &PullContext, response: Response) {
        let Some(index) = self.pulls.iter().position(|pull| pull.id == response.id) else {
            return;
        };
        let pull = self.pulls.swap_remove(index);
        let connection = self.connections.entry(pull.source).or_default();
        connection.outstanding_bytes -= pull.byte_count;
        for window in [&mut connection.window, &mut self.window] {
            window.record_delivery(context.now, response.wire_bytes, context.round_trip);
        }
        self.rate_meter
            .record_delivery(context.now, response.wire_bytes);
        let assignment = self
            .assignments
            .iter_mut()
            .find(|active| active.message.id == pull.assignment);
        let assignment = assignment.expect("an assignment outlives its pulls");
        assignment.pull_count -= 1;
        let assigned = &mut assignment.sources[pull.source_index];
        let (byte_count, remainder) = match response.outcome {
            Outcome::Served {
                byte_count,
                remainder,
            } => (byte_count, remainder),
            Outcome::Unready => {
                return assigned.abandon(ShortfallCause::Unready, widen_range(&pull.cells));
            }
            Outcome::Failed => {
                return assigned.abandon(ShortfallCause::Failed, widen_range(&pull.cells));
            }
        };
        assigned.received_bytes += byte_count;
        if byte_count > 0 {
            self.progressed_at = context.now;
        }
        let incomplete =
            self.coverage
                .complete(context.dataset, &response.cells, byte_count, remainder);
        for cells in response.cells.subtract(&incomplete) {
            self.completed_cells.push(cells);
        }
        for cells in incomplete {
            assignment.mark_exhausted(pull.source_index, cells);
        }
    }

    /// Fails the pulls from `source`, and returns whether there were any.
    pub fn handle_source_failure(&mut self, context: &PullContext, source: PeerIndex) -> bool {
        let pull_count = self.pulls.len();
        while let Some(pull) = self.pulls.iter().find(|pull| pull.source == source) {
            let (id, receiver, cells) = (pull.id, context.peer, widen_range(&pull.cells).into());
            self.handle_response(
                context,
                Response {
                    id,
                    receiver,
                    cells,
                    outcome: Outcome::Failed,
                    wire_bytes: 0,
                },
            );
        }
        self.pulls.len() < pull_count
    }
}

impl Coverage {
    /// Records that `byte_count` bytes of `cells` have arrived and that `remainder` has not.
    /// Returns the cells that are still incomplete.
    fn complete(
        &mut self,
        dataset: &Dataset,
        cells: &RangeSet,
        byte_count: u64,
        remainder: Extent,
    ) -> RangeSet {
        self.held_bytes += byte_count;
        let mut incomplete = RangeSet::new();
        if !remainder.is_empty() {
            let cells = iter_cell_ranges(cells).flatten().map(|cell| cell..cell + 1);
            let cells = cells.filter(|cell| remainder.overlaps(&dataset.get_offsets(cell)));
            cells.for_each(|cell| incomplete.push(widen_range(&cell)));
        }
        let was_partial = self.remainders.overlaps(&get_bounds(cells));
        if was_partial {
            self.remainders.remove(get_bounds(cells));
        }
        if !incomplete.is_empty() && (was_partial || byte_count > 0) {
            self.remainders.insert(get_bounds(&incomplete), remainder);
        }
        for range in iter_cell_ranges(&cells.subtract(&incomplete)) {
            self.missing.remove_range(range);
        }
        incomplete
    }

    /// Removes from `pending` the first cells that are missing and not in flight, with about
    /// `max_bytes`. Returns them, their needed bytes, and whether those are a remainder. No cell
    /// between them is missing.
    fn claim(
        &self,
        context: &PullContext,
        pulls: &[OutstandingPull],
        pending: &mut RangeSet,
        max_bytes: u64,
    ) -> Option<(RangeSet, Extent, bool)> {
        let dataset = context.dataset;
        let mut run = self.find_unclaimed(pulls, pending)?;
        let region = dataset.find_region(run.start);
        let (mut window, remainder) = self.find_remainder(run.start..region.end_cell);
        let extent = remainder.unwrap_or(context.extent);
        let first_rank = extent.count_bytes_before(dataset.get_offsets(&run).start);
        let last_byte = extent
            .find_byte_by_rank(first_rank + max_bytes - 1)
            .unwrap_or(u64::MAX);
        let mut cells = RangeSet::new();
        loop {
            run.end = run.end.min(window.end);
            let last_cell = dataset.find_cell(&run, last_byte);
            let is_full = last_cell < run.end;
            run.end = self.find_missing_end(run.start..run.end.min(last_cell + 1));
            pending.remove(widen_range(&run));
            cells.push(widen_range(&run));
            let is_adjacent = |next: &Range<CellId>| {
                let offsets = dataset.get_offsets(&(run.end - 1..next.start));
                let gap = dataset.get_offsets(&run).end..offsets.end;
                region.sparse_extent.is_none() && !extent.overlaps(&gap)
            };
            let next = (!is_full)
                .then(|| self.find_unclaimed(pulls, pending))
                .flatten();
            match next.filter(|next| next.start < window.end && is_adjacent(next)) {
                Some(next) => run = next,
                None => break,
            }
        }
        window.end = run.end;
        let mut needed = extent.clip(dataset.get_offsets(&window));
        if let Some(sparse) = &region.sparse_extent {
            needed = needed.intersect_approximately(sparse);
        }
        Some((cells, needed, remainder.is_some()))
    }

    /// Returns the first of `cells` that have the same remainder, or that have none.
    fn find_remainder(&self, cells: Range<CellId>) -> (Range<CellId>, Option<&Extent>) {
        match self.remainders.overlapping(&cells).next() {
            Some((partial, _)) if partial.start > cells.start => (cells.start..partial.start, None),
            Some((partial, extent)) => (cells.start..cells.end.min(partial.end), Some(extent)),
            None => (cells, None),
        }
    }

    /// Returns the first of `cells` that is not missing, or their end.
    fn find_missing_end(&self, cells: Range<CellId>) -> CellId {
        let missing = self.missing.range(cells.clone()).zip(cells.clone());
        cells.start
            + missing
                .take_while(|(actual, expected)| actual == expected)
                .count() as CellId
    }

    /// Drops the held and in-flight cells at the start of `pending`. Returns the following cells,
    /// up to the next that is in flight.
    fn find_unclaimed(
        &self,
        pulls: &[OutstandingPull],
        pending: &mut RangeSet,
    ) -> Option<Range<CellId>> {
        loop {
            let run = pending.iter().next()?;
            let end = run.end as CellId;
            let first = self
                .missing
                .range(run.start as CellId..end)
                .next()
                .unwrap_or(end);
            let later_pulls = pulls
                .iter()
                .map(|pull| &pull.cells)
                .filter(|cells| cells.end > first);
            match later_pulls.min_by_key(|cells| cells.start) {
                _ if first == end => pending.remove(run),
                Some(in_flight) if in_flight.start <= first => {
                    pending.remove(0..in_flight.end.into());
                }
                in_flight => {
                    pending.remove(0..first.into());
                    return Some(first..in_flight.map_or(end, |cells| cells.start.min(end)));
                }
            }
        }
    }
}
