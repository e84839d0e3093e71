//! Signs the grants that a starting replica knows to be committed. It applies its log only under a leader.

use cep_messages::log::Command;
use cep_transport::Endpoint;
use openraft::EntryPayload;

use super::storage::Storage;
use super::types::{Entry, LogCommand};

/// Adds the table of the last [`Command::ConfirmGrants`] in the log of `storage` to `endpoint`, if the
/// snapshot lacks it. That applies the log up to the confirmed entry to a copy of the state.
pub(super) fn sign_stored_grants(endpoint: &Endpoint, storage: &Storage) {
    let (tag, mut confirmed) = (cep_messages::encode(&Command::ConfirmGrants(0))[0], 0);
    storage.log.visit_entries(0, |entry| {
        if let Some(bytes) = get_command_bytes(entry).filter(|it| it.first() == Some(&tag))
            && let Ok(Command::ConfirmGrants(revision)) = cep_messages::decode(bytes)
        {
            confirmed = revision.max(confirmed);
        }
    });
    let snapshot = storage.state_machine.read(|state| {
        let start = state.meta.last_log_id.map_or(0, |id| id.index + 1);
        (state.cluster.access.get_grant_revision() < confirmed)
            .then(|| (state.cluster.clone(), start))
    });
    let Some((mut state, mut next_index)) = snapshot else {
        return;
    };
    storage.log.visit_entries(next_index, |entry| {
        let index = entry.log_id.index;
        if index != next_index || state.access.get_grant_revision() >= confirmed {
            return;
        }
        next_index = index + 1;
        if let Some(Ok(command)) = get_command_bytes(entry).map(cep_messages::decode) {
            // A refused command has no effect.
            let _ = state.apply(index, command);
        }
    });
    if state.access.get_grant_revision() == confirmed {
        (endpoint.grants()).sign_table(confirmed, || state.access.list_grants());
    }
}

fn get_command_bytes(entry: &Entry) -> Option<&[u8]> {
    match &entry.payload {
        EntryPayload::Normal(LogCommand::Application(bytes)) => Some(bytes),
        _ => None,
    }
}
