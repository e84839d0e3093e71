//! Response bodies, and the statuses of failures.

use std::borrow::Cow;
use std::fmt::Display;

use bytes::Bytes;
use cep_vfs::Error;
use futures_util::{Stream, TryStreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{ALLOW, CONTENT_LENGTH, CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER};
use percent_encoding::percent_decode_str;

use crate::text::escape_markup;

/// An error resets the connection before the declared length or the last chunk.
pub type Body = UnsyncBoxBody<Bytes, Error>;
pub type Response = hyper::Response<Body>;
pub type Request = hyper::http::request::Parts;

pub fn build_response(
    status: StatusCode,
    content_type: &'static str,
    content: impl Into<Bytes>,
) -> Response {
    let body = Full::new(content.into()).map_err(|never| match never {});
    let mut response = Response::new(body.boxed_unsync());
    *response.status_mut() = status;
    (response.headers_mut()).insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn build_xml_response(status: StatusCode, element: impl Display) -> Response {
    let document = format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{element}");
    build_response(status, "application/xml", document)
}

pub fn stream_body(blocks: impl Stream<Item = Result<Bytes, Error>> + Send + 'static) -> Body {
    StreamBody::new(blocks.map_ok(Frame::data)).boxed_unsync()
}

/// Makes the connection close after the header of `response`, and before the body that it declares.
pub fn truncate_body(mut response: Response) -> Response {
    set_header(&mut response, CONTENT_LENGTH, 1);
    let failure = stream::once(async {
        // The header is flushed only while the body is pending.
        tokio::task::yield_now().await;
        Err(Error::failed("the body of an error is withheld"))
    });
    response.map(|_| stream_body(failure))
}

/// Sets a header whose `value` is printable ASCII.
pub fn set_header(response: &mut Response, name: HeaderName, value: impl Display) {
    let value = HeaderValue::try_from(value.to_string()).expect("the value is printable ASCII");
    response.headers_mut().insert(name, value);
}

/// A request that has failed before its response started.
#[derive(Debug)]
pub struct Rejection {
    status: StatusCode,
    /// The error code of the S3 API.
    pub code: &'static str,
    message: String,
}

impl Rejection {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        let message = message.to_string();
        Self {
            status,
            code,
            message,
        }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "InvalidArgument", message)
    }

    pub fn is_temporary(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    pub fn format_as_text(&self) -> Response {
        let content = format!("{}\n", self.message);
        self.add_headers(build_response(
            self.status,
            "text/plain; charset=utf-8",
            content,
        ))
    }

    pub fn format_as_xml(&self) -> Response {
        let (code, message) = (self.code, escape_markup(&self.message));
        let element = format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>");
        self.add_headers(build_xml_response(self.status, element))
    }

    fn add_headers(&self, mut response: Response) -> Response {
        match self.status {
            StatusCode::SERVICE_UNAVAILABLE => set_header(&mut response, RETRY_AFTER, 1),
            StatusCode::METHOD_NOT_ALLOWED => set_header(&mut response, ALLOW, "GET, HEAD"),
            _ => {}
        }
        response
    }
}

impl Display for Rejection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl From<Error> for Rejection {
    fn from(error: Error) -> Self {
        match error {
            Error::Absent(_) => Self::new(StatusCode::NOT_FOUND, "NoSuchKey", error),
            Error::Alias(_) => Self::invalid(error),
            Error::Unavailable(_) | Error::Failed(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", error)
            }
        }
    }
}

/// Refuses every method that would write.
pub fn check_method(request: &Request) -> Result<(), Rejection> {
    match request.method {
        hyper::Method::GET | hyper::Method::HEAD => Ok(()),
        _ => Err(Rejection::new(
            StatusCode::METHOD_NOT_ALLOWED,
            "MethodNotAllowed",
            "cep is read-only",
        )),
    }
}

pub fn get_header(request: &Request, name: impl hyper::header::AsHeaderName) -> Option<&str> {
    request.headers.get(name)?.to_str().ok()
}

pub fn decode_path(path: &str) -> Result<Cow<'_, str>, Rejection> {
    (percent_decode_str(path).decode_utf8())
        .map_err(|_| Rejection::invalid("the path is not valid UTF-8"))
}
