//! The latest changes of the catalog, the settings and the credentials, with their authors.

use std::collections::VecDeque;
use std::sync::Arc;

use cep_messages::access::{AccessChange, ChangeEntry, Grant, format_name_list};
use cep_messages::catalog::CatalogCommand;
use cep_messages::log::Change;
use cep_messages::repair::{RepairCommand, SettingsChange};
use cep_messages::revocation::UnixMilliseconds;
use cep_messages::session::CallError;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::catalog::Catalog;

/// The oldest entries are dropped beyond this size, which is that of about 100,000.
const MAX_LOG_BYTES: usize = 8 << 20;
/// A page ends with the entry that exceeds this size.
const PAGE_BYTES: usize = 512 << 10;
/// The encoded size of an entry without its text, rounded up.
const ENTRY_OVERHEAD_BYTES: usize = 32;
/// The limit of the entries among which a repeated action is counted.
const MAX_OPEN_ENTRY_COUNT: usize = 1024;

/// The text of an entry.
pub(crate) enum Action {
    Single(String),
    /// One command causes many of these, so equal ones share an entry until the next single action.
    Repeated(String),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeLog {
    entries: Arc<VecDeque<Arc<ChangeEntry>>>,
    byte_count: usize,
    /// The number of repeated actions at the end of `entries`.
    open_entry_count: usize,
}

fn count_entry_bytes(entry: &ChangeEntry) -> usize {
    ENTRY_OVERHEAD_BYTES + entry.author.len() + entry.action.len()
}

impl ChangeLog {
    /// A new entry's number exceeds the previous one, and is at least `min_number`.
    pub(crate) fn append_entry(
        &mut self,
        time: UnixMilliseconds,
        min_number: u64,
        author: &str,
        action: Action,
    ) {
        let entries = Arc::make_mut(&mut self.entries);
        let action = match action {
            Action::Single(action) => {
                self.open_entry_count = 0;
                action
            }
            Action::Repeated(action) => {
                let mut open = entries.iter_mut().rev().take(self.open_entry_count);
                if let Some(equal) = open.find(|it| it.author == author && it.action == action) {
                    Arc::make_mut(equal).count += 1;
                    return;
                }
                self.open_entry_count = MAX_OPEN_ENTRY_COUNT.min(self.open_entry_count + 1);
                action
            }
        };
        let entry = ChangeEntry {
            number: entries
                .back()
                .map_or(1, |last| last.number + 1)
                .max(min_number),
            time,
            author: author.to_owned(),
            action,
            count: 1,
        };
        self.byte_count += count_entry_bytes(&entry);
        entries.push_back(Arc::new(entry));
        while let Some(oldest) = entries.pop_front_if(|_| self.byte_count > MAX_LOG_BYTES) {
            self.byte_count -= count_entry_bytes(&oldest);
        }
    }

    /// Fails if an entry that is added at `time` or later could have a number up to `after`.
    pub fn check_cursor(&self, after: u64, time: UnixMilliseconds) -> Result<(), CallError> {
        let limit = self.entries.back().map_or(0, |last| last.number).max(time);
        if after <= limit {
            return Ok(());
        }
        Err(CallError::Invalid(format!(
            "entry number {after} exceeds both the last entry and the leader's Unix time of {time} ms, \
             so later entries could be omitted; check the schedulers' clocks, and read the whole log"
        )))
    }

    /// Returns a page of the entries whose numbers exceed `after`. An empty page is the last.
    pub fn list_entries(&self, after: u64) -> Vec<ChangeEntry> {
        let (start, mut page_bytes) = (self.entries.partition_point(|it| it.number <= after), 0);
        let page = self.entries.range(start..).take_while_inclusive(|entry| {
            page_bytes += count_entry_bytes(entry);
            page_bytes < PAGE_BYTES
        });
        page.map(|entry| ChangeEntry::clone(entry)).collect()
    }
}

/// Describes what `change` would do to `catalog`. Returns `None` for a step within an operation, and for
/// a repetition that changes nothing.
pub(crate) fn describe_change(catalog: &Catalog, change: &Change) -> Option<Action> {
    Some(Action::Single(match change {
        Change::Catalog(command) => return describe_command(catalog, command),
        Change::Dataset {
            dataset,
            settings,
            access,
        } => format!("set {dataset}{}", describe_options(settings, access)),
        Change::AdoptGrant(Grant { dataset, rules, .. }) => {
            let access = AccessChange {
                owner: rules.owner.clone(),
                readers: Some(rules.readers.clone()),
                publishers: rules.publishers.clone().map(Some),
            };
            let options = describe_options(&SettingsChange::default(), &access);
            format!("adopt {dataset}{options}")
        }
        Change::MergeNodePolicy(node, _) => {
            format!("take the drain and the targets that node {node} has stored")
        }
        Change::ForgetNode(node) => format!("forget node {node}"),
        Change::RevokeCredentials { name, .. } => format!("revoke the credentials of {name}"),
        Change::IssueCredential { name, role } => format!("issue a {role} credential to {name}"),
    }))
}

fn describe_command(catalog: &Catalog, command: &CatalogCommand) -> Option<Action> {
    use Action::{Repeated, Single};
    let get_open_name = |&version| Some(&catalog.get_open(version)?.name);
    let get_sealed_name = |&version| Some(&catalog.get_sealed(version)?.info.name);
    let exists = |name| catalog.find_version(name).is_ok();
    Some(match command {
        CatalogCommand::OpenWithNonce { name, .. } if !exists(name) => {
            Single(format!("open {name}"))
        }
        CatalogCommand::OpenChild { name, parent, .. } if !exists(name) => {
            Single(format!("open {name} --parent {}", parent.name))
        }
        CatalogCommand::OpenChild {
            name,
            publication: None,
            ..
        } if catalog.find_view(name).is_err() => Repeated(format!("remove paths from {name}")),
        CatalogCommand::AddPublicationWithLayout { version, .. } => {
            Repeated(format!("publish {}", get_open_name(version)?))
        }
        CatalogCommand::DiscardPublication { name, .. } => {
            Repeated(format!("discard a publication of {name}"))
        }
        CatalogCommand::CommitSealWithTime { version, .. }
        | CatalogCommand::CommitChildSeal { version, .. } => {
            Single(format!("seal {}", get_open_name(version)?))
        }
        CatalogCommand::Remove { name, .. } if exists(name) => Single(format!("remove {name}")),
        CatalogCommand::RemoveWithPinnedCopies { name, .. } if exists(name) => {
            Single(format!("remove {name} --delete-pinned-copies"))
        }
        CatalogCommand::AddReplica { version, .. } => Repeated(format!(
            "publish a replica of {}",
            get_sealed_name(version)?
        )),
        CatalogCommand::RecordCopies { version, .. } => {
            Repeated(format!("record copies of {}", get_sealed_name(version)?))
        }
        CatalogCommand::Repair(RepairCommand::ReleaseCopy { copy, .. }) => Repeated(format!(
            "delete surplus copies of {}",
            get_sealed_name(&copy.version)?
        )),
        &CatalogCommand::StartDrain(node) if catalog.get_drain(node).is_none() => {
            Single(format!("drain node {node}"))
        }
        CatalogCommand::CancelDrain(node) => Single(format!("cancel the drain of node {node}")),
        &CatalogCommand::CancelDrainById(node, drain) if catalog.get_drain(node) == Some(drain) => {
            Single(format!("cancel the drain of node {node}"))
        }
        _ => return None,
    })
}

/// Returns the options of `cep dataset set`, each after a space.
fn describe_options(settings: &SettingsChange, access: &AccessChange) -> String {
    let format_count = |count: Option<u32>| count.map_or("none".to_owned(), |it| it.to_string());
    let format_delay = |delay: std::time::Duration| format!("{}s", delay.as_secs_f64());
    let options = [
        ("copies", settings.copy_count.map(format_count)),
        ("repair-after", settings.repair_delay.map(format_delay)),
        ("owner", access.owner.clone()),
        ("readers", access.readers.as_ref().map(format_name_list)),
        (
            "publishers",
            access.publishers.as_ref().map(format_name_list),
        ),
    ];
    (options.into_iter())
        .filter_map(|(option, value)| Some(format!(" --{option} {}", value?)))
        .collect()
}
