//! The grants that a node has learned of.

use cep_messages::access::SignedGrants;

use super::index_file::{read_index, write_index};
use super::{HolderError, NodeDirectory};

const GRANTS_FILE: &str = "grants";

impl NodeDirectory {
    /// Returns the stored grants, or the empty table if the node has never stored any.
    pub fn read_grants(&self) -> Result<SignedGrants, HolderError> {
        match read_index(&self.root().join(GRANTS_FILE)) {
            Err(HolderError::Io(error)) if error.cause.kind() == std::io::ErrorKind::NotFound => {
                Ok(SignedGrants::default())
            }
            result => result,
        }
    }

    /// Durably stores `grants`.
    pub fn write_grants(&self, grants: &SignedGrants) -> Result<(), HolderError> {
        write_index(&self.root().join(GRANTS_FILE), grants)
    }
}
