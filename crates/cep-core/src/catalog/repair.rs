//! The operations of automatic repair on the catalog.

use std::sync::Arc;

use cep_layout::NodeId;
use cep_messages::catalog::CatalogReply;
use cep_messages::repair::{PinnedBinding, RepairCommand};
use cep_messages::session::CallError;

use super::Catalog;
use super::repair_state::RepairState;

impl Catalog {
    pub fn get_repair_state(&self) -> &RepairState {
        &self.repair
    }

    pub(crate) fn apply_repair_command(
        &mut self,
        command: RepairCommand,
    ) -> Result<CatalogReply, CallError> {
        match command {
            RepairCommand::ChangeSettings { dataset, change } => {
                let result = self.repair.change_settings(&dataset, change);
                result.map_err(CallError::Invalid)?;
            }
            RepairCommand::SetDeadTimes(dead_times) => self.repair.dead_times = dead_times,
            RepairCommand::RecordCopy(copy) => {
                let PinnedBinding { number, segments } = copy.binding;
                let segments =
                    segments.subtract(&self.require_sealed(copy.version)?.unused_segments);
                // An empty copy has no witnesses, so it could never be released.
                if !segments.is_empty() {
                    let copies = self.repair.copies.entry(copy.version).or_default();
                    Arc::make_mut(copies).insert((copy.node, number), Arc::new(segments));
                }
            }
            RepairCommand::ReleaseCopy {
                copy,
                witnesses,
                copy_count,
                deletion_count,
            } => {
                let dataset = self.require_sealed(copy.version)?.info.name.get_dataset();
                let target = self.repair.get_settings(dataset).copy_count;
                let is_valid =
                    |&witness: &NodeId| witness != copy.node && self.get_drain(witness).is_none();
                if !(self.repair.has_copy(&copy)
                    && deletion_count == self.repair.deletion_count
                    && target.is_some_and(|target| target <= copy_count)
                    && witnesses.len() >= copy_count as usize
                    && witnesses.iter().all(is_valid))
                {
                    return Err(CallError::Retry(format!(
                        "the checks for the deletion of binding {} on node {} are outdated",
                        copy.binding.number, copy.node
                    )));
                }
                self.remove_pinned_copies(copy.version, copy.node, &copy.binding.segments)?;
                self.repair.deletion_count += 1;
            }
            RepairCommand::ForgetCopy(copy) => {
                if self.repair.has_copy(&copy)
                    && let Some(copies) = self.repair.copies.get_mut(&copy.version)
                {
                    Arc::make_mut(copies).remove(&(copy.node, copy.binding.number));
                }
            }
        }
        Ok(CatalogReply::Done)
    }
}
