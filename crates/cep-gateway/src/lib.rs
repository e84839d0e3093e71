//! Serves a [`cep_vfs::Namespace`] over HTTP and the read-only S3 API, on one port. See
//! `journal/mount-and-gateway.md`.
//!
//! A path that starts with the secret or the local token is an HTTP request. Any other must be a signed S3 request.

mod clients;
mod connection;
mod http;
mod object;
mod peer_user;
mod ranges;
mod response;
mod retry;
mod s3;
mod secret;
mod server;
mod text;

pub use s3::ACCESS_KEY_ID;
pub use secret::Secret;
pub use server::{load_tls_acceptor, serve};

/// The parsers of requests, for the fuzzer. Not a stable API.
#[doc(hidden)]
pub mod internal {
    pub use crate::ranges::parse_ranges;
    pub use crate::response::Rejection;
    pub use crate::s3::query::Query;
    pub use crate::s3::signature::check_signature;
}
