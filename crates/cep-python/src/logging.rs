//! Forwards the client's warnings, such as those of a stalled request, to the logger `cep`.
//!
//! They wait in a queue until a caller holds the GIL.

use std::io::{self, Write};
use std::sync::{Mutex, MutexGuard, Once};
use std::time::Duration;

use pyo3::prelude::*;
use tracing_subscriber::filter::LevelFilter;

/// Further warnings are dropped while nobody is waiting for an operation.
const MAX_QUEUED_COUNT: usize = 256;

/// How often a writer tries to lock the queue, and the pause between two attempts.
const LOCK_ATTEMPT_COUNT: usize = 500;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(1);

static WARNINGS: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// The wait is bounded, because a forked child may inherit the queue in the locked state.
fn lock_warnings() -> Option<MutexGuard<'static, Vec<String>>> {
    (0..LOCK_ATTEMPT_COUNT).find_map(|_| {
        let result = WARNINGS.try_lock();
        result
            .inspect_err(|_| std::thread::sleep(LOCK_RETRY_DELAY))
            .ok()
    })
}

/// Receives one whole message per write.
struct WarningWriter;

impl Write for WarningWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(mut warnings) = lock_warnings()
            && warnings.len() < MAX_QUEUED_COUNT
        {
            warnings.push(String::from_utf8_lossy(bytes).trim_end().to_owned());
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts to queue warnings, unless the `cep` command runs in this process and prints them.
pub fn collect_warnings() {
    static START: Once = Once::new();
    START.call_once(|| {
        let _ = tracing_subscriber::fmt()
            .with_max_level(LevelFilter::WARN)
            .without_time()
            .with_level(false)
            .with_target(false)
            .with_ansi(false)
            .with_writer(|| WarningWriter)
            .try_init();
    });
}

/// Passes the queued warnings to `logging`.
#[pyfunction]
pub fn log_warnings(py: Python<'_>) -> PyResult<()> {
    let warnings = WARNINGS
        .try_lock()
        .map(|mut queue| std::mem::take(&mut *queue));
    for message in warnings.unwrap_or_default() {
        let logger = py.import("logging")?.call_method1("getLogger", ("cep",))?;
        logger.call_method1("warning", ("%s", message))?;
    }
    Ok(())
}
