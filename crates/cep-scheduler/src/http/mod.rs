//! The read-only HTTP interface of a replica: status page, Prometheus metrics and readiness.
//!
//! It has no authentication and shows names, sizes and addresses, but never payload.

mod connections;
mod metrics;
mod page;
mod page_bars;
mod page_copies;
mod page_requests;
mod page_versions;
#[cfg(test)]
mod tests;

use std::io;
use std::net::IpAddr;

use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use axum::serve::ListenerExt;
use cep_messages::admin::{ReplicaState, SchedulerStatus};
use cep_messages::text::{escape_characters, is_bidi_control};
use tokio::net::TcpListener;

use self::connections::RecentConnections;

/// The page loads only its own script, which fetches the page again.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'";
const SCRIPT: &str = include_str!("refresh.js");
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(serde::Deserialize)]
struct Parameters {
    #[serde(default)]
    search: String,
}

/// Serves `/`, `/metrics` and `/ready` on `listener`, each from a fresh result of `get_status` for
/// the parameter `search`.
pub async fn serve<F>(
    listener: TcpListener,
    get_status: impl Fn(String) -> F + Clone + Send + Sync + 'static,
) -> io::Result<()>
where
    F: Future<Output = SchedulerStatus> + Send + 'static,
{
    let address = listener.local_addr()?;
    tracing::info!("status page at http://{address}/");
    let route = |render: fn(&SchedulerStatus) -> Response| {
        let get_status = get_status.clone();
        get(move |Query(Parameters { search })| async move { render(&get_status(search).await) })
    };
    let router = Router::new()
        .route("/", route(respond_with_page))
        .route(
            "/refresh.js",
            get(([(header::CONTENT_TYPE, "text/javascript")], SCRIPT)),
        )
        .route("/metrics", route(respond_with_metrics))
        .route("/ready", route(respond_with_readiness))
        .layer(middleware::from_fn_with_state(address.ip(), check_host));
    let mut connections = RecentConnections::default();
    let listener = listener.tap_io(move |socket| {
        if let Err(error) = connections.add(socket) {
            tracing::warn!(%error, "cannot track an HTTP connection");
        }
    });
    axum::serve(listener, router).await
}

/// On loopback, refuses host names other than `localhost`. Otherwise a web site could read the
/// page through the operator's browser, by resolving its own name to 127.0.0.1.
async fn check_host(State(listen_ip): State<IpAddr>, request: Request, next: Next) -> Response {
    let is_local = request.headers().get(header::HOST).is_none_or(|value| {
        Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
            let host = authority.host().trim_matches(['[', ']']);
            host == "localhost" || host.parse::<IpAddr>().is_ok()
        })
    });
    if listen_ip.is_loopback() && !is_local {
        let message = "the Host header must be localhost or an IP address\n";
        return (StatusCode::MISDIRECTED_REQUEST, message).into_response();
    }
    next.run(request).await
}

fn respond_with_page(status: &SchedulerStatus) -> Response {
    let headers = [(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
    let page = page::render_page(status).into_string();
    let page = escape_characters(&page, is_bidi_control).into_owned();
    (headers, Html(page)).into_response()
}

fn respond_with_metrics(status: &SchedulerStatus) -> Response {
    (
        [(header::CONTENT_TYPE, OPENMETRICS_TYPE)],
        metrics::encode_metrics(status),
    )
        .into_response()
}

/// Only when a replica is ready is it safe to restart the next one.
fn respond_with_readiness(status: &SchedulerStatus) -> Response {
    let replica = &status.replica;
    let reason = match replica.state {
        _ if replica.is_ready() => return "ready\n".into_response(),
        ReplicaState::Recovering => {
            format!("recovering; waiting for {}\n", replica.describe_wait())
        }
        _ => "no leader\n".to_owned(),
    };
    (StatusCode::SERVICE_UNAVAILABLE, reason).into_response()
}
