//! Runs operations in the background, and wakes an asyncio event loop when they have finished.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use futures_util::FutureExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::task::AbortHandle;

use crate::operation::{Operation, Outcome};
use crate::runtime::{ProcessLocal, get_runtime};

#[derive(Default)]
struct Operations {
    running: HashMap<u64, AbortHandle>,
    finished: Vec<(u64, Outcome)>,
}

struct QueueState {
    operations: Mutex<Operations>,
    /// Has one byte while `finished` is not empty.
    reader: UnixStream,
    writer: UnixStream,
}

impl QueueState {
    fn lock_operations(&self) -> MutexGuard<'_, Operations> {
        self.operations
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    fn add_outcome(&self, token: u64, outcome: Outcome) {
        let mut operations = self.lock_operations();
        operations.running.remove(&token);
        if operations.finished.is_empty() {
            // The socket is empty and both of its ends are open, so this cannot fail.
            let _ = (&self.writer).write(&[0]);
        }
        operations.finished.push((token, outcome));
    }
}

/// The operations of one event loop, each under a token that the caller chooses.
#[pyclass(frozen, module = "cep._native")]
pub struct CompletionQueue(ProcessLocal<Arc<QueueState>>);

impl CompletionQueue {
    fn get_state(&self) -> PyResult<&Arc<QueueState>> {
        let state = self.0.get();
        state.ok_or_else(|| PyRuntimeError::new_err("an event loop cannot be used after fork"))
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        Ok(Self(ProcessLocal::new(Arc::new(QueueState {
            operations: Mutex::default(),
            reader,
            writer,
        }))))
    }

    /// Returns a descriptor that is readable while `take_finished` would return something.
    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.get_state()?.reader.as_raw_fd())
    }

    fn start(&self, py: Python<'_>, token: u64, operation: &Operation) -> PyResult<()> {
        let (state, runtime) = (self.get_state()?, get_runtime(py)?);
        let future = AssertUnwindSafe(operation.take_future()?).catch_unwind();
        let task_state = state.clone();
        let mut operations = state.lock_operations();
        let task = runtime.spawn(async move {
            let outcome = future.await.unwrap_or_else(|_| {
                Box::new(|_| {
                    Err(PyRuntimeError::new_err(
                        "internal error: an operation panicked",
                    ))
                })
            });
            task_state.add_outcome(token, outcome);
        });
        operations.running.insert(token, task.abort_handle());
        Ok(())
    }

    fn cancel(&self, token: u64) {
        let state = self.0.get();
        if let Some(task) = state.and_then(|state| state.lock_operations().running.remove(&token)) {
            task.abort();
        }
    }

    /// Returns the token of each finished operation, with its value or its exception.
    fn take_finished(&self, py: Python<'_>) -> PyResult<Vec<(u64, Py<PyAny>)>> {
        let state = self.get_state()?;
        let mut operations = state.lock_operations();
        if !operations.finished.is_empty() {
            (&state.reader).read_exact(&mut [0])?;
        }
        let finished = std::mem::take(&mut operations.finished);
        drop(operations);
        let convert = |(token, outcome): (u64, Outcome)| {
            (
                token,
                outcome(py).unwrap_or_else(|error| error.into_value(py).into_any()),
            )
        };
        Ok(finished.into_iter().map(convert).collect())
    }
}
