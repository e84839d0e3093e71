//! The revoked credentials of a cluster.
//!
//! A revocation is dated after every wall clock and after each earlier revocation of its name. A
//! credential is dated by its issuer's clock, or 1 ms after the last revocation that the issuer knows.
//! Only an issuer that knows of a revocation can therefore date a credential after it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The most names that a cluster can revoke.
pub const MAX_REVOKED_NAME_COUNT: usize = 10_000;

/// Milliseconds since the Unix epoch.
pub type UnixMilliseconds = u64;

/// Added to the wall clock to date a revocation: 146 million years.
pub const REVOCATION_TIME_OFFSET: UnixMilliseconds = 1 << 62;

/// For each name, the time of issue of its last revoked credential. Cheap to clone.
///
/// Entries are only added or raised, so the lists of any two replicas can be merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations(Arc<BTreeMap<String, UnixMilliseconds>>);

impl Revocations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the credential of `name` that was issued at `issued_at` is revoked.
    pub fn covers(&self, name: &str, issued_at: UnixMilliseconds) -> bool {
        self.0.get(name).is_some_and(|&time| issued_at <= time)
    }

    /// Returns the time up to which the credentials of `name` are revoked.
    pub fn get_time(&self, name: &str) -> Option<UnixMilliseconds> {
        self.0.get(name).copied()
    }

    /// Returns the time of a new revocation of `name`. The wall clock `now` only orders it after the
    /// revocations that a restore has removed from this list.
    pub fn compute_next_time(&self, name: &str, now: UnixMilliseconds) -> UnixMilliseconds {
        let after_previous = self.get_time(name).unwrap_or(0).saturating_add(1);
        after_previous.max(REVOCATION_TIME_OFFSET + now)
    }

    /// Returns whether `name` can be added within [`MAX_REVOKED_NAME_COUNT`].
    pub fn has_capacity_for(&self, name: &str) -> bool {
        self.0.len() < MAX_REVOKED_NAME_COUNT || self.0.contains_key(name)
    }

    /// Revokes the credentials of `name` that were issued up to `time`. Returns whether that is new.
    pub fn insert(&mut self, name: &str, time: UnixMilliseconds) -> bool {
        let is_new = !self.covers(name, time);
        if is_new {
            Arc::make_mut(&mut self.0).insert(name.to_owned(), time);
        }
        is_new
    }

    /// Returns the entries that this list has gained or raised since it was `previous`.
    pub fn list_changes(&self, previous: &Self) -> Self {
        let mut earlier = previous.0.iter().peekable();
        let changed = self.0.iter().filter(|&(name, time)| {
            let entry = earlier.next_if(|&(other, _)| other == name);
            entry.is_none_or(|(_, other)| other != time)
        });
        let entries = changed.map(|(name, &time)| (name.clone(), time));
        Self(Arc::new(entries.collect()))
    }

    /// Adds the entries of `other`. Returns whether any was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let entries = other.0.iter();
        entries.fold(false, |is_new, (name, &time)| {
            self.insert(name, time) | is_new
        })
    }
}
