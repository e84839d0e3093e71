//! A call of the client that has not started yet. It runs without the GIL.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use cep_peer::ClientError;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::errors::convert_error;
use crate::logging::log_warnings;
use crate::runtime::get_runtime;

/// The interval at which a waiting thread runs Python's signal handlers.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// Converts the result of an operation, once the GIL is held.
pub type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

#[pyclass(frozen, module = "cep._native")]
pub struct Operation(Mutex<Option<BoxFuture<'static, Outcome>>>);

impl Operation {
    /// Returns the operation that runs `future` and passes its value to `convert`.
    pub fn with_conversion<T: Send + 'static>(
        future: impl Future<Output = Result<T, ClientError>> + Send + 'static,
        convert: impl FnOnce(Python<'_>, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> Self {
        let future = future.map(|result| -> Outcome {
            Box::new(|py| convert(py, result.map_err(|error| convert_error(&error))?))
        });
        Self(Mutex::new(Some(future.boxed())))
    }

    pub fn new<T: for<'py> IntoPyObject<'py> + Send + 'static>(
        future: impl Future<Output = Result<T, ClientError>> + Send + 'static,
    ) -> Self {
        Self::with_conversion(future, |py, value| value.into_py_any(py))
    }

    pub fn take_future(&self) -> PyResult<BoxFuture<'static, Outcome>> {
        let future = self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        future.ok_or_else(|| PyRuntimeError::new_err("the operation has already been started"))
    }
}

#[pymethods]
impl Operation {
    /// Runs the operation on this thread. An exception from a signal handler cancels it.
    fn wait(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let runtime = get_runtime(py)?;
        let _guard = runtime.enter();
        let mut future = self.take_future()?;
        loop {
            let step = || runtime.block_on(tokio::time::timeout(SIGNAL_INTERVAL, &mut future));
            let result = py.detach(step);
            log_warnings(py)?;
            match result {
                Ok(outcome) => return outcome(py),
                Err(_) => py.check_signals()?,
            }
        }
    }
}
