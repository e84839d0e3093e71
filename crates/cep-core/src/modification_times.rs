//! The modification time that the mount and the gateway give to the files of each version.
//!
//! Sync tools skip a file whose time is equal or earlier, in whole seconds. So each seal gets a later second
//! than all earlier ones, also if they were in the same second, or under a leader whose clock was ahead.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::VersionName;
use cep_messages::catalog::{CatalogCommand, CatalogReply};
use cep_messages::log::{Applied, UnixSeconds};
use serde::{Deserialize, Serialize};

/// It lacks the versions that were sealed before scheduler format 6.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ModificationTimes {
    times: Arc<BTreeMap<VersionName, UnixSeconds>>,
    latest: UnixSeconds,
}

/// What a command does to the table if it succeeds.
pub(crate) enum TimeChange {
    Seal(UnixSeconds),
    Removal(VersionName),
}

impl TimeChange {
    pub fn from_command(command: &CatalogCommand) -> Option<Self> {
        match command {
            CatalogCommand::CommitSealWithTime { time, .. }
            | CatalogCommand::CommitChildSeal { time, .. } => Some(Self::Seal(*time)),
            CatalogCommand::Remove { name, .. }
            | CatalogCommand::RemoveWithPinnedCopies { name, .. } => {
                Some(Self::Removal(name.clone()))
            }
            _ => None,
        }
    }
}

impl ModificationTimes {
    pub(crate) fn apply(&mut self, change: TimeChange, result: &Applied) {
        match (change, result) {
            (TimeChange::Removal(name), _) => self.remove(&name),
            (TimeChange::Seal(time), Applied::Catalog(reply)) => {
                if let CatalogReply::Sealed(info) = &**reply {
                    self.record_seal(&info.name, time);
                }
            }
            (TimeChange::Seal(_), _) => {}
        }
    }

    pub fn get(&self, name: &VersionName) -> Option<UnixSeconds> {
        self.times.get(name).copied()
    }

    fn record_seal(&mut self, name: &VersionName, sealed_at: UnixSeconds) {
        if !self.times.contains_key(name) {
            self.latest = sealed_at.max(self.latest + 1);
            Arc::make_mut(&mut self.times).insert(name.clone(), self.latest);
        }
    }

    fn remove(&mut self, name: &VersionName) {
        Arc::make_mut(&mut self.times).remove(name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_increase_within_a_second_after_a_removal_and_under_an_earlier_clock() {
        let mut times = ModificationTimes::default();
        let results =
            [("a@1", 100), ("b@1", 100), ("a@2", 50), ("a@3", 200)].map(|(name, time)| {
                let name = name.parse().unwrap();
                times.record_seal(&name, time);
                let result = times.get(&name).unwrap();
                times.remove(&name);
                result
            });
        assert_eq!(results, [100, 101, 102, 200]);
        assert!(times.times.is_empty());
    }
}
