//! Makes a `read` call fail whole, although the kernel splits it into several requests.
//!
//! The kernel fails an asynchronous call whole. For any other it returns the bytes that precede a failed
//! request, and some programs take a short read for zeros or for the end of the file. So the first
//! request is answered only when all bytes of the call are in memory. Where the call's length cannot be
//! known, a later request that fails sends SIGBUS, as a mapped page does. See `journal/review-mount.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cep_vfs::{Error, OpenFile};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::{Pid, Signal, kill_process};

use crate::reader_thread::{SystemCall, count_read_calls, get_system_call, is_thread_alive};

/// A request has at most 256 pages, and each unaligned buffer wastes less than two. So one of up to this
/// length is the last of its call, unless that has more than 64 buffers. Only a failure after such a
/// request pays for a look at its thread.
const MAX_LAST_REQUEST_BYTES: u64 = 128 * 4096;
/// The length of the reads that collect the bytes of a call.
const READ_BYTES: u64 = 1 << 20;

/// A call whose next request is expected at `offset`.
struct Call {
    offset: u64,
    rest: Remainder,
}

enum Remainder {
    Buffered(Buffer),
    /// The call may have ended. If it has not, its thread has completed `call_count` calls. Those are
    /// counted only if the call cannot be seen.
    Unknown {
        call_count: Option<u64>,
    },
}

/// Consecutive bytes of a file, up to the offset `end` or the end of the file.
struct Buffer {
    parts: VecDeque<Bytes>,
    end: u64,
}

impl Buffer {
    async fn read(file: &OpenFile, range: Range<u64>) -> Result<Self, Error> {
        let (mut parts, end) = (VecDeque::new(), range.end);
        for start in (range.start..end.min(file.length())).step_by(READ_BYTES as usize) {
            parts.extend(file.read(start..end.min(start + READ_BYTES)).await?);
        }
        Ok(Self { parts, end })
    }

    fn take_prefix(&mut self, mut byte_count: usize) -> Vec<Bytes> {
        let mut prefix = Vec::new();
        while byte_count > 0
            && let Some(mut part) = self.parts.pop_front()
        {
            if part.len() > byte_count {
                self.parts.push_front(part.split_off(byte_count));
            }
            byte_count -= part.len();
            prefix.push(part);
        }
        prefix
    }
}

/// An open file, and the unfinished call of each thread that reads it.
pub struct FileReader {
    pub file: OpenFile,
    inode: u64,
    calls: Mutex<FxHashMap<u32, Call>>,
    /// Whether a thread has not waited for its request. Finding that out takes up to 30 ms.
    has_asynchronous_reader: AtomicBool,
}

impl FileReader {
    pub fn new(file: OpenFile, inode: u64) -> Self {
        Self {
            file,
            inode,
            calls: Mutex::default(),
            has_asynchronous_reader: AtomicBool::new(false),
        }
    }

    /// Answers the request for `range` from a call of the thread `thread_id`.
    pub async fn read_for_call(
        &self,
        thread_id: u32,
        range: Range<u64>,
    ) -> Result<Vec<Bytes>, Error> {
        let call = self.calls.lock().remove(&thread_id);
        let rest = call.and_then(|call| (call.offset == range.start).then_some(call.rest));
        let previous = match rest {
            Some(Remainder::Buffered(buffer)) if range.end <= buffer.end => {
                return Ok(self.read_buffered(thread_id, range, buffer));
            }
            Some(Remainder::Unknown { call_count }) => Some(call_count),
            _ => None,
        };
        let (is_at_end, mut call_count) = (range.end >= self.file.length(), None);
        if range.end - range.start > MAX_LAST_REQUEST_BYTES
            && !is_at_end
            && !self.has_asynchronous_reader.load(Ordering::Relaxed)
        {
            match get_system_call(thread_id, self.inode).await {
                Some(SystemCall::Read {
                    start,
                    length: Some(length),
                }) if start == range.start => {
                    let end = start.saturating_add(length).max(range.end);
                    let buffer = Buffer::read(&self.file, start..end).await?;
                    return Ok(self.read_buffered(thread_id, range, buffer));
                }
                Some(SystemCall::Read { .. }) => {}
                Some(SystemCall::Other) => {
                    self.has_asynchronous_reader.store(true, Ordering::Relaxed);
                }
                None => call_count = count_read_calls(thread_id),
            }
        }
        let result = self.file.read(range.clone()).await;
        if result.is_ok() && !is_at_end {
            self.expect_request(thread_id, range.end, Remainder::Unknown { call_count });
        } else if let (Err(_), Some(call_count)) = (&result, previous)
            && self
                .has_earlier_bytes(thread_id, range.start, call_count)
                .await
        {
            send_bus_error(thread_id, range.start);
        }
        result
    }

    /// Returns whether the present call of `thread_id` has read the bytes before `offset`. The thread
    /// had completed `call_count` calls when it did that.
    async fn has_earlier_bytes(
        &self,
        thread_id: u32,
        offset: u64,
        call_count: Option<u64>,
    ) -> bool {
        match get_system_call(thread_id, self.inode).await {
            Some(SystemCall::Read { start, .. }) => start < offset,
            Some(SystemCall::Other) => false,
            None => call_count.is_some() && call_count == count_read_calls(thread_id),
        }
    }

    fn read_buffered(&self, thread_id: u32, range: Range<u64>, mut buffer: Buffer) -> Vec<Bytes> {
        let parts = buffer.take_prefix((range.end - range.start) as usize);
        if !buffer.parts.is_empty() {
            self.expect_request(thread_id, range.end, Remainder::Buffered(buffer));
        }
        parts
    }

    fn expect_request(&self, thread_id: u32, offset: u64, rest: Remainder) {
        self.calls.lock().insert(thread_id, Call { offset, rest });
    }

    /// Frees the calls of threads that have ended while others keep the file open.
    pub fn remove_abandoned_calls(&self) {
        (self.calls.lock()).retain(|thread_id, _| is_thread_alive(*thread_id));
    }
}

fn send_bus_error(thread_id: u32, offset: u64) {
    tracing::warn!(
        "sending SIGBUS to the thread {thread_id}, whose read would return short at the offset {offset}"
    );
    if let Some(id) = i32::try_from(thread_id).ok().and_then(Pid::from_raw)
        && let Err(error) = kill_process(id, Signal::BUS)
    {
        tracing::warn!("cannot send SIGBUS to the thread {thread_id}: {error}");
    }
}
