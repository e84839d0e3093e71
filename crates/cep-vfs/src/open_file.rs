//! Reads of one reader: from the cache, from a fetch in flight, or with a fetch of their own.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use cep_layout::RangeSet;
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tokio::time::sleep_until;

use crate::access_pattern::{AccessPattern, MAX_LEAD_BYTES, Prediction};
use crate::fetch::{Attempt, FetchTask, SharedFile};
use crate::{Error, Version};

/// The limit of the read-ahead tasks that one reader keeps running.
const MAX_READ_AHEAD_COUNT: usize = 32;

/// A file as one reader sees it. Dropping it cancels a long read-ahead that no other reader uses.
pub struct OpenFile {
    file: Arc<SharedFile>,
    pattern: Mutex<AccessPattern>,
    read_aheads: Mutex<Vec<FetchTask>>,
}

impl OpenFile {
    pub(crate) fn new(file: Arc<SharedFile>) -> Self {
        Self {
            file,
            pattern: Mutex::default(),
            read_aheads: Mutex::default(),
        }
    }

    pub fn version(&self) -> &Arc<Version> {
        &self.file.version
    }

    pub fn path(&self) -> &str {
        &self.file.path
    }

    pub fn length(&self) -> u64 {
        self.file.length
    }

    /// Returns all bytes of `range` that lie within the file, in consecutive parts. They are held in
    /// memory, so `range` should have at most a few MiB. Cancel-safe.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let predict = |range: &Range<u64>| self.pattern.lock().record_read(range);
        (self.read_with_prediction(range, Attempt::First, predict)).await
    }

    /// Like [`Self::read`], for a caller that waits for bytes after [`Error::Unavailable`]. It gives
    /// their sources their full time, however recently another read of the file has failed.
    pub async fn retry_read(&self, range: Range<u64>) -> Result<Vec<Bytes>, Error> {
        (self.read_with_prediction(range, Attempt::Retry, |_| None)).await
    }

    /// Like [`Self::read`], for a caller that will go on to read exactly the bytes up to `end`.
    pub async fn read_toward(&self, range: Range<u64>, end: u64) -> Result<Vec<Bytes>, Error> {
        let predict = |range: &Range<u64>| {
            self.pattern.lock().record_read(range);
            (range.end < end).then(|| Prediction::from_range(range.end, MAX_LEAD_BYTES, end))
        };
        (self.read_with_prediction(range, Attempt::First, predict)).await
    }

    async fn read_with_prediction(
        &self,
        range: Range<u64>,
        attempt: Attempt,
        predict: impl FnOnce(&Range<u64>) -> Option<Prediction>,
    ) -> Result<Vec<Bytes>, Error> {
        self.file.version.check().await?;
        let range = range.start..range.end.min(self.file.length);
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let mut prediction = predict(&range);
        let (mut parts, mut missing) = (Vec::new(), RangeSet::from(range));
        let mut _awaited_tasks;
        loop {
            let change = pin!(self.file.changed.notified());
            let wait = self
                .file
                .collect_or_fetch(&mut missing, &mut parts, attempt)?;
            _awaited_tasks = wait.tasks;
            // The read-ahead starts second, so that this read does not queue behind it.
            if let Some(prediction) = prediction.take() {
                self.retain_tasks(self.file.read_ahead(&prediction));
            }
            if missing.is_empty() {
                break;
            }
            tokio::select! {
                biased;
                error = self.file.version.wait_for_refusal() => return Err(error),
                () = change => {}
                Some(()) = OptionFuture::from(wait.deadline.map(sleep_until)) => {}
            }
        }
        parts.sort_unstable_by_key(|(offset, _)| *offset);
        Ok(parts.into_iter().map(|(_, bytes)| bytes).collect())
    }

    fn retain_tasks(&self, tasks: Vec<FetchTask>) {
        let mut retained = self.read_aheads.lock();
        let is_renewed = |old: &FetchTask| tasks.iter().any(|new| Arc::ptr_eq(old, new));
        retained.retain(|old| !old.is_finished() && !is_renewed(old));
        retained.splice(..0, tasks);
        retained.truncate(MAX_READ_AHEAD_COUNT);
    }
}
