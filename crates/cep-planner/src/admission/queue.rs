//! The receivers that wait for a slot of one node: round robin between credentials, and first in,
//! first out within each.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::peers::PeerKey;

/// The name of a worker's credential. That of a stage is empty.
pub type Credential = Arc<str>;

#[derive(Debug, Default)]
pub struct WaitQueue {
    /// No list is empty.
    credentials: VecDeque<(Credential, VecDeque<PeerKey>)>,
    members: FxHashSet<PeerKey>,
}

impl WaitQueue {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn get_first(&self) -> Option<PeerKey> {
        self.credentials.front().map(|(_, receivers)| receivers[0])
    }

    /// Appends `receiver`, unless it is waiting.
    pub fn push(&mut self, receiver: PeerKey, credential: &Credential) {
        if self.members.insert(receiver) {
            match (self.credentials.iter_mut()).find(|(other, _)| other == credential) {
                Some((_, receivers)) => receivers.push_back(receiver),
                None => (self.credentials).push_back((credential.clone(), [receiver].into())),
            }
        }
    }

    /// Removes `receiver`. If it `has_slot`, its credential moves to the end.
    pub fn remove(&mut self, receiver: PeerKey, has_slot: bool) {
        if !self.members.remove(&receiver) {
            return;
        }
        let position = self
            .credentials
            .iter()
            .position(|(_, receivers)| receivers.contains(&receiver));
        let index = position.expect("every member is in a list");
        self.credentials[index].1.retain(|&other| other != receiver);
        if has_slot || self.credentials[index].1.is_empty() {
            let list = self.credentials.remove(index);
            self.credentials
                .extend(list.filter(|(_, receivers)| !receivers.is_empty()));
        }
    }
}
