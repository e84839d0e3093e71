//! The grants that one process knows, and their signatures. See `journal/access-rules.md`.

use std::sync::Arc;

use cep_layout::VersionId;
use cep_messages::access::{GrantRevision, GrantTable, SignedGrants, describe_read_denial};
use cep_messages::session::CallError;
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;

use crate::tls::Signer;
use crate::{Identity, Role};

/// Precedes the signed bytes, so that no signature of a TLS handshake is valid for a table.
const SIGNATURE_CONTEXT: &[u8] = b"cep grant table\0";

/// What a process has learned from the tables that it has seen.
#[derive(Clone, Default)]
pub struct KnownGrants {
    /// The result of [`GrantTable::merge_table`] for all of them. A scheduler has only its own.
    pub table: Arc<GrantTable>,
    /// The one with the highest revision.
    pub signed: SignedGrants,
    /// Whether `table` covers every version whose bytes the process has. That holds once a leader has sent
    /// its table, because a leader sends each change before any reply that reveals a new version.
    pub is_complete: bool,
}

impl KnownGrants {
    /// Fails if the table denies `version` to `reader`.
    pub fn check_reader(&self, reader: &Identity, version: VersionId) -> Result<(), CallError> {
        match self.table.find_grant(version) {
            Some(grant) if !reader.role.reads_all() && !grant.names.contains(&reader.name) => {
                Err(describe_read_denial(&reader.name, &grant.dataset))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether a server may send bytes of `version` to `reader`.
    pub fn permits_read(&self, reader: &Identity, version: VersionId) -> bool {
        (self.is_complete || reader.role.reads_all()) && self.check_reader(reader, version).is_ok()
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

    fn is_new(&self, revision: GrantRevision) -> bool {
        revision > self.get_known().table.revision
    }

    /// Signs and adds the table of `revision`, if that is new. For a scheduler.
    pub fn add_own(&self, revision: GrantRevision, build_table: impl FnOnce() -> GrantTable) {
        if !self.is_new(revision) {
            return;
        }
        // Under the lock, so that concurrent callers sign only once.
        self.known.send_if_modified(|known| {
            let is_new = revision > known.table.revision;
            if is_new {
                let table = build_table();
                let encoding = cep_messages::encode(&table);
                let (certificate, signature) = self.signer.sign_message(&build_message(&encoding));
                known.signed = SignedGrants {
                    revision: table.revision,
                    table: encoding.into(),
                    certificate: certificate.into(),
                    signature: signature.into(),
                };
                known.table = Arc::new(table);
            }
            is_new
        });
    }

    /// Adds a table from a scheduler, or from this process's agent. It needs no verification.
    pub fn add_trusted(&self, signed: SignedGrants, is_complete: bool) {
        // A table with a lower revision can have new versions, after a restore.
        let is_known = [0, self.get_known().signed.revision].contains(&signed.revision);
        let table = match is_known {
            true => None,
            false => match cep_messages::decode::<GrantTable>(&signed.table) {
                Ok(table) if table.revision == signed.revision => Some(table),
                _ => return,
            },
        };
        self.add_table(signed, table.as_ref(), is_complete);
    }

    /// Adds the fields of an earlier complete [`KnownGrants`].
    pub fn add_stored(&self, signed: SignedGrants, table: &GrantTable) {
        self.add_table(signed, Some(table), true);
    }

    fn add_table(&self, signed: SignedGrants, table: Option<&GrantTable>, is_complete: bool) {
        self.known.send_if_modified(|known| {
            let table = table.map(|table| known.table.merge_table(table));
            let table = table.filter(|table| *table != *known.table);
            let is_modified = table.is_some() || (is_complete && !known.is_complete);
            if let Some(table) = table {
                known.table = Arc::new(table);
            }
            if signed.revision > known.signed.revision {
                known.signed = signed;
            }
            known.is_complete |= is_complete;
            is_modified
        });
    }

    /// Adds a table from any peer, if it is new and a credential that `is_valid` has signed it.
    pub(crate) fn add_relayed(&self, signed: SignedGrants, is_valid: impl Fn(&Identity) -> bool) {
        let certificate = CertificateDer::from(&signed.certificate[..]);
        if self.is_new(signed.revision)
            && Identity::from_certificate(&certificate)
                .is_some_and(|signer| signer.role == Role::Scheduler && is_valid(&signer))
            && (self.signer).verify_message(
                &certificate,
                &build_message(&signed.table),
                &signed.signature,
            )
        {
            self.add_trusted(signed, false);
        }
    }
}

fn build_message(table: &[u8]) -> Vec<u8> {
    [SIGNATURE_CONTEXT, table].concat()
}
