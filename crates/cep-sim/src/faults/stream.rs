//! The model of an ordered stream's consumer and store, and the checkers of its own promises.

use std::ops::Range;

use cep_layout::{GROUP_BYTES, LEAF_BYTES, RangeSet, RequestLayout};

use super::dataset::{Dataset, Leaves};
use super::host::StreamJob;
use super::ids::ProcessId;
use super::receiver_state::Consumer;
use super::world::World;
use super::{Counter, InjectedBug, Promise};

/// The bytes by which a store may exceed its window: a step at each end, and the consumer's own.
const WINDOW_SLACK_BYTES: u64 = 5 * GROUP_BYTES;

impl World {
    pub fn start_stream(&mut self, process: ProcessId, job: StreamJob) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        self.hosts[host].store = Default::default();
        let window_bytes = match self.has_bug(InjectedBug::IgnoreWindow) {
            true => u64::MAX / 2,
            false => job.window_bytes,
        };
        self.get_receiver(process).worker.start_stream(window_bytes);
        self.get_run(process).consumer = Some(Consumer {
            job,
            cursor: 0,
            consumed_at: now,
        });
    }

    /// Lets the consumer of a stream take what its rate allows, and checks those bytes.
    pub fn advance_consumer(&mut self, process: ProcessId) {
        let (now, host) = (self.network.now, self.network.get_host(process));
        if self.has_bug(InjectedBug::DiscardUnconsumed) {
            self.hosts[host].store.discarded = self.hosts[host].store.held.clone();
        }
        let receiver = self
            .receivers
            .get_mut(&process)
            .expect("the process is a live receiver");
        let Some(consumer) = receiver.run.as_mut().and_then(|run| run.consumer.as_mut()) else {
            return;
        };
        let (job, mut offsets) = (&consumer.job, receiver.worker.get_readable_offsets());
        let elapsed_s = (now - consumer.consumed_at).as_secs_f64();
        offsets.end = offsets
            .end
            .min(offsets.start + (elapsed_s * job.consumer_bytes_per_s) as u64);
        if offsets.is_empty() || job.blockage.contains(&now) {
            return;
        }
        let consumed = find_packed_leaves(
            &self.dataset,
            &receiver.layout,
            consumer.cursor..offsets.end,
        );
        (consumer.cursor, consumer.consumed_at) = (offsets.end, now);
        let store = &mut self.hosts[host].store;
        let stored = store.held.subtract(&store.discarded);
        let (absent, corrupt) = (
            consumed.subtract(&stored),
            consumed.intersect(&store.corrupt),
        );
        let is_within_window =
            stored.count() * LEAF_BYTES <= (job.window_bytes + WINDOW_SLACK_BYTES) * 3 / 2;
        let old_offset = receiver.worker.get_retained_offset();
        receiver.worker.handle_consumption(now, offsets.end);
        let retained_offset = receiver.worker.get_retained_offset();
        if retained_offset > old_offset {
            let retained =
                find_packed_leaves(&self.dataset, &receiver.layout, retained_offset..u64::MAX);
            store.discarded = store
                .discarded
                .union(&receiver.query.leaves.subtract(&retained));
            self.increment(Counter::WindowSteps);
        }
        self.last_progress = now;
        self.expect_empty(
            Promise::ExactCoverage,
            process,
            "streams the absent leaves",
            &absent,
        );
        self.expect_empty(
            Promise::Integrity,
            process,
            "streams the corrupt leaves",
            &corrupt,
        );
        if !is_within_window {
            self.expect_empty(
                Promise::BoundedWindow,
                process,
                "stores the leaves",
                &stored,
            );
        }
    }

    /// Returns the leaves of which the consumer has taken every byte. A download has none.
    pub fn list_consumed(&self, process: ProcessId) -> Leaves {
        let receiver = &self.receivers[&process];
        let consumer = receiver.run.as_ref().and_then(|run| run.consumer.as_ref());
        let rest = consumer.map_or(0, |consumer| consumer.cursor)..u64::MAX;
        receiver
            .query
            .leaves
            .subtract(&find_packed_leaves(&self.dataset, &receiver.layout, rest))
    }

    /// Returns the leaf of the next byte for the consumer, or none if `process` is no stream.
    pub fn find_awaited_leaf(&self, process: ProcessId) -> Option<Leaves> {
        let receiver = &self.receivers[&process];
        let cursor = receiver.run.as_ref()?.consumer.as_ref()?.cursor;
        Some(find_packed_leaves(
            &self.dataset,
            &receiver.layout,
            cursor..cursor + 1,
        ))
    }
}

/// Returns the leaves of the packed bytes `offsets`, by a plain expansion of the selection.
fn find_packed_leaves(dataset: &Dataset, layout: &RequestLayout, offsets: Range<u64>) -> Leaves {
    let (mut leaves, mut packed_offset) = (Leaves::new(), 0);
    for (file, item) in layout.selection().iter_files() {
        let mut bytes = RangeSet::new();
        for run in item
            .get_extent()
            .iter_runs(0..dataset.manifest.get_file_length(file))
        {
            let length = run.end - run.start;
            let convert =
                |offset: u64| run.start + offset.saturating_sub(packed_offset).min(length);
            bytes.push(convert(offsets.start)..convert(offsets.end));
            packed_offset += length;
        }
        leaves = leaves.union(&dataset.find_leaves(file, &bytes));
    }
    leaves
}
