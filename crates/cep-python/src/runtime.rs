//! The tokio runtime of this process, and values that must not outlive a `fork`.
//!
//! A forked child has none of its parent's threads, but shares its sockets and its epoll instance.
//! It must therefore neither use nor drop anything that belongs to the parent's runtime.

use std::cell::Cell;
use std::io;
use std::sync::{Mutex, PoisonError};

use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

/// The limit of the worker threads. Many Python processes usually share one host.
pub const MAX_THREAD_COUNT: usize = 4;

/// A value that is invisible, and is leaked, in every process but the one that created it.
pub struct ProcessLocal<T>(Option<(u32, T)>);

impl<T> ProcessLocal<T> {
    pub const EMPTY: Self = Self(None);

    pub fn new(value: T) -> Self {
        Self(Some((std::process::id(), value)))
    }

    /// Returns whether neither this process nor its parent has created a value.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn get(&self) -> Option<&T> {
        let (process_id, value) = self.0.as_ref()?;
        (*process_id == std::process::id()).then_some(value)
    }
}

impl<T: Clone> ProcessLocal<T> {
    /// Returns the value of this process. If there is none, it calls `create` with that of the parent.
    pub fn get_or_create(&mut self, create: impl FnOnce(Option<&T>) -> PyResult<T>) -> PyResult<T> {
        if let Some(value) = self.get() {
            return Ok(value.clone());
        }
        let value = create(self.0.as_ref().map(|(_, value)| value))?;
        *self = Self::new(value.clone());
        Ok(value)
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.get().is_none() {
            std::mem::forget(self.0.take());
        }
    }
}

/// Returns the runtime of this process. Holding the GIL excludes a `fork` while the lock is held.
pub fn get_runtime(_py: Python<'_>) -> PyResult<&'static Runtime> {
    static RUNTIME: Mutex<ProcessLocal<&Runtime>> = Mutex::new(ProcessLocal::EMPTY);
    reseed_after_fork()?;
    let mut runtime = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    runtime.get_or_create(|_| {
        // Concurrent requests need connections to sources and to the workers that they relay to.
        let _ = cep_transport::raise_descriptor_limit();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut builder = Builder::new_multi_thread();
        let worker_count = core_count.min(MAX_THREAD_COUNT);
        let runtime =
            cep_transport::build_parallel_runtime(builder.thread_name("cep"), worker_count)?;
        Ok(Box::leak(Box::new(runtime)))
    })
}

/// The thread that has called `fork` would repeat its parent's random numbers, such as the ID of a
/// publication. It need not be the thread that creates the runtime.
fn reseed_after_fork() -> io::Result<()> {
    thread_local!(static SEEDED_PROCESS_ID: Cell<u32> = const { Cell::new(0) });
    let process_id = std::process::id();
    if SEEDED_PROCESS_ID.replace(process_id) != process_id {
        rand::rng().reseed().map_err(io::Error::other)?;
    }
    Ok(())
}
