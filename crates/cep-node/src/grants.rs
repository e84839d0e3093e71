//! Keeps a node's grants across restarts, after which it may reach no scheduler.
//!
//! The file has the grant of a dataset before the node has a copy of it. A restarted node serves the
//! datasets with a list of readers only to other nodes until it reaches a leader, and all datasets if its
//! file is damaged.

use std::sync::{Arc, Once};

use cep_messages::access::GrantTable;
use cep_session::save_changes;
use cep_store::holder::{HolderError, NodeDirectory};
use cep_transport::{GrantCoverage, Grants};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

pub(super) struct GrantFile {
    directory: NodeDirectory,
    grants: Grants,
    /// `None` while the file or its mirror is unreadable or outdated. The lock is held during a write.
    stored_table: Mutex<Option<GrantTable>>,
    first_confirmation: Once,
}

impl GrantFile {
    /// Adds the grants in `directory` to `grants`.
    pub fn load(directory: NodeDirectory, grants: Grants) -> Arc<Self> {
        let mut stored_table = None;
        match directory.read_grants() {
            Ok(table) => {
                grants.add_stored(table.clone());
                stored_table = directory.has_stored_grants(&table).then_some(table);
            }
            Err(error) => tracing::warn!("serving only nodes until a leader answers: {error}"),
        }
        Arc::new(Self {
            directory,
            grants,
            stored_table: Mutex::new(stored_table),
            first_confirmation: Once::new(),
        })
    }

    /// Returns whether any dataset has a list of readers, so that a new copy requires [`Self::store_known`].
    pub fn has_any_readers(&self) -> bool {
        self.grants.get_known().table.has_any_readers()
    }

    /// Makes the known grants durable. It blocks.
    pub fn store_known(&self) -> Result<(), HolderError> {
        let mut stored_table = self.stored_table.lock();
        let known = self.grants.get_known().clone();
        if known.coverage != GrantCoverage::Partial && stored_table.as_ref() != Some(&known.table) {
            self.directory.write_grants(&known.table)?;
            *stored_table = Some(known.table.clone());
        }
        if known.coverage == GrantCoverage::Confirmed {
            self.first_confirmation.call_once(|| {
                for dataset in known.table.iter_unsigned_lists() {
                    tracing::warn!(
                        "this node has a list of readers for dataset {dataset} that a restore has lost \
                         under an earlier release; repeat `cep dataset set {dataset} --readers`"
                    );
                }
            });
        }
        Ok(())
    }

    /// Stores each later change, until the result is dropped.
    pub fn start_storing(self: Arc<Self>) -> AbortOnDropHandle<()> {
        let changes = self.grants.watch_changes();
        save_changes(changes, "the grants", move |_| self.store_known())
    }
}
