//! Forwards the client's warnings, such as those of a stalled request, to the logger `cep`.
//!
//! They wait in a queue until a caller holds the GIL.

use std::error::Error;
use std::fmt::{Debug, Write};
use std::sync::{Mutex, MutexGuard, Once};
use std::time::Duration;

use cep_peer::LossReport;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict};
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::errors::{UnavailableError, create_range_error};

/// Further warnings are dropped while nobody is waiting for an operation.
const MAX_QUEUED_COUNT: usize = 256;

/// How often a writer tries to lock the queue, and the pause between two attempts.
const LOCK_ATTEMPT_COUNT: usize = 500;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(1);

static WARNINGS: Mutex<Vec<Warning>> = Mutex::new(Vec::new());

/// The wait is bounded, because a forked child may inherit the queue in the locked state.
fn lock_warnings() -> Option<MutexGuard<'static, Vec<Warning>>> {
    (0..LOCK_ATTEMPT_COUNT).find_map(|_| {
        let result = WARNINGS.try_lock();
        result
            .inspect_err(|_| std::thread::sleep(LOCK_RETRY_DELAY))
            .ok()
    })
}

#[derive(Default)]
struct Warning {
    message: String,
    report: Option<LossReport>,
}

impl Visit for Warning {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        let _ = match field.name() {
            "message" => write!(self.message, "{value:?}"),
            name => write!(self.message, " {name}={value:?}"),
        };
    }

    fn record_error(&mut self, field: &Field, value: &(dyn Error + 'static)) {
        self.report = value.downcast_ref().cloned();
        self.record_debug(field, &format_args!("{value}"));
    }
}

/// Appends each event to the queue.
struct WarningLayer;

impl<S: Subscriber> Layer<S> for WarningLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut warning = Warning::default();
        event.record(&mut warning);
        if let Some(mut warnings) = lock_warnings()
            && warnings.len() < MAX_QUEUED_COUNT
        {
            warnings.push(warning);
        }
    }
}

/// Starts to queue warnings, unless the `cep` command runs in this process and prints them.
pub fn collect_warnings() {
    static START: Once = Once::new();
    START.call_once(|| {
        let _ = tracing_subscriber::registry()
            .with(LevelFilter::WARN)
            .with(WarningLayer)
            .try_init();
    });
}

/// Passes the queued warnings to `logging`.
#[pyfunction]
pub fn log_warnings(py: Python<'_>) -> PyResult<()> {
    let warnings = WARNINGS
        .try_lock()
        .map(|mut queue| std::mem::take(&mut *queue));
    for Warning { message, report } in warnings.unwrap_or_default() {
        let extra = PyDict::new(py);
        if let Some(report) = report {
            let error = create_range_error::<UnavailableError>(report.message, &report.ranges);
            extra.set_item("ranges", error.value(py).getattr("ranges")?)?;
            extra.set_item("confirmed", report.is_confirmed)?;
        }
        let options = [("extra", extra)].into_py_dict(py)?;
        let logger = py.import("logging")?.call_method1("getLogger", ("cep",))?;
        logger.call_method("warning", ("%s", message), Some(&options))?;
    }
    Ok(())
}
