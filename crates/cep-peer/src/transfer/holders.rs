//! The names and addresses of a request's holders, and their copy in the state directory.
//!
//! The file is written when a leader has acknowledged the request. With it a rerun needs no
//! scheduler. It is not synced: without it, a rerun only has to wait for a leader.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use cep_layout::{NodeId, RangeSet, RequestId, SegmentRecord};
use cep_messages::catalog::NodeContact;
use cep_session::Error;
use cep_store::checksummed_record::{RECORD_HEADER_BYTES, append_record, parse_record};
use cep_store::worker::{WorkerStore, get_state_directory};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "holders";
const FORMAT_VERSION: u8 = 1;

/// The last registered name and address of each holder.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holders(pub BTreeMap<NodeId, NodeContact>);

/// The IDs of the request's segments on each holder. The stored request has only those of its first run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeldSegments(BTreeMap<NodeId, RangeSet>);

impl HeldSegments {
    pub fn add_records(&mut self, records: &[SegmentRecord]) {
        for record in records {
            let id = u64::from(record.id);
            for &node in &record.holders {
                self.0.entry(node).or_default().insert(id..id + 1);
            }
        }
    }

    /// Returns `records` with these holders in place of their own.
    pub fn replace_holders(&self, records: &[SegmentRecord]) -> Vec<SegmentRecord> {
        let mut records = records.to_vec();
        records.iter_mut().for_each(|record| record.holders.clear());
        for (&node, ids) in &self.0 {
            for ids in ids {
                let [start, end] = [ids.start, ids.end]
                    .map(|id| records.partition_point(|record| u64::from(record.id) < id));
                records[start..end]
                    .iter_mut()
                    .for_each(|record| record.holders.push(node));
            }
        }
        records
    }

    /// Returns the second record of the file that [`Holders::load`] has accepted, if it has one.
    pub(super) fn load(output: &Path) -> Option<Self> {
        let bytes = read_file(output)?;
        let offset = RECORD_HEADER_BYTES + parse_record(&bytes)?.len();
        cep_messages::decode(parse_record(&bytes[offset..])?).ok()
    }
}

fn read_file(output: &Path) -> Option<Vec<u8>> {
    std::fs::read(get_state_directory(output).ok()?.join(FILE_NAME)).ok()
}

impl Holders {
    pub fn iter_addresses(&self) -> impl Iterator<Item = (NodeId, SocketAddr)> {
        self.0
            .iter()
            .map(|(&node, contact)| (node, contact.address))
    }

    /// Returns the name of `node`, or its ID if the cluster has forgotten it.
    pub fn get_name(&self, node: NodeId) -> String {
        let contact = self.0.get(&node);
        contact.map_or_else(|| node.to_string(), |contact| contact.name.clone())
    }

    /// Returns the holders that an earlier run has saved for `request`.
    pub(super) fn load(output: &Path, request: RequestId) -> Option<Self> {
        let bytes = read_file(output)?;
        let body = parse_record(&bytes)?.strip_prefix(&[FORMAT_VERSION])?;
        let (id, holders): (RequestId, Self) = cep_messages::decode(body).ok()?;
        (id == request).then_some(holders)
    }

    pub(super) fn save(&self, store: &WorkerStore, segments: &HeldSegments) -> Result<(), Error> {
        let (request, mut bytes) = (store.get_request_id(), Vec::new());
        append_record(
            &mut bytes,
            &[&[FORMAT_VERSION], &cep_messages::encode(&(request, self))],
        );
        append_record(&mut bytes, &[&cep_messages::encode(segments)]);
        Ok(store.write_state_file(FILE_NAME, &bytes)?)
    }
}
