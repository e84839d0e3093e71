//! What `/proc` shows of a thread that waits for the mount.
//!
//! A thread is *hidden* if it shows nothing: the thread is outside the mount's PID namespace, `/proc`
//! belongs to another one, or it has the option `hidepid`.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

/// How often the state of a thread that has yet to sleep is read without a timer.
const MAX_YIELD_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// The kernel's `MAX_RW_COUNT`. It truncates a longer call.
const MAX_CALL_BYTES: u64 = 0x7fff_f000;
/// A thread whose CPU time grows by this many clock ticks is not about to wait for its request.
/// Rounding alone can add one to its user time, and one to its system time.
const MIN_BUSY_TICK_COUNT: u64 = 3;
/// The kernel's `PF_EXITING`.
const EXITING_FLAG: u64 = 4;

/// Whether `/proc` has the IDs of this process's namespace, as the kernel's requests do.
static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ids = status.lines().find_map(|line| line.strip_prefix("NStgid:"));
    !status.is_empty() && ids.is_none_or(|ids| ids.split_whitespace().count() == 1)
});

#[derive(Debug, PartialEq, Eq)]
pub enum SystemCall {
    /// A read of the file from the offset `start`, with its length if it has one buffer.
    Read { start: u64, length: Option<u64> },
    /// No read of the file. Its request is asynchronous, or that of `splice`.
    Other,
}

/// Returns the call of the thread `thread_id`, which has requested bytes of the file `inode`. Returns
/// `None` for an unknown call on that file, and if this process lacks the right to trace the thread.
pub async fn get_system_call(thread_id: u32, inode: u64) -> Option<SystemCall> {
    let (mut yield_count, mut first_tick_count) = (0, None);
    loop {
        let line = read_thread_file(thread_id, "syscall")?;
        if line.trim_end() != "running" {
            return parse_system_call(&line, |descriptor| {
                let info = read_thread_file(thread_id, &format!("fdinfo/{descriptor}"));
                parse_file_position(&info?, inode)
            });
        }
        // The thread of a synchronous call sleeps as soon as it gets a core.
        if yield_count < MAX_YIELD_COUNT {
            yield_count += 1;
            std::thread::yield_now();
            continue;
        }
        let tick_count = count_cpu_ticks(thread_id)?;
        if tick_count >= *first_tick_count.get_or_insert(tick_count) + MIN_BUSY_TICK_COUNT {
            return Some(SystemCall::Other);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns the number and the arguments in a line of `/proc/ID/syscall`.
fn split_system_call(line: &str) -> Option<(libc::c_long, Vec<u64>)> {
    let mut fields = line.split(' ');
    let number = fields.next()?.parse().ok()?;
    let parse = |field: &str| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok();
    Some((number, fields.map_while(parse).collect()))
}

/// Returns whether the sleeping thread `thread_id` is in a call that would show a link to its program, or
/// `None` if this process may not trace it.
pub fn is_refusing_links(thread_id: u32) -> Option<bool> {
    let call = read_thread_file(thread_id, "syscall").and_then(|line| split_system_call(&line));
    call.map(|(number, arguments)| match (number, &arguments[..]) {
        (libc::SYS_openat, [_, _, flags, ..]) => flags & libc::O_NOFOLLOW as u64 != 0,
        // It sends no request that could fail with `ESTALE`.
        (libc::SYS_statx, [_, _, flags, ..]) => flags & libc::AT_STATX_DONT_SYNC as u64 != 0,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, [_, flags, ..]) => flags & libc::O_NOFOLLOW as u64 != 0,
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_readlink, _) => true,
        _ => number == libc::SYS_openat2 || number == libc::SYS_readlinkat,
    })
}

/// `get_position` returns the position of a descriptor if that is one of the file. The kernel
/// advances it only at the end of a call.
fn parse_system_call(line: &str, get_position: impl Fn(u64) -> Option<u64>) -> Option<SystemCall> {
    let (number, arguments) = split_system_call(line)?;
    let [descriptor, _, length, offset, ..] = arguments[..] else {
        return Some(SystemCall::Other);
    };
    let Some(position) = get_position(descriptor) else {
        return Some(SystemCall::Other);
    };
    let length = Some(length.min(MAX_CALL_BYTES));
    let (start, length) = match number {
        libc::SYS_read => (position, length),
        libc::SYS_pread64 => (offset, length),
        libc::SYS_readv => (position, None),
        libc::SYS_preadv2 if offset == u64::MAX => (position, None),
        libc::SYS_preadv | libc::SYS_preadv2 => (offset, None),
        libc::SYS_splice => return Some(SystemCall::Other),
        _ => return None,
    };
    Some(SystemCall::Read { start, length })
}

/// Returns the position in the `fdinfo` of a descriptor, unless that names another file than `inode`.
fn parse_file_position(info: &str, inode: u64) -> Option<u64> {
    let parse_field = |name| {
        let value = info.lines().find_map(|line| line.strip_prefix(name))?;
        value.trim().parse::<u64>().ok()
    };
    // Linux names the inode since 5.14. An overlay file system may change its high bits.
    let is_same_file = parse_field("ino:").is_none_or(|actual| actual as u32 == inode as u32);
    parse_field("pos:").filter(|_| is_same_file)
}

/// Returns the fields `numbers` of `/proc/ID/stat`, as proc(5) counts them.
fn read_statistics<const N: usize>(thread_id: u32, numbers: [usize; N]) -> Option<[u64; N]> {
    let text = read_thread_file(thread_id, "stat")?;
    // The second field is a name in parentheses, which may have any byte.
    let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
    let values = (numbers.iter()).map(|number| fields.get(number - 3)?.parse().ok());
    values.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// Returns the user and system time of the thread `thread_id`.
fn count_cpu_ticks(thread_id: u32) -> Option<u64> {
    Some(read_statistics(thread_id, [14, 15])?.iter().sum())
}

/// Returns how many read calls the thread `thread_id` has completed.
pub fn count_read_calls(thread_id: u32) -> Option<u64> {
    let text = read_thread_file(thread_id, "io")?;
    let count = text.lines().find_map(|line| line.strip_prefix("syscr: "));
    count?.parse().ok()
}

/// Returns the path of the file `name` of the thread `thread_id` in `/proc`.
pub fn build_path(thread_id: u32, name: &str) -> Option<String> {
    (thread_id != 0 && *IS_PROC_USABLE)
        .then(|| format!("/proc/{thread_id}/task/{thread_id}/{name}"))
}

/// Returns the file `name` of the thread `thread_id` in `/proc`.
pub fn read_thread_file(thread_id: u32, name: &str) -> Option<String> {
    let content = fs::read(build_path(thread_id, name)?).ok()?;
    Some(String::from_utf8_lossy(&content).into_owned())
}

pub fn is_thread_hidden(thread_id: u32) -> bool {
    build_path(thread_id, "status").is_none_or(|path| fs::metadata(path).is_err())
}

pub fn convert_to_pid(thread_id: u32) -> Option<Pid> {
    Pid::from_raw(thread_id.try_into().ok()?)
}

/// Returns whether the thread `thread_id` is known to be gone, or to be exiting. An exit waits for
/// the asynchronous reads of its process.
pub fn has_thread_exited(thread_id: u32) -> bool {
    match read_statistics(thread_id, [9]) {
        Some([flags]) => flags & EXITING_FLAG != 0,
        None => {
            convert_to_pid(thread_id).is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
        }
    }
}

/// Names the process of the thread `thread_id` for a message.
pub fn describe_thread(thread_id: u32) -> String {
    let status = read_thread_file(thread_id, "status").unwrap_or_default();
    let find_field = |name| {
        status
            .lines()
            .find_map(|line| Some(line.strip_prefix(name)?.trim()))
    };
    match (find_field("Tgid:"), find_field("Name:")) {
        (Some(id), Some(name)) => format!("process {id} ({name:?})"),
        _ if thread_id == 0 => "a process outside this PID namespace".to_owned(),
        _ => format!("thread {thread_id}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_position(descriptor: u64) -> Option<u64> {
        (descriptor == 3).then_some(7)
    }

    #[test]
    fn a_read_of_the_file_has_a_start_and_with_one_buffer_a_length() {
        let create_read = |start, length| Some(SystemCall::Read { start, length });
        for (number, descriptor, offset, expected) in [
            (libc::SYS_read, 3, 34, create_read(7, Some(0x20000))),
            (libc::SYS_pread64, 3, 34, create_read(34, Some(0x20000))),
            (libc::SYS_readv, 3, 34, create_read(7, None)),
            (libc::SYS_preadv, 3, 34, create_read(34, None)),
            (libc::SYS_preadv2, 3, u64::MAX, create_read(7, None)),
            (libc::SYS_readv, 4, 34, Some(SystemCall::Other)),
            (libc::SYS_splice, 3, 34, Some(SystemCall::Other)),
            (libc::SYS_close, 3, 34, None),
        ] {
            let line =
                format!("{number} {descriptor:#x} 0x7fe0 0x20000 {offset:#x} 0x0 0x0 0x7f\n");
            assert_eq!(parse_system_call(&line, get_position), expected, "{line}");
        }
        let page_fault = parse_system_call("-1 0x7ff8 0x7fad\n", get_position);
        assert_eq!(page_fault, Some(SystemCall::Other));
    }

    #[test]
    fn a_length_is_truncated_to_the_limit_of_the_kernel() {
        let line = format!("{} 0x3 0x7fe0 0x1000000000 0x0 0x0\n", libc::SYS_read);
        let (start, length) = (7, Some((2 << 30) - 4096));
        let expected = Some(SystemCall::Read { start, length });
        assert_eq!(parse_system_call(&line, get_position), expected);
    }

    #[test]
    fn only_a_descriptor_of_the_file_has_a_position() {
        let info = "pos:\t4096\nflags:\t0100000\nmnt_id:\t25\nino:\t9\n";
        assert_eq!(parse_file_position(info, 9), Some(4096));
        assert_eq!(parse_file_position(info, 10), None);
    }
}
