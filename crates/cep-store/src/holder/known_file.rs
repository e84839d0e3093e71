//! The identity of a published file, as the node has last seen it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use cep_messages::replication::FileIdentity;

/// The identity of a published file, and the device number that it had.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct KnownFile {
    pub(super) identity: FileIdentity,
    device: u64,
}

impl KnownFile {
    pub(super) fn new(metadata: &Metadata, filesystem_uuid: Option<u128>) -> Self {
        let birth_time = metadata.created().ok();
        let birth_time = birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let identity = FileIdentity {
            inode: metadata.ino(),
            birth_time: birth_time
                .filter(|time| !time.is_zero())
                .map(|time| time.as_millis() as u64),
            filesystem_uuid,
        };
        let device = metadata.dev();
        Self { identity, device }
    }
}
