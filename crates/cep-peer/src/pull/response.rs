//! Checks the framing of a response against its request.

use cep_layout::RangeSet;
use cep_messages::pull::{BlockHeader, BlockRequest};

/// A response that does not answer its request.
#[derive(Debug, thiserror::Error)]
#[error("the response does not match the blocks of its pull")]
pub(crate) struct MalformedResponse;

/// The served leaves of one block, with their payload.
pub(crate) struct ServedBlock<'a> {
    pub request: &'a BlockRequest,
    pub leaves: &'a RangeSet,
    pub payload: &'a [u8],
}

/// Splits `payload` among the blocks of which something was served. It is not yet verified.
pub(crate) fn split_response<'a>(
    requests: &'a [BlockRequest],
    headers: &'a [BlockHeader],
    mut payload: &'a [u8],
) -> Result<Vec<ServedBlock<'a>>, MalformedResponse> {
    let mut blocks = Vec::with_capacity(requests.len());
    for (request, header) in requests.iter().zip(headers) {
        let leaves = header.outcome.get_served(request);
        let block_payload = payload
            .split_off(..header.payload_bytes as usize)
            .ok_or(MalformedResponse)?;
        if !leaves.subtract(&request.leaves).is_empty() {
            return Err(MalformedResponse);
        }
        if !leaves.is_empty() {
            blocks.push(ServedBlock {
                request,
                leaves,
                payload: block_payload,
            });
        }
    }
    if requests.len() == headers.len() && payload.is_empty() {
        Ok(blocks)
    } else {
        Err(MalformedResponse)
    }
}
