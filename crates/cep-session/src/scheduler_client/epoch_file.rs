//! The file in which a node or worker stores the cluster epoch.

use std::io;
use std::path::{Path, PathBuf};

use cep_messages::epoch::Epoch;
use cep_store::checksummed_record::{append_record, parse_record};
use cep_store::files::{ignore_not_found, replace_file};
use tokio_util::task::AbortOnDropHandle;

use super::SchedulerClient;
use crate::save_changes;

/// The files in a node's data directory and in a download's state directory. Each has the epoch, because
/// a process that has lost it would accept the schedulers that a recovery has replaced.
const FILE_NAMES: [&str; 2] = ["cluster-epoch", "cluster-epoch.mirror"];

const FORMAT_VERSION: u8 = 1;

/// The file in which a node or a download keeps the epoch of its client across restarts.
#[derive(Clone)]
pub struct EpochFile {
    client: SchedulerClient,
    paths: [PathBuf; 2],
}

impl EpochFile {
    pub fn new(client: &SchedulerClient, directory: &Path) -> Self {
        Self {
            client: client.clone(),
            paths: FILE_NAMES.map(|name| directory.join(name)),
        }
    }

    /// Makes the client refuse the schedulers that precede the stored epoch. Blocks.
    pub fn load(&self) {
        for path in &self.paths {
            match self.read_epoch(path) {
                Ok(epoch) => self.client.addresses.known_epoch().adopt_epoch(epoch),
                Err(error) => tracing::warn!("ignoring the cluster epoch in {path:?}: {error}"),
            }
        }
    }

    /// Durably stores the client's epoch in each file that has an earlier one. Blocks.
    pub fn save(&self) -> io::Result<()> {
        let epoch = self.client.addresses.known_epoch().get();
        let save_copy = |path: &PathBuf| {
            if epoch.number == 0 || epoch.number <= self.read_epoch(path).unwrap_or_default().number
            {
                return Ok(());
            }
            let body = cep_messages::encode(&(self.client.endpoint().get_authority(), epoch));
            let mut record = Vec::new();
            append_record(&mut record, &[&[FORMAT_VERSION], &body]);
            replace_file(path, |file| io::Write::write_all(file, &record)).map(drop)
        };
        let [first, second] = self.paths.each_ref().map(save_copy);
        first.and(second)
    }

    /// Stores the client's epoch, and each later one, until the result is dropped.
    pub fn start_saving(self) -> AbortOnDropHandle<()> {
        let mut changes = self.client.addresses.known_epoch().subscribe();
        if changes.borrow().number > 0 {
            changes.mark_changed();
        }
        save_changes(changes, "the cluster epoch", move |_| self.save())
    }

    /// Returns the first epoch if there is no file, or if it belongs to another cluster.
    fn read_epoch(&self, path: &Path) -> io::Result<Epoch> {
        let Some(bytes) = ignore_not_found(std::fs::read(path))? else {
            return Ok(Epoch::default());
        };
        let body = parse_record(&bytes).and_then(|body| body.strip_prefix(&[FORMAT_VERSION]));
        let body = body.ok_or_else(|| io::Error::other("it is damaged, or has another format"))?;
        let (authority, epoch): (Vec<u8>, _) =
            cep_messages::decode(body).map_err(io::Error::other)?;
        let is_own = authority == self.client.endpoint().get_authority();
        Ok(if is_own { epoch } else { Epoch::default() })
    }
}
