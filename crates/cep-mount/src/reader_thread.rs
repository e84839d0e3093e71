//! What `/proc` shows of the system call of a thread that waits for the mount.

use std::fs;
use std::time::Duration;

/// How often the state of a thread that has yet to sleep is read without a timer.
const MAX_YIELD_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// The kernel's `MAX_RW_COUNT`. It truncates a longer call.
const MAX_CALL_BYTES: u64 = 0x7fff_f000;

#[derive(Debug, PartialEq, Eq)]
pub enum SystemCall {
    /// `read` or `pread`, with its length.
    Read(u64),
    /// A call that [`count_read_calls`] omits. Its consecutive reads would look like one.
    Uncounted,
}

/// Returns the call of the thread `thread_id`. Returns `None` for other calls, and if this process
/// lacks the right to trace that thread.
pub async fn get_system_call(thread_id: u32) -> Option<SystemCall> {
    let mut yield_count = 0;
    loop {
        let line = fs::read_to_string(format!("/proc/{thread_id}/syscall")).ok()?;
        // The thread sleeps soon, since it waits for the reply.
        if line.trim_end() != "running" {
            return parse_system_call(&line);
        }
        if yield_count < MAX_YIELD_COUNT {
            yield_count += 1;
            std::thread::yield_now();
        } else {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

fn parse_system_call(line: &str) -> Option<SystemCall> {
    let mut fields = line.split(' ');
    let number = fields.next()?.parse().ok()?;
    let length = u64::from_str_radix(fields.nth(2)?.strip_prefix("0x")?, 16).ok()?;
    match number {
        libc::SYS_read | libc::SYS_pread64 => Some(SystemCall::Read(length.min(MAX_CALL_BYTES))),
        libc::SYS_io_submit | libc::SYS_io_uring_enter | libc::SYS_splice => {
            Some(SystemCall::Uncounted)
        }
        _ => None,
    }
}

/// Returns how many read calls the thread `thread_id` has completed.
pub fn count_read_calls(thread_id: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{thread_id}/task/{thread_id}/io")).ok()?;
    let count = text.lines().find_map(|line| line.strip_prefix("syscr: "));
    count?.parse().ok()
}

pub fn is_thread_alive(thread_id: u32) -> bool {
    fs::exists(format!("/proc/{thread_id}")).unwrap_or(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_with_one_buffer_have_a_length() {
        for (number, expected) in [
            (libc::SYS_read, Some(SystemCall::Read(0x20000))),
            (libc::SYS_pread64, Some(SystemCall::Read(0x20000))),
            (libc::SYS_readv, None),
            (libc::SYS_io_submit, Some(SystemCall::Uncounted)),
        ] {
            let line = format!("{number} 0x3 0x7fe09fd3a000 0x20000 0x22 0x0 0x0 0x7ff8 0x7fad\n");
            assert_eq!(parse_system_call(&line), expected, "{line}");
        }
        assert_eq!(parse_system_call("-1 0x7ff8 0x7fad\n"), None);
    }

    #[test]
    fn a_length_is_truncated_to_the_limit_of_the_kernel() {
        let line = format!("{} 0x3 0x7fe09fd3a000 0x1000000000 0x0\n", libc::SYS_read);
        let expected = SystemCall::Read((2 << 30) - 4096);
        assert_eq!(parse_system_call(&line), Some(expected));
    }
}
