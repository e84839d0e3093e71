//! Who may read and change a dataset, and the log of changes. See `journal/access-rules.md`.

mod grants;
mod rules;

use serde::{Deserialize, Serialize};

use crate::repair::DatasetSettings;
use crate::revocation::UnixMilliseconds;
pub use grants::{
    Grant, GrantList, GrantRevision, GrantTable, KnownGrant, RuleRevisions, SignedGrant,
    join_revisions,
};
pub use rules::{AccessChange, AccessRules, NameSet, format_name_list};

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

/// Returns the `NAME` of a version's label in the status, which starts with `NAME@`.
pub fn parse_dataset(label: &str) -> &str {
    label.split_once('@').map_or(label, |(dataset, _)| dataset)
}
