//! Ways to overload a process, a disk or a link while it keeps working.

use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::fanotify::{Fanotify, FanotifyResponse, Response};
use nix::sys::signal::{Signal, kill};
use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;
use rand::Rng;
use rand::rngs::StdRng;

use crate::blackbox::network::Host;

/// A starved process runs until it has used this much CPU time, and is then stopped.
const CPU_SLICE: Duration = Duration::from_millis(1);
/// The longest stop of a starved worker, which must still print a line every 5 s.
pub const SHORT_STOP_DURATION: Duration = Duration::from_millis(1500);
/// The longest stop of a starved holder or scheduler. It is far below the limit of 30 s.
pub const LONG_STOP_DURATION: Duration = Duration::from_secs(3);
const POLL_INTERVAL_MS: u8 = 50;

/// Calls `step` repeatedly on another thread while `action` runs.
fn repeat_during<T>(
    mut step: impl FnMut() -> anyhow::Result<()> + Send,
    action: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let repeater = scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                step()?;
            }
            anyhow::Ok(())
        });
        let result = action();
        is_done.store(true, Ordering::Relaxed);
        repeater.join().expect("the fault panicked").and(result)
    })
}

/// Limits a process to `core_fraction` of one core while `action` runs, like a CPU quota. No stop
/// exceeds `max_stop_duration`, even if the process has overrun its slice.
///
/// `action` must not reap the process, since `process_id` could then belong to another one.
pub fn starve_process<T>(
    process_id: u32,
    core_fraction: f64,
    max_stop_duration: Duration,
    action: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let process_id = Pid::from_raw(process_id as i32);
    let clock = clock_getcpuclockid(process_id)?;
    let mut paid_time = Duration::from(clock_gettime(clock)?);
    let run_slice = || {
        thread::sleep(CPU_SLICE / 2);
        let used_time = Duration::from(clock_gettime(clock)?).saturating_sub(paid_time);
        if used_time >= CPU_SLICE {
            kill(process_id, Signal::SIGSTOP)?;
            thread::sleep(used_time.div_f64(core_fraction).min(max_stop_duration));
            paid_time = clock_gettime(clock)?.into();
            kill(process_id, Signal::SIGCONT)?;
        }
        Ok(())
    };
    repeat_during(run_slice, action)
}

/// Returns a fraction of a core between 0.1% and 5%, whose logarithm is uniform.
pub fn choose_core_fraction(rng: &mut StdRng) -> f64 {
    0.001 * 50_f64.powf(rng.random())
}

/// Lets the reads that `group` blocks proceed one at a time, each after `get_delay()`.
pub fn delay_reads<T>(
    group: Fanotify,
    mut get_delay: impl FnMut() -> anyhow::Result<Duration> + Send,
    action: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let allow_reads = || {
        let mut descriptors = [PollFd::new(group.as_fd(), PollFlags::POLLIN)];
        if poll(&mut descriptors, POLL_INTERVAL_MS)? > 0 {
            for descriptor in group.read_events()?.iter().filter_map(|event| event.fd()) {
                thread::sleep(get_delay()?);
                // This fails if the reading process has exited.
                let _ =
                    group.write_response(FanotifyResponse::new(descriptor, Response::FAN_ALLOW));
            }
        }
        Ok(())
    };
    repeat_during(allow_reads, action)
}

/// Runs `flow_count` unlimited TCP flows from `source` to `destination` while `action` runs.
pub fn run_competing_flows<T>(
    source: &Host,
    destination: &Host,
    flow_count: usize,
    action: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let listener = destination.enter(|| Ok(TcpListener::bind((destination.address, 0))?))?;
    let connect_flow = |_| {
        let sender = source.enter(|| Ok(TcpStream::connect(listener.local_addr()?)?))?;
        Ok([sender, listener.accept()?.0])
    };
    let flows: Vec<[TcpStream; 2]> = (0..flow_count)
        .map(connect_flow)
        .collect::<anyhow::Result<_>>()?;
    thread::scope(|scope| {
        for [sender, receiver] in &flows {
            scope.spawn(move || io::copy(&mut io::repeat(0), &mut &*sender));
            scope.spawn(move || io::copy(&mut &*receiver, &mut io::sink()));
        }
        let result = action();
        for stream in flows.iter().flatten() {
            let _ = stream.shutdown(Shutdown::Both);
        }
        result
    })
}
