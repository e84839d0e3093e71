//! Frames, and the messages in them.

use cep_messages::{decode, encode, log, pull, session};
use cep_transport::FrameReader;
use futures_util::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Reads `input` as one message and as a stream of frames, of the type that its first byte selects.
pub fn check_frame(input: &[u8]) {
    let checks = [
        check_messages::<session::ToScheduler>,
        check_messages::<session::FromScheduler>,
        check_messages::<pull::ToSource>,
        check_messages::<pull::FromSource>,
        check_messages::<log::Command>,
    ];
    if let Some((&selector, bytes)) = input.split_first() {
        checks[usize::from(selector) % checks.len()](bytes);
    }
}

/// Every message that decodes has an encoding that decodes to the same message.
fn check_messages<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let mut reader = FrameReader::new(bytes, 1 << 16);
    let frames = std::iter::from_fn(|| reader.read_with_payload::<T>().now_or_never()?.ok());
    for message in frames.map(|(message, _)| message).chain(decode(bytes).ok()) {
        let encoded = encode(&message);
        assert_eq!(encode(&decode::<T>(&encoded).unwrap()), encoded);
    }
}
