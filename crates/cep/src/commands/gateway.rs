//! `cep gateway`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use cep_gateway::{ACCESS_KEY_ID, Secret, load_tls_acceptor};
use cep_transport::resolve_server_address;
use serde_json::json;
use tokio::net::TcpListener;

use super::file_tree::FileTreeArguments;
use crate::arguments::ConfigArguments;
use crate::exit::build_invalid_error;
use crate::terminal::print_json;

/// It is not an option, because other users can see a command line.
const SECRET_VARIABLE: &str = "CEP_GATEWAY_SECRET";

/// Serve the sealed versions over HTTP and the read-only S3 API
///
/// It runs in the foreground, and prints one JSON line when it serves: url, s3_endpoint,
/// access_key_id and secret_access_key. A file is at URL/NAME@VERSION/path, and has the key
/// NAME@VERSION/path in the bucket cep. On a loopback address, only your own user can use that URL.
/// The secret is random unless CEP_GATEWAY_SECRET is set.
/// CEP_LISTEN and the other variables of `cep get` set its peer options.
#[derive(clap::Args)]
pub struct Arguments {
    /// Serve clients at this IP address, host name, interface or subnet, optionally with :PORT. Any
    /// but a loopback address needs --tls-certificate or --no-tls [default port: a free one]
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1")]
    listen: String,
    /// PEM file with the certificate chain for HTTPS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// PEM file with the certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Send the data and the secret unencrypted, also to other hosts
    #[arg(long, conflicts_with = "tls_certificate")]
    no_tls: bool,
    #[command(flatten)]
    file_tree: FileTreeArguments,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let address = resolve_server_address(&arguments.listen).map_err(|error| {
        build_invalid_error(format_args!(
            "cannot use {:?} as the option listen: {error}",
            arguments.listen
        ))
    })?;
    let tls_files = arguments
        .tls_certificate
        .as_ref()
        .zip(arguments.tls_key.as_ref());
    let tls = tls_files.map(|(certificate, key)| load_tls_acceptor(certificate, key));
    let tls = tls.transpose().map_err(build_invalid_error)?;
    if tls.is_none() && !arguments.no_tls && !address.ip().to_canonical().is_loopback() {
        return Err(build_invalid_error(format_args!(
            "{} is not a loopback address; pass --tls-certificate and --tls-key, or --no-tls",
            address.ip()
        )));
    }
    let secret = read_secret()?;
    let namespace = arguments.file_tree.connect(config).await?;
    let listener = (TcpListener::bind(address).await)
        .with_context(|| format!("cannot listen on {address}"))?;
    let endpoint = format_endpoint(listener.local_addr()?, tls.is_some());
    let token = match address.ip().to_canonical().is_loopback() {
        true => secret.derive_local_token(),
        false => secret.clone(),
    };
    print_json(&json!({
        "url": format!("{endpoint}/{}", token.as_str()),
        "s3_endpoint": endpoint,
        "access_key_id": ACCESS_KEY_ID,
        "secret_access_key": secret.as_str(),
    }));
    match cep_gateway::serve(namespace, listener, tls, secret).await {}
}

fn read_secret() -> Result<Secret> {
    match std::env::var_os(SECRET_VARIABLE).filter(|text| !text.is_empty()) {
        Some(text) => (text.to_string_lossy().parse()).map_err(|error| {
            build_invalid_error(format_args!("invalid {SECRET_VARIABLE}: {error}"))
        }),
        None => Ok(Secret::generate()),
    }
}

fn format_endpoint(address: SocketAddr, has_tls: bool) -> String {
    let scheme = if has_tls { "https" } else { "http" };
    if !address.ip().is_unspecified() {
        return format!("{scheme}://{address}");
    }
    let system = rustix::system::uname();
    format!(
        "{scheme}://{}:{}",
        system.nodename().to_string_lossy(),
        address.port()
    )
}
