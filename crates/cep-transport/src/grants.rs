//! The grants that one process knows, and their signatures. See `journal/access-rules.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use cep_messages::access::{Grant, GrantList, GrantRevision, GrantTable, KnownGrant, SignedGrant};
use cep_messages::session::CallError;
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;

use crate::tls::Signer;
use crate::{Identity, Role};

/// Precedes the signed bytes, so that no signature of a TLS handshake is valid for a grant.
const SIGNATURE_CONTEXT: &[u8] = b"cep grant\0";

/// Which datasets a process may serve by its table, to credentials other than those of nodes and schedulers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum GrantCoverage {
    /// None, since the table may lack a list of readers.
    #[default]
    Partial,
    /// Those without a list of readers. A node has read the table from its disk, so a list may be outdated.
    Stored,
    /// All. A leader has sent its whole table, and sends each change before any reply that follows it.
    Confirmed,
}

/// What a process has learned from the grants that it has seen.
#[derive(Clone, Default)]
pub struct KnownGrants {
    /// A scheduler has only its own.
    pub table: GrantTable,
    pub coverage: GrantCoverage,
    /// The argument of the last [`Grants::sign_table`].
    signed_revision: GrantRevision,
}

impl KnownGrants {
    /// Fails if the table denies `dataset` to `reader`.
    pub fn check_reader(&self, reader: &Identity, dataset: &str) -> Result<(), CallError> {
        match self.table.get_grant(dataset) {
            Some(known) if !reader.role.reads_all() => {
                known.merged.rules.check_reader(&reader.name, dataset)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the table decides who reads `dataset`.
    pub fn covers_dataset(&self, dataset: &str) -> bool {
        match self.coverage {
            GrantCoverage::Partial => false,
            GrantCoverage::Stored => !self.table.has_readers(dataset),
            GrantCoverage::Confirmed => true,
        }
    }

    /// Returns whether [`Self::covers_dataset`] holds for every dataset.
    pub fn covers_all_datasets(&self) -> bool {
        match self.coverage {
            GrantCoverage::Stored => !self.table.has_any_readers(),
            coverage => coverage == GrantCoverage::Confirmed,
        }
    }

    /// Returns whether a server may send bytes of `dataset` to `reader`.
    pub fn permits_read(&self, reader: &Identity, dataset: &str) -> bool {
        reader.role.reads_all()
            || (self.covers_dataset(dataset) && self.check_reader(reader, dataset).is_ok())
    }
}

/// A handle to the [`KnownGrants`] of a process. Cheap to clone.
#[derive(Clone)]
pub struct Grants {
    known: watch::Sender<KnownGrants>,
    signer: Arc<Signer>,
}

impl Grants {
    pub(crate) fn new(signer: Signer) -> Self {
        Self {
            known: watch::Sender::default(),
            signer: Arc::new(signer),
        }
    }

    pub fn watch_changes(&self) -> watch::Receiver<KnownGrants> {
        self.known.subscribe()
    }

    /// Returns the current value. Drop the result at once, since it is a lock.
    pub fn get_known(&self) -> watch::Ref<'_, KnownGrants> {
        self.known.borrow()
    }

    /// Signs `grant` with this process's credential.
    pub fn sign_grant(&self, grant: Grant) -> SignedGrant {
        let (certificate, signature) = self.signer.sign_message(&build_message(&grant));
        SignedGrant {
            grant,
            certificate: certificate.into(),
            signature: signature.into(),
        }
    }

    /// Replaces a scheduler's table by the grants of `revision`, if that is new. It signs only the changed ones.
    pub fn sign_table(&self, revision: GrantRevision, list_grants: impl FnOnce() -> Vec<Grant>) {
        if revision <= self.get_known().signed_revision {
            return;
        }
        // Under the lock, so that concurrent callers sign only once.
        self.known.send_if_modified(|known| {
            if revision <= known.signed_revision {
                return false;
            }
            let reuse_or_sign = |grant: Grant| match known.table.get_grant(&grant.dataset) {
                Some(previous) if previous.merged == grant => previous.clone(),
                _ => Arc::new(KnownGrant {
                    sources: vec![self.sign_grant(grant.clone())],
                    merged: grant,
                }),
            };
            let table = GrantTable::from_iter(list_grants().into_iter().map(reuse_or_sign));
            known.signed_revision = revision;
            std::mem::replace(&mut known.table, table) != known.table
        });
    }

    /// Discards a scheduler's table if it is of a later revision than `revision`.
    pub fn discard_later_table(&self, revision: GrantRevision) {
        if revision < self.get_known().signed_revision {
            self.known.send_replace(KnownGrants::default());
        }
    }

    /// Adds the table that a node has stored. Call it before any other method.
    pub fn add_stored(&self, table: GrantTable) {
        (self.known).send_modify(|it| (it.table, it.coverage) = (table, GrantCoverage::Stored));
    }

    /// Adds `grants` from a scheduler, or from this process's agent. They need no verification.
    pub fn add_trusted(&self, grants: impl IntoIterator<Item = SignedGrant>) {
        self.add_grants(grants, GrantCoverage::Partial);
    }

    /// Adds a leader's whole table. Returns the known grants that it lacks, or has an earlier field of.
    pub fn add_confirmed(&self, grants: GrantList) -> Vec<SignedGrant> {
        let grants = grants.into_grants();
        let announced = grants
            .iter()
            .map(|it| (&it.grant.dataset, it.grant.revisions));
        let announced = BTreeMap::from_iter(announced);
        let is_later = |SignedGrant { grant, .. }: &&SignedGrant| {
            (announced.get(&grant.dataset)).is_none_or(|it| grant.revisions.has_later_field(it))
        };
        let table = self.get_known().table.clone();
        let later = table.iter_sources().filter(is_later).cloned().collect();
        self.add_grants(grants, GrantCoverage::Confirmed);
        later
    }

    fn add_grants(&self, grants: impl IntoIterator<Item = SignedGrant>, coverage: GrantCoverage) {
        self.known.send_if_modified(|known| {
            let mut is_modified = coverage > known.coverage;
            known.coverage = known.coverage.max(coverage);
            for signed in grants {
                is_modified |= known.table.insert_grant(signed);
            }
            is_modified
        });
    }

    /// Returns whether a scheduler's credential that `is_valid` has signed the grant.
    pub(crate) fn verify_grant(
        &self,
        signed: &SignedGrant,
        is_valid: impl Fn(&Identity) -> bool,
    ) -> bool {
        let certificate = CertificateDer::from(&signed.certificate[..]);
        let message = build_message(&signed.grant);
        Identity::from_certificate(&certificate)
            .is_some_and(|signer| signer.role == Role::Scheduler && is_valid(&signer))
            && (self.signer).verify_message(&certificate, &message, &signed.signature)
    }
}

fn build_message(grant: &Grant) -> Vec<u8> {
    [SIGNATURE_CONTEXT, &cep_messages::encode(grant)].concat()
}
