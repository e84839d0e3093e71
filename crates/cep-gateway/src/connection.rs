//! Routes the requests of one connection.

use std::sync::Arc;

use cep_vfs::Namespace;
use hyper::Method;
use hyper::header::{ACCEPT, HeaderValue, RANGE, USER_AGENT, X_CONTENT_TYPE_OPTIONS};

use crate::object::ObjectReader;
use crate::response::{Request, Response, truncate_body};
use crate::{Secret, http, s3};

pub struct Connection {
    objects: ObjectReader,
    secret: Secret,
}

impl Connection {
    pub fn new(namespace: Arc<Namespace>, secret: Secret) -> Self {
        let objects = ObjectReader::new(namespace);
        Self { objects, secret }
    }

    pub async fn handle_request(&self, request: &Request) -> Response {
        let path = request.uri.path().strip_prefix('/').unwrap_or_default();
        let (first_component, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
        let mut response = if self.secret.matches(first_component) {
            let result = http::handle_request(&self.objects, request, rest).await;
            result.unwrap_or_else(|rejection| rejection.format_as_text())
        } else {
            let result = s3::handle_request(&self.objects, request, &self.secret).await;
            result.unwrap_or_else(|rejection| rejection.format_as_xml())
        };
        // A browser must not run a published file as a page, which could read the secret in its URL.
        (response.headers_mut())
            .insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        if response.status().as_u16() >= 400 && may_ignore_status(request) {
            return truncate_body(response);
        }
        response
    }
}

/// Returns whether `request` has the headers of the NetCDF library: those of libcurl without options.
/// That library takes the body of any complete response for the values of a NetCDF-3 file.
fn may_ignore_status(request: &Request) -> bool {
    let has_header = |name| request.headers.contains_key(name);
    request.method == Method::GET
        && has_header(RANGE)
        && has_header(ACCEPT)
        && !has_header(USER_AGENT)
}
