//! The exchanges with a source that scheduled transfers and direct reads share.

use std::convert::Infallible;
use std::net::SocketAddr;

use cep_messages::pull::{FromSource, MAX_RESPONSE_FRAME_BYTES, ToSource};
use cep_transport::{Connection, Endpoint, Service};

/// Opens a connection for pulls. The caller bounds its duration.
pub(crate) async fn connect_source(
    endpoint: &Endpoint,
    address: SocketAddr,
) -> Result<Connection, cep_transport::Error> {
    endpoint
        .connect(address, Service::Data, MAX_RESPONSE_FRAME_BYTES)
        .await
}

/// Asks the source to check a block, and waits until it closes the connection after that check.
/// The next pull then gets only the intact bytes.
pub(crate) async fn request_check(
    Connection { reader, writer, .. }: &mut Connection,
    check: &ToSource,
) -> Result<Infallible, cep_transport::Error> {
    writer.send(check).await?;
    loop {
        reader.read_with_payload::<FromSource>().await?;
    }
}
