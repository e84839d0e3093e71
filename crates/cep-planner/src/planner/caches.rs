//! Represents a node's cache of one version as a complete relay on that node's links.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{PeerId, RangeSet, Selection, SelectionItem, VersionId};
use cep_messages::dispatch::{Snapshot, WorkerReport};
use cep_messages::share::Share;

use super::Planner;
use crate::cells;
use crate::index::{Request, Role};
use crate::peers::Peer;

impl Planner {
    /// Replaces the `cells` of `version` that the cache `peer` on `holder` serves.
    pub fn set_cached_cells(
        &mut self,
        now: Duration,
        (holder, peer): (PeerId, PeerId),
        version: VersionId,
        cells: RangeSet,
    ) {
        if cells.is_empty() {
            return self.remove_peer(now, peer);
        }
        if self.state.peers.find_key(peer).is_none() {
            self.add_cache(now, holder, peer, version);
        }
        let snapshot = Snapshot {
            held_cells: cells,
            ..Snapshot::default()
        };
        self.handle_report(now, peer, &WorkerReport::Snapshot(snapshot));
    }

    /// Returns whether a request needs one of `cells`, and has no source for it yet.
    pub fn has_waiters(&self, version: VersionId, cells: Range<u64>) -> bool {
        cells::iter_masks(std::iter::once(cells)).any(|(region, cells)| {
            let region = self.state.index.find_region(version, region);
            region.is_some_and(|region| region.waiters.counts.select_positive() & cells != 0)
        })
    }

    fn add_cache(
        &mut self,
        now: Duration,
        holder: PeerId,
        id: PeerId,
        version: VersionId,
    ) -> Option<()> {
        let (holder, _) = self.state.peers.find_holder(holder)?;
        let file_count = self
            .state
            .versions
            .get(&version)?
            .layout
            .manifest
            .file_count();
        let selection = Selection::new([SelectionItem::new(0..file_count, None)]).ok()?;
        let request = Request::new(version, Arc::new(selection), Role::Stage, Share::default());
        let peer = Peer {
            id,
            address: self.state.peers.get(holder)?.address,
            node: None,
        };
        let key = self.insert_peer(now, peer, Some(request), Some(holder));
        self.state.caches.insert(key, holder, version);
        Some(())
    }
}
