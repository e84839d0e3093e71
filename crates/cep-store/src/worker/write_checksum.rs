//! The checksum of a block as it was written, for a payload without a write monitor.
//!
//! GMAC is 8 times as fast as the Merkle tree, and needs no journal record. Its key is random, and
//! neither the key nor a tag leaves this process, so a constant nonce is safe.

use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use cep_layout::FileId;

use super::payload::Payload;

static KEY: LazyLock<LessSafeKey> = LazyLock::new(|| {
    let key = UnboundKey::new(&AES_128_GCM, &rand::random::<[u8; 16]>());
    LessSafeKey::new(key.expect("an AES-128 key has 16 bytes"))
});

/// The checksum of consecutive packed bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct WriteChecksum {
    packed_offset: u64,
    length: u32,
    tag: [u8; 16],
}

impl WriteChecksum {
    pub fn new(packed_offset: u64, data: &[u8]) -> Self {
        Self {
            packed_offset,
            length: data.len() as u32,
            tag: compute_tag(data),
        }
    }

    /// Returns whether `payload` still has the bytes. They are read into the reusable `buffer`.
    pub fn matches(&self, payload: &Payload, file: FileId, buffer: &mut Vec<u8>) -> bool {
        let length = self.length as usize;
        buffer.resize(buffer.len().max(length), 0);
        let data = &mut buffer[..length];
        payload.read(file, self.packed_offset, data).is_ok() && compute_tag(data) == self.tag
    }
}

fn compute_tag(data: &[u8]) -> [u8; 16] {
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    let tag = KEY.seal_in_place_separate_tag(nonce, Aad::from(data), &mut []);
    let tag = tag.expect("a block is within the limits of AES-GCM");
    tag.as_ref().try_into().expect("a tag has 16 bytes")
}
