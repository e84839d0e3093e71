//! Routes the requests of one connection.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use cep_vfs::{Error, Namespace};
use hyper::StatusCode;
use hyper::header::{HeaderValue, X_CONTENT_TYPE_OPTIONS};
use rustix::io::Errno;

use crate::clients::{may_ignore_status, may_take_error_for_absence};
use crate::object::ObjectReader;
use crate::peer_user::find_client_user;
use crate::response::{Rejection, Request, Response, truncate_body};
use crate::retry::wait_before_retry;
use crate::{Secret, http, s3};

pub struct Connection {
    objects: ObjectReader,
    hashes: Arc<s3::Md5Cache>,
    secret: Secret,
    local_token: Secret,
    client: SocketAddr,
    server: SocketAddr,
    is_own_user: OnceLock<bool>,
}

impl Connection {
    pub fn new(
        namespace: Arc<Namespace>,
        hashes: Arc<s3::Md5Cache>,
        secret: Secret,
        client: SocketAddr,
        server: SocketAddr,
    ) -> Self {
        Self {
            objects: ObjectReader::new(namespace, client),
            hashes,
            local_token: secret.derive_local_token(),
            secret,
            client,
            server,
            is_own_user: OnceLock::new(),
        }
    }

    pub async fn handle_request(&self, request: &Request) -> Response {
        let path = request.uri.path().strip_prefix('/').unwrap_or_default();
        let (first_component, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
        let result = if self.local_token.matches(first_component) {
            let result =
                retry_for_gdal(request, rest, self.client, || async { self.check_user() }).await;
            result.map(|()| Some(rest))
        } else if self.secret.matches(first_component) {
            Ok(Some(rest))
        } else {
            s3::authenticate_request(request, &self.secret).map(|()| None)
        };
        let mut response = match result {
            Ok(http_path) => self.execute_request(request, http_path).await,
            Err(rejection) => rejection.format_as_xml(),
        };
        // A browser must not run a published file as a page, which could read the secret in its URL.
        (response.headers_mut())
            .insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        if response.status().as_u16() >= 400 && may_ignore_status(request) {
            return truncate_body(response);
        }
        response
    }

    /// Answers an authenticated HTTP request for `http_path`, or else an S3 request.
    async fn execute_request(&self, request: &Request, http_path: Option<&str>) -> Response {
        let attempt = || async {
            match http_path {
                Some(path) => http::handle_request(&self.objects, request, path).await,
                None => s3::handle_request(&self.objects, &self.hashes, request).await,
            }
        };
        let path = http_path.unwrap_or(request.uri.path());
        match retry_for_gdal(request, path, self.client, attempt).await {
            Ok(response) => response,
            Err(rejection) if http_path.is_some() => rejection.format_as_text(),
            Err(rejection) => rejection.format_as_xml(),
        }
    }

    /// Fails unless the client is a process of this process's user, on this host.
    fn check_user(&self) -> Result<(), Rejection> {
        let is_own_user = self.is_own_user.get().copied().map(Ok).unwrap_or_else(|| {
            let own_user = rustix::process::geteuid().as_raw();
            let user = find_client_user(self.client, self.server);
            user.map(|user| *self.is_own_user.get_or_init(|| user == Some(own_user)))
        });
        let cause = match is_own_user {
            Ok(true) => return Ok(()),
            Ok(false) => "this URL is valid only for the gateway's user on its host".to_owned(),
            Err(error) => {
                let cause = format!("cannot find the user of this connection: {error}");
                if let Some(Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::NOMEM) =
                    Errno::from_io_error(&error)
                {
                    return Err(Error::unavailable(cause).into());
                }
                cause
            }
        };
        let message = format_args!("{cause}; use S3_ENDPOINT/SECRET as the URL");
        Err(Rejection::new(
            StatusCode::FORBIDDEN,
            "AccessDenied",
            message,
        ))
    }
}

/// Repeats `attempt` while it fails temporarily, if the `request` for `path` may be from GDAL.
async fn retry_for_gdal<T, A: Future<Output = Result<T, Rejection>>>(
    request: &Request,
    path: &str,
    client: SocketAddr,
    attempt: impl Fn() -> A,
) -> Result<T, Rejection> {
    loop {
        match attempt().await {
            Err(rejection) if rejection.is_temporary() && may_take_error_for_absence(request) => {
                wait_before_retry(path, client, rejection).await;
            }
            result => return result,
        }
    }
}
