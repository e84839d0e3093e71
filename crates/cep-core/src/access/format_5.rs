//! The access rules as snapshots of format version 5 encode them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cep_layout::{VersionId, VersionName};
use cep_messages::access::{GrantRevision, NameSet, RuleRevisions};
use serde::Deserialize;

use super::grants::GrantState;
use super::{AccessState, ChangeLog};

#[derive(Deserialize)]
struct RestrictionV5 {
    readers: Option<NameSet>,
    publishers: Option<NameSet>,
    _versions: BTreeSet<VersionId>,
    revision: GrantRevision,
}

/// [`AccessState`] in format version 5. It has one revision for all rules of a dataset.
#[derive(Deserialize)]
pub struct AccessStateV5 {
    owners: BTreeMap<String, String>,
    creators: Arc<BTreeMap<VersionName, String>>,
    restrictions: BTreeMap<String, RestrictionV5>,
    _removed_versions: Vec<(VersionId, String)>,
    public_datasets: Vec<(String, GrantRevision)>,
    grant_revision: GrantRevision,
    log: ChangeLog,
}

impl From<AccessStateV5> for AccessState {
    fn from(state: AccessStateV5) -> Self {
        let mut grants = GrantState::default();
        grants.revision = state.grant_revision;
        for (dataset, owner) in state.owners {
            let mut grant = grants.copy_grant(&dataset);
            grant.rules.owner = Some(owner);
            grants.store_grant(grant);
        }
        for (dataset, restriction) in state.restrictions {
            let mut grant = grants.copy_grant(&dataset);
            grant.rules.readers = restriction.readers;
            grant.rules.publishers = restriction.publishers;
            grant.revisions = RuleRevisions::from_revision(restriction.revision);
            grants.store_grant(grant);
        }
        for (dataset, revision) in state.public_datasets {
            let mut grant = grants.copy_grant(&dataset);
            grant.revisions = RuleRevisions::from_revision(revision);
            grants.store_grant(grant);
        }
        Self {
            grants,
            creators: state.creators,
            log: state.log,
        }
    }
}
