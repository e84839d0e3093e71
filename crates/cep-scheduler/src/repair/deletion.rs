//! The job of automatic repair that deletes one surplus copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cep_core::replication::{BatchCopies, NodeEntries, Purpose};
use cep_layout::NodeId;
use cep_messages::repair::{RepairCommand, RepairCopy};
use cep_messages::replication::{CopyAction, CopyReport, RunId};
use cep_messages::session::CallError;

use super::jobs::{Context, JobResult};

/// One attempt to delete `copy` under a target of `copy_count`.
struct Deletion<'a> {
    copy: &'a RepairCopy,
    copy_count: usize,
    run: RunId,
    /// The files of the copy, and the keys that its node lacks.
    own_report: CopyReport,
}

impl Deletion<'_> {
    fn is_permitted(&self, copies: &BatchCopies, nodes: &NodeEntries) -> bool {
        let missing_keys = &self.own_report.missing_keys;
        (copies.count_copies(nodes)).permits_deletion(self.copy.node, missing_keys, self.copy_count)
    }
}

impl Context {
    /// Deletes `copy` if the other copies of each of its bytes permit that.
    pub async fn delete_copy(self: Arc<Self>, copy: RepairCopy, copy_count: u32) -> JobResult {
        match self.try_delete_copy(copy, copy_count).await {
            Ok(true) => return JobResult::Changed,
            Ok(false) => {}
            Err(error) => tracing::info!("keeping a surplus copy: {error}"),
        }
        JobResult::Unchanged
    }

    async fn try_delete_copy(&self, copy: RepairCopy, copy_count: u32) -> Result<bool, CallError> {
        let (version, segments, run) = (copy.version, &copy.binding.segments, rand::random());
        // The count precedes all checks, so the commit fails if one of them may have been overtaken.
        self.raft.wait_for_read_barrier().await?;
        let (deletion_count, sealed) = self.raft.read(|state| {
            let deletion_count = state.catalog.get_repair_state().deletion_count;
            (
                deletion_count,
                state.catalog.require_sealed(version).cloned(),
            )
        });
        let sealed = sealed?;
        let action = CopyAction::ListFiles {
            is_pinned_only: true,
        };
        let deletion = Deletion {
            copy: &copy,
            copy_count: copy_count as usize,
            run,
            own_report: (self.run_task(version, copy.node, run, segments, action)).await?,
        };
        let list_known_copies = CopyAction::ListKnownCopies {
            repair_delay: Duration::ZERO,
        };
        let mut batches = Vec::new();
        // Nothing is hashed if the holders already know that they have too few copies.
        for action in [list_known_copies, CopyAction::Check] {
            batches.clear();
            for batch in sealed.group_all_segments(segments, u64::MAX) {
                let mut copies = BatchCopies::new(batch, Purpose::Removal(copy.node));
                copies.add_files(copy.node, &deletion.own_report);
                if !self.collect_reports(&deletion, &action, &mut copies).await {
                    return Ok(false);
                }
                batches.push(copies);
            }
        }
        self.run_task(
            version,
            copy.node,
            run,
            segments,
            CopyAction::PrepareDeletion,
        )
        .await?;
        // A disk may have failed while the others were hashed.
        let mut witnesses = BTreeSet::new();
        for copies in &mut batches {
            let nodes = self.get_nodes();
            for (node, segments) in copies.list_reported_segments(&nodes) {
                let report = self.run_task(version, node, run, &segments, CopyAction::Recheck);
                copies.add_report(node, nodes[&node].incarnation, &segments, &report.await?);
                witnesses.insert(node);
            }
        }
        let nodes = self.get_nodes();
        let is_unchanged = |node: &NodeId| {
            let current = self.raft.read(|state| Some(state.nodes.get(*node)?.peer));
            current == nodes.get(node).map(|entry| entry.incarnation)
        };
        let is_permitted = |copies: &BatchCopies| deletion.is_permitted(copies, &nodes);
        if !(witnesses.iter().all(is_unchanged) && batches.iter().all(is_permitted)) {
            return Ok(false);
        }
        // Each node that has run a task has told this leader which targets it knows.
        let (dataset, epoch) = (
            sealed.info.name.get_dataset(),
            self.raft.get_leadership().epoch,
        );
        if !(self.raft).read(|state| state.copy_policy.is_target_current(dataset, epoch.number)) {
            return Ok(false);
        }
        self.propose(RepairCommand::ReleaseCopy {
            copy: copy.clone(),
            witnesses: witnesses.into_iter().collect(),
            copy_count,
            deletion_count,
        })
        .await?;
        let action = CopyAction::Delete {
            number: copy.binding.number,
        };
        let report = self
            .run_task(version, copy.node, run, segments, action)
            .await?;
        self.status.lock().deleted_bytes += report.deleted_bytes;
        self.propose(RepairCommand::ForgetCopy(copy)).await?;
        Ok(true)
    }

    /// Has other holders run `action` until their reports permit `deletion`. Returns whether they do.
    async fn collect_reports(
        &self,
        deletion: &Deletion<'_>,
        action: &CopyAction,
        copies: &mut BatchCopies,
    ) -> bool {
        let (nodes, segments) = (self.get_nodes(), copies.batch.segments.clone());
        let (version, mut holders) = (deletion.copy.version, copies.batch.holders.clone());
        holders.retain(|&node| {
            node != deletion.copy.node && nodes.get(&node).is_some_and(|entry| entry.is_eligible())
        });
        if holders.len() < deletion.copy_count {
            return false;
        }
        for node in holders {
            let check = self.run_task(version, node, deletion.run, &segments, action.clone());
            if let Ok(report) = check.await {
                copies.add_report(node, nodes[&node].incarnation, &segments, &report);
            }
            self.list_leaving_files(version, copies, &nodes).await;
            if deletion.is_permitted(copies, &nodes) {
                return true;
            }
        }
        false
    }
}
