//! Enforces the revocations that a replica knows of, but has not applied.
//!
//! Only a leader tells a replica that an entry is committed, so without one, an acknowledged
//! revocation may stay unapplied indefinitely. One that was never committed is enforced too: an
//! operator has asked for it, and its command has failed with an unknown outcome.

use std::sync::LazyLock;

use cep_messages::log::{Author, Change};
use cep_messages::operation::OperationId;
use cep_messages::{log::Command, revocation::Revocations};
use cep_transport::Endpoint;
use openraft::EntryPayload;

use super::{
    storage::Storage,
    types::{Entry, LogCommand},
};

/// The first bytes of the encoded commands that can revoke. They save decoding most others.
static REVOCATION_TAGS: LazyLock<[u8; 4]> = LazyLock::new(|| {
    let (name, time, epoch_number) = (String::new(), 0, 0);
    let (author, change) = (
        Author {
            name: name.clone(),
            is_scheduler: true,
        },
        Change::ForgetNode(Default::default()),
    );
    let authored_v5 = Command::AuthoredV5 {
        author: author.clone(),
        time,
        epoch_number,
        change: change.clone(),
    };
    let authored = Command::Authored {
        author,
        time,
        epoch_number,
        change,
    };
    let once = Command::Once {
        operation: OperationId([0; 16]),
        time,
        is_final: true,
        command: Box::new(authored.clone()),
    };
    [
        authored_v5,
        authored,
        once,
        Command::RevokeCredentials { name, time },
    ]
    .map(|it| cep_messages::encode(&it)[0])
});

/// Adds the revocations in the snapshot and in the whole log of `storage` to `endpoint`.
pub(super) fn enforce_stored_revocations(endpoint: &Endpoint, storage: &Storage) {
    let state_machine = &storage.state_machine;
    state_machine.read(|state| endpoint.add_revocations(&state.cluster.revoked_credentials));
    storage
        .log
        .visit_entries(0, |entry| enforce_revocation(endpoint, entry));
}

/// Adds the revocation in `entry` to `endpoint`, if it has one within the limit of names.
pub(super) fn enforce_revocation(endpoint: &Endpoint, entry: &Entry) {
    if let EntryPayload::Normal(LogCommand::Application(bytes)) = &entry.payload
        && bytes
            .first()
            .is_some_and(|tag| REVOCATION_TAGS.contains(tag))
        && let Ok(command) = cep_messages::decode::<Command>(bytes)
        && let (Command::RevokeCredentials { name, time }, _)
        | (_, Some(Change::RevokeCredentials { name, time })) =
            (command.get_inner(), command.get_change())
        && endpoint.watch_revocations().borrow().has_capacity_for(name)
    {
        let mut revocations = Revocations::default();
        revocations.insert(name, *time);
        endpoint.add_revocations(&revocations);
    }
}
