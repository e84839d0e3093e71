//! Limits the concurrent TLS handshakes of a process, so that a burst of them cannot take the CPU
//! time of its established connections.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

const MAX_HANDSHAKE_COUNT: usize = 64;
/// A handshake that takes longer is waiting for its peer. It continues, but admits the next one.
const PERMIT_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct HandshakeLimit(Semaphore);

impl HandshakeLimit {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_HANDSHAKE_COUNT))
    }

    /// Runs `handshake` to its end, after those that have waited longer have started.
    pub async fn run_handshake<T>(&self, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        let permit = self.0.acquire().await;
        if let Ok(result) = timeout(PERMIT_DURATION, &mut handshake).await {
            return result;
        }
        drop(permit);
        handshake.await
    }
}
