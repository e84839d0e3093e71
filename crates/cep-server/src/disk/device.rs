//! Reads the uncached spans of one device into the page cache.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use cep_messages::pull::Absence;
use cep_messages::share::Share;
use cep_store::holder::{BlockFile, HolderStore, UncachedBlock};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::calls::{CALL_STALL_THRESHOLD, CallLimiter, Calls, SLOT_COUNT};
use super::depth::DepthTuner;
use super::elevator::{Elevator, Span};

/// The bytes of one system call, after which the completed reads are released.
const STEP_BYTES: u64 = 1 << 20;

struct Waiter {
    source: BlockFile,
    completion: oneshot::Sender<()>,
}

struct DeviceState {
    store: Arc<HolderStore>,
    calls: Calls,
    limiter: Arc<CallLimiter>,
    elevator: Mutex<Elevator<Waiter>>,
    tuner: Mutex<DepthTuner>,
    change: Notify,
}

/// The queue of one device, and the task that starts its spans.
pub(super) struct Device {
    state: Arc<DeviceState>,
    /// [`Calls::get_abandoned_count`] at the start.
    abandoned_count: u64,
    _task: AbortOnDropHandle<()>,
}

impl Device {
    pub fn start(store: Arc<HolderStore>, calls: Calls) -> Self {
        let abandoned_count = calls.get_abandoned_count();
        let state = Arc::new(DeviceState {
            store,
            calls,
            limiter: Arc::default(),
            elevator: Mutex::new(Elevator::new()),
            tuner: Mutex::new(DepthTuner::new()),
            change: Notify::new(),
        });
        Self {
            _task: AbortOnDropHandle::new(tokio::spawn(state.clone().start_spans())),
            state,
            abandoned_count,
        }
    }

    /// Returns whether a span may belong to an abandoned call. Its reads would then wait forever.
    pub fn is_outdated(&self) -> bool {
        self.state.calls.get_abandoned_count() != self.abandoned_count
    }

    /// Waits until `block` has been read. The positions `read_ahead` are read with it.
    pub async fn fetch_block(
        &self,
        share: Share,
        UncachedBlock { source, positions }: UncachedBlock,
        read_ahead: Range<u64>,
    ) -> Result<(), Absence> {
        let state = &self.state;
        let (completion, completed) = oneshot::channel();
        let (inode, path) = (source.file.inode(), source.file.path().clone());
        let waiter = Waiter { source, completion };
        state
            .elevator
            .lock()
            .add_read(share, inode, positions, read_ahead, waiter);
        state.change.notify_one();
        let read = async {
            // The wait notices only the calls that are abandoned after its start.
            if self.is_outdated() {
                return Err(Absence::Untested);
            }
            let _ = completed.await;
            Ok(())
        };
        (state.calls.wait_unless_blocked(&state.limiter, &path, read)).await?
    }
}

impl DeviceState {
    async fn start_spans(self: Arc<Self>) {
        loop {
            let depth = self.tuner.lock().get_depth();
            let slots = self.limiter.acquire_slots(SLOT_COUNT / depth).await;
            if let Some((span, source)) = self.select_span() {
                let (state, path) = (self.clone(), source.file.path().clone());
                let read = move || state.read_span(&source, &span);
                self.calls.start_call(&self.limiter, &path, slots, read);
                continue;
            }
            drop(slots);
            if self.elevator.lock().is_empty() {
                self.change.notified().await;
            } else {
                let _ = timeout(CALL_STALL_THRESHOLD, self.change.notified()).await;
            }
        }
    }

    fn select_span(&self) -> Option<(Span, BlockFile)> {
        let mut elevator = self.elevator.lock();
        let next = elevator.start_span(|waiter| {
            !waiter.completion.is_closed() && !self.calls.is_stalled(waiter.source.file.path())
        });
        let next = next.map(|(span, waiter)| (span, waiter.source.clone()));
        if next.is_none() {
            elevator.retain_reads(|waiter| !waiter.completion.is_closed());
        }
        next
    }

    fn read_span(&self, source: &BlockFile, span: &Span) {
        let mut buffer = Vec::new();
        for run in &span.positions {
            for start in run.clone().step_by(STEP_BYTES as usize) {
                let end = run.end.min(start + STEP_BYTES);
                if self.store.prefetch(source, start..end, &mut buffer) {
                    self.tuner.lock().record_read(Instant::now(), end - start);
                }
                let waiters = self.elevator.lock().advance_span(span, end);
                for waiter in waiters {
                    let _ = waiter.completion.send(());
                }
            }
        }
        let mut elevator = self.elevator.lock();
        elevator.end_span(span);
        if elevator.is_empty() {
            self.tuner.lock().record_idleness();
        }
        self.change.notify_one();
    }
}
