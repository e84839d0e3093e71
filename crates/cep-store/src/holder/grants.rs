//! The grants that a node has learned of.

use cep_messages::access::{GrantTable, SignedGrants};

use super::index_file::{read_index, write_index};
use super::{HolderError, NodeDirectory};

const GRANTS_FILE: &str = "grants";

impl NodeDirectory {
    /// Returns the arguments of [`Self::write_grants`], or empty tables if the node has never stored any.
    pub fn read_grants(&self) -> Result<(SignedGrants, GrantTable), HolderError> {
        match read_index(&self.root().join(GRANTS_FILE)) {
            Err(HolderError::Io(error)) if error.cause.kind() == std::io::ErrorKind::NotFound => {
                Ok(Default::default())
            }
            result => result,
        }
    }

    /// Durably stores the `latest` table, and the `merged` one that the node enforces.
    pub fn write_grants(
        &self,
        latest: &SignedGrants,
        merged: &GrantTable,
    ) -> Result<(), HolderError> {
        write_index(&self.root().join(GRANTS_FILE), &(latest, merged))
    }
}
