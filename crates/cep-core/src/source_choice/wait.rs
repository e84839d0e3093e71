//! How long a reader that has no other way waits for silent or failed holders.

use std::time::Duration;

use cep_layout::{RangeSet, VersionId};

use super::choice::SourceChoice;
use crate::monitor::{AvailabilityWatch, BlockList, HolderMonitor, Scope};

/// The wait of one pull whose choice has no source that answers.
pub struct SourceWait {
    blocks: BlockList,
    positions: RangeSet,
    watch: AvailabilityWatch,
}

impl SourceWait {
    /// Starts to watch the holders of `choice`, which has pulled `blocks` since `started_at`.
    pub fn new(
        version: VersionId,
        started_at: Duration,
        blocks: BlockList,
        choice: &SourceChoice,
    ) -> Self {
        let positions = blocks.get_positions();
        let mut watch = AvailabilityWatch::new(version, started_at);
        for source in choice.iter_sources() {
            if let Some(node) = source.holder {
                watch.add_holdings(node, &positions);
                watch.set_address(node, source.address);
            }
        }
        Self {
            blocks,
            positions,
            watch,
        }
    }

    /// Lets `monitor` test the holders, and `choice` return to those that pass. Returns whether to give
    /// up: none of them answers, and they are lost or a request would report the blocks by now. A
    /// holder that is only slow answers probes.
    pub fn is_expired(
        &mut self,
        now: Duration,
        choice: &mut SourceChoice,
        monitor: &mut HolderMonitor,
    ) -> bool {
        let (blocks, positions) = (&self.blocks, &self.positions);
        (self.watch).update(now, monitor, blocks, positions, Scope::default());
        let is_reported = !self.watch.get_verdict().reported.is_empty();
        let is_given_up = |node| {
            monitor.is_failing(node) && (is_reported || monitor.get_loss_time(now, node).is_some())
        };
        !choice.restore_recovered(monitor) || self.watch.iter_holders(positions).all(is_given_up)
    }
}
