//! The reads of the kernel's page cache: those of mappings, of `--page-cache` and of hidden readers.
//!
//! The kernel first requests several pages in the background, and the reader waits for its page in a
//! way that only a fatal signal ends. After a failure it requests that page alone, and a second failure
//! makes the call return the bytes before that page.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use cep_vfs::{Error, OpenFile};
use fuser::Errno;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::reader_thread::{SystemCall, get_system_call, is_thread_hidden};
use crate::waits::{Request, Subject, Waits};

const MAX_FAILED_RANGE_COUNT: usize = 256;
/// A call that has passed the kernel's check of the attributes sends its request within this time.
const MAX_CALL_DELAY: Duration = Duration::from_secs(1);

/// The state of one open file.
#[derive(Default)]
pub struct PageReader {
    /// The latest read-aheads that have failed. A request within one is a reader's own.
    failed_ranges: Mutex<VecDeque<Range<u64>>>,
    /// Since when the kernel has failed each new call, because the version may not be read.
    refused_since: Mutex<Option<Instant>>,
    /// Notified when no process has the file open any more.
    closed: Notify,
}

impl PageReader {
    /// Answers the request for `range` of `file`, whose `read` calls use the page cache if
    /// `serves_calls`. After [`Errno::ECANCELED`] the caller must drop the pages of `range`.
    pub async fn read_pages(
        &self,
        waits: &Waits,
        request: Request,
        (inode, file): (u64, &OpenFile),
        range: Range<u64>,
        serves_calls: bool,
    ) -> Result<Vec<Bytes>, Errno> {
        let is_overlapping = |failed: &Range<u64>| failed.contains(&range.start);
        let is_read_ahead = range.end - range.start > rustix::param::page_size() as u64
            && !self.failed_ranges.lock().iter().any(is_overlapping);
        // A failed read-ahead frees the healthy pages beside a loss. But for the request that follows
        // it, nothing would tell a hidden reader's fatal signal from a handled one.
        let is_optional = || is_read_ahead && !is_thread_hidden(request.thread_id);
        let (range, started_at) = (&range, Instant::now());
        let attempt = |is_retry| async move {
            match read_range(file, range.clone(), is_retry).await {
                Err(Error::Unavailable(message)) if is_optional() => Err(Error::Failed(message)),
                result => result,
            }
        };
        let may_continue_call = || async move {
            if !serves_calls || is_optional() {
                return false;
            }
            match get_system_call(request.thread_id, inode).await {
                Some(SystemCall::Read { start, length }) => {
                    start < range.start && length.is_none_or(|it| start + it > range.start)
                }
                Some(SystemCall::Other) => false,
                None => {
                    let refused_since = *self.refused_since.lock();
                    range.start > 0
                        && refused_since.is_none_or(|time| started_at < time + MAX_CALL_DELAY)
                }
            }
        };
        let (closed, subject) = (
            pin!(self.closed.notified()),
            Subject::Bytes(inode, file, range.clone()),
        );
        let result = tokio::select! {
            biased;
            result = waits.complete_request(request, subject, attempt, may_continue_call) => result,
            () = closed, if is_read_ahead => return Err(Errno::ECANCELED),
        };
        if result.is_err() && is_read_ahead {
            let mut failed_ranges = self.failed_ranges.lock();
            failed_ranges.push_front(range.clone());
            failed_ranges.truncate(MAX_FAILED_RANGE_COUNT);
        }
        result
    }

    /// Ends the waiting read-aheads. Nothing else tells that their hidden readers have exited.
    pub fn cancel_read_aheads(&self) {
        self.closed.notify_waiters();
    }

    /// Notes whether the kernel fails each new call on the file.
    pub fn set_refused(&self, is_refused: bool) {
        let mut refused_since = self.refused_since.lock();
        *refused_since = is_refused.then(|| refused_since.unwrap_or_else(Instant::now));
    }
}

/// Makes one attempt to read `range`.
pub async fn read_range(
    file: &OpenFile,
    range: Range<u64>,
    is_retry: bool,
) -> Result<Vec<Bytes>, Error> {
    match is_retry {
        true => file.retry_read(range).await,
        false => file.read(range).await,
    }
}
