//! Makes a request wait for lost bytes or for a leader, and reports it meanwhile.
//!
//! Many programs take an error for the end of a file, for zeros or for an absent file. So a request
//! fails only for a refusal, at the timeout of the options, at the exit, or for a signal. Even then it
//! never fails a part of a call whose reader would go on. See `journal/mount-waits.md`.

use std::fmt::{self, Display};
use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cep_vfs::{Error, Namespace, OpenFile};
use fuser::{Errno, RequestId};
use futures_util::future::poll_immediate;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::reader_thread::describe_thread;
use crate::signals::{Interruption, end_reader, find_interruption};

/// The bounds of the delay between the attempts of a request.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A signal that may be handled interrupts no younger request, which is probably just slow.
const MIN_INTERRUPTED_AGE: Duration = Duration::from_secs(2);
/// A request is reported at its first failure, or without one at this age.
const MAX_SILENCE: Duration = Duration::from_secs(25);
const REPORT_INTERVAL: Duration = Duration::from_secs(20);
/// An attempt that starts within this time of a failure belongs to the same outage.
const MAX_OUTAGE_GAP: Duration = Duration::from_secs(8);
/// An outage is forgotten this long after its last failure. No attempt that belongs to it takes longer.
const OUTAGE_LIFETIME: Duration = Duration::from_secs(60);
/// How long a lookup waits for a leader that has just exceeded the timeout.
const LEADER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the exit waits for the rest of a call before it ends the reader.
const EXIT_GRACE_PERIOD: Duration = Duration::from_secs(3);

/// A request of the kernel. `thread_id` is 0 for a thread outside the mount's PID namespace.
#[derive(Clone, Copy)]
pub struct Request {
    pub id: RequestId,
    pub thread_id: u32,
}

/// What a request needs.
pub enum Subject<'a> {
    /// A range of the file with this inode number.
    Bytes(u64, &'a OpenFile, Range<u64>),
    /// The entry or listing of a path in the mount.
    Path(&'a str),
}

impl Subject<'_> {
    /// Returns the key of its outage: the inode number of a file, or `None` for the leader.
    fn get_outage_key(&self) -> Option<u64> {
        match self {
            Self::Bytes(inode, ..) => Some(*inode),
            Self::Path(_) => None,
        }
    }
}

impl Display for Subject<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bytes(_, file, range) => {
                let (start, end) = (range.start, range.end.min(file.length()));
                let (path, version) = (file.path(), file.version().name());
                write!(formatter, "bytes [{start}, {end}) of {path:?} in {version}")
            }
            Self::Path(path) => write!(formatter, "the path {path:?}"),
        }
    }
}

struct Wait {
    thread_id: u32,
    subject: String,
    started_at: Instant,
    last_error: Option<Error>,
    reported_at: Option<Instant>,
    is_signalled: bool,
}

/// Consecutive failures of one file, or of the leader. Their requests share one timeout, because the
/// kernel and some libraries repeat a failed request.
struct Outage {
    started_at: Instant,
    failed_at: Instant,
    error: Error,
}

/// The requests that have not completed at once.
pub struct Waits {
    namespace: Arc<Namespace>,
    timeout: Option<Duration>,
    requests: Mutex<FxHashMap<RequestId, Wait>>,
    outages: Mutex<FxHashMap<Option<u64>, Outage>>,
    is_exiting: watch::Sender<bool>,
}

struct Registration<'a>(&'a Waits, RequestId);

impl Registration<'_> {
    fn update<T>(&self, function: impl FnOnce(&mut Wait) -> T) -> T {
        let mut requests = self.0.requests.lock();
        function(
            requests
                .get_mut(&self.1)
                .expect("the request is registered"),
        )
    }

    fn record_error(&self, error: &Error) {
        self.update(|wait| wait.last_error = Some(error.clone()));
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.requests.lock().remove(&self.1);
    }
}

pub fn convert_error(error: Error) -> Errno {
    match error {
        Error::Absent(_) => Errno::ENOENT,
        Error::Alias(_) => Errno::EINVAL,
        Error::Unavailable(_) | Error::Failed(_) => Errno::EIO,
    }
}

impl Waits {
    pub fn new(namespace: Arc<Namespace>, timeout: Option<Duration>) -> Self {
        Self {
            namespace,
            timeout,
            requests: Mutex::default(),
            outages: Mutex::default(),
            is_exiting: watch::Sender::new(false),
        }
    }

    pub fn has_timeout(&self) -> bool {
        self.timeout.is_some()
    }

    /// Repeats `attempt` while it is [`Error::Unavailable`]. Its argument says whether it is a retry.
    /// `may_continue_call` says whether an error could make the thread's call return short.
    pub async fn complete_request<T, A, C>(
        &self,
        request: Request,
        subject: Subject<'_>,
        attempt: impl Fn(bool) -> A,
        may_continue_call: impl Fn() -> C,
    ) -> Result<T, Errno>
    where
        A: Future<Output = Result<T, Error>>,
        C: Future<Output = bool>,
    {
        if self.is_exiting() && !may_continue_call().await {
            return Err(Errno::ENOTCONN);
        }
        let mut first_attempt = Box::pin(attempt(false));
        let first_result = match poll_immediate(&mut first_attempt).await {
            Some(Ok(value)) => return Ok(value),
            result => result,
        };
        let (registration, key) = (self.register(request, &subject), subject.get_outage_key());
        let wait = async {
            let first_attempt = async {
                match first_result {
                    Some(result) => result,
                    None => first_attempt.await,
                }
            };
            let wait_for_exit = async {
                let _ = self.is_exiting.subscribe().wait_for(|it| *it).await;
                if may_continue_call().await {
                    sleep(EXIT_GRACE_PERIOD).await;
                }
            };
            let errno = tokio::select! {
                result = self.retry_until_timeout(&registration, key, first_attempt, &attempt) => {
                    match result {
                        Ok(value) => return Ok(value),
                        Err(error) => convert_error(error),
                    }
                }
                () = wait_for_exit => Errno::ENOTCONN,
            };
            if !may_continue_call().await
                || end_reader(request.thread_id, "whose read would return short")
            {
                return Err(errno);
            }
            tracing::warn!(
                "the read of {subject} keeps waiting: an error could make it return short, and the mount cannot end {}",
                describe_thread(request.thread_id)
            );
            loop {
                match attempt(true).await {
                    Ok(value) => return Ok(value),
                    Err(error) => registration.record_error(&error),
                }
                sleep(MAX_RETRY_DELAY).await;
            }
        };
        let wait_for_interruption = async {
            loop {
                sleep(SIGNAL_POLL_INTERVAL).await;
                let (is_signalled, age) =
                    registration.update(|wait| (wait.is_signalled, wait.started_at.elapsed()));
                match find_interruption(request.thread_id, is_signalled) {
                    Some(Interruption::Fatal) => return,
                    Some(_) if age >= MIN_INTERRUPTED_AGE && !may_continue_call().await => return,
                    _ => {}
                }
            }
        };
        // The box keeps the future of a cached read small.
        Box::pin(async {
            tokio::select! {
                result = wait => result,
                () = wait_for_interruption => Err(Errno::EINTR),
            }
        })
        .await
    }

    async fn retry_until_timeout<T, A: Future<Output = Result<T, Error>>>(
        &self,
        registration: &Registration<'_>,
        key: Option<u64>,
        first_attempt: impl Future<Output = Result<T, Error>>,
        attempt: &impl Fn(bool) -> A,
    ) -> Result<T, Error> {
        let (mut attempted_at, mut delay) = (Instant::now(), MIN_RETRY_DELAY);
        let mut result = tokio::select! {
            biased;
            result = first_attempt => result,
            error = self.wait_for_repeated_timeout(), if key.is_none() => Err(error),
        };
        while let Err(error @ Error::Unavailable(_)) = result {
            registration.record_error(&error);
            let deadline = self.record_failure(key, attempted_at, &error);
            attempted_at = Instant::now();
            let retry = pin!(async move {
                sleep(delay).await;
                attempt(true).await
            });
            result = match deadline {
                None => retry.await,
                Some(deadline) => timeout_at(deadline, retry).await.map_err(|_| {
                    self.record_failure(key, attempted_at, &error);
                    error
                })?,
            };
            if result.is_ok() {
                self.outages.lock().remove(&key);
            }
            delay = (2 * delay).min(MAX_RETRY_DELAY);
        }
        result
    }

    /// Returns the deadline of the outage that an attempt from `attempted_at` has met, if it has one.
    fn record_failure(
        &self,
        key: Option<u64>,
        attempted_at: Instant,
        error: &Error,
    ) -> Option<Instant> {
        let (timeout, now, mut outages) = (self.timeout?, Instant::now(), self.outages.lock());
        let ongoing = (outages.get(&key)).filter(|it| attempted_at < it.failed_at + MAX_OUTAGE_GAP);
        let started_at = ongoing.map_or(now, |outage| outage.started_at);
        let outage = Outage {
            started_at,
            failed_at: now,
            error: error.clone(),
        };
        outages.insert(key, outage);
        started_at.checked_add(timeout)
    }

    /// Returns if the leader has just exceeded the timeout, and is still silent. Each lookup would
    /// otherwise wait for it in full, and those of one path in turn.
    async fn wait_for_repeated_timeout(&self) -> Error {
        let failure = self.outages.lock().get(&None).and_then(|outage| {
            let age = outage.failed_at.elapsed();
            (outage.started_at.elapsed() >= self.timeout? && age < MAX_OUTAGE_GAP)
                .then(|| (age, outage.error.clone()))
        });
        if let Some((age, error)) = failure {
            if age >= LEADER_PROBE_TIMEOUT {
                sleep(LEADER_PROBE_TIMEOUT).await;
            }
            if !self.namespace.has_leader() {
                return error;
            }
        }
        pending().await
    }

    fn register(&self, request: Request, subject: &Subject<'_>) -> Registration<'_> {
        let wait = Wait {
            thread_id: request.thread_id,
            subject: subject.to_string(),
            started_at: Instant::now(),
            last_error: None,
            reported_at: None,
            is_signalled: false,
        };
        self.requests.lock().insert(request.id, wait);
        Registration(self, request.id)
    }

    /// Notes that the thread of the request `id` has a signal. Returns whether that request waits.
    pub fn record_signal(&self, id: RequestId) -> bool {
        let mut requests = self.requests.lock();
        (requests.get_mut(&id).map(|wait| wait.is_signalled = true)).is_some()
    }

    /// Logs each request whose report is due.
    pub fn report_requests(&self) {
        let (now, mut reports) = (Instant::now(), Vec::new());
        for wait in self.requests.lock().values_mut() {
            let age = now - wait.started_at;
            let is_due = match wait.reported_at {
                Some(reported_at) => now >= reported_at + REPORT_INTERVAL,
                None => wait.last_error.is_some() || age >= MAX_SILENCE,
            };
            if is_due {
                wait.reported_at = Some(now);
                let cause = (wait.last_error.as_ref())
                    .map_or("the cluster has yet to answer".to_owned(), Error::to_string);
                let text = format!(
                    "has waited {} s for {}: {cause}",
                    age.as_secs(),
                    wait.subject
                );
                reports.push((wait.thread_id, text));
            }
        }
        for (thread_id, text) in reports {
            tracing::warn!("{} {text}", describe_thread(thread_id));
        }
        (self.outages.lock()).retain(|_, outage| now < outage.failed_at + OUTAGE_LIFETIME);
    }

    /// Fails the requests from now on, except those that continue a call.
    pub fn start_exit(&self) {
        self.is_exiting.send_replace(true);
    }

    pub fn is_exiting(&self) -> bool {
        *self.is_exiting.borrow()
    }
}
