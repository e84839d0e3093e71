//! Receives the blocks of one transfer from the agent, or from its successors, for as long as that works.
//!
//! The agent judges no range as unavailable. It only passes on its evidence about the holders. Once a
//! range has been unsupported for a while, or the evidence has stopped, the task goes on by itself, and its
//! watch continues with that evidence. If the cache has the range, the task stays, and only watches its holders.

use std::io::BufReader;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use cep_core::monitor::{Handover, SUSPICION_TIMEOUT};
use cep_core::worker::Worker;
use cep_messages::share::JobName;
use cep_session::Stopwatch;
use cep_session::agent::{Agent, AgentReader, AgentService, AgentWriter, MAX_AGENT_FRAME_BYTES};
use cep_store::worker::WorkerStore;
use cep_transport::read_frame_blocking;
use rustix::net::SendFlags;
use tokio::sync::Notify;

use super::buffer::ReceiveBuffer;
use super::protocol::{BlockFrame, DemandChange, Status, StreamDemand, Subscribe};
use crate::Holders;
use crate::pull::Receiver;

/// A task gives up an agent that has not accepted a connection for blocks within this time.
const BUFFER_TIMEOUT: Duration = Duration::from_secs(8);
/// The limit of the consecutive agents that end before their evidence is complete.
const MAX_ATTEMPT_COUNT: usize = 3;
/// A request gets a further thread that stores blocks for each of this many bytes, up to the limit.
const BYTES_PER_THREAD: u64 = 256 << 20;
const MAX_THREAD_COUNT: usize = 6;

/// Returns the limit of the window of a stream of `requested_bytes` in its own memory. The rest of its
/// window is in the agent's cache. A larger one needs fewer round trips, and more page faults.
pub(crate) fn select_task_window(requested_bytes: u64) -> u64 {
    (requested_bytes / 32).clamp(2 << 20, 8 << 20)
}

pub(crate) struct Feed {
    pub agent: Agent,
    pub receiver: Arc<Receiver>,
    pub store: Arc<WorkerStore>,
    pub holders: Holders,
    pub job: JobName,
    pub download_limit: Option<u64>,
    /// The window that the user has set, if this is a stream.
    pub window_bytes: Option<u64>,
    /// The limit of the window in the task's own memory.
    pub task_window_bytes: u64,
    /// For how long the task has been waiting.
    pub age: Stopwatch,
}

/// What a task knows from its agents, and how many have ended since the last complete evidence.
struct AgentHistory {
    handover: Handover,
    attempt_count: usize,
}

impl Feed {
    /// Subscribes on `connection`, and returns once the request pulls by itself. The agent `is_successor`
    /// if the request has had another.
    pub async fn run(&mut self, connection: (AgentReader, AgentWriter), is_successor: bool) {
        let waited = self.age.read_elapsed();
        let mut history = AgentHistory {
            handover: Handover::new(waited, waited),
            attempt_count: usize::from(is_successor),
        };
        let (mut connection, mut age) = (Some(connection), Stopwatch::start_at(waited));
        while let Some(current) = connection.take()
            && (self.follow_agent(current, &mut history, &mut age).await).is_none()
        {
            history.attempt_count += 1;
            if history.attempt_count <= MAX_ATTEMPT_COUNT
                && self.receiver.inspect(Worker::get_completion).is_none()
            {
                connection = self.agent.connect(AgentService::Subscription).await;
            }
        }
        let evidence = history.handover.get_evidence(age.read_elapsed());
        tracing::info!("the request continues without the agent of this host");
        self.receiver.update(|worker, now| {
            worker.end_delegation(now, evidence);
            worker.grow_window(self.window_bytes.unwrap_or(0));
        });
        (self.task_window_bytes, self.age) = (u64::MAX, age);
    }

    /// Returns none if the agent has failed, and otherwise when the task must seek its holders.
    async fn follow_agent(
        &self,
        (mut reader, mut writer): (AgentReader, AgentWriter),
        history: &mut AgentHistory,
        age: &mut Stopwatch,
    ) -> Option<()> {
        let subscribe = self.build_subscription(age.read_elapsed());
        let mut admitted = subscribe
            .stream
            .as_ref()
            .map(|stream| stream.admitted.clone());
        writer.queue(&subscribe).ok()?;
        drop(subscribe);
        // A successor knows nothing about the holders until it has had the time to suspect them.
        let complete_at =
            age.read_elapsed() + SUSPICION_TIMEOUT * u32::from(history.attempt_count > 0);
        let threads = BlockThreads::default();
        let read_statuses = async {
            let (mut sockets, mut buffer_deadline) = (Vec::new(), Duration::MAX);
            loop {
                let status = self.agent.read_message::<Status>(&mut reader);
                let (status, _) = age.run_until(Duration::MAX, status).await??;
                let time = age.read_elapsed();
                if sockets.is_empty() {
                    sockets = self.start_threads(status.token, &threads).await?;
                    buffer_deadline = time + BUFFER_TIMEOUT;
                }
                if time >= buffer_deadline
                    && threads.0.buffer_count.load(Ordering::Relaxed) < sockets.len()
                {
                    self.agent.avoid_agent(format_args!(
                        "it has not accepted a connection for blocks within {BUFFER_TIMEOUT:?}"
                    ));
                    return None;
                }
                if time >= complete_at {
                    history.attempt_count = 0;
                }
                if !self.handle_status(status, &mut history.handover, time, time >= complete_at) {
                    return Some(());
                }
                self.receiver.demand_changed.notify_one();
            }
        };
        let write_changes = async {
            loop {
                writer.flush().await.ok()?;
                self.receiver.demand_changed.notified().await;
                let mut changes = Vec::new();
                self.receiver.update(|worker, _| {
                    let (lost, current) = (worker.take_lost(), worker.get_admitted_offsets());
                    changes.extend((!lost.is_empty()).then_some(DemandChange::Lost(lost)));
                    if std::mem::replace(&mut admitted, current.clone()) != current {
                        changes.extend(current.map(DemandChange::Admitted));
                    }
                });
                changes
                    .iter()
                    .try_for_each(|change| writer.queue(change))
                    .ok()?;
            }
        };
        tokio::select! {
            result = read_statuses => result,
            result = write_changes => result,
            () = threads.0.failure.notified() => None,
        }
    }

    /// Applies a `status` that has arrived at `time`, and returns whether the task stays with the agent.
    fn handle_status(
        &self,
        status: Status,
        handover: &mut Handover,
        time: Duration,
        is_complete: bool,
    ) -> bool {
        handover.add_evidence(time, status.evidence, is_complete);
        let due = handover.collect_due_positions(time);
        // A loss that an earlier request of this process has confirmed needs no further wait.
        let is_known_loss =
            !status.uncached.is_empty() && self.receiver.has_lost_holder(&status.stall.nodes);
        if due.intersects(&status.uncached) || is_known_loss || handover.is_expired(time) {
            return false;
        }
        self.receiver.update(|worker, now| {
            match due.is_empty() {
                true => worker.stop_watching(now),
                false => worker.start_watching(now, handover.get_evidence(time)),
            }
            worker.handle_agent_status(now, status.stall, status.receiver, status.idle_time);
        });
        true
    }

    fn build_subscription(&self, waited: Duration) -> Subscribe {
        let (mut needed, mut admitted) = Default::default();
        (self.receiver).update(|worker, _| {
            (needed, admitted) = (worker.take_needed(), worker.get_admitted_offsets());
        });
        Subscribe {
            layout: self.store.layout().clone(),
            holders: self.holders.clone(),
            needed,
            stream: (admitted.zip(self.window_bytes)).map(|(admitted, window_bytes)| {
                StreamDemand {
                    admitted,
                    task_window_bytes: window_bytes.min(self.task_window_bytes),
                    window_bytes,
                }
            }),
            job: self.job.clone(),
            download_limit: self.download_limit,
            waited,
        }
    }

    /// Starts the threads that store the blocks of the subscription `token`. They block on the socket and
    /// on the output, so that a block needs no change of threads, and a slow disk delays no status.
    async fn start_threads(&self, token: u128, threads: &BlockThreads) -> Option<Vec<BlockSocket>> {
        let extra_count = self.store.layout().requested_bytes() / BYTES_PER_THREAD;
        let thread_count = match extra_count {
            0 => 1,
            _ if self.window_bytes.is_some() || self.download_limit.is_some() => 1,
            _ => (std::thread::available_parallelism().map_or(1, usize::from))
                .min(MAX_THREAD_COUNT)
                .min(extra_count as usize + 1),
        };
        let mut sockets = Vec::new();
        while sockets.len() < thread_count {
            let socket = Arc::new(self.agent.open_socket(AgentService::Blocks(token)).await?);
            socket.set_nonblocking(false).ok()?;
            sockets.push(BlockSocket(socket.clone()));
            let (receiver, store, state) =
                (self.receiver.clone(), self.store.clone(), threads.0.clone());
            let receive = move || {
                let _ = receive_blocks(&socket, &receiver, &store, &state);
                state.failure.notify_one();
            };
            if let Err(error) = std::thread::Builder::new()
                .name("cep-blocks".to_owned())
                .spawn(receive)
            {
                self.agent
                    .avoid_agent(format_args!("cannot start a thread: {error}"));
                return None;
            }
        }
        Some(sockets)
    }
}

/// Stores the blocks that arrive on `socket`, until it ends or their subscription is closed.
fn receive_blocks(
    socket: &UnixStream,
    receiver: &Arc<Receiver>,
    store: &WorkerStore,
    state: &ThreadState,
) -> Option<()> {
    let buffer = ReceiveBuffer::receive(socket).ok()?;
    state.buffer_count.fetch_add(1, Ordering::Relaxed);
    let (mut reader, mut bytes) = (BufReader::new(socket), Vec::new());
    loop {
        let (frame, hashes): (BlockFrame, _) =
            read_frame_blocking(&mut reader, &mut bytes, MAX_AGENT_FRAME_BYTES).ok()?;
        let data = buffer.get_slot(frame.slot)?;
        (receiver.store_agent_blocks(store, &state.is_closed, &frame.blocks, data, hashes))
            .then_some(())?;
        let release = || rustix::net::send(socket, &[frame.slot], SendFlags::NOSIGNAL);
        rustix::io::retry_on_intr(release).ok()?;
    }
}

/// Once it is dropped, the threads of a subscription accept no further block.
#[derive(Default)]
struct BlockThreads(Arc<ThreadState>);

#[derive(Default)]
struct ThreadState {
    is_closed: AtomicBool,
    /// The number of threads that have got their buffers.
    buffer_count: AtomicUsize,
    failure: Notify,
}

impl Drop for BlockThreads {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Ordering::SeqCst);
    }
}

/// Dropping it ends the wait of the thread that reads it.
struct BlockSocket(Arc<UnixStream>);

impl Drop for BlockSocket {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}
