//! The blocks of a pull, ready to be sent.

use std::convert::Infallible;

use cep_messages::pull::{Absence, BlockHeader, BlockOutcome, BlockRequest, Pull};

use super::count_pull_bytes;

#[derive(Default)]
pub(super) struct Response {
    pub headers: Vec<BlockHeader>,
    pub payload: Vec<u8>,
}

impl Response {
    /// Calls `read_block` to append the payload of each block of `pull`, until it fails.
    pub fn try_build<E>(
        pull: &Pull,
        mut read_block: impl FnMut(&BlockRequest, &mut Vec<u8>) -> Result<BlockOutcome, E>,
    ) -> Result<Self, E> {
        let byte_count = count_pull_bytes(pull) as usize;
        let mut payload = Vec::with_capacity(byte_count + byte_count / 8);
        let headers = pull.blocks.iter().map(|block| {
            let start = payload.len();
            Ok(BlockHeader {
                outcome: read_block(block, &mut payload)?,
                payload_bytes: (payload.len() - start) as u32,
            })
        });
        let headers = headers.collect::<Result<_, E>>()?;
        Ok(Self { headers, payload })
    }

    pub fn build(
        pull: &Pull,
        mut read_block: impl FnMut(&BlockRequest, &mut Vec<u8>) -> BlockOutcome,
    ) -> Self {
        let Ok(response) = Self::try_build(pull, |block, payload| {
            Ok::<_, Infallible>(read_block(block, payload))
        });
        response
    }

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
