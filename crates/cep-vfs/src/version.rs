//! A version that this process has seen, and whether it may still be served.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cep_layout::{VersionId, VersionInfo, VersionName};
use cep_messages::catalog::PathEntry;
use cep_session::{ErrorKind, SchedulerClient, catalog};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::file_sequence::FileSequence;

/// The use of a version whose status is this old refreshes it in the background. A front end may
/// let the kernel cache a result for this long.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An older status is not used. With [`CHECK_INTERVAL`], it bounds the delay of an invalidation.
const MAX_STATUS_AGE: Duration = Duration::from_secs(6);
/// The same for a failure, so that a version is readable soon after it has been sealed again.
const MAX_FAILURE_AGE: Duration = Duration::from_millis(200);
/// A leader that is silent for this long leaves the status as it is.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// The first of the derived modification times: 2000-01-01.
const FIRST_MODIFICATION_TIME: Duration = Duration::from_secs(946_684_800);

/// One name with one digest, for the life of the process.
pub struct Version {
    index: u32,
    info: VersionInfo,
    pub(crate) file_sequence: Mutex<FileSequence>,
    scheduler: SchedulerClient,
    status: Mutex<Status>,
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone)]
struct Status {
    /// The ID changes when the version is removed and sealed again.
    id: Result<VersionId, Error>,
    checked_at: Instant,
}

impl Version {
    pub(crate) fn new(index: u32, info: VersionInfo, scheduler: SchedulerClient) -> Self {
        scheduler.bind_digest(&info);
        Self {
            index,
            status: Mutex::new(Status {
                id: Ok(info.get_catalog_id()),
                checked_at: Instant::now(),
            }),
            info,
            file_sequence: Mutex::default(),
            scheduler,
            refresh_lock: Arc::default(),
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

    /// Returns a time between 2000 and 2009 that depends only on the digest. Tools that compare
    /// lengths and times, such as rsync, would take the files of two versions for equal if it were
    /// constant.
    pub fn get_modification_time(&self) -> SystemTime {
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
        let status = self.status.lock().clone();
        if let Ok(id) = status.id {
            self.scheduler.check_access(id)?;
        }
        let (now, max_age) = match status.id {
            Ok(_) => (Instant::now(), MAX_STATUS_AGE),
            Err(_) => (Instant::now(), MAX_FAILURE_AGE),
        };
        if now >= status.checked_at + max_age {
            let _guard = self.refresh_lock.lock().await;
            if self.status.lock().checked_at == status.checked_at {
                self.refresh().await;
            }
            return self.status.lock().id.clone();
        }
        if now >= status.checked_at + CHECK_INTERVAL
            && let Ok(guard) = self.refresh_lock.clone().try_lock_owned()
        {
            let version = self.clone();
            tokio::spawn(async move {
                version.refresh().await;
                drop(guard);
            });
        }
        status.id
    }

    /// Asks the leader for the version's status.
    pub(crate) async fn refresh(&self) {
        let resolve = catalog::resolve(&self.scheduler, self.name(), &[]);
        let answer = match self.scheduler.is_connected() {
            true => timeout(REFRESH_TIMEOUT, resolve).await.ok(),
            false => None,
        };
        let mut status = self.status.lock();
        status.checked_at = Instant::now();
        match answer {
            Some(Ok(resolution)) => status.id = Ok(resolution.version.get_catalog_id()),
            Some(Err(error)) if error.kind() != ErrorKind::Retry => {
                if status.id.is_ok() {
                    tracing::warn!("cannot serve {} any more: {error}", self.name());
                }
                status.id = Err(error.into());
            }
            _ => {}
        }
    }
}
