//! Routes the requests of one connection.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cep_vfs::Namespace;
use hyper::StatusCode;
use hyper::header::{HeaderValue, X_CONTENT_TYPE_OPTIONS};

use crate::clients::{may_ignore_status, may_take_error_for_absence};
use crate::object::ObjectReader;
use crate::peer_user::find_client_user;
use crate::response::{Rejection, Request, Response, truncate_body};
use crate::{Secret, http, s3};

/// The delay before a request that must not fail is executed again.
const RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct Connection {
    objects: ObjectReader,
    secret: Secret,
    local_token: Secret,
    client: SocketAddr,
    server: SocketAddr,
    is_own_user: OnceLock<Result<bool, String>>,
}

impl Connection {
    pub fn new(
        namespace: Arc<Namespace>,
        secret: Secret,
        client: SocketAddr,
        server: SocketAddr,
    ) -> Self {
        Self {
            objects: ObjectReader::new(namespace),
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
            self.check_user().map(|()| Some(rest))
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
        loop {
            let result = match http_path {
                Some(path) => http::handle_request(&self.objects, request, path).await,
                None => s3::handle_request(&self.objects, request).await,
            };
            match result {
                Ok(response) => return response,
                Err(rejection)
                    if rejection.is_temporary() && may_take_error_for_absence(request) =>
                {
                    tracing::warn!(
                        "a request for {:?} from {} waits, because GDAL would take an error for an absent file: {rejection}",
                        http_path.unwrap_or(request.uri.path()),
                        self.client,
                    );
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(rejection) if http_path.is_some() => return rejection.format_as_text(),
                Err(rejection) => return rejection.format_as_xml(),
            }
        }
    }

    /// Fails unless the client is a process of this process's user, on this host.
    fn check_user(&self) -> Result<(), Rejection> {
        let is_own_user = self.is_own_user.get_or_init(|| {
            let user =
                find_client_user(self.client, self.server).map_err(|error| error.to_string())?;
            Ok(user == Some(rustix::process::geteuid().as_raw()))
        });
        let cause = match is_own_user {
            Ok(true) => return Ok(()),
            Ok(false) => "this URL is valid only for the gateway's user on its host".to_owned(),
            Err(error) => format!("cannot find the user of this connection: {error}"),
        };
        let message = format_args!("{cause}; use S3_ENDPOINT/SECRET as the URL");
        Err(Rejection::new(
            StatusCode::FORBIDDEN,
            "AccessDenied",
            message,
        ))
    }
}
