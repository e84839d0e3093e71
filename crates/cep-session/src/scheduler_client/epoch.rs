//! The latest cluster epoch that a client has seen.
//!
//! After `cep recover`, a majority of former scheduler machines may still run, and acknowledge what the
//! cluster will never know. A client that has seen a leader of the new epoch refuses them.

use std::io;

use cep_messages::epoch::{Epoch, EpochRefusal};
use cep_messages::session::Leadership;
use tokio::sync::watch;

/// Shared by the clients that descend from one configuration.
#[derive(Default)]
pub(super) struct KnownEpoch(watch::Sender<Epoch>);

impl KnownEpoch {
    pub fn get(&self) -> Epoch {
        *self.0.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Epoch> {
        self.0.subscribe()
    }

    /// Adopts `epoch` if it is later.
    pub(super) fn adopt_epoch(&self, epoch: Epoch) {
        self.0.send_if_modified(|known| {
            let is_later = known.number < epoch.number;
            if is_later {
                *known = epoch;
            }
            is_later
        });
    }

    /// Adopts the epoch of an announced leader. One without a leader may be that of an interrupted
    /// `cep recover`, which only a minority has stored.
    pub fn handle_leadership(&self, leadership: &Leadership) {
        if leadership.leader.is_some() {
            self.adopt_epoch(leadership.epoch);
        }
    }

    /// Fails if a replica that has announced `epoch` must be refused.
    pub fn check_replica(&self, epoch: Option<Epoch>) -> io::Result<()> {
        let known = self.get();
        let Some(refused) = epoch.filter(|&epoch| !known.accepts(epoch)) else {
            return Ok(());
        };
        let refusal = EpochRefusal {
            peer: "this process".to_owned(),
            epoch: known,
        };
        Err(io::Error::other(format!(
            "it is in epoch {refused}, but {refusal}"
        )))
    }

    /// Returns once [`Self::check_replica`] fails for `epoch`.
    pub async fn wait_for_refusal(&self, mut epoch: watch::Receiver<Option<Epoch>>) -> io::Error {
        let mut known = self.0.subscribe();
        loop {
            if let Err(error) = self.check_replica(*epoch.borrow_and_update()) {
                return error;
            }
            tokio::select! {
                Ok(()) = known.changed() => {}
                Ok(()) = epoch.changed() => {}
            }
        }
    }
}
