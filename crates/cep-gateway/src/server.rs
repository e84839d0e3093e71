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

/// Further connections wait in the listen queue. Each can hold a few MiB of a response.
const MAX_CONNECTION_COUNT: usize = 4096;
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
    let (namespace, slots) = (
        Arc::new(namespace),
        Arc::new(Semaphore::new(MAX_CONNECTION_COUNT)),
    );
    loop {
        let slot = slots.clone().acquire_owned().await;
        match listener.accept().await {
            Ok((socket, peer)) => {
                let (connection, tls) = (
                    Connection::new(namespace.clone(), secret.clone()),
                    tls.clone(),
                );
                tokio::spawn(async move {
                    if let Err(error) = serve_socket(connection, socket, tls).await {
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

async fn serve_socket(
    connection: Connection,
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => {
            serve_requests(
                connection,
                timeout(IDLE_TIMEOUT, tls.accept(socket)).await??,
            )
            .await
        }
        None => serve_requests(connection, socket).await,
    }
}

async fn serve_requests(
    connection: Connection,
    stream: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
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
        .map_err(io::Error::other)
}
