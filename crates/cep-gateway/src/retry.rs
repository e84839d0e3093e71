//! Makes the requests of GDAL wait in place of failing.

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Duration;

/// The delay before an operation that must not fail is executed again.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Reports that the request of `client` for `path` has failed with `cause`, and waits until it may be repeated.
pub async fn wait_before_retry(path: &str, client: SocketAddr, cause: impl Display) {
    tracing::warn!(
        "a request for {path:?} from {client} waits, because GDAL would take an error for an absent file or for zeros: {cause}"
    );
    tokio::time::sleep(RETRY_DELAY).await;
}
