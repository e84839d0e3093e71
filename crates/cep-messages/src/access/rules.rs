//! The owner, the readers and the publishers of a dataset.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::call_error::CallError;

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

    /// Returns whether the credential `name` is the owner or a listed publisher.
    pub fn has_manager(&self, name: &str) -> bool {
        self.owner.as_deref() == Some(name)
            || (self.publishers.as_ref()).is_some_and(|names| names.contains(name))
    }

    /// Fails unless the credential `name`, which is no node's or scheduler's, may read `dataset`.
    pub fn check_reader(&self, name: &str, dataset: &str) -> Result<(), CallError> {
        match (self.readers.as_ref()).is_none_or(|it| it.contains(name)) || self.has_manager(name) {
            true => Ok(()),
            false => Err(CallError::Denied(format!(
                "credential {name:?} is not a reader of dataset {dataset}; see `cep dataset ls {dataset}`"
            ))),
        }
    }
}

/// New values for some fields of [`AccessRules`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessChange {
    pub owner: Option<String>,
    pub readers: Option<Option<NameSet>>,
    pub publishers: Option<Option<NameSet>>,
}
