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
        let mut response = Self::default();
        for (outcome, payload) in blocks {
            response.headers.push(BlockHeader {
                outcome,
                payload_bytes: payload.len() as u32,
            });
            if response.payload.is_empty() {
                response.payload = payload;
            } else {
                response.payload.extend_from_slice(&payload);
            }
        }
        response
    }
}
