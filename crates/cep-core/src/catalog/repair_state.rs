//! The replicated state of automatic repair: the settings of datasets, and the copies that it may delete.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, VersionId, validate_dataset_name};
use cep_messages::repair::{
    DatasetSettings, MAX_COPY_COUNT, MIN_REPAIR_DELAY, PinnedBinding, RepairCopy, SettingsChange,
};
use serde::{Deserialize, Serialize};

/// The limit of the datasets with other settings than the defaults, which fit into one reply.
const MAX_DATASET_COUNT: usize = 8192;

/// The segments of each binding of one version that repair has made, by node and number.
pub type RepairCopies = BTreeMap<(NodeId, u64), Arc<RangeSet>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RepairState {
    pub settings: Arc<BTreeMap<String, DatasetSettings>>,
    pub dead_times: BTreeMap<NodeId, Duration>,
    /// The number of released copies. Evidence from before the last one justifies no other.
    pub deletion_count: u64,
    pub(super) copies: BTreeMap<VersionId, Arc<RepairCopies>>,
}

impl RepairState {
    pub fn get_settings(&self, dataset: &str) -> DatasetSettings {
        self.settings.get(dataset).copied().unwrap_or_default()
    }

    pub fn get_copies(&self, version: VersionId) -> Option<&Arc<RepairCopies>> {
        self.copies.get(&version)
    }

    /// Returns the recorded copy with the binding `number` on `node`.
    pub fn find_copy(&self, version: VersionId, node: NodeId, number: u64) -> Option<RepairCopy> {
        let segments = RangeSet::clone(self.get_copies(version)?.get(&(node, number))?);
        Some(RepairCopy {
            version,
            node,
            binding: PinnedBinding { number, segments },
        })
    }

    /// Forgets the copies of `segments`, which no version uses any more.
    pub(super) fn forget_segments(&mut self, version: VersionId, segments: &RangeSet) {
        if let Some(mut copies) = self.copies.remove(&version) {
            Arc::make_mut(&mut copies).retain(|_, held| {
                *held = Arc::new(held.subtract(segments));
                !held.is_empty()
            });
            self.copies
                .extend((!copies.is_empty()).then_some((version, copies)));
        }
    }

    pub(super) fn has_copy(&self, copy: &RepairCopy) -> bool {
        let recorded = self.find_copy(copy.version, copy.node, copy.binding.number);
        recorded.as_ref() == Some(copy)
    }

    pub(super) fn change_settings(
        &mut self,
        dataset: &str,
        change: SettingsChange,
    ) -> Result<(), String> {
        validate_dataset_name(dataset).map_err(|error| error.to_string())?;
        let previous = self.get_settings(dataset);
        let settings = DatasetSettings {
            copy_count: change.copy_count.unwrap_or(previous.copy_count),
            repair_delay: change.repair_delay.unwrap_or(previous.repair_delay),
        };
        if let Some(count) = settings.copy_count
            && !(1..=MAX_COPY_COUNT).contains(&count)
        {
            return Err(format!(
                "--copies is {count}, but must be from 1 to {MAX_COPY_COUNT}, or none"
            ));
        }
        if settings.repair_delay < MIN_REPAIR_DELAY {
            return Err(format!(
                "--repair-after is {:?}, but must be at least {MIN_REPAIR_DELAY:?}",
                settings.repair_delay
            ));
        }
        let all_settings = Arc::make_mut(&mut self.settings);
        if settings == DatasetSettings::default() {
            all_settings.remove(dataset);
        } else if all_settings.len() < MAX_DATASET_COUNT || all_settings.contains_key(dataset) {
            all_settings.insert(dataset.to_owned(), settings);
        } else {
            return Err(format!(
                "the cluster has settings for the maximum of {MAX_DATASET_COUNT} datasets"
            ));
        }
        Ok(())
    }
}
