//! Frames, and the messages in them.

use cep_messages::holdings_table::HoldingsTable;
use cep_messages::part_list::PartList;
use cep_messages::published_files::PublishedFiles;
use cep_messages::{decode, encode, log, pull, raft, session};
use cep_peer::internal::agent_protocol as agent;
use cep_session::agent::AgentHello;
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
        check_messages::<raft::ProbeReply>,
        check_messages::<pull::ProbeReply>,
        check_messages::<AgentHello>,
        check_messages::<agent::Subscribe>,
        check_messages::<agent::DemandChange>,
        check_messages::<agent::Status>,
        check_messages::<agent::BlockFrame>,
        check_messages::<agent::ReadRequest>,
        check_messages::<Option<agent::ReadReply>>,
        check_holdings_table,
        check_lists,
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

/// The rows of a table are decoded at their use, so each operation meets malformed ones.
fn check_holdings_table(bytes: &[u8]) {
    if let Ok(table) = decode::<HoldingsTable>(bytes) {
        table.iter_faulty().for_each(drop);
        let mut merged = HoldingsTable::default();
        for piece in table.clone().split(16) {
            merged.merge(piece, |_| false);
        }
        for version in merged.list_differences(&table) {
            merged.get(version);
            merged.remove(version);
        }
    }
}

/// The entries of these lists are decoded at their use.
fn check_lists(bytes: &[u8]) {
    if let Ok(list) = decode::<PartList>(bytes) {
        list.into_parts().take_while(Result::is_ok).for_each(drop);
    }
    if let Ok(files) = decode::<PublishedFiles>(bytes) {
        files.iter().for_each(drop);
    }
}
