//! A sync that its caller need not wait for.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

/// The limit of the threads of syncs that have yet to return.
const MAX_THREAD_COUNT: usize = 64;

/// Each of those threads has a reference.
static THREAD_TOKEN: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// Syncs `file` on another thread. Fails with [`ErrorKind::TimedOut`] if that has not ended within
/// `timeout`, or cannot start. The written bytes are then readable, and may not be durable.
pub(super) fn sync_file_within(file: File, timeout: Duration) -> io::Result<()> {
    let (token, (sender, result)) = (THREAD_TOKEN.clone(), mpsc::channel());
    if Arc::strong_count(&token) <= 1 + MAX_THREAD_COUNT {
        let thread = std::thread::Builder::new().name("sync".to_owned());
        // A failure drops `sender`, and a late result has no receiver.
        let _ = thread.spawn(move || {
            let _ = sender.send(crate::files::sync_file(&file));
            drop(token);
        });
    } else {
        drop(sender);
    }
    result.recv_timeout(timeout).unwrap_or_else(|_| {
        let message = format!("the sync has not completed within {timeout:?}");
        Err(io::Error::new(ErrorKind::TimedOut, message))
    })
}
