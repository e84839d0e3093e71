//! Lets a signal end a process that waits for the mount.
//!
//! Even SIGKILL takes effect only after the reply. The kernel's interrupt request does not name the
//! signal, and few programs expect `EINTR` from a file for a timer or a child's exit.

use std::time::Duration;

use rustix::process::Signal;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The kernel adds SIGKILL for every signal that has no handler and ends the process.
const TERMINATING_SIGNALS: [Signal; 3] = [Signal::KILL, Signal::INT, Signal::TERM];

/// Returns once the thread `thread_id` has been asked to terminate.
pub async fn wait_for_termination(thread_id: u32) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = std::fs::read_to_string(format!("/proc/{thread_id}/status"));
        if status.is_ok_and(|status| has_terminating_signal(&status)) {
            return;
        }
    }
}

fn has_terminating_signal(status: &str) -> bool {
    let read_mask = |field| {
        let text = status.lines().find_map(|line| line.strip_prefix(field));
        text.and_then(|text| u128::from_str_radix(text.trim(), 16).ok())
            .unwrap_or(0)
    };
    let pending = (read_mask("SigPnd:") | read_mask("ShdPnd:")) & !read_mask("SigBlk:");
    TERMINATING_SIGNALS
        .iter()
        .any(|signal| pending >> (signal.as_raw() - 1) & 1 == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unblocked_terminating_signals_count() {
        // The bits 0x100, 0x2 and 0x2000 are SIGKILL, SIGINT and SIGALRM.
        for (thread, process, blocked, expected) in [
            (0x100, 0, 0, true),
            (0, 0x2, 0, true),
            (0, 0x2, 0x2, false),
            (0x2000, 0, 0, false),
        ] {
            let status = format!(
                "SigPnd:\t{thread:016x}\nShdPnd:\t{process:016x}\nSigBlk:\t{blocked:016x}\n"
            );
            assert_eq!(has_terminating_signal(&status), expected, "{status}");
        }
    }
}
