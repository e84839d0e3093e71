//! The revoked credentials that a node has learned of.

use cep_messages::revocation::Revocations;

use super::index_file::{read_optional_index, write_index};
use super::{HolderError, NodeDirectory};

const REVOCATIONS_FILE: &str = "revocations";

impl NodeDirectory {
    /// Returns the stored revocations, or none if their file is missing or damaged.
    pub fn read_revocations(&self) -> Result<Revocations, HolderError> {
        read_optional_index(&self.root().join(REVOCATIONS_FILE)).map(Option::unwrap_or_default)
    }

    /// Durably stores `revocations`.
    pub fn write_revocations(&self, revocations: &Revocations) -> Result<(), HolderError> {
        write_index(&self.root().join(REVOCATIONS_FILE), revocations)
    }
}
