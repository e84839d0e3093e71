//! Executes the changes of the pool's state, and runs the task of each connection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cep_core::monitor::{CHECK_INTERVAL, MonitorAction};
use cep_core::source_choice::Source;
use cep_messages::access::{GrantList, GrantTable};
use cep_messages::cache::Site;
use cep_messages::pull::{FromSource, MAX_REQUEST_FRAME_BYTES, MAX_RESPONSE_FRAME_BYTES, ToSource};
use cep_transport::executor::{has_pending_job, spawn_connection};
use cep_transport::{Connection, Endpoint, Error, FrameReader, Service, open_data_socket};
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use super::connection::Phase;
use super::state::{ConnectionError, ConnectionKey, IDLE_TIMEOUT, PoolState};

/// A connection yields to other tasks and to the timers after it has handled responses for this long.
const MAX_POLL_DURATION: Duration = Duration::from_micros(500);

/// What the readers and the tasks of a pool share.
pub(super) struct Driver {
    pub endpoint: Endpoint,
    /// That of this process, which all its pulls state.
    pub site: Site,
    /// Time zero of the monitor, and of every reader's state machine.
    pub origin: Instant,
    pub runtime: Handle,
    /// The running checks of corrupt blocks.
    pub checks: Mutex<FxHashMap<Source, Shared<BoxFuture<'static, ()>>>>,
    state: Mutex<PoolState>,
    actions: mpsc::UnboundedSender<MonitorAction>,
    /// Signalled when the periodic check must run again.
    check_needed: Notify,
}

impl Driver {
    pub fn new(
        endpoint: Endpoint,
        site: Site,
        connection_limit: usize,
        actions: mpsc::UnboundedSender<MonitorAction>,
    ) -> Self {
        Self {
            endpoint,
            site,
            origin: Instant::now(),
            runtime: Handle::current(),
            checks: Mutex::default(),
            state: Mutex::new(PoolState::new(connection_limit)),
            actions,
            check_needed: Notify::new(),
        }
    }

    /// Applies `function` at the current time. It calls no handler, so the caller may hold any lock.
    pub fn update<T>(self: &Arc<Self>, function: impl FnOnce(&mut PoolState, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let output = function(&mut state, self.origin.elapsed());
        while let Some(key) = state.opened.pop() {
            if let Some(connection) = state.get_connection(key) {
                let (wakeup, is_direct) =
                    (connection.wakeup.clone(), connection.pipeline.is_direct());
                let task = self.clone().run_connection(key, wakeup, is_direct);
                connection.task = Some(spawn_connection(&connection.runtime, task));
            }
        }
        while let Some(action) = state.monitor.poll_action() {
            // The receiver ends with the pool.
            let _ = self.actions.send(action);
        }
        output
    }

    /// Starts the periodic check if `state` has stopped it. Call it after adding a request.
    pub fn start_checks(&self, state: &mut PoolState) {
        if !std::mem::replace(&mut state.is_checking, true) {
            self.check_needed.notify_one();
        }
    }

    /// Checks the connections while any is waiting, and closes the unused ones.
    pub async fn run_checks(self: Arc<Self>) -> Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            let is_checking = self.dispatch(|state, now| {
                state.is_checking = state.check_connections(now);
                state.is_checking
            });
            if !is_checking {
                let _ = timeout(IDLE_TIMEOUT / 4, self.check_needed.notified()).await;
            }
        }
    }

    /// Opens a connection that the pool does not manage.
    pub async fn connect(&self, source: Source) -> Result<Connection, Error> {
        self.start_tls(self.open_socket(source).await?).await
    }

    /// Like [`Self::update`], and then passes the events to their handlers.
    fn dispatch<T>(self: &Arc<Self>, function: impl FnOnce(&mut PoolState, Duration) -> T) -> T {
        let (output, events) =
            self.update(|state, now| (function(state, now), std::mem::take(&mut state.outbox)));
        for (recipient, event) in events {
            let handler = recipient.upgrade();
            // Its channel counts a reference as an unanswered request.
            drop(recipient);
            if let Some(handler) = handler {
                handler.handle_event(event);
            }
        }
        output
    }

    pub async fn open_socket(&self, source: Source) -> Result<TcpStream, Error> {
        let locator = self.endpoint.locator();
        let address = locator.locate_node(source.holder, source.address).await;
        Ok(open_data_socket(address).await?)
    }

    async fn start_tls(&self, socket: TcpStream) -> Result<Connection, Error> {
        (self.endpoint)
            .start_tls(socket, Service::Data, MAX_RESPONSE_FRAME_BYTES)
            .await
    }

    async fn run_connection(
        self: Arc<Self>,
        key: ConnectionKey,
        wakeup: Arc<Notify>,
        is_direct: bool,
    ) {
        let Err(error) = self.exchange_messages(key, &wakeup, is_direct).await;
        let address = key.source.address;
        tracing::debug!("the connection to source {address} has ended: {error}");
        self.dispatch(|state, now| state.handle_failure(now, key, &error));
    }

    /// Learns the `grants` by which a source has refused a pull. Returns the later ones of that dataset.
    fn exchange_grants(&self, grants: &GrantList) -> Option<GrantList> {
        let (grants, mut of_source) = (grants.clone().into_grants(), GrantTable::default());
        self.endpoint.add_relayed_grants(&grants);
        let own = self.endpoint.grants().get_known().table.clone();
        let own = own.get_grant(&grants.first()?.grant.dataset)?;
        (grants.into_iter()).for_each(|signed| _ = of_source.insert_grant(signed));
        let later = (own.sources.iter()).filter(|it| of_source.is_outdated_by(&it.grant));
        let later = GrantList::from_iter(later);
        let fits_frame = cep_messages::encode(&later).len() < MAX_REQUEST_FRAME_BYTES;
        (!later.is_empty() && fits_frame).then_some(later)
    }

    /// Connects, and runs until the connection fails. No slowness of the source or of a reader ends it.
    async fn exchange_messages(
        self: &Arc<Self>,
        key: ConnectionKey,
        wakeup: &Notify,
        is_direct: bool,
    ) -> Result<Infallible, ConnectionError> {
        let socket = self.open_socket(key.source).await?;
        self.dispatch(|state, now| state.set_phase(now, key, Phase::Handshaking));
        let Connection {
            reader, mut writer, ..
        } = self.start_tls(socket).await?;
        let phase = Phase::Open(writer.get_ref().clone());
        self.dispatch(|state, now| state.set_phase(now, key, phase));
        let mut input = Input {
            reader,
            is_batched: !is_direct,
            counted_bytes: 0,
        };
        let (mut messages, mut needs_flush, mut busy_time) = (Vec::new(), false, Duration::ZERO);
        loop {
            tokio::select! {
                biased;
                result = writer.flush(), if needs_flush => {
                    result?;
                    needs_flush = false;
                }
                // While the socket is full, requests wait in the pipeline, where they can be cancelled.
                () = wakeup.notified(), if !needs_flush => {
                    self.update(|state, now| state.take_messages(now, key, &mut messages));
                    needs_flush = !messages.is_empty();
                    messages.drain(..).try_for_each(|message| writer.queue(&message))?;
                }
                result = input.read_frame_or_part() => {
                    let ((frame, byte_count), started_at) = (result?, Instant::now());
                    if let Some((FromSource::Grants(grants), _)) = &frame
                        && let Some(later) = self.exchange_grants(grants)
                    {
                        writer.queue(&ToSource::Grants(later))?;
                        needs_flush = true;
                    }
                    self.dispatch(|state, now| state.handle_input(now, key, frame, byte_count))?;
                    busy_time += started_at.elapsed();
                    if has_pending_job() || busy_time >= MAX_POLL_DURATION {
                        busy_time = Duration::ZERO;
                        tokio::task::yield_now().await;
                    }
                }
            }
        }
    }
}

struct Input {
    reader: FrameReader,
    /// Whether the kernel collects much of a frame before it wakes the task.
    is_batched: bool,
    /// The bytes of the current frame that have been returned as a part.
    counted_bytes: usize,
}

/// A frame if it is complete, and its bytes that have not been counted as a part.
type FrameOrPart = (Option<(FromSource, Bytes)>, u64);

impl Input {
    /// Cancel-safe.
    fn read_frame_or_part(&mut self) -> impl Future<Output = Result<FrameOrPart, Error>> {
        poll_fn(|context| {
            let frame = match self.is_batched {
                true => self.reader.poll_batched(context),
                false => std::pin::pin!(self.reader.read_with_payload()).poll(context),
            }?;
            let partial_bytes = self.reader.get_partial_frame_bytes();
            let counted_bytes = std::mem::replace(&mut self.counted_bytes, partial_bytes);
            match frame {
                Poll::Ready((message, payload)) => {
                    let byte_count = Bytes::len(&payload).saturating_sub(counted_bytes);
                    Poll::Ready(Ok((Some((message, payload)), byte_count as u64)))
                }
                Poll::Pending if partial_bytes == counted_bytes => Poll::Pending,
                Poll::Pending => Poll::Ready(Ok((None, (partial_bytes - counted_bytes) as u64))),
            }
        })
    }
}
