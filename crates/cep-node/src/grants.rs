//! Keeps a node's grants across restarts, after which it may reach no scheduler.
//!
//! The file has the grant of a version before the node has a copy of it. A node whose file is damaged
//! serves only other nodes until it reaches a leader.

use std::sync::Arc;

use cep_layout::VersionId;
use cep_messages::access::GrantTable;
use cep_session::save_changes;
use cep_store::holder::{HolderError, NodeDirectory};
use cep_transport::Grants;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

pub(super) struct GrantFile {
    directory: NodeDirectory,
    grants: Grants,
    /// `None` while the file is unreadable. The lock is held during a write.
    stored_table: Mutex<Option<Arc<GrantTable>>>,
}

impl GrantFile {
    /// Adds the grants in `directory` to `grants`.
    pub fn load(directory: NodeDirectory, grants: Grants) -> Arc<Self> {
        let mut stored_table = None;
        match directory.read_grants() {
            Ok((signed, table)) => {
                grants.add_stored(signed, &table);
                stored_table = Some(Arc::new(table));
            }
            Err(error) => tracing::warn!("serving only nodes until a leader answers: {error}"),
        }
        Arc::new(Self {
            directory,
            grants,
            stored_table: Mutex::new(stored_table),
        })
    }

    /// Returns whether `version` is restricted, so that a copy of it requires [`Self::store_known`].
    pub fn has_grant(&self, version: VersionId) -> bool {
        self.grants.get_known().table.find_grant(version).is_some()
    }

    /// Makes the known grants durable. It blocks.
    pub fn store_known(&self) -> Result<(), HolderError> {
        let mut stored_table = self.stored_table.lock();
        let known = self.grants.get_known().clone();
        if known.is_complete && stored_table.as_ref() != Some(&known.table) {
            self.directory.write_grants(&known.signed, &known.table)?;
            *stored_table = Some(known.table);
        }
        Ok(())
    }

    /// Stores each later change, until the result is dropped.
    pub fn start_storing(self: Arc<Self>) -> AbortOnDropHandle<()> {
        let changes = self.grants.watch_changes();
        save_changes(changes, "the grants", move |_| self.store_known())
    }
}
