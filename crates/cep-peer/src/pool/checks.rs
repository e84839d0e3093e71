//! Asks a source to check a block that has failed verification.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use cep_core::source_choice::Source;
use cep_layout::{PeerId, VersionId};
use cep_messages::pull::{BlockRequest, FromSource, ToSource};
use futures_util::FutureExt;
use tokio::time::timeout;

use super::driver::Driver;

/// The longest wait for a check, which may hash the whole segment.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

/// Records that `block` from `source` is corrupt, and asks that to check its copy. The result ends
/// with the check, after which a holder sends only intact bytes. Dropping it does not end the check.
///
/// One check of a source runs at a time: a holder that has confirmed one verifies its other blocks.
pub(super) fn report_failed_proof(
    driver: &Arc<Driver>,
    source: Source,
    version: VersionId,
    peer: Option<PeerId>,
    block: BlockRequest,
) -> impl Future<Output = ()> + use<> {
    driver.update(|state, now| state.record_error(now, source));
    let start_check = || {
        let check = ToSource::CheckBlock {
            version,
            source: peer,
            block,
        };
        let owner = driver.clone();
        let task = driver.runtime.spawn(async move {
            let _ = timeout(CHECK_TIMEOUT, request_check(&owner, source, &check)).await;
            owner.checks.lock().remove(&source);
        });
        task.map(drop).boxed().shared()
    };
    (driver
        .checks
        .lock()
        .entry(source)
        .or_insert_with(start_check))
    .clone()
}

/// The source closes the connection after the check, so it is not a pooled one.
async fn request_check(
    driver: &Driver,
    source: Source,
    check: &ToSource,
) -> Result<Infallible, cep_transport::Error> {
    let mut connection = driver.connect(source).await?;
    connection.writer.send(check).await?;
    loop {
        connection.reader.read_with_payload::<FromSource>().await?;
    }
}
