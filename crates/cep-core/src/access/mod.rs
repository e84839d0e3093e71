//! The replicated owners and lists of datasets, and the log of changes. See `journal/access-rules.md`.
//!
//! A *manager* of a dataset is its owner, one of its listed publishers, or a scheduler credential. A chain
//! never spans two datasets, so the rules of one name cover all bytes that its versions share.

mod change_log;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cep_layout::{VersionId, VersionName};
use cep_messages::access::{
    AccessChange, AccessRules, DatasetEntry, Grant, GrantRevision, GrantTable, NameSet,
    describe_read_denial,
};
use cep_messages::catalog::{CatalogCommand, CatalogReply};
use cep_messages::log::Author;
use cep_messages::repair::{RepairCommand, SettingsChange};
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, MAX_VERSION_COUNT};
pub use change_log::ChangeLog;
pub(crate) use change_log::describe_change;

/// The limit of the names in all lists, with those of their datasets. Every peer gets the grants.
const MAX_RULE_BYTES: usize = 256 << 10;
/// Beyond this many owners, only a publication claims a name.
const MAX_CLAIMED_NAME_COUNT: usize = 2 * MAX_VERSION_COUNT;
/// The number of removed versions that keep their grants, since servers drop their bytes later.
const MAX_REMOVED_VERSION_COUNT: usize = 8192;
/// The number of datasets whose `--readers all` a table has, for the peers that have missed it.
const MAX_PUBLIC_DATASET_COUNT: usize = 1024;

/// The lists of a restricted dataset.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Restriction {
    readers: Option<NameSet>,
    publishers: Option<NameSet>,
    /// The result of [`Catalog::list_dataset_ids`], if there are `readers`.
    versions: BTreeSet<VersionId>,
    /// See [`Grant::revision`].
    revision: GrantRevision,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AccessState {
    /// A name that a release without owners has stored is absent until a scheduler credential sets one.
    owners: Arc<BTreeMap<String, String>>,
    /// The credential that has opened each version, unless such a release has.
    creators: Arc<BTreeMap<VersionName, String>>,
    restrictions: Arc<BTreeMap<String, Restriction>>,
    /// The IDs that have left [`Restriction::versions`], the oldest first, with their datasets.
    removed_versions: Arc<VecDeque<(VersionId, String)>>,
    /// See [`GrantTable::public_datasets`]. The oldest is first.
    public_datasets: Arc<VecDeque<(String, GrantRevision)>>,
    grant_revision: GrantRevision,
    pub log: ChangeLog,
}

impl AccessState {
    pub fn get_rules(&self, dataset: &str) -> AccessRules {
        let restriction = self.restrictions.get(dataset);
        AccessRules {
            owner: self.owners.get(dataset).cloned(),
            readers: restriction.and_then(|it| it.readers.clone()),
            publishers: restriction.and_then(|it| it.publishers.clone()),
        }
    }

    /// Returns `dataset`, or else those that are restricted or have other settings than the defaults.
    pub fn list_datasets(
        &self,
        catalog: &Catalog,
        dataset: Option<&String>,
    ) -> BTreeMap<String, DatasetEntry> {
        let repair = catalog.get_repair_state();
        let all_names = repair.settings.keys().chain(self.restrictions.keys());
        let names = dataset.map_or_else(|| all_names.collect(), |name| vec![name]);
        let describe = |name: &String| {
            let (settings, rules) = (repair.get_settings(name), self.get_rules(name));
            (name.clone(), DatasetEntry { settings, rules })
        };
        names.into_iter().map(describe).collect()
    }

    /// Changes whenever [`Self::build_grants`] does.
    pub fn get_grant_revision(&self) -> GrantRevision {
        self.grant_revision
    }

    pub fn build_grants(&self) -> GrantTable {
        let (mut table, mut indexes) = (GrantTable::default(), BTreeMap::new());
        table.revision = self.grant_revision;
        table.public_datasets = self.public_datasets.iter().cloned().collect();
        for (dataset, restriction) in self.restrictions.iter() {
            let Some(readers) = &restriction.readers else {
                continue;
            };
            let managers =
                (restriction.publishers.iter().flatten()).chain(self.owners.get(dataset));
            let index = table.grants.len() as u32;
            table.grants.push(Grant {
                dataset: dataset.clone(),
                names: readers.iter().chain(managers).cloned().collect(),
                revision: restriction.revision,
            });
            (table.versions).extend(restriction.versions.iter().map(|&id| (id, index)));
            indexes.insert(dataset, index);
        }
        let removed = self.removed_versions.iter();
        (table.versions).extend(removed.filter_map(|(id, name)| Some((*id, *indexes.get(name)?))));
        table
    }

    /// Fails unless the credential `name`, which is no node's or scheduler's, may read `dataset`.
    pub fn check_reader(&self, name: &str, dataset: &str) -> Result<(), CallError> {
        let readers = self
            .restrictions
            .get(dataset)
            .and_then(|it| it.readers.as_ref());
        match readers.is_none_or(|it| it.contains(name)) || self.has_manager(dataset, name) {
            true => Ok(()),
            false => Err(describe_read_denial(name, dataset)),
        }
    }

    /// Like [`Self::check_reader`], for every dataset.
    pub fn check_reader_of_all(&self, name: &str) -> Result<(), CallError> {
        let mut datasets = self.restrictions.keys();
        match datasets.find(|dataset| self.check_reader(name, dataset).is_err()) {
            None => Ok(()),
            Some(dataset) => Err(CallError::Denied(format!(
                "the operation covers every dataset, but credential {name:?} is not a reader of \
                 dataset {dataset}; use a scheduler credential"
            ))),
        }
    }

    /// Fails if `dataset` is restricted, and `author` is none of its managers.
    pub fn check_publisher(&self, author: &Author, dataset: &str) -> Result<(), CallError> {
        match self.restrictions.contains_key(dataset) {
            true => self.check_manager(author, dataset, "publish to or remove from"),
            false => Ok(()),
        }
    }

    fn has_manager(&self, dataset: &str, name: &str) -> bool {
        let publishers = self
            .restrictions
            .get(dataset)
            .and_then(|it| it.publishers.as_ref());
        self.is_owner(dataset, name) || publishers.is_some_and(|it| it.contains(name))
    }

    fn is_owner(&self, dataset: &str, name: &str) -> bool {
        self.owners.get(dataset).is_some_and(|owner| owner == name)
    }

    fn check_manager(&self, author: &Author, dataset: &str, verb: &str) -> Result<(), CallError> {
        if author.is_scheduler || self.has_manager(dataset, &author.name) {
            return Ok(());
        }
        let remedy = match self.owners.get(dataset) {
            Some(owner) => format!("that needs its owner {owner:?} or one of its --publishers"),
            None => format!(
                "it has no owner; set one with `cep dataset set {dataset} --owner NAME` and a \
                 scheduler credential"
            ),
        };
        Err(CallError::Denied(format!(
            "credential {:?} may not {verb} dataset {dataset}: {remedy}",
            author.name
        )))
    }

    fn check_removal(&self, author: &Author, name: &VersionName) -> Result<(), CallError> {
        let dataset = name.get_dataset();
        let is_permitted = match self.creators.get(name) {
            Some(creator) => *creator == author.name,
            // As in the release that has stored it.
            None => !self.owners.contains_key(dataset),
        };
        match is_permitted {
            true => Ok(()),
            false => self.check_manager(author, dataset, "remove another credential's version of"),
        }
    }

    /// Fails unless the rules permit `command` to `author`. Pass the result to [`Self::record_command`].
    pub(crate) fn authorize_command(
        &self,
        catalog: &Catalog,
        author: &Author,
        command: &CatalogCommand,
    ) -> Result<Option<Effect>, CallError> {
        let get_open_name = |&version| catalog.get_open(version).map(|open| &open.name);
        let (name, effect) = match command {
            CatalogCommand::OpenWithNonce { name, .. } | CatalogCommand::OpenChild { name, .. } => {
                let effect = catalog
                    .find_version(name)
                    .is_err()
                    .then(|| Effect::Opening {
                        name: name.clone(),
                        is_first: !catalog.has_dataset(name.get_dataset()),
                    });
                (Some(name), effect)
            }
            CatalogCommand::Remove { name, .. }
            | CatalogCommand::RemoveWithPinnedCopies { name, .. } => {
                let exists = catalog.find_version(name).is_ok();
                if exists {
                    self.check_removal(author, name)?;
                }
                (Some(name), exists.then(|| Effect::Removal(name.clone())))
            }
            CatalogCommand::WithdrawPublication { name, .. }
            | CatalogCommand::DiscardPublication { name, .. } => (Some(name), None),
            CatalogCommand::StartPublication { version, .. }
            | CatalogCommand::AddPublicationWithLayout { version, .. }
            | CatalogCommand::StartSeal { version, .. }
            | CatalogCommand::CommitSealWithTime { version, .. }
            | CatalogCommand::CommitChildSeal { version, .. } => (get_open_name(version), None),
            &CatalogCommand::AddReplica { version, .. } => {
                (catalog.get_sealed(version).map(|it| &it.info.name), None)
            }
            _ => (None, None),
        };
        if let Some(name) = name {
            self.check_publisher(author, name.get_dataset())?;
        }
        Ok(effect)
    }

    /// Follows a command that has had `effect` on `catalog`.
    pub(crate) fn record_command(
        &mut self,
        catalog: &Catalog,
        author: &Author,
        min_revision: GrantRevision,
        effect: Effect,
    ) {
        let name = match effect {
            Effect::Opening { name, is_first } => {
                if is_first && !self.owners.contains_key(name.get_dataset()) {
                    let dataset = name.get_dataset().to_owned();
                    Arc::make_mut(&mut self.owners).insert(dataset, author.name.clone());
                }
                Arc::make_mut(&mut self.creators).insert(name.clone(), author.name.clone());
                name
            }
            Effect::Removal(name) => {
                Arc::make_mut(&mut self.creators).remove(&name);
                name
            }
        };
        if self.has_readers(name.get_dataset()) {
            self.update_grants(catalog, name.get_dataset(), min_revision);
        }
    }

    fn has_readers(&self, dataset: &str) -> bool {
        (self.restrictions.get(dataset)).is_some_and(|it| it.readers.is_some())
    }

    fn update_grants(&mut self, catalog: &Catalog, dataset: &str, min_revision: GrantRevision) {
        self.grant_revision = min_revision.max(self.grant_revision + 1);
        let Some(restriction) = Arc::make_mut(&mut self.restrictions).get_mut(dataset) else {
            return;
        };
        let current = (restriction.readers.as_ref()).map(|_| catalog.list_dataset_ids(dataset));
        let previous = std::mem::replace(
            &mut restriction.versions,
            current.clone().unwrap_or_default(),
        );
        if let Some(current) = current {
            let removed = Arc::make_mut(&mut self.removed_versions);
            removed.extend((previous.difference(&current)).map(|&id| (id, dataset.to_owned())));
            removed.drain(..removed.len().saturating_sub(MAX_REMOVED_VERSION_COUNT));
        }
    }

    /// Applies both changes of `dataset`, or none.
    pub(crate) fn change_dataset(
        &mut self,
        catalog: &mut Catalog,
        (author, min_revision): (&Author, GrantRevision),
        dataset: String,
        change: SettingsChange,
        access: AccessChange,
    ) -> Result<CatalogReply, CallError> {
        let (mut rules, changes_names) =
            (self.get_rules(&dataset), access != AccessChange::default());
        let is_unused = rules == AccessRules::default() && !catalog.has_dataset(&dataset);
        if is_unused && !author.is_scheduler {
            rules.owner = Some(author.name.clone());
        } else {
            self.check_manager(author, &dataset, "change the settings of")?;
        }
        if let Some(owner) = access.owner {
            if !author.is_scheduler && rules.owner.as_ref() != Some(&author.name) {
                return Err(CallError::Denied(format!(
                    "changing the owner of dataset {dataset} requires its owner or a scheduler \
                     credential, and {:?} is neither",
                    author.name
                )));
            }
            rules.owner = Some(owner);
        }
        // After a restore, peers may have a later rule, so setting the same list also needs a new revision.
        let sets_readers = access.readers.is_some();
        let opens_publishing = access.publishers == Some(None);
        rules.readers = access.readers.unwrap_or(rules.readers);
        rules.publishers = access.publishers.unwrap_or(rules.publishers);
        if opens_publishing && rules.readers.is_some() {
            return Err(CallError::Invalid(format!(
                "--publishers all requires --readers all, but dataset {dataset} has a list of readers"
            )));
        }
        self.check_capacity(&dataset, &rules)?;
        let command = RepairCommand::ChangeSettings {
            dataset: dataset.clone(),
            change,
        };
        catalog.apply_repair_command(command)?;
        self.store_rules(&dataset, rules);
        if sets_readers || (changes_names && self.has_readers(&dataset)) {
            self.update_grants(catalog, &dataset, min_revision);
            self.record_rule_revision(&dataset);
        }
        let datasets = self.list_datasets(catalog, Some(&dataset));
        Ok(CatalogReply::Datasets(datasets))
    }

    /// Makes the current rule of `dataset` replace the one that peers have.
    fn record_rule_revision(&mut self, dataset: &str) {
        let public_datasets = Arc::make_mut(&mut self.public_datasets);
        public_datasets.retain(|(name, _)| name != dataset);
        match Arc::make_mut(&mut self.restrictions).get_mut(dataset) {
            Some(it) if it.readers.is_some() => it.revision = self.grant_revision,
            _ => public_datasets.push_back((dataset.to_owned(), self.grant_revision)),
        }
        public_datasets.drain(
            ..public_datasets
                .len()
                .saturating_sub(MAX_PUBLIC_DATASET_COUNT),
        );
    }

    fn check_capacity(&self, dataset: &str, rules: &AccessRules) -> Result<(), CallError> {
        let count_bytes = |dataset: &str, lists: [&Option<NameSet>; 2]| {
            let names = lists.into_iter().flatten().flatten().map(String::as_str);
            // A grant also has the name of the owner.
            let overhead_bytes = dataset.len() + 64;
            overhead_bytes + names.map(|name| name.len() + 1).sum::<usize>()
        };
        let others = self
            .restrictions
            .iter()
            .filter(|(name, _)| *name != dataset);
        let others = others.map(|(name, it)| count_bytes(name, [&it.readers, &it.publishers]));
        let byte_count =
            others.sum::<usize>() + count_bytes(dataset, [&rules.readers, &rules.publishers]);
        if rules.is_restricted() && byte_count > MAX_RULE_BYTES {
            return Err(CallError::Invalid(format!(
                "the lists of all datasets would have {byte_count} bytes, and the limit is {MAX_RULE_BYTES}"
            )));
        }
        let is_claim = rules.owner.is_some() && !self.owners.contains_key(dataset);
        if is_claim && self.owners.len() >= MAX_CLAIMED_NAME_COUNT {
            return Err(CallError::Invalid(format!(
                "cannot set the owner of dataset {dataset}: {MAX_CLAIMED_NAME_COUNT} names have one"
            )));
        }
        Ok(())
    }

    fn store_rules(&mut self, dataset: &str, rules: AccessRules) {
        let restrictions = Arc::make_mut(&mut self.restrictions);
        if rules.is_restricted() {
            let restriction = restrictions.entry(dataset.to_owned()).or_default();
            (restriction.readers, restriction.publishers) = (rules.readers, rules.publishers);
        } else {
            restrictions.remove(dataset);
        }
        if let Some(owner) = rules.owner {
            Arc::make_mut(&mut self.owners).insert(dataset.to_owned(), owner);
        }
    }
}

/// What a command, if it succeeds, does to the set of versions.
pub(crate) enum Effect {
    Opening {
        name: VersionName,
        /// Whether the catalog has no trace of its dataset.
        is_first: bool,
    },
    Removal(VersionName),
}
