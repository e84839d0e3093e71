//! Who may read and change a dataset, and the log of changes. See `journal/access-rules.md`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cep_layout::VersionId;
use serde::{Deserialize, Serialize};

use crate::call_error::CallError;
use crate::repair::DatasetSettings;
use crate::revocation::UnixMilliseconds;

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

/// The credentials, other than those of nodes and schedulers, that may read one dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub dataset: String,
    pub names: NameSet,
}

/// The grants of all datasets with a list of readers. A table replaces one with a lower revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantTable {
    /// Zero until the first list of readers.
    pub revision: u64,
    pub grants: Vec<Grant>,
    /// The index in `grants` for each ID under which a server may have bytes of that dataset.
    pub versions: BTreeMap<VersionId, u32>,
}

impl GrantTable {
    /// Returns the grant that reading `version` needs. That is an ID of the catalog or of a pull.
    pub fn find_grant(&self, version: VersionId) -> Option<&Grant> {
        let index = *self.versions.get(&version.get_root())?;
        self.grants.get(index as usize)
    }
}

/// An encoded [`GrantTable`] that any peer can pass on. Revision 0 is empty and has no signature.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedGrants {
    /// That of `table`. It saves verifying a table that is not new.
    pub revision: u64,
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
