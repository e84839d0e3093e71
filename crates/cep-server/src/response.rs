//! The blocks of a pull, ready to be sent.

use cep_messages::pull::{Absence, BlockHeader, BlockOutcome, Pull};

#[derive(Default)]
pub(super) struct Response {
    pub headers: Vec<BlockHeader>,
    pub payload: Vec<u8>,
}

impl Response {
    /// Returns a response to `pull` without any data.
    pub fn absent(pull: &Pull, reason: Absence) -> Self {
        let blocks = pull.blocks.iter();
        blocks
            .map(|_| (BlockOutcome::absent(reason), Vec::new()))
            .collect()
    }
}

impl FromIterator<(BlockOutcome, Vec<u8>)> for Response {
    fn from_iter<I: IntoIterator<Item = (BlockOutcome, Vec<u8>)>>(blocks: I) -> Self {
        let (headers, mut payloads): (_, Vec<_>) = blocks
            .into_iter()
            .map(|(outcome, payload)| {
                let payload_bytes = payload.len() as u32;
                let header = BlockHeader {
                    outcome,
                    payload_bytes,
                };
                (header, payload)
            })
            .unzip();
        payloads.retain(|payload| !payload.is_empty());
        let payload = match &mut payloads[..] {
            [payload] => std::mem::take(payload),
            payloads => payloads.concat(),
        };
        Self { headers, payload }
    }
}
