//! The replicated owners and lists of datasets, and the log of changes. See `journal/access-rules.md`.
//!
//! A *manager* of a dataset is its owner, one of its listed publishers, or a scheduler credential. A chain
//! never spans two datasets, so the rules of one name cover all bytes that its versions share.

mod change_log;
mod format_5;
mod grants;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_layout::VersionName;
use cep_messages::access::{
    AccessChange, AccessRules, DatasetEntry, Grant, GrantRevision, RuleRevisions, join_revisions,
};
use cep_messages::catalog::{CatalogCommand, CatalogReply};
use cep_messages::log::Author;
use cep_messages::repair::{RepairCommand, SettingsChange};
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, MAX_VERSION_COUNT};
pub use change_log::ChangeLog;
pub(crate) use change_log::describe_change;
pub use format_5::AccessStateV5;
use grants::GrantState;

/// The limit of the names in all lists, with those of their datasets. Every peer gets the grants.
const MAX_RULE_BYTES: usize = 256 << 10;
/// Beyond this many owners, only a publication claims a name.
const MAX_CLAIMED_NAME_COUNT: usize = 2 * MAX_VERSION_COUNT;
/// The name of the publisher credential of `cep init`. It removes the versions whose publisher is unknown.
const DEFAULT_PUBLISHER_NAME: &str = "publisher";
/// The revision of an owner that has only claimed its name. Any `--owner` is later.
const CLAIM_REVISION: GrantRevision = 1;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AccessState {
    /// A name that a release without owners has stored has no owner until a scheduler credential sets one.
    grants: GrantState,
    /// The credential that has opened each version, unless such a release has.
    creators: Arc<BTreeMap<VersionName, String>>,
    pub log: ChangeLog,
}

/// Who has asked for a change, and when.
pub(crate) struct ChangeContext<'a> {
    pub author: &'a Author,
    pub min_revision: GrantRevision,
    /// Whether the entry is from a log of format 5, and must have the result that it had then.
    pub is_format_5: bool,
}

impl AccessState {
    pub fn get_rules(&self, dataset: &str) -> AccessRules {
        self.grants.copy_grant(dataset).rules
    }

    fn find_rules(&self, dataset: &str) -> Option<&AccessRules> {
        self.grants.get_grant(dataset).map(|grant| &grant.rules)
    }

    fn find_owner(&self, dataset: &str) -> Option<&String> {
        self.find_rules(dataset)?.owner.as_ref()
    }

    /// Returns `dataset`, or else those that are restricted or have other settings than the defaults.
    pub fn list_datasets(
        &self,
        catalog: &Catalog,
        dataset: Option<&String>,
    ) -> BTreeMap<String, DatasetEntry> {
        let repair = catalog.get_repair_state();
        let restricted = self.grants.iter_restricted().map(|grant| &grant.dataset);
        let all_names = repair.settings.keys().chain(restricted);
        let names = dataset.map_or_else(|| all_names.collect(), |name| vec![name]);
        let describe = |name: &String| {
            let (settings, rules) = (repair.get_settings(name), self.get_rules(name));
            (name.clone(), DatasetEntry { settings, rules })
        };
        names.into_iter().map(describe).collect()
    }

    /// Changes whenever [`Self::list_grants`] does.
    pub fn get_grant_revision(&self) -> GrantRevision {
        self.grants.revision
    }

    /// Returns the grants that every peer gets.
    pub fn list_grants(&self) -> Vec<Grant> {
        self.grants.list_announced()
    }

    /// Returns the grant of `dataset`, which is empty if it has no rules.
    pub fn get_grant(&self, dataset: &str) -> Grant {
        self.grants.copy_grant(dataset)
    }

    /// Fails unless the credential `name`, which is no node's or scheduler's, may read `dataset`.
    pub fn check_reader(&self, name: &str, dataset: &str) -> Result<(), CallError> {
        (self.find_rules(dataset)).map_or(Ok(()), |rules| rules.check_reader(name, dataset))
    }

    /// Like [`Self::check_reader`], for every dataset.
    pub fn check_reader_of_all(&self, name: &str) -> Result<(), CallError> {
        let mut datasets = self.grants.iter_restricted().map(|grant| &grant.dataset);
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
        match self
            .find_rules(dataset)
            .is_some_and(AccessRules::is_restricted)
        {
            true => self.check_manager(author, dataset, "publish to or remove from"),
            false => Ok(()),
        }
    }

    fn check_manager(&self, author: &Author, dataset: &str, verb: &str) -> Result<(), CallError> {
        if author.is_scheduler
            || (self.find_rules(dataset)).is_some_and(|it| it.has_manager(&author.name))
        {
            return Ok(());
        }
        let remedy = match self.find_owner(dataset) {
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

    fn check_removal(&self, context: &ChangeContext, name: &VersionName) -> Result<(), CallError> {
        let (author, dataset) = (context.author, name.get_dataset());
        let is_permitted = match self.creators.get(name) {
            Some(creator) => *creator == author.name,
            None => {
                self.find_owner(dataset).is_none()
                    && (author.name == DEFAULT_PUBLISHER_NAME || context.is_format_5)
            }
        };
        match is_permitted {
            true => Ok(()),
            false => self.check_manager(author, dataset, "remove another credential's version of"),
        }
    }

    /// Fails unless the rules permit `command` to its author. Pass the result to [`Self::record_command`].
    pub(crate) fn authorize_command(
        &self,
        catalog: &Catalog,
        context: &ChangeContext,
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
                    self.check_removal(context, name)?;
                }
                (Some(name), exists.then(|| Effect::Removal(name.clone())))
            }
            CatalogCommand::WithdrawPublication { name, .. }
            | CatalogCommand::RecordInheritedFiles { name, .. }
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
            self.check_publisher(context.author, name.get_dataset())?;
        }
        Ok(effect)
    }

    /// Follows a command that has had `effect` on the catalog.
    pub(crate) fn record_command(&mut self, context: &ChangeContext, effect: Effect) {
        let (Effect::Opening { name, .. } | Effect::Removal(name)) = &effect;
        let (author, dataset) = (&context.author.name, name.get_dataset());
        // Later entries of that format name its revisions, which also counted the versions.
        let has_readers = || {
            self.find_rules(dataset)
                .is_some_and(|it| it.readers.is_some())
        };
        let revision = (context.is_format_5 && has_readers())
            .then(|| self.grants.advance_revision_v5(context.min_revision));
        let Effect::Opening { is_first, .. } = effect else {
            Arc::make_mut(&mut self.creators).remove(name);
            return;
        };
        let is_unclaimed = match context.is_format_5 {
            true => self.find_owner(dataset).is_none(),
            false => self.grants.get_grant(dataset).is_none(),
        };
        if is_first && is_unclaimed {
            let mut grant = self.grants.copy_grant(dataset);
            grant.rules.owner = Some(author.clone());
            grant.revisions.owner = revision.unwrap_or(grant.revisions.owner);
            self.grants.store_grant(grant);
        }
        Arc::make_mut(&mut self.creators).insert(name.clone(), author.clone());
    }

    /// Applies both changes of `dataset`, or none.
    pub(crate) fn change_dataset(
        &mut self,
        catalog: &mut Catalog,
        context: &ChangeContext,
        dataset: String,
        change: SettingsChange,
        access: AccessChange,
    ) -> Result<CatalogReply, CallError> {
        let mut grant = self.grants.copy_grant(&dataset);
        grant.rules = self.compute_rules(catalog, context, &dataset, access.clone())?;
        self.check_capacity(&grant)?;
        let command = RepairCommand::ChangeSettings {
            dataset: dataset.clone(),
            change,
        };
        catalog.apply_repair_command(command)?;
        self.record_revisions(context, &access, &mut grant);
        if grant.rules != AccessRules::default()
            || self.grants.get_grant(&dataset).is_some()
            || grant.revisions.get_latest() > 0
        {
            self.grants.store_grant(grant);
        }
        let datasets = self.list_datasets(catalog, Some(&dataset));
        Ok(CatalogReply::Datasets(datasets))
    }

    /// Returns the rules of `dataset` after `access`, unless its author may not make that change.
    fn compute_rules(
        &self,
        catalog: &Catalog,
        context: &ChangeContext,
        dataset: &str,
        access: AccessChange,
    ) -> Result<AccessRules, CallError> {
        let (author, mut rules) = (context.author, self.get_rules(dataset));
        let is_unused = rules == AccessRules::default() && !catalog.has_dataset(dataset);
        if is_unused && !(author.is_scheduler && context.is_format_5) {
            rules.owner = Some(author.name.clone());
        } else {
            self.check_manager(author, dataset, "change the settings of")?;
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
        let opens_publishing = access.publishers == Some(None);
        rules.readers = access.readers.unwrap_or(rules.readers);
        rules.publishers = access.publishers.unwrap_or(rules.publishers);
        if opens_publishing && rules.readers.is_some() {
            return Err(CallError::Invalid(format!(
                "--publishers all requires --readers all, but dataset {dataset} has a list of readers"
            )));
        }
        Ok(rules)
    }

    /// Makes the fields of `grant` that `access` has set replace those that peers have. After a restore,
    /// peers may have a later value, so setting the same one also needs a new revision.
    fn record_revisions(
        &mut self,
        context: &ChangeContext,
        access: &AccessChange,
        grant: &mut Grant,
    ) {
        if *access == AccessChange::default() {
            return;
        }
        if context.is_format_5 {
            if access.readers.is_some() || grant.rules.readers.is_some() {
                let revision = self.grants.advance_revision_v5(context.min_revision);
                grant.revisions = RuleRevisions::from_revision(revision);
            }
            return;
        }
        let (revision, revisions) = (
            self.grants.advance_revision(context.min_revision),
            &mut grant.revisions,
        );
        if grant.rules.owner.is_some() {
            revisions.owner = revisions.owner.max(CLAIM_REVISION);
        }
        for (is_set, field) in [
            (access.owner.is_some(), &mut revisions.owner),
            (access.readers.is_some(), &mut revisions.readers),
            (access.publishers.is_some(), &mut revisions.publishers),
        ] {
            if is_set {
                *field = revision;
            }
        }
    }

    /// Takes the fields of `later` that a restore has lost. No limit applies, since a refusal would lift a restriction.
    pub(crate) fn adopt_grant(&mut self, context: &ChangeContext, later: &Grant) {
        let mut grant = self.grants.copy_grant(&later.dataset);
        grant.merge_later_fields(later);
        let RuleRevisions {
            owner,
            readers,
            publishers,
        } = later.revisions;
        let min_revision = [owner, readers, publishers]
            .into_iter()
            .fold(context.min_revision, join_revisions);
        self.grants.advance_revision(min_revision);
        self.grants.store_grant(grant);
    }

    fn check_capacity(&self, grant: &Grant) -> Result<(), CallError> {
        let count_bytes = |Grant { dataset, rules, .. }: &Grant| {
            let names = [&rules.readers, &rules.publishers]
                .into_iter()
                .flatten()
                .flatten();
            // A grant also has the name of the owner.
            let overhead_bytes = dataset.len() + 64;
            overhead_bytes + names.map(|name| name.len() + 1).sum::<usize>()
        };
        let (dataset, previous) = (&grant.dataset, self.grants.get_grant(&grant.dataset));
        let others = (self.grants.iter_restricted()).filter(|other| other.dataset != *dataset);
        let byte_count = others.chain([grant]).map(count_bytes).sum::<usize>();
        // Adopted lists can exceed the limit, and must still be able to shrink.
        let is_growing = previous
            .is_none_or(|it| !it.rules.is_restricted() || count_bytes(it) < count_bytes(grant));
        if grant.rules.is_restricted() && is_growing && byte_count > MAX_RULE_BYTES {
            return Err(CallError::Invalid(format!(
                "the lists of all datasets would have {byte_count} bytes, and the limit is {MAX_RULE_BYTES}"
            )));
        }
        let is_claim = grant.rules.owner.is_some() && self.find_owner(dataset).is_none();
        if is_claim && self.grants.count_datasets() >= MAX_CLAIMED_NAME_COUNT {
            return Err(CallError::Invalid(format!(
                "cannot set the owner of dataset {dataset}: {MAX_CLAIMED_NAME_COUNT} names have one"
            )));
        }
        Ok(())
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
