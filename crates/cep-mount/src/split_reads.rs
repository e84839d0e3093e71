//! Makes a `read` call fail whole, although the kernel splits it into several requests.
//!
//! The kernel fails an asynchronous call whole. For any other it returns the bytes that precede a failed
//! request, and some programs take a short read for zeros or for the end of the file. So the first
//! request is answered only when all bytes of the call are in memory. Where the call's length cannot be
//! known, a later request fails only if that ends its reader. See `journal/review-mount.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cep_vfs::{Error, OpenFile};
use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::page_reads::read_range;
use crate::reader_thread::{
    SystemCall, count_read_calls, get_system_call, has_thread_exited, read_thread_file,
};
use crate::waits::{Request, Subject, Waits};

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
    /// The call may have ended.
    Unknown(PreviousRequest),
}

/// What tells whether the next request continues a call that cannot be seen.
#[derive(Clone, Copy)]
struct PreviousRequest {
    /// The number of calls that its thread had completed, if they were counted.
    call_count: Option<u64>,
    /// Whether it exceeded [`MAX_LAST_REQUEST_BYTES`].
    is_large: bool,
}

/// Consecutive bytes of a file, up to the offset `end` or the end of the file.
struct Buffer {
    parts: VecDeque<Bytes>,
    end: u64,
}

impl Buffer {
    async fn read(
        reader: &FileReader,
        waits: &Waits,
        request: Request,
        range: Range<u64>,
    ) -> Result<Self, Errno> {
        let (file, end) = (&reader.file, range.end);
        // The offset and the parts so far. A retry continues from there.
        let progress = &Mutex::new((range.start, VecDeque::new()));
        let attempt = |mut is_retry| async move {
            let get_offset = || progress.lock().0;
            while get_offset() < end.min(file.length()) {
                let piece = get_offset()..end.min(get_offset() + READ_BYTES);
                let parts = read_range(file, piece.clone(), is_retry).await?;
                is_retry = false;
                let mut progress = progress.lock();
                progress.0 = piece.end;
                progress.1.extend(parts);
            }
            Ok::<_, Error>(std::mem::take(&mut progress.lock().1))
        };
        let subject = Subject::Bytes(reader.inode, file, range);
        let parts = (waits.complete_request(request, subject, attempt, || async { false })).await?;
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
    /// The ends of the large requests of all threads with the ID 0, which cannot be told apart.
    anonymous_ends: Mutex<FxHashSet<u64>>,
    /// Whether a thread has not waited for its request. Finding that out takes up to 30 ms.
    has_asynchronous_reader: AtomicBool,
    /// Whether the mount may see the calls of the first reader.
    can_trace_reader: OnceLock<bool>,
}

impl FileReader {
    pub fn new(file: OpenFile, inode: u64) -> Self {
        Self {
            file,
            inode,
            calls: Mutex::default(),
            anonymous_ends: Mutex::default(),
            has_asynchronous_reader: AtomicBool::new(false),
            can_trace_reader: OnceLock::new(),
        }
    }

    /// Answers the request for `range` from a call.
    pub async fn read_for_call(
        &self,
        waits: &Waits,
        request: Request,
        range: Range<u64>,
    ) -> Result<Vec<Bytes>, Errno> {
        let thread_id = request.thread_id;
        let previous = match self.take_remainder(thread_id, range.start) {
            Some(Remainder::Buffered(buffer)) if range.end <= buffer.end => {
                return Ok(self.read_buffered(thread_id, range, buffer));
            }
            Some(Remainder::Unknown(previous)) => Some(previous),
            _ => None,
        };
        let is_at_end = range.end >= self.file.length();
        let is_large = range.end - range.start > MAX_LAST_REQUEST_BYTES;
        let mut counts_calls = false;
        if is_large && !is_at_end && !self.has_asynchronous_reader.load(Ordering::Relaxed) {
            match get_system_call(thread_id, self.inode).await {
                Some(SystemCall::Read {
                    start,
                    length: Some(length),
                }) if start == range.start => {
                    let end = start.saturating_add(length).max(range.end);
                    let buffer = Box::pin(Buffer::read(self, waits, request, start..end)).await?;
                    return Ok(self.read_buffered(thread_id, range, buffer));
                }
                Some(SystemCall::Read { .. }) => {}
                Some(SystemCall::Other) => {
                    self.has_asynchronous_reader.store(true, Ordering::Relaxed);
                }
                None => counts_calls = true,
            }
        } else if waits.has_timeout() && !is_at_end {
            // A small request may be one of a call with many buffers.
            let can_trace = || read_thread_file(thread_id, "syscall").is_some();
            counts_calls = !self.can_trace_reader.get_or_init(can_trace);
        }
        let call_count = counts_calls.then(|| count_read_calls(thread_id)).flatten();
        let subject = Subject::Bytes(self.inode, &self.file, range.clone());
        let attempt = |is_retry| read_range(&self.file, range.clone(), is_retry);
        let may_continue_call = || self.may_continue_call(thread_id, range.start, previous);
        let parts = (waits.complete_request(request, subject, attempt, may_continue_call)).await?;
        match thread_id {
            _ if is_at_end => {}
            0 => self
                .anonymous_ends
                .lock()
                .extend(is_large.then_some(range.end)),
            _ => {
                let previous = PreviousRequest {
                    call_count,
                    is_large,
                };
                self.expect_request(thread_id, range.end, Remainder::Unknown(previous));
            }
        }
        Ok(parts)
    }

    /// Returns the rest of the call of `thread_id`, if its next request is expected at `offset`.
    fn take_remainder(&self, thread_id: u32, offset: u64) -> Option<Remainder> {
        if thread_id == 0 {
            let (call_count, is_large) = (None, self.anonymous_ends.lock().contains(&offset));
            return Some(Remainder::Unknown(PreviousRequest {
                call_count,
                is_large,
            }));
        }
        let call = self.calls.lock().remove(&thread_id)?;
        (call.offset == offset).then_some(call.rest)
    }

    /// Returns whether the present call of `thread_id` may have read the bytes before `offset`.
    async fn may_continue_call(
        &self,
        thread_id: u32,
        offset: u64,
        previous: Option<PreviousRequest>,
    ) -> bool {
        let Some(previous) = previous else {
            return false;
        };
        match get_system_call(thread_id, self.inode).await {
            Some(SystemCall::Read { start, .. }) => start < offset,
            Some(SystemCall::Other) => false,
            None => match (previous.call_count, count_read_calls(thread_id)) {
                (Some(earlier_count), Some(count)) => earlier_count == count,
                _ => previous.is_large,
            },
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
        (self.calls.lock()).retain(|thread_id, _| !has_thread_exited(*thread_id));
    }

    /// Returns whether a call is known to have more requests.
    pub fn has_unfinished_call(&self) -> bool {
        (self.calls.lock().values()).any(|call| matches!(call.rest, Remainder::Buffered(_)))
    }
}
