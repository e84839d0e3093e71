//! The signals of a thread that waits for the mount, and the signal that ends it.
//!
//! Even SIGKILL takes effect only after the reply. The kernel's interrupt request does not name the
//! signal, and few programs expect `EINTR` from a file for a timer or a child's exit.

use rustix::process::{Signal, kill_process};

use crate::reader_thread::{convert_to_pid, has_thread_exited, read_thread_file};

/// The signals whose default action does not end a process.
const HARMLESS_SIGNALS: [Signal; 8] = [
    Signal::CHILD,
    Signal::CONT,
    Signal::STOP,
    Signal::TSTP,
    Signal::TTIN,
    Signal::TTOU,
    Signal::URG,
    Signal::WINCH,
];

/// Why a thread should get a reply early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// The thread ends without seeing the reply.
    Fatal,
    /// It handles a SIGINT, as Python does for Ctrl-C.
    Handled,
}

/// The signal masks of `/proc/ID/status`.
struct SignalState {
    /// The pending signals that are neither blocked nor ignored.
    deliverable: u128,
    /// The signals that are blocked, ignored or handled.
    diverted: u128,
    /// Process 1 of a namespace drops the signals that it does not handle.
    is_namespace_init: bool,
}

fn get_bit(signal: Signal) -> u128 {
    1 << (signal.as_raw() - 1)
}

impl SignalState {
    fn read(thread_id: u32) -> Option<Self> {
        read_thread_file(thread_id, "status").map(|status| Self::parse(&status))
    }

    fn parse(status: &str) -> Self {
        let find_field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let read_mask = |name| {
            let mask = find_field(name).and_then(|text| u128::from_str_radix(text.trim(), 16).ok());
            mask.unwrap_or(0)
        };
        let suppressed = read_mask("SigBlk:") | read_mask("SigIgn:");
        Self {
            deliverable: (read_mask("SigPnd:") | read_mask("ShdPnd:")) & !suppressed,
            diverted: suppressed | read_mask("SigCgt:"),
            is_namespace_init: find_field("NStgid:").is_some_and(|ids| ids.ends_with("\t1")),
        }
    }

    /// The kernel does not add SIGKILL for a signal that dumps core, or that queues behind another.
    fn find_interruption(&self) -> Option<Interruption> {
        let harmless = HARMLESS_SIGNALS.map(get_bit).iter().sum::<u128>();
        if self.deliverable & !self.diverted & !harmless != 0 {
            return Some(Interruption::Fatal);
        }
        (self.deliverable & get_bit(Signal::INT) != 0).then_some(Interruption::Handled)
    }

    /// With another signal pending, the kernel would give SIGBUS to another thread of the process.
    fn is_ended_by_bus_error(&self) -> bool {
        self.diverted & get_bit(Signal::BUS) == 0
            && self.deliverable == 0
            && !self.is_namespace_init
    }
}

/// Returns the interruption of the thread `thread_id`. `is_signalled` says whether the kernel has
/// reported a signal, which is all that is known of a hidden thread.
pub fn find_interruption(thread_id: u32, is_signalled: bool) -> Option<Interruption> {
    if has_thread_exited(thread_id) {
        return Some(Interruption::Fatal);
    }
    match SignalState::read(thread_id) {
        Some(state) => state.find_interruption(),
        None => is_signalled.then_some(Interruption::Handled),
    }
}

/// Ends the process of `thread_id` before it returns from its call. Returns whether that worked.
pub fn end_reader(thread_id: u32, reason: &str) -> bool {
    // Process 1 of this namespace drops even SIGKILL.
    let Some(id) = convert_to_pid(thread_id).filter(|id| !id.is_init()) else {
        return false;
    };
    let (signal, name) = match SignalState::read(thread_id) {
        Some(state) if state.is_ended_by_bus_error() => (Signal::BUS, "SIGBUS"),
        _ => (Signal::KILL, "SIGKILL"),
    };
    if let Err(error) = kill_process(id, signal) {
        tracing::warn!("cannot send {name} to the thread {thread_id}: {error}");
        return has_thread_exited(thread_id);
    }
    tracing::warn!("sent {name} to the thread {thread_id}, {reason}");
    SignalState::read(thread_id)
        .is_none_or(|state| state.find_interruption() == Some(Interruption::Fatal))
        || has_thread_exited(thread_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state(fields: &[(&str, Signal)]) -> SignalState {
        let lines =
            (fields.iter()).map(|(name, signal)| format!("{name}:\t{:016x}\n", get_bit(*signal)));
        SignalState::parse(&lines.collect::<String>())
    }

    #[test]
    fn only_fatal_signals_and_a_handled_sigint_interrupt() {
        use Interruption::{Fatal, Handled};
        for (signal, mask, expected) in [
            (Signal::KILL, "None", Some(Fatal)),
            (Signal::QUIT, "None", Some(Fatal)),
            (Signal::TERM, "None", Some(Fatal)),
            (Signal::TERM, "SigCgt", None),
            (Signal::ALARM, "SigCgt", None),
            (Signal::TSTP, "None", None),
            (Signal::INT, "SigCgt", Some(Handled)),
            (Signal::INT, "SigBlk", None),
            (Signal::INT, "SigIgn", None),
        ] {
            for queue in ["SigPnd", "ShdPnd"] {
                let state = create_state(&[(queue, signal), (mask, signal)]);
                assert_eq!(state.find_interruption(), expected, "{signal:?} {mask}");
            }
        }
    }

    #[test]
    fn sigbus_ends_only_an_ordinary_reader() {
        assert!(SignalState::parse("NStgid:\t71\t11\n").is_ended_by_bus_error());
        assert!(!SignalState::parse("NStgid:\t71\t1\n").is_ended_by_bus_error());
        for mask in ["SigBlk", "SigIgn", "SigCgt"] {
            assert!(!create_state(&[(mask, Signal::BUS)]).is_ended_by_bus_error());
        }
        assert!(!create_state(&[("SigPnd", Signal::ALARM)]).is_ended_by_bus_error());
    }
}
