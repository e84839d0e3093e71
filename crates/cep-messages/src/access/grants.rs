//! The rules of each dataset as the schedulers sign them, and as peers merge and pass them on.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::rules::AccessRules;

/// Orders the changes of rules. The upper 64 bits are the number of the cluster's epoch at the change. The lower
/// ones are the leader's clock, but at least one more than in any revision that its log has.
pub type GrantRevision = u128;

/// Returns the revision with the higher epoch and the higher time of the two.
pub fn join_revisions(left: GrantRevision, right: GrantRevision) -> GrantRevision {
    (left >> 64).max(right >> 64) << 64 | GrantRevision::from((left as u64).max(right as u64))
}

/// The revision of the last command that has set each field of [`AccessRules`]. They are separate, since
/// a command after a restore must not renew the restored values of the other fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleRevisions {
    pub owner: GrantRevision,
    pub readers: GrantRevision,
    pub publishers: GrantRevision,
}

impl RuleRevisions {
    pub fn from_revision(revision: GrantRevision) -> Self {
        Self {
            owner: revision,
            readers: revision,
            publishers: revision,
        }
    }

    /// Returns whether any field is later than in `other`.
    pub fn has_later_field(&self, other: &Self) -> bool {
        self.owner > other.owner
            || self.readers > other.readers
            || self.publishers > other.publishers
    }

    pub fn get_latest(&self) -> GrantRevision {
        self.owner.max(self.readers).max(self.publishers)
    }
}

/// The rules of one dataset. They cover all its versions, whether or not the catalog has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub dataset: String,
    pub rules: AccessRules,
    pub revisions: RuleRevisions,
}

impl Grant {
    /// Merges a grant from before a restore into that of the log.
    ///
    /// Until `cep recover`, restored schedulers accept changes in their backup's epoch. A field with an earlier
    /// epoch and a later time than in `lost` is such a change. It stays, and takes the epoch of `lost`.
    pub fn adopt_lost_fields(&mut self, lost: &Self) {
        let (own, other) = (&mut self.revisions, lost.revisions);
        for (own, other) in [
            (&mut own.owner, other.owner),
            (&mut own.readers, other.readers),
            (&mut own.publishers, other.publishers),
        ] {
            if *own as u64 > other as u64 {
                *own = join_revisions(*own, other);
            }
        }
        self.merge_later_fields(lost);
    }

    /// Takes each field of `other` that has a later revision.
    pub fn merge_later_fields(&mut self, other: &Self) {
        let (own, later) = (&mut self.revisions, other.revisions);
        if later.owner > own.owner {
            (self.rules.owner, own.owner) = (other.rules.owner.clone(), later.owner);
        }
        if later.readers > own.readers {
            (self.rules.readers, own.readers) = (other.rules.readers.clone(), later.readers);
        }
        if later.publishers > own.publishers {
            self.rules.publishers.clone_from(&other.rules.publishers);
            own.publishers = later.publishers;
        }
    }
}

/// A [`Grant`] that any peer can pass on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedGrant {
    pub grant: Grant,
    /// The certificate of the scheduler that has signed `grant`, in DER.
    pub certificate: Bytes,
    pub signature: Bytes,
}

/// Signed grants in a message. A certificate that equals the previous one is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantList(Vec<SignedGrant>);

impl GrantList {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_grants(mut self) -> Vec<SignedGrant> {
        for index in 1..self.0.len() {
            if self.0[index].certificate.is_empty() {
                self.0[index].certificate = self.0[index - 1].certificate.clone();
            }
        }
        self.0
    }
}

impl<'a> FromIterator<&'a SignedGrant> for GrantList {
    fn from_iter<T: IntoIterator<Item = &'a SignedGrant>>(grants: T) -> Self {
        let mut previous = None;
        let shorten = |signed: &'a SignedGrant| {
            let mut entry = signed.clone();
            if previous.replace(&signed.certificate) == Some(&signed.certificate) {
                entry.certificate = Bytes::new();
            }
            entry
        };
        Self(grants.into_iter().map(shorten).collect())
    }
}

/// What a process knows of one dataset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownGrant {
    /// The latest value of each field.
    pub merged: Grant,
    /// The sources of those values. There are several only from a restore until the leader has adopted them.
    pub sources: Vec<SignedGrant>,
}

/// The grants that a process knows, by dataset. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantTable(Arc<BTreeMap<String, Arc<KnownGrant>>>);

impl FromIterator<Arc<KnownGrant>> for GrantTable {
    fn from_iter<T: IntoIterator<Item = Arc<KnownGrant>>>(grants: T) -> Self {
        let entries = grants.into_iter();
        Self(Arc::new(BTreeMap::from_iter(
            entries.map(|known| (known.merged.dataset.clone(), known)),
        )))
    }
}

impl GrantTable {
    pub fn get_grant(&self, dataset: &str) -> Option<&Arc<KnownGrant>> {
        self.0.get(dataset)
    }

    /// Returns whether `dataset` has a list of readers.
    pub fn has_readers(&self, dataset: &str) -> bool {
        (self.0.get(dataset)).is_some_and(|known| known.merged.rules.readers.is_some())
    }

    /// Returns whether any dataset has a list of readers.
    pub fn has_any_readers(&self) -> bool {
        (self.0.values()).any(|known| known.merged.rules.readers.is_some())
    }

    /// Returns whether `grant` has a later field than this table.
    pub fn is_outdated_by(&self, grant: &Grant) -> bool {
        let known = self.0.get(&grant.dataset);
        known.is_none_or(|it| grant.revisions.has_later_field(&it.merged.revisions))
    }

    /// Takes each later field of `signed`, and those with equal revisions unless it has an earlier one.
    /// Returns whether the table has changed.
    pub fn insert_grant(&mut self, signed: SignedGrant) -> bool {
        let (previous, revisions) = (self.0.get(&signed.grant.dataset), signed.grant.revisions);
        let (mut merged, mut sources) = (signed.grant.clone(), Vec::new());
        if let Some(previous) = previous {
            if previous.merged.revisions.has_later_field(&revisions) {
                merged.clone_from(&previous.merged);
                merged.merge_later_fields(&signed.grant);
            }
            let is_needed = |it: &&SignedGrant| it.grant.revisions.has_later_field(&revisions);
            sources.extend(previous.sources.iter().filter(is_needed).cloned());
        }
        if (sources.iter()).all(|it| revisions.has_later_field(&it.grant.revisions)) {
            sources.push(signed);
        }
        let known = KnownGrant { merged, sources };
        let is_changed = previous.is_none_or(|previous| **previous != known);
        if is_changed {
            Arc::make_mut(&mut self.0).insert(known.merged.dataset.clone(), Arc::new(known));
        }
        is_changed
    }

    /// Returns the grants that this table has gained since it was `previous`.
    pub fn list_changes(&self, previous: &Self) -> GrantList {
        let changed = (self.0.iter()).filter(|&(name, known)| previous.0.get(name) != Some(known));
        changed.flat_map(|(_, known)| &known.sources).collect()
    }

    /// Iterates over the datasets whose list of readers has no signature. A node has converted those from its
    /// file of an earlier release.
    pub fn iter_unsigned_lists(&self) -> impl Iterator<Item = &String> {
        let is_unsigned = |known: &KnownGrant| {
            let Grant {
                rules, revisions, ..
            } = &known.merged;
            rules.readers.is_some()
                && (known.sources.iter()).all(|it| it.grant.revisions.readers < revisions.readers)
        };
        (self.0.iter()).filter_map(move |(dataset, known)| is_unsigned(known).then_some(dataset))
    }

    /// Iterates over the signed grants of all datasets.
    pub fn iter_sources(&self) -> impl Iterator<Item = &SignedGrant> {
        self.0.values().flat_map(|known| &known.sources)
    }
}
