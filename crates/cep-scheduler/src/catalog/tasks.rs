//! The leader's tasks for nodes, which the nodes fetch by long polling.
//!
//! A task stays pending until its result arrives, so a lost reply only causes a redelivery. A node
//! polls also while it works, which distinguishes a slow node from an unreachable one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::NodeId;
use cep_messages::publication::{Task, TaskId, TaskResult};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

/// A task fails when its node has not polled during this much of the leader's running time.
pub(super) const NODE_TIMEOUT: Duration = Duration::from_secs(10);
/// The unit in which that time is counted. A pause of the leader counts as one interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The node has not polled for [`NODE_TIMEOUT`].
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Unreachable;

/// The pending tasks of all nodes.
#[derive(Default)]
pub(super) struct TaskQueues {
    queues: Mutex<BTreeMap<NodeId, Arc<TaskQueue>>>,
}

#[derive(Default)]
struct TaskQueue {
    state: Mutex<QueueState>,
    submitted: Notify,
}

#[derive(Default)]
struct QueueState {
    pending: BTreeMap<TaskId, (Task, oneshot::Sender<TaskResult>)>,
    poll_count: u64,
    processed_bytes: u64,
}

impl TaskQueues {
    /// Gives `task` to `node` and waits for its result. Dropping the future withdraws the task.
    pub(super) async fn run_task(
        &self,
        node: NodeId,
        id: TaskId,
        task: Task,
    ) -> Result<TaskResult, Unreachable> {
        let queue = self.get_queue(node);
        let (sender, mut receiver) = oneshot::channel();
        {
            let mut state = queue.state.lock();
            state.pending.retain(|_, (_, sender)| !sender.is_closed());
            state.pending.insert(id, (task, sender));
        }
        queue.submitted.notify_waiters();
        let (mut silence, mut poll_count) = (Duration::ZERO, queue.state.lock().poll_count);
        while silence < NODE_TIMEOUT {
            if let Ok(result) = timeout(CHECK_INTERVAL, &mut receiver).await {
                return result.map_err(|_| Unreachable);
            }
            let previous_count = std::mem::replace(&mut poll_count, queue.state.lock().poll_count);
            silence = if poll_count == previous_count {
                silence + CHECK_INTERVAL
            } else {
                Duration::ZERO
            };
        }
        Err(Unreachable)
    }

    /// Waits until `node` has tasks that are not in `running`, and returns them in order.
    pub(super) async fn wait_for_tasks(
        &self,
        node: NodeId,
        running: &[TaskId],
    ) -> Vec<(TaskId, Task)> {
        let queue = self.get_queue(node);
        loop {
            let submitted = queue.submitted.notified();
            let tasks = queue.record_poll(running);
            if !tasks.is_empty() {
                return tasks;
            }
            submitted.await;
        }
    }

    /// Delivers the result of a task. The result of a withdrawn or finished task is ignored.
    pub(super) fn complete_task(&self, node: NodeId, id: TaskId, result: TaskResult) {
        if let Some((_, sender)) = self.get_queue(node).state.lock().pending.remove(&id) {
            let _ = sender.send(result);
        }
    }

    pub(super) fn set_processed_bytes(&self, node: NodeId, byte_count: u64) {
        self.get_queue(node).state.lock().processed_bytes = byte_count;
    }

    pub(super) fn get_processed_bytes(&self, node: NodeId) -> u64 {
        self.get_queue(node).state.lock().processed_bytes
    }

    fn get_queue(&self, node: NodeId) -> Arc<TaskQueue> {
        self.queues.lock().entry(node).or_default().clone()
    }
}

impl TaskQueue {
    fn record_poll(&self, running: &[TaskId]) -> Vec<(TaskId, Task)> {
        let mut state = self.state.lock();
        state.poll_count += 1;
        state.pending.retain(|_, (_, sender)| !sender.is_closed());
        let new_tasks = state.pending.iter().filter(|(id, _)| !running.contains(id));
        new_tasks
            .map(|(id, (task, _))| (*id, task.clone()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use cep_layout::VersionId;
    use cep_messages::publication::TaskOutput;

    use super::*;

    const NODE: NodeId = NodeId(1);
    const ID: TaskId = TaskId {
        term: 1,
        sequence: 1,
    };
    const TASK: Task = Task::ListParts {
        version: VersionId(1),
        start: 0,
    };

    #[tokio::test(start_paused = true)]
    async fn task_of_a_silent_node_fails_and_is_withdrawn() {
        let queues = TaskQueues::default();
        assert_eq!(
            queues.run_task(NODE, ID, TASK).await.unwrap_err(),
            Unreachable
        );
        assert!(queues.get_queue(NODE).record_poll(&[]).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn pause_of_the_leader_does_not_count_as_silence_of_the_node() {
        let queues = TaskQueues::default();
        let node = async {
            queues.wait_for_tasks(NODE, &[]).await;
            for _ in 0..3 {
                tokio::time::advance(2 * NODE_TIMEOUT).await;
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
            queues.complete_task(NODE, ID, Ok(TaskOutput::Done));
        };
        let (result, ()) = tokio::join!(queues.run_task(NODE, ID, TASK), node);
        assert!(matches!(result, Ok(Ok(TaskOutput::Done))));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_task_is_redelivered_and_outlasts_the_timeout_while_its_node_polls() {
        let queues = TaskQueues::default();
        let node = async {
            for _ in 0..2 {
                assert_eq!(queues.wait_for_tasks(NODE, &[]).await[0].0, ID);
            }
            for _ in 0..6 {
                let poll =
                    tokio::time::timeout(NODE_TIMEOUT / 2, queues.wait_for_tasks(NODE, &[ID]));
                assert!(poll.await.is_err());
            }
            queues.complete_task(NODE, ID, Ok(TaskOutput::Done));
        };
        let (result, ()) = tokio::join!(queues.run_task(NODE, ID, TASK), node);
        assert!(matches!(result, Ok(Ok(TaskOutput::Done))));
    }
}
