//! Serves one inbound connection in one task.
//!
//! A pull waits for its data, and then for the link. A relay whose store is in memory reads it only
//! when it can be written.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use cep_layout::{LEAF_BYTES, PeerId, VersionId};
use cep_messages::pull::{
    Absence, BlockRequest, FromSource, MAX_PENDING_PULL_COUNT, MAX_PULL_BLOCK_COUNT,
    MAX_PULL_LEAF_COUNT, MAX_REQUEST_FRAME_BYTES, MAX_RESPONSE_FRAME_BYTES, MAX_TEST_LEAF_COUNT,
    Pull, ToSource,
};
use cep_messages::share::Owner;
use cep_transport::{
    Connection, FrameReader, FrameWriter, Role, answer_ping, count_undelivered_bytes,
};
use futures_util::future::{AbortHandle, Abortable, BoxFuture, OptionFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use super::access::{Permission, ReadGuard};
use super::contention::WaitingConnection;
use super::memory::{ConnectionMemory, Reservation};
use super::relay;
use super::response::Response;
use super::send_queue::Ticket;
use crate::connection_usage::SharedUsage;
use crate::demand::Decision;
use crate::pending_pull::{Outcome, PendingPull, Stage};
use crate::send_queue::count_pull_bytes;
use crate::state::{Origin, ServerState};

/// A pull that waits this long for a holder's disk or link is reported to its receiver as deferred.
const DEFERRAL_DELAY: Duration = Duration::from_millis(5);
/// The interval at which a waiting optional pull checks whether the server has become busy.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A connection whose receiver keeps it busy yields to other tasks and to the timers after this long.
const MAX_POLL_DURATION: Duration = Duration::from_millis(2);
/// A connection is closed, which frees its responses, when its receiver takes no byte for this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
enum ServeError {
    #[error(transparent)]
    Transport(#[from] cep_transport::Error),
    #[error("a request exceeds {MAX_PULL_BLOCK_COUNT} blocks or {MAX_PULL_LEAF_COUNT} leaves")]
    PullTooLarge,
    #[error("more than {MAX_PENDING_PULL_COUNT} requests are pending")]
    TooManyPulls,
    #[error("the receiver has taken no byte for {WRITE_TIMEOUT:?}")]
    WriteTimeout,
}

/// A request to verify the source's own copy of a block. It is the last of its connection.
struct Check {
    version: VersionId,
    source: Option<PeerId>,
    block: BlockRequest,
}

/// A sample of the bytes that wait for a receiver. A slow link may need minutes for one response, and
/// even until its socket takes more, so only the sizes of both queues show that it advances.
struct BlockedWrite {
    sampled_at: Instant,
    queued_bytes: usize,
    socket_bytes: u64,
}

impl BlockedWrite {
    fn sample_queues(writer: &FrameWriter, now: Instant) -> Self {
        let socket_bytes = writer
            .get_ref()
            .with_socket(|socket| count_undelivered_bytes(socket));
        Self {
            sampled_at: now,
            queued_bytes: writer.get_queued_bytes(),
            socket_bytes: socket_bytes.unwrap_or(0),
        }
    }

    /// Fails if no byte has left either queue within [`WRITE_TIMEOUT`] of the sample.
    fn check_progress(&mut self, writer: &FrameWriter, now: Instant) -> Result<(), ServeError> {
        if now >= self.sampled_at + WRITE_TIMEOUT {
            let previous = std::mem::replace(self, Self::sample_queues(writer, now));
            if self.queued_bytes >= previous.queued_bytes
                && self.socket_bytes == previous.socket_bytes
            {
                return Err(ServeError::WriteTimeout);
            }
        }
        Ok(())
    }
}

struct Responder<'a> {
    state: &'a ServerState,
    usage: SharedUsage,
    /// The owner of all its pulls, unless the receiver is a node, which also pulls for others.
    owner: Option<Owner>,
    guard: ReadGuard,
    reader: FrameReader,
    writer: FrameWriter,
    pulls: Vec<PendingPull>,
    operations: FuturesUnordered<Abortable<BoxFuture<'a, Outcome>>>,
    ticket: Ticket<'a>,
    memory: ConnectionMemory,
    waiting: Option<WaitingConnection<'a>>,
    /// Set while the socket has not taken all queued frames.
    blocked_write: Option<BlockedWrite>,
    timer: Pin<Box<Sleep>>,
}

pub(super) async fn serve_connection(
    socket: TcpStream,
    state: Arc<ServerState>,
    usage: SharedUsage,
) {
    match answer_requests(socket, &state, usage).await {
        Ok(()) | Err(ServeError::Transport(cep_transport::Error::Closed)) => {}
        Err(error) => tracing::debug!("closing an inbound connection: {error}"),
    }
}

async fn answer_requests(
    socket: TcpStream,
    state: &ServerState,
    usage: SharedUsage,
) -> Result<(), ServeError> {
    let Some(socket) = answer_ping(socket, || state.get_probe_reply()).await? else {
        return Ok(());
    };
    let connection = state.endpoint.accept(socket, MAX_REQUEST_FRAME_BYTES);
    let mut responder = Responder::new(state, connection.await?, usage);
    let check = poll_fn(|context| responder.poll_requests(context)).await?;
    responder.discard_pulls();
    // The receiver waits until the connection is closed.
    match state.find_origin(check.source) {
        Origin::Holder(holder) => holder.check_block(check.version, check.block).await,
        Origin::Relay(relay) => {
            let verify = move || relay.get_store().check_block(check.version, &check.block);
            let _ = tokio::task::spawn_blocking(verify).await;
        }
        // It serves only from memory, what it has just verified.
        Origin::Cache(_) | Origin::None => {}
    }
    Ok(())
}

fn check_size(blocks: &[BlockRequest]) -> Result<(), ServeError> {
    let leaf_count = blocks
        .iter()
        .map(|block| block.leaves.count())
        .fold(0, u64::saturating_add);
    let is_addressable = |block: &BlockRequest| {
        block
            .leaves
            .bounds()
            .is_none_or(|bounds| bounds.end <= u64::MAX / LEAF_BYTES)
    };
    if blocks.len() > MAX_PULL_BLOCK_COUNT
        || leaf_count > MAX_PULL_LEAF_COUNT
        || !blocks.iter().all(is_addressable)
    {
        return Err(ServeError::PullTooLarge);
    }
    Ok(())
}

impl Drop for Responder<'_> {
    /// An eviction refuses the pending pulls, so that their receiver does not take it for a failure of the path.
    fn drop(&mut self) {
        if !self.pulls.is_empty() && self.usage.lock().is_evicted {
            // It cannot wait for a full socket, whose receiver has bytes to read anyway.
            let _ = self.writer.send(&FromSource::Evicted).now_or_never();
        }
    }
}

impl<'a> Responder<'a> {
    fn new(state: &'a ServerState, mut connection: Connection, usage: SharedUsage) -> Self {
        connection
            .writer
            .set_max_frame_bytes(MAX_RESPONSE_FRAME_BYTES);
        let (now, identity) = (Instant::now(), &connection.identity);
        usage.lock().used_at = now.into_std();
        Self {
            state,
            usage,
            owner: (identity.role != Role::Node).then(|| identity.get_owner()),
            guard: ReadGuard::new(&state.endpoint, identity.clone()),
            ticket: state.send_queue.create_ticket(connection.writer.get_ref()),
            reader: connection.reader,
            writer: connection.writer,
            pulls: Vec::new(),
            operations: FuturesUnordered::new(),
            memory: state.memory.add_connection(),
            waiting: None,
            blocked_write: None,
            timer: Box::pin(sleep_until(now)),
        }
    }

    fn discard_pulls(&mut self) {
        self.pulls.clear();
        self.operations.clear();
        self.ticket.withdraw();
        self.waiting = None;
    }

    /// Answers requests until one is a [`Check`].
    fn poll_requests(&mut self, context: &mut Context<'_>) -> Poll<Result<Check, ServeError>> {
        let (started_at, mut has_responded) = (Instant::now(), false);
        loop {
            let now = Instant::now();
            if has_responded && now >= started_at + MAX_POLL_DURATION {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            // A receiver that does not read its replies must not make them accumulate.
            while self.writer.get_queued_bytes() < 2 * MAX_RESPONSE_FRAME_BYTES
                && let Poll::Ready(request) = self.poll_request(context)
            {
                if let Some(check) = self.accept_request(request?, now)? {
                    return Poll::Ready(Ok(check));
                }
            }
            self.refuse_optional_pulls(now)?;
            while let Poll::Ready(Some(outcome)) = self.operations.poll_next_unpin(context) {
                outcome.map_or(Ok(()), |outcome| self.apply_outcome(outcome))?;
            }
            self.answer_cancelled_pulls()?;
            let retry_at = match self.poll_response(context, now)? {
                Poll::Ready(()) => {
                    has_responded = true;
                    continue;
                }
                Poll::Pending => self.ticket.get_retry_time(),
            };
            self.announce_deferrals(now)?;
            let was_blocked = self.blocked_write.is_some();
            if self.poll_flush(context, now)? && was_blocked {
                continue;
            }
            if self.poll_timer(context, now, retry_at).is_pending() {
                return Poll::Pending;
            }
        }
    }

    fn poll_request(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<ToSource, cep_transport::Error>> {
        pin!(self.reader.read()).poll(context)
    }

    fn accept_request(
        &mut self,
        request: ToSource,
        now: Instant,
    ) -> Result<Option<Check>, ServeError> {
        self.usage.lock().used_at = now.into_std();
        // An aborted operation remains until it is polled.
        if self.pulls.len().max(self.operations.len() / 2) >= MAX_PENDING_PULL_COUNT {
            return Err(ServeError::TooManyPulls);
        }
        match request {
            ToSource::Pull(pull) if !self.state.is_addressed(pull.node) => {
                let (id, node) = (pull.id, self.state.get_probe_reply().node);
                self.writer.queue(&FromSource::WrongNode { id, node })?;
            }
            ToSource::Pull(mut pull) => {
                check_size(&pull.blocks)?;
                if self.refuse_unpermitted_pull(&pull, false)? {
                    return Ok(None);
                }
                pull.share.owner = self.owner.unwrap_or(pull.share.owner);
                pull.is_test &= count_pull_bytes(&pull) <= MAX_TEST_LEAF_COUNT * LEAF_BYTES;
                if pull.is_test {
                    (pull.is_optional, pull.read_ahead) = (false, 0..0);
                }
                self.refer_or_accept_pull(Arc::new(pull), now)?;
            }
            ToSource::Cancel { id } => {
                for pending in &mut self.pulls {
                    pending.is_cancelled |= pending.pull.id == id;
                }
            }
            ToSource::Grants(grants) => self
                .state
                .endpoint
                .add_relayed_grants(&grants.into_grants()),
            ToSource::Probe => {
                let reply = FromSource::ProbeReply(self.state.get_probe_reply());
                self.writer.queue(&reply)?;
            }
            ToSource::ListHoldings {
                version,
                node,
                filter,
            } => {
                let (state, reads_all) = (self.state, self.guard.reads_all());
                // The bytes of a holder that waits for a leader are not lost, although it sends none.
                if !state.endpoint.grants().get_known().covers_all_datasets()
                    && node.is_some()
                    && state.is_addressed(node)
                    && state.lease_renewal.take_request(now.into_std())
                {
                    self.writer.queue(&FromSource::RenewLease)?;
                }
                self.start_operation(async move {
                    Outcome::Reply(state.list_holdings(version, node, &filter, reads_all).await)
                });
            }
            ToSource::CheckBlock {
                version,
                source,
                block,
            } => {
                check_size(std::slice::from_ref(&block))?;
                return Ok(Some(Check {
                    version,
                    source,
                    block,
                }));
            }
        }
        Ok(None)
    }

    /// Answers `pull` and returns true, unless its receiver may get a response that `has_bytes` or not.
    fn refuse_unpermitted_pull(
        &mut self,
        pull: &Pull,
        has_bytes: bool,
    ) -> Result<bool, ServeError> {
        let find_name = || self.state.find_version_name(pull.source, pull.version);
        match self.guard.check_read(find_name) {
            Permission::Granted => return Ok(false),
            Permission::UnknownVersion if !has_bytes => return Ok(false),
            Permission::UnknownVersion | Permission::Unconfirmed => {}
            Permission::Denied(known) => {
                if let Some(grants) = self.guard.take_unsent_grants(known) {
                    self.writer.queue(&FromSource::Grants(grants))?;
                }
            }
        }
        self.writer.queue(&FromSource::Blocks {
            id: pull.id,
            blocks: Response::absent(pull, Absence::Unready).headers,
            wait_us: 0,
        })?;
        Ok(true)
    }

    /// Answers the cancelled pulls that have their data. An earlier answer would hide a blocked disk
    /// from the receiver, which sends no further pull while one is late.
    fn answer_cancelled_pulls(&mut self) -> Result<(), ServeError> {
        let is_due = |pending: &mut PendingPull| {
            pending.is_cancelled && !matches!(pending.stage, Stage::Waiting(_))
        };
        for pending in self.pulls.extract_if(.., is_due) {
            let id = pending.pull.id;
            let blocks = Response::absent(&pending.pull, Absence::Unready).headers;
            self.writer.queue(&FromSource::Blocks {
                id,
                blocks,
                wait_us: 0,
            })?;
        }
        Ok(())
    }

    /// Records the demand for a holder's bytes, and refers a direct read to its caches.
    fn refer_or_accept_pull(&mut self, pull: Arc<Pull>, now: Instant) -> Result<(), ServeError> {
        let state = self.state;
        let cache = state.cache.get().filter(|_| !pull.is_test);
        let (Origin::Holder(_), Some(cache)) = (state.find_origin(pull.source), cache) else {
            self.accept_pull(pull, now);
            return Ok(());
        };
        let queue = &state.send_queue;
        let must_wait = queue.has_backlog() || state.contention.is_saturated(now.into_std());
        let backlog = must_wait.then(|| queue.get_load());
        match cache.get_demand().record_pull(now, &pull, backlog) {
            Decision::Serve => self.accept_pull(pull, now),
            Decision::Refer(caches) => self.apply_outcome(Outcome::Referred(pull, Some(caches)))?,
            Decision::Wait(pending) => drop(self.start_operation(async move {
                Outcome::Referred(pull, cache.get_demand().wait_for_referrals(pending).await)
            })),
        }
        Ok(())
    }

    fn accept_pull(&mut self, pull: Arc<Pull>, now: Instant) {
        let state = self.state;
        let key = state.send_queue.create_key(&pull);
        let origin = state.find_origin(pull.source);
        // A wait for a relay's own source, or behind a backlog, is seldom brief.
        let mut defer_at = now;
        if !matches!(origin, Origin::Relay(_)) && !state.send_queue.has_backlog() {
            defer_at += DEFERRAL_DELAY;
        }
        let mut is_deferral_postponed = false;
        let stage = match (origin, pull.clone()) {
            (Origin::Relay(receiver), pull) if receiver.get_store().is_on_disk() => {
                is_deferral_postponed =
                    !state.send_queue.has_backlog() && !relay::must_wait(&*receiver, &pull);
                let reservation = self.reserve_memory(&pull, true);
                Stage::Waiting(self.start_operation(async move {
                    let lacking = relay::wait_for_leaves(&*receiver, &pull).await;
                    let reservation = reservation.await;
                    let read = relay::read_from_disk(receiver, pull, lacking);
                    Outcome::Advanced(key, Stage::Read(read.await, reservation))
                }))
            }
            (Origin::Relay(receiver), pull) if relay::must_wait(&*receiver, &pull) => {
                Stage::Waiting(self.start_operation(async move {
                    let lacking = relay::wait_for_leaves(&*receiver, &pull).await;
                    Outcome::Advanced(key, Stage::Relayed(receiver, lacking))
                }))
            }
            (Origin::Relay(receiver), _) => Stage::Relayed(receiver, Vec::new()),
            (Origin::Holder(holder), pull) => {
                let reservation = self.reserve_memory(&pull, false);
                Stage::Waiting(self.start_operation(async move {
                    let reservation = reservation.await;
                    let response = holder.read(pull, &state.send_queue).await;
                    Outcome::Advanced(key, Stage::Read(response, reservation))
                }))
            }
            (Origin::Cache(cache), pull) => {
                let reservation = self.reserve_memory(&pull, false);
                Stage::Waiting(self.start_operation(async move {
                    let reservation = reservation.await;
                    let response = cache.clone().read_blocks(&pull).await.into_iter().collect();
                    Outcome::Advanced(key, Stage::Read(response, reservation))
                }))
            }
            (Origin::None, pull) => Stage::Read(Response::absent(&pull, Absence::Unready), None),
        };
        self.waiting
            .get_or_insert_with(|| state.contention.add_connection(&pull));
        self.pulls.push(PendingPull {
            pull,
            key,
            received_at: now,
            defer_at: (!is_deferral_postponed).then_some(defer_at),
            is_deferral_postponed,
            is_cancelled: false,
            stage,
        });
    }

    /// Waits for the memory of the response to `pull`. That of a test is too small to count.
    fn reserve_memory(
        &self,
        pull: &Pull,
        is_relayed: bool,
    ) -> OptionFuture<impl Future<Output = Reservation> + use<>> {
        let reserve = || self.memory.reserve(count_pull_bytes(pull), is_relayed);
        (!pull.is_test).then(reserve).into()
    }

    fn start_operation(&self, operation: impl Future<Output = Outcome> + Send + 'a) -> AbortHandle {
        let (operation, handle) = abortable(Box::pin(operation) as BoxFuture<'a, Outcome>);
        self.operations.push(operation);
        handle
    }

    fn apply_outcome(&mut self, outcome: Outcome) -> Result<(), ServeError> {
        match outcome {
            Outcome::Advanced(key, stage) => {
                if let Some(pending) = self.pulls.iter_mut().find(|pending| pending.key == key) {
                    pending.stage = stage;
                    if pending.is_deferral_postponed {
                        pending.defer_at = Some(pending.received_at);
                    }
                }
            }
            Outcome::Referred(pull, None) => self.accept_pull(pull, Instant::now()),
            Outcome::Referred(pull, Some(caches)) => {
                let id = pull.id;
                self.writer.queue(&FromSource::Referred { id, caches })?;
            }
            Outcome::Reply(message) => self.writer.queue(&message)?,
        }
        Ok(())
    }

    fn has_optional_pull(&self) -> bool {
        self.pulls.iter().any(|pending| pending.pull.is_optional)
    }

    fn refuse_optional_pulls(&mut self, now: Instant) -> Result<(), ServeError> {
        let (contention, queue) = (&self.state.contention, &self.state.send_queue);
        let pulls = self.pulls.iter().map(|pending| &*pending.pull);
        let mut optional = pulls.filter(|pull| pull.is_optional);
        let byte_count = optional.clone().map(count_pull_bytes).sum();
        if let Some(share) = optional.next().map(|pull| pull.share)
            && contention.is_busy(now.into_std(), (share, byte_count), queue.has_backlog())
        {
            for pending in self
                .pulls
                .extract_if(.., |pending| pending.is_refusable(now))
            {
                if let Stage::Waiting(operation) = pending.stage {
                    operation.abort();
                }
                self.writer.queue(&FromSource::Busy {
                    id: pending.pull.id,
                })?;
            }
        }
        Ok(())
    }

    /// Answers the most urgent pull that waits for the link, once it is admitted.
    fn poll_response(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Result<Poll<()>, ServeError> {
        // What the socket has not taken waits for this receiver, and not for the link.
        let is_ready = |pending: &&PendingPull| {
            self.blocked_write.is_none() && !matches!(pending.stage, Stage::Waiting(_))
        };
        let keys = self
            .pulls
            .iter()
            .filter(is_ready)
            .map(|pending| pending.key);
        let Poll::Ready(mut admission) = self.ticket.poll_admission(context, keys) else {
            return Ok(Poll::Pending);
        };
        let index = (self.pulls.iter()).position(|pending| pending.key == admission.get_key());
        let pending = self.pulls.swap_remove(index.expect("its key was offered"));
        let (response, _reservation) = match pending.stage {
            Stage::Read(response, reservation) => (response, reservation),
            Stage::Relayed(receiver, lacking) => (
                relay::read_blocks(&*receiver, &pending.pull, &lacking),
                None,
            ),
            Stage::Waiting(_) => unreachable!("only a pull with its data is admitted"),
        };
        // The grants may have changed while the pull was waiting, and a cache has only now found the version.
        if self.refuse_unpermitted_pull(&pending.pull, !response.payload.is_empty())? {
            admission.set_sent_bytes(0);
            return Ok(Poll::Ready(()));
        }
        admission.set_sent_bytes(response.payload.len() as u64);
        if pending.pull.node.is_some()
            && matches!(
                self.state.find_origin(pending.pull.source),
                Origin::Holder(_)
            )
            && self.state.lease_renewal.take_request(now.into_std())
        {
            self.writer.queue(&FromSource::RenewLease)?;
        }
        let message = FromSource::Blocks {
            id: pending.pull.id,
            blocks: response.headers,
            wait_us: pending.received_at.elapsed().as_micros() as u64,
        };
        self.writer
            .queue_with_payload(&message, response.payload.into())?;
        self.poll_flush(context, now)?;
        Ok(Poll::Ready(()))
    }

    fn announce_deferrals(&mut self, now: Instant) -> Result<(), ServeError> {
        for pending in &mut self.pulls {
            if pending.defer_at.take_if(|time| *time <= now).is_some() {
                self.writer.queue(&FromSource::Deferred {
                    id: pending.pull.id,
                })?;
            }
        }
        Ok(())
    }

    /// Offers the queued frames to the socket, and returns whether it has taken them all.
    fn poll_flush(&mut self, context: &mut Context<'_>, now: Instant) -> Result<bool, ServeError> {
        let has_frames = self.blocked_write.is_some() || self.writer.get_queued_bytes() > 0;
        if has_frames && pin!(self.writer.flush()).poll(context)?.is_pending() {
            self.blocked_write
                .get_or_insert_with(|| BlockedWrite::sample_queues(&self.writer, now))
                .check_progress(&self.writer, now)?;
            return Ok(false);
        }
        self.blocked_write = None;
        if self.pulls.is_empty() {
            self.waiting = None;
        }
        Ok(true)
    }

    fn poll_timer(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
        retry_at: Option<Instant>,
    ) -> Poll<()> {
        let deadlines = [
            retry_at,
            self.pulls
                .iter()
                .filter_map(|pending| pending.defer_at)
                .min(),
            self.has_optional_pull().then(|| now + BUSY_POLL_INTERVAL),
            self.blocked_write
                .as_ref()
                .map(|write| write.sampled_at + WRITE_TIMEOUT),
        ];
        let Some(deadline) = deadlines.into_iter().flatten().min() else {
            return Poll::Pending;
        };
        if self.timer.deadline() != deadline {
            self.timer.as_mut().reset(deadline);
        }
        self.timer.as_mut().poll(context)
    }
}
