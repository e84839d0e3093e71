//! The read-ahead of a pull, and a single query of holders for what they lack.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use cep_layout::{Extent, NodeId, RangeSet, VersionId};
use cep_messages::pull::{
    Absences, FromSource, MAX_READ_AHEAD_BYTES, MAX_READ_THROUGH_BYTES, MAX_RESPONSE_FRAME_BYTES,
    ToSource,
};
use cep_proof::{get_covering_leaves, get_leaf_bytes};
use cep_transport::{Endpoint, Service};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

/// The connections that [`fetch_absences`] has at a time.
const CONCURRENT_HOLDER_COUNT: usize = 128;

/// Returns what each of `holders` does not serve of `version`, if it answers before `deadline`.
pub async fn fetch_absences(
    endpoint: &Endpoint,
    holders: Vec<(NodeId, SocketAddr)>,
    version: VersionId,
    deadline: Instant,
) -> BTreeMap<NodeId, Absences> {
    let fetch = |(node, address)| async move {
        let address = endpoint.locator().locate_node(Some(node), address).await;
        let connection = endpoint.connect(address, Service::Data, MAX_RESPONSE_FRAME_BYTES);
        let mut connection = connection.await.ok()?;
        let query = ToSource::ListHoldings {
            version,
            node: Some(node),
            filter: Default::default(),
        };
        connection.writer.send(&query).await.ok()?;
        match connection.reader.read_with_payload().await.ok()? {
            (FromSource::Absences(absences), _) => Some((node, absences)),
            _ => None,
        }
    };
    stream::iter(holders)
        .map(|holder| timeout_at(deadline, fetch(holder)))
        .buffer_unordered(CONCURRENT_HOLDER_COUNT)
        .filter_map(|answer| std::future::ready(answer.ok().flatten()))
        .collect()
        .await
}

/// Returns the leaves around the last of `leaves` in which `selected` has only short gaps, within
/// one aligned span of [`MAX_READ_AHEAD_BYTES`].
pub fn select_read_ahead(selected: &Extent, leaves: &RangeSet) -> Range<u64> {
    let end_leaf = leaves.bounds().unwrap_or_default().end;
    let Some(last) = selected.find_previous(get_leaf_bytes(0..end_leaf).end) else {
        return 0..0;
    };
    let span_start = last - last % MAX_READ_AHEAD_BYTES;
    let span_end = span_start.saturating_add(MAX_READ_AHEAD_BYTES);
    let find_earlier = |&offset: &u64| {
        let start = offset
            .saturating_sub(MAX_READ_THROUGH_BYTES)
            .max(span_start);
        selected
            .find_next(start)
            .filter(|&earlier| earlier < offset)
    };
    let find_later = |&offset: &u64| {
        let end = offset.saturating_add(MAX_READ_THROUGH_BYTES).min(span_end);
        selected.find_previous(end).filter(|&later| later > offset)
    };
    let start = std::iter::successors(Some(last), find_earlier).last();
    let end = std::iter::successors(Some(last), find_later).last();
    get_covering_leaves(start.unwrap_or(last)..end.unwrap_or(last) + 1)
}

#[cfg(test)]
mod tests {
    use cep_layout::Pattern;

    use super::*;

    #[test]
    fn read_ahead_ends_at_a_long_gap_or_at_the_end_of_its_span() {
        const MIB: u64 = 1 << 20;
        let select_bytes = |stride, offset| {
            let pattern = Pattern::new(9 * MIB, 256, [(stride, 1000)]).unwrap();
            let selected = Extent::from_patterns([pattern]).unwrap();
            let leaves = get_covering_leaves(offset..offset + 1).into();
            get_leaf_bytes(select_read_ahead(&selected, &leaves))
        };
        assert_eq!(
            select_bytes(MIB / 4, 10 * MIB),
            9 * MIB..16 * MIB - MIB / 4 + 256
        );
        assert_eq!(select_bytes(MIB, 10 * MIB), 10 * MIB..10 * MIB + 256);
        assert_eq!(select_bytes(256, 9 * MIB), 9 * MIB..9 * MIB + 256_000);
    }
}
