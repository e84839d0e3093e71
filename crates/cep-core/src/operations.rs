//! The results of the recent calls that have changed the replicated state. See `journal/repeated-calls.md`.
//!
//! A result is recorded by the log entry that makes the change, so every leader has both or neither.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cep_messages::log::Applied;
use cep_messages::operation::OperationId;
use cep_messages::revocation::UnixMilliseconds;
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

/// A result is dropped after this time, or earlier if the table exceeds [`MAX_TABLE_BYTES`].
const RETENTION_MS: u64 = 24 * 60 * 60 * 1000;
/// The size of about 50,000 results.
const MAX_TABLE_BYTES: usize = 4 << 20;
/// The memory of a record without its result.
const RECORD_OVERHEAD_BYTES: usize = 80;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct OperationTable {
    /// Encoded, so that the stored format does not depend on that of replies. No call outlives an upgrade
    /// that changes those.
    results: Arc<BTreeMap<OperationId, Box<[u8]>>>,
    /// In the order of the log.
    order: Arc<VecDeque<(UnixMilliseconds, OperationId)>>,
    byte_count: usize,
    /// The time of the last dropped result.
    dropped_until: Option<UnixMilliseconds>,
}

impl OperationTable {
    pub fn contains(&self, operation: OperationId) -> bool {
        self.results.contains_key(&operation)
    }

    pub fn find_result(&self, operation: OperationId) -> Option<Result<Applied, CallError>> {
        let result = cep_messages::decode(self.results.get(&operation)?);
        Some(result.map_err(|error| CallError::Failed(format!("invalid stored result: {error}"))))
    }

    /// Returns whether the table has every result that was recorded at `time` or later.
    pub fn is_complete_since(&self, time: UnixMilliseconds) -> bool {
        self.dropped_until.is_none_or(|dropped| dropped < time)
    }

    pub(crate) fn insert(
        &mut self,
        operation: OperationId,
        time: UnixMilliseconds,
        result: &Applied,
    ) {
        let (results, order) = (
            Arc::make_mut(&mut self.results),
            Arc::make_mut(&mut self.order),
        );
        while let Some((dropped_at, dropped)) = order.pop_front_if(|(recorded_at, _)| {
            self.byte_count > MAX_TABLE_BYTES || time.saturating_sub(*recorded_at) > RETENTION_MS
        }) {
            let result_bytes = results.remove(&dropped).map_or(0, |result| result.len());
            self.byte_count -= RECORD_OVERHEAD_BYTES + result_bytes;
            self.dropped_until = Some(dropped_at);
        }
        let result = cep_messages::encode(result);
        self.byte_count += RECORD_OVERHEAD_BYTES + result.len();
        results.insert(operation, result.into());
        order.push_back((time, operation));
    }
}

#[cfg(test)]
mod tests {
    use cep_messages::catalog::CatalogCommand;
    use cep_messages::log::{Command, CommandResult};

    use super::*;
    use crate::state_fixture::StateFixture;

    fn create_id(number: u64) -> OperationId {
        OperationId(u128::from(number).to_le_bytes())
    }

    fn apply_once(
        fixture: &mut StateFixture,
        is_final: bool,
        command: CatalogCommand,
    ) -> CommandResult {
        fixture.apply(Command::Once {
            operation: create_id(1),
            time: 0,
            is_final,
            command: Box::new(Command::Catalog(command)),
        })
    }

    #[test]
    fn log_refuses_every_command_of_an_operation_after_its_final_one() {
        let mut fixture = StateFixture::new();
        let node = cep_layout::NodeId(1);
        let start_drain = CatalogCommand::StartDrain(node);
        assert!(apply_once(&mut fixture, true, start_drain.clone()).is_err());
        fixture.register_node(1, 1);
        apply_once(&mut fixture, false, CatalogCommand::CancelDrain(node)).unwrap();
        assert!(!fixture.state.operations.contains(create_id(1)));
        let result = apply_once(&mut fixture, true, start_drain.clone()).unwrap();
        (fixture.apply(Command::Catalog(CatalogCommand::CancelDrain(node)))).unwrap();
        fixture.state = cep_messages::decode(&cep_messages::encode(&fixture.state)).unwrap();

        for is_final in [false, true] {
            let repetition = apply_once(&mut fixture, is_final, start_drain.clone());
            assert!(matches!(repetition, Err(CallError::Retry(_))));
        }

        assert!(fixture.state.catalog.get_drain(node).is_none());
        let recorded = fixture.state.operations.find_result(create_id(1));
        assert_eq!(
            format!("{:?}", recorded.unwrap().unwrap()),
            format!("{result:?}")
        );
    }

    #[test]
    fn table_is_bounded_and_knows_which_results_it_may_lack() {
        let mut table = OperationTable::default();
        let count = 2 * (MAX_TABLE_BYTES / RECORD_OVERHEAD_BYTES) as u64;
        (0..count).for_each(|time| table.insert(create_id(time), time, &Applied::Done));

        assert!(table.results.len() as u64 <= count / 2);
        for time in 0..count {
            assert_eq!(
                table.is_complete_since(time),
                table.contains(create_id(time))
            );
        }

        table.insert(create_id(count), count + RETENTION_MS, &Applied::Done);
        assert_eq!(table.results.len(), 1);
        assert!(!table.is_complete_since(count - 1));
    }
}
