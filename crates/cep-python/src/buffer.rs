//! Copies the result of a read into a Python object.

use std::mem::MaybeUninit;
use std::sync::{Mutex, PoisonError};

use pyo3::ffi;
use pyo3::prelude::*;

use crate::runtime::MAX_THREAD_COUNT;

/// The unit of a parallel copy.
const PIECE_BYTES: usize = 2 << 20;
/// A larger result is copied without the GIL.
const MAX_ATTACHED_COPY_BYTES: usize = 1 << 20;

/// Returns `content` as `bytearray` if `is_mutable`, and as `bytes` otherwise.
///
/// pyo3's constructors write the whole object while they hold the GIL, on one thread, and they
/// panic if the allocation fails.
#[expect(
    unsafe_code,
    reason = "no safe constructor leaves the content unwritten"
)]
pub fn copy_to_python(py: Python<'_>, content: &[u8], is_mutable: bool) -> PyResult<Py<PyAny>> {
    let length = content.len();
    // SAFETY: The GIL is held. With a null source, both constructors return a new object with
    // `length` unwritten bytes, or null and an exception. Nothing else refers to a nonempty one.
    let (object, target) = unsafe {
        let (create, get_content): (
            unsafe extern "C" fn(_, _) -> _,
            unsafe extern "C" fn(_) -> _,
        ) = if is_mutable {
            (
                ffi::PyByteArray_FromStringAndSize,
                ffi::PyByteArray_AsString,
            )
        } else {
            (ffi::PyBytes_FromStringAndSize, ffi::PyBytes_AsString)
        };
        let object = create(std::ptr::null(), length as ffi::Py_ssize_t);
        let object = Bound::from_owned_ptr_or_err(py, object)?;
        let start = get_content(object.as_ptr()).cast::<MaybeUninit<u8>>();
        (object, std::slice::from_raw_parts_mut(start, length))
    };
    if length > MAX_ATTACHED_COPY_BYTES {
        py.detach(|| copy_in_parallel(content, target));
    } else {
        target.write_copy_of_slice(content);
    }
    Ok(object.unbind())
}

/// The time goes to the page faults of `target`, which several threads can take at once.
fn copy_in_parallel(source: &[u8], target: &mut [MaybeUninit<u8>]) {
    cep_store::pages::advise_huge_pages(target.as_ptr_range());
    let sources = source.chunks(PIECE_BYTES);
    let pieces = Mutex::new(sources.zip(target.chunks_mut(PIECE_BYTES)));
    let take_piece = || pieces.lock().unwrap_or_else(PoisonError::into_inner).next();
    let copy_pieces = || {
        while let Some((source, target)) = take_piece() {
            target.write_copy_of_slice(source);
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..(source.len() / PIECE_BYTES).min(MAX_THREAD_COUNT) {
            // If a thread cannot start, the others copy its share.
            let _ = std::thread::Builder::new().spawn_scoped(scope, copy_pieces);
        }
        copy_pieces();
    });
}
