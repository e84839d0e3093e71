//! The binding of [`cep_peer::ByteStream`].

use std::sync::Arc;

use futures_util::TryStreamExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::buffer::copy_to_python;
use crate::operation::Operation;
use crate::runtime::ProcessLocal;

/// The request ends when this object is dropped.
#[pyclass(frozen, module = "cep._native")]
pub struct Stream(ProcessLocal<Arc<Mutex<cep_peer::ByteStream>>>);

impl Stream {
    pub fn new(stream: cep_peer::ByteStream) -> Self {
        Self(ProcessLocal::new(Arc::new(Mutex::new(stream))))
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
            |py, block| match block {
                Some(block) => copy_to_python(py, &block, false),
                None => Ok(py.None()),
            },
        ))
    }
}
