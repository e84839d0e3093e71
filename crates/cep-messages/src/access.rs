//! Who may read and change a dataset, and the log of changes. See `journal/access-rules.md`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cep_layout::VersionId;
use serde::{Deserialize, Serialize};

use crate::call_error::CallError;
use crate::repair::DatasetSettings;
use crate::revocation::UnixMilliseconds;

/// The limit of the versions that stay restricted although a later table omits them. The newest stay.
const MAX_OMITTED_VERSION_COUNT: usize = 16_384;

/// The names of some credentials.
pub type NameSet = BTreeSet<String>;

/// Returns a list of readers or publishers as `cep dataset set` spells it.
pub fn format_name_list(names: &Option<NameSet>) -> String {
    match names {
        None => "all".to_owned(),
        Some(names) if names.is_empty() => "none".to_owned(),
        Some(names) => Vec::from_iter(names.iter().map(String::as_str)).join(","),
    }
}

/// The access rules of all versions with one `NAME`. It is *restricted* if it has either list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRules {
    pub owner: Option<String>,
    /// Without a list, every credential reads.
    pub readers: Option<NameSet>,
    pub publishers: Option<NameSet>,
}

impl AccessRules {
    pub fn is_restricted(&self) -> bool {
        self.readers.is_some() || self.publishers.is_some()
    }
}

/// New values for some fields of [`AccessRules`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChange {
    pub owner: Option<String>,
    pub readers: Option<Option<NameSet>>,
    pub publishers: Option<Option<NameSet>>,
}

/// All that `cep dataset` shows of one `NAME`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetEntry {
    pub settings: DatasetSettings,
    pub rules: AccessRules,
}

/// An entry of the log that `cep log` lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeEntry {
    /// Counted from 1, without gaps.
    pub number: u64,
    /// By the leader's clock.
    pub time: UnixMilliseconds,
    pub author: String,
    /// It has no file name.
    pub action: String,
    /// The number of equal actions in a row, such as the publications into one version.
    pub count: u64,
}

/// Orders the changes of grants. The upper 64 bits are the number of the cluster's epoch at the change.
pub type GrantRevision = u128;

/// The credentials, other than those of nodes and schedulers, that may read one dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub dataset: String,
    pub names: NameSet,
    /// That of the last command that has set the owner or a list of `dataset`.
    pub revision: GrantRevision,
}

/// The grants of all datasets with a list of readers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantTable {
    /// Zero until the first list of readers.
    pub revision: GrantRevision,
    pub grants: Vec<Grant>,
    /// The index in `grants` for each ID under which a server may have bytes of that dataset.
    pub versions: BTreeMap<VersionId, u32>,
    /// The datasets whose last change was `--readers all`, with its revision.
    pub public_datasets: BTreeMap<String, GrantRevision>,
}

impl GrantTable {
    /// Returns the grant that reading `version` needs. That is an ID of the catalog or of a pull.
    pub fn find_grant(&self, version: VersionId) -> Option<&Grant> {
        let index = *self.versions.get(&version.get_root())?;
        self.grants.get(index as usize)
    }

    /// Returns the versions of both tables, with the later rule of each dataset. A table from after a restore
    /// thus lifts no restriction that it merely lacks.
    pub fn merge_table(&self, other: &Self) -> Self {
        let (earlier, later) = match self.revision < other.revision {
            true => (self, other),
            false => (other, self),
        };
        let mut rules = BTreeMap::new();
        for table in [earlier, later] {
            let restricted = (table.grants.iter()).map(|it| (&it.dataset, (it.revision, Some(it))));
            let public = (table.public_datasets.iter()).map(|(name, &it)| (name, (it, None)));
            for (dataset, rule) in restricted.chain(public) {
                let known = rules.entry(dataset).or_insert(rule);
                if rule.0 >= known.0 {
                    *known = rule;
                }
            }
        }
        let (mut merged, mut indexes) = (Self::default(), BTreeMap::new());
        merged.revision = later.revision;
        for (dataset, (revision, grant)) in rules {
            if let Some(grant) = grant {
                indexes.insert(dataset, merged.grants.len() as u32);
                merged.grants.push(grant.clone());
            } else {
                merged.public_datasets.insert(dataset.clone(), revision);
            }
        }
        let convert = |table: &Self, (&id, &index): (&VersionId, &u32)| {
            let dataset = &table.grants.get(index as usize)?.dataset;
            Some((id, *indexes.get(dataset)?))
        };
        let omitted = (earlier.versions.iter().rev())
            .filter(|(id, _)| !later.versions.contains_key(id))
            .filter_map(|it| convert(earlier, it));
        let listed = later.versions.iter().filter_map(|it| convert(later, it));
        merged.versions = listed
            .chain(omitted.take(MAX_OMITTED_VERSION_COUNT))
            .collect();
        merged
    }
}

/// An encoded [`GrantTable`] that any peer can pass on. Revision 0 is empty and has no signature.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedGrants {
    /// That of `table`. It saves verifying a table that is not new.
    pub revision: GrantRevision,
    pub table: Bytes,
    /// The certificate of the scheduler that has signed `table`, in DER.
    pub certificate: Bytes,
    pub signature: Bytes,
}

/// Returns the error for the credential `name`, which may not read `dataset`.
pub fn describe_read_denial(name: &str, dataset: &str) -> CallError {
    CallError::Denied(format!(
        "credential {name:?} is not a reader of dataset {dataset}; see `cep dataset ls {dataset}`"
    ))
}
