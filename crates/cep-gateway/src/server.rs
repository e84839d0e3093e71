//! Accepts connections, with or without TLS.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use cep_vfs::Namespace;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::net::sockopt::set_socket_linger;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::Secret;
use crate::connection::Connection;
use crate::s3::Md5Cache;

/// Further connections wait in the listen queue. Each can hold a few MiB of a response.
const MAX_CONNECTION_COUNT: u64 = 4096;
/// The limit of a handshake, and of the wait for the next request's header.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Reads a certificate chain and its private key from PEM files.
pub fn load_tls_acceptor(certificate_path: &Path, key_path: &Path) -> Result<TlsAcceptor, String> {
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .map_err(|error| {
            format!(
                "cannot read the certificate {}: {error}",
                certificate_path.display()
            )
        })?;
    let key = PrivateKeyDer::from_pem_file(key_path).map_err(|error| {
        format!(
            "cannot read the private key {}: {error}",
            key_path.display()
        )
    })?;
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| {
                format!(
                    "cannot use the certificate {}: {error}",
                    certificate_path.display()
                )
            })?;
    Ok(Arc::new(config).into())
}

/// Serves `namespace` to the clients of `listener` that know `secret`.
pub async fn serve(
    namespace: Namespace,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    secret: Secret,
) -> Infallible {
    // Half of the descriptors remain for the holders and the schedulers.
    let connection_count = MAX_CONNECTION_COUNT.min(cep_transport::get_descriptor_limit() / 2);
    let slots = Arc::new(Semaphore::new(connection_count as usize));
    let (namespace, hashes) = (Arc::new(namespace), Arc::new(Md5Cache::default()));
    loop {
        let slot = slots.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((socket, peer)) => {
                let (namespace, secret, tls) = (namespace.clone(), secret.clone(), tls.clone());
                let hashes = hashes.clone();
                tokio::spawn(async move {
                    if let Err(error) = serve_socket(namespace, hashes, secret, socket, tls).await {
                        tracing::debug!("the connection from {peer} has failed: {error}");
                    }
                    drop(slot);
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Many clients take the end of the stream for the end of a body, whatever length it has declared. So the
/// socket is reset if a body fails, and also if this process ends.
async fn serve_socket(
    namespace: Arc<Namespace>,
    hashes: Arc<Md5Cache>,
    secret: Secret,
    mut socket: TcpStream,
    tls: Option<TlsAcceptor>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    set_socket_linger(&socket, Some(Duration::ZERO))?;
    let (client, server) = (socket.peer_addr()?, socket.local_addr()?);
    let connection = Connection::new(namespace, hashes, secret, client, server);
    let result = match tls {
        Some(tls) => {
            serve_requests(
                connection,
                timeout(IDLE_TIMEOUT, tls.accept(&mut socket)).await??,
            )
            .await
        }
        None => serve_requests(connection, &mut socket).await,
    };
    // A reset would discard the unsent end of a complete response.
    if !result.as_ref().is_err_and(hyper::Error::is_user) {
        set_socket_linger(&socket, None)?;
    }
    result.map_err(io::Error::other)
}

async fn serve_requests(
    connection: Connection,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> hyper::Result<()> {
    let connection = &connection;
    let service = service_fn(move |request: hyper::Request<Incoming>| async move {
        Ok::<_, Infallible>(connection.handle_request(&request.into_parts().0).await)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        // The NetCDF library compares header names with their usual capitalization.
        .title_case_headers(true)
        .serve_connection(TokioIo::new(stream), service)
        .await
}
