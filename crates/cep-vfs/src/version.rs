//! A version that this process has seen, and whether it may still be served.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, Weak};
use std::time::{Duration, SystemTime};

use cep_layout::{VersionId, VersionInfo, VersionName};
use cep_messages::catalog::PathEntry;
use cep_messages::log::UnixSeconds;
use cep_peer::ClientError;
use cep_session::{ErrorKind, SchedulerClient, catalog};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::file_sequence::FileSequence;

/// How often the status of a version is queried while it is in use. A front end may let the kernel
/// cache a result for this long.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The use of an older status first awaits a query, as after a pause of this process.
const MAX_STATUS_AGE: Duration = Duration::from_secs(6);
/// The same for a failure, so that a version is readable soon after it has been sealed again.
const MAX_FAILURE_AGE: Duration = Duration::from_millis(200);
/// How long a use waits for a query. The query continues, and its answer applies when it arrives.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit of the unanswered queries of one version. They overlap behind a slow link.
const MAX_QUERY_COUNT: usize = 4;
/// The first of the derived modification times: 2000-01-01.
const FIRST_MODIFICATION_TIME: Duration = Duration::from_secs(946_684_800);

/// One name with one digest, for the life of the process.
pub struct Version {
    index: u32,
    info: VersionInfo,
    modified_at: Option<UnixSeconds>,
    pub(crate) file_sequence: Mutex<FileSequence>,
    scheduler: SchedulerClient,
    /// Notifies only when the version becomes valid or invalid.
    status: watch::Sender<Status>,
    refresh_lock: tokio::sync::Mutex<()>,
    query_slots: Arc<Semaphore>,
    /// The first use starts [`watch_status`]. A version that was only listed has nothing cached.
    first_use: Once,
    /// Whether it has been used within the present [`CHECK_INTERVAL`].
    is_used: AtomicBool,
}

#[derive(Clone)]
struct Status {
    /// The ID changes when the version is removed and sealed again.
    id: Result<VersionId, Error>,
    /// When the query that `id` answers was sent.
    queried_at: Instant,
    /// The version's removal checksum at that time. `None` before the first query.
    checksum: Option<u32>,
    /// When an answer has last arrived, or a use has stopped waiting for one.
    checked_at: Instant,
}

impl Version {
    pub(crate) fn new(
        index: u32,
        info: VersionInfo,
        modified_at: Option<UnixSeconds>,
        scheduler: SchedulerClient,
    ) -> Self {
        scheduler.bind_digest(&info);
        Self {
            index,
            status: watch::Sender::new(Status {
                id: Ok(info.get_catalog_id()),
                queried_at: Instant::now(),
                checksum: None,
                checked_at: Instant::now(),
            }),
            info,
            modified_at,
            file_sequence: Mutex::default(),
            scheduler,
            refresh_lock: tokio::sync::Mutex::default(),
            query_slots: Arc::new(Semaphore::new(MAX_QUERY_COUNT)),
            first_use: Once::new(),
            is_used: AtomicBool::new(false),
        }
    }

    /// The number of versions that the process has seen before this one.
    pub fn index(&self) -> u32 {
        self.index
    }

    pub fn name(&self) -> &VersionName {
        &self.info.name
    }

    pub fn format_digest(&self) -> String {
        self.info.format_digest()
    }

    /// Returns the time of the seal. A version without one gets a time between 2000 and 2009 from its
    /// digest, since tools such as rsync would take the files of two versions with one time for equal.
    pub fn get_modification_time(&self) -> SystemTime {
        if let Some(seconds) = self.modified_at {
            return SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        }
        let [a, b, c, d, ..] = self.info.digest;
        let seconds = u32::from_le_bytes([a, b, c, d]) >> 4;
        SystemTime::UNIX_EPOCH + FIRST_MODIFICATION_TIME + Duration::from_secs(seconds.into())
    }

    pub fn get_root(&self) -> PathEntry {
        PathEntry {
            path: String::new(),
            files: 0..self.info.file_count,
            length: None,
        }
    }

    /// Returns the version's current ID, unless it was removed or this credential may no longer
    /// read it. Without a leader, the last answer holds.
    pub async fn check(self: &Arc<Self>) -> Result<VersionId, Error> {
        (self.first_use).call_once(|| drop(tokio::spawn(watch_status(Arc::downgrade(self)))));
        self.is_used.store(true, Ordering::Relaxed);
        let mut status = self.status.borrow().clone();
        let max_age = match status.id {
            Ok(_) => MAX_STATUS_AGE,
            Err(_) => MAX_FAILURE_AGE,
        };
        if status.checked_at.elapsed() >= max_age {
            let _guard = self.refresh_lock.lock().await;
            if self.status.borrow().checked_at == status.checked_at {
                self.refresh().await;
            }
            status = self.status.borrow().clone();
        }
        let id = status.id?;
        if let Err(error) = self.scheduler.check_access(self.name()) {
            self.record_answer(Instant::now(), status.checksum, Err(error.clone().into()));
            return Err(error.into());
        }
        Ok(id)
    }

    /// Returns the error of [`Self::check`] as soon as this process knows of one.
    pub async fn wait_for_refusal(&self) -> Error {
        let mut statuses = self.status.subscribe();
        loop {
            if let Err(error) = statuses.borrow_and_update().id.clone() {
                return error;
            }
            (statuses.changed().await).expect("the version has the sender");
        }
    }

    /// Classifies the `error` of an operation on this version. A valid operation fails for good only
    /// if the version's status says so.
    pub(crate) async fn classify_error(self: &Arc<Self>, error: ClientError) -> Error {
        let is_invalid =
            matches!(&error, ClientError::Failed(error) if error.kind() == ErrorKind::Invalid);
        match error.into() {
            Error::Failed(message) if !is_invalid => {
                self.refresh().await;
                (self.check().await.err()).unwrap_or(Error::Unavailable(message))
            }
            error => error,
        }
    }

    /// Asks the leader for the version's status, and waits up to [`REFRESH_TIMEOUT`] for it.
    pub(crate) async fn refresh(self: &Arc<Self>) {
        if let Some(query) = self.start_query() {
            let _ = timeout(REFRESH_TIMEOUT, query).await;
        }
        self.status.send_if_modified(|status| {
            status.checked_at = Instant::now();
            false
        });
    }

    fn start_query(self: &Arc<Self>) -> Option<tokio::task::JoinHandle<()>> {
        let slot = self.query_slots.clone().try_acquire_owned().ok();
        let slot = slot.filter(|_| self.scheduler.is_connected())?;
        let (version, queried_at) = (self.clone(), Instant::now());
        let checksum = Some(self.get_removal_checksum());
        Some(tokio::spawn(async move {
            match catalog::resolve(&version.scheduler, version.name(), &[]).await {
                Err(error) if error.kind() == ErrorKind::Retry => {}
                answer => {
                    let id = answer.map(|resolution| resolution.version.get_catalog_id());
                    version.record_answer(queried_at, checksum, id.map_err(Error::failed));
                }
            }
            drop(slot);
        }))
    }

    /// Returns a value that changes when the leader announces the removal of this version.
    fn get_removal_checksum(&self) -> u32 {
        let checksums = self.scheduler.endpoint().watch_removals();
        checksums.borrow().get_checksum(&self.info.digest)
    }

    fn record_answer(
        &self,
        queried_at: Instant,
        checksum: Option<u32>,
        id: Result<VersionId, Error>,
    ) {
        self.status.send_if_modified(|status| {
            if queried_at < status.queried_at {
                return false;
            }
            if let (Ok(_), Err(error)) = (&status.id, &id) {
                tracing::warn!("cannot serve {} any more: {error}", self.name());
            }
            let is_changed = status.id.is_ok() != id.is_ok();
            *status = Status {
                id,
                queried_at,
                checksum,
                checked_at: Instant::now(),
            };
            is_changed
        });
    }
}

/// Queries the status of `version` while it is in use, or may have been removed. A later outage would
/// hide a removal. The scheduler client itself remembers a denial and a revocation.
async fn watch_status(version: Weak<Version>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(version) = version.upgrade() else {
            return;
        };
        let checksum = version.status.borrow().checksum;
        if version.is_used.swap(false, Ordering::Relaxed)
            || checksum != Some(version.get_removal_checksum())
        {
            version.start_query();
        }
    }
}
