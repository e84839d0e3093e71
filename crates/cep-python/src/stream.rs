//! The binding of the client's streams.

use std::sync::Arc;

use cep_peer::ClientError;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::operation::{Operation, Outcome};
use crate::runtime::ProcessLocal;

type Blocks = BoxStream<'static, Result<Outcome, ClientError>>;

/// The request ends when this object is dropped.
#[pyclass(frozen, generic, module = "cep._native")]
pub struct Stream(ProcessLocal<Arc<Mutex<Blocks>>>);

impl Stream {
    /// Returns the stream that passes each of `blocks` to `convert`.
    pub fn new<T: Send + 'static>(
        blocks: impl futures_util::Stream<Item = Result<T, ClientError>> + Send + 'static,
        convert: fn(Python<'_>, T) -> PyResult<Py<PyAny>>,
    ) -> Self {
        let blocks =
            blocks.map_ok(move |block| -> Outcome { Box::new(move |py| convert(py, block)) });
        Self(ProcessLocal::new(Arc::new(Mutex::new(blocks.boxed()))))
    }
}

#[pymethods]
impl Stream {
    /// The result is `None` after the last block.
    fn read_block(&self) -> PyResult<Operation> {
        let stream = self.0.get().cloned().ok_or_else(|| {
            PyRuntimeError::new_err("a stream can be read only in the process that has started it")
        })?;
        Ok(Operation::with_conversion(
            async move { stream.lock().await.try_next().await },
            |py, block| block.map_or_else(|| Ok(py.None()), |convert| convert(py)),
        ))
    }
}
