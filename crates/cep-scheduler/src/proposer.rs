//! Commits the commands of one call, so that the call takes effect once however often it is repeated.
//!
//! A call has any number of *steps*, which may be repeated, and then at most one *final* command. The
//! log records that command's result, and refuses all later commands of the same operation.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cep_messages::log::{Applied, Author, Change, Command, CommandResult};
use cep_messages::operation::{Attempt, OperationId};
use cep_messages::session::CallError;
use cep_transport::get_unix_milliseconds;

use crate::raft::RaftHandle;

/// The author of the changes that no call has asked for. It is no valid name of a credential.
const LEADER_AUTHOR: &str = "(leader)";

#[derive(Clone)]
pub(crate) struct Proposer {
    raft: RaftHandle,
    author: Author,
    operation: Option<Arc<Operation>>,
}

struct Operation {
    id: OperationId,
    /// Whether an earlier attempt may have had a result that the schedulers have dropped.
    is_ambiguous: bool,
    /// Whether this attempt has committed its final command.
    is_committed: AtomicBool,
}

impl Proposer {
    /// Returns the proposer of the leader's own changes, which nobody repeats.
    pub fn for_leader(raft: RaftHandle) -> Self {
        let author = Author {
            name: LEADER_AUTHOR.to_owned(),
            is_scheduler: true,
        };
        Self {
            raft,
            author,
            operation: None,
        }
    }

    /// For a repetition, it waits until the state has the result of every earlier leader's attempt.
    pub async fn for_call(
        raft: &RaftHandle,
        author: Author,
        attempt: Option<Attempt>,
    ) -> Result<Self, CallError> {
        let mut is_ambiguous = false;
        if let Some(delay_s) = attempt.and_then(|attempt| attempt.repetition_delay_s) {
            let delay_ms = u64::from(delay_s) * 1000;
            let first_sent_at = get_unix_milliseconds().saturating_sub(delay_ms);
            raft.wait_for_read_barrier().await?;
            is_ambiguous = !raft.read(|state| state.operations.is_complete_since(first_sent_at));
        }
        let operation = attempt.map(|attempt| Operation {
            id: attempt.operation,
            is_ambiguous,
            is_committed: AtomicBool::new(false),
        });
        Ok(Self {
            raft: raft.clone(),
            author,
            operation: operation.map(Arc::new),
        })
    }

    pub fn with_author(&self, author: Author) -> Self {
        Self {
            author,
            ..self.clone()
        }
    }

    /// Returns the result of the final command, if another attempt has committed that.
    pub fn find_earlier_result(&self) -> Result<Option<Applied>, CallError> {
        let operation = self.operation.as_deref();
        let uncommitted = operation.filter(|it| !it.is_committed.load(Ordering::Relaxed));
        uncommitted
            .and_then(|it| self.raft.read(|state| state.operations.find_result(it.id)))
            .transpose()
    }

    /// Returns the answer to an attempt that has failed with `error`. The cause may be the change of a
    /// concurrent attempt, whose result the next one finds.
    pub fn convert_error(&self, error: CallError) -> CallError {
        match self.find_earlier_result() {
            Ok(Some(_)) => CallError::describe_duplicate(),
            _ => error,
        }
    }

    /// Commits `change` as the final command.
    pub async fn propose_change(&self, change: Change) -> CommandResult {
        self.propose_command(self.add_author(change)).await
    }

    /// Commits `command` as the final one.
    pub async fn propose_command(&self, command: Command) -> CommandResult {
        self.propose(command, true).await
    }

    /// Commits a `change` that prepares the final one. A repetition of the call may commit it again.
    pub async fn propose_step(&self, change: Change) -> CommandResult {
        self.propose(self.add_author(change), false).await
    }

    fn add_author(&self, change: Change) -> Command {
        Command::Authored {
            author: self.author.clone(),
            time: get_unix_milliseconds(),
            epoch_number: self.raft.get_leadership().epoch.number,
            change,
        }
    }

    async fn propose(&self, command: Command, is_final: bool) -> CommandResult {
        let Some(operation) = &self.operation else {
            return self.raft.propose(command).await;
        };
        if operation.is_committed.load(Ordering::Relaxed) {
            let message = "a call has proposed a command after its final one";
            return Err(CallError::Failed(message.to_owned()));
        }
        if operation.is_ambiguous {
            return Err(CallError::Failed(
                "the reply to this command was lost, and the schedulers no longer know whether it \
                 has taken effect; check `cep log` before you run it again"
                    .to_owned(),
            ));
        }
        let command = Command::Once {
            operation: operation.id,
            time: get_unix_milliseconds(),
            is_final,
            command: Box::new(command),
        };
        let applied = self.raft.propose(command).await?;
        operation.is_committed.fetch_or(is_final, Ordering::Relaxed);
        Ok(applied)
    }
}
