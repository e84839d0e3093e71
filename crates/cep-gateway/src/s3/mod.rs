//! The read-only S3 API, with path-style URLs: one bucket whose keys are `NAME@VERSION/path`.

mod listing;
mod md5_cache;
pub mod query;
pub mod signature;

use std::time::SystemTime;

use cep_vfs::Error;
use hyper::header::HeaderName;
use hyper::{Method, StatusCode};

use crate::Secret;
use crate::clients::{is_from_rclone, may_need_md5};
use crate::object::ObjectReader;
use crate::response::{
    Rejection, Request, Response, build_xml_response, check_method, decode_path, set_header,
};
use listing::{BUCKET, XML_NAMESPACE};
pub use md5_cache::Md5Cache;
use query::Query;
pub use signature::ACCESS_KEY_ID;

/// Where rclone looks for the hash of an object whose entity tag is none.
const MD5_HEADER: HeaderName = HeaderName::from_static("x-amz-meta-md5chksum");

/// Fails unless `request` is signed with `secret`.
pub fn authenticate_request(request: &Request, secret: &Secret) -> Result<(), Rejection> {
    signature::check_signature(request, &parse_query(request), secret, SystemTime::now())
}

fn parse_query(request: &Request) -> Query {
    Query::parse(request.uri.query().unwrap_or_default())
}

pub async fn handle_request(
    objects: &ObjectReader,
    hashes: &Md5Cache,
    request: &Request,
) -> Result<Response, Rejection> {
    let query = parse_query(request);
    check_method(request)?;
    let (namespace, path) = (&objects.namespace, decode_path(request.uri.path())?);
    let path = path.strip_prefix('/').unwrap_or_default();
    let element = match path.split_once('/').unwrap_or((path, "")) {
        ("", "") => format!(
            "<ListAllMyBucketsResult xmlns=\"{XML_NAMESPACE}\"><Owner><ID>cep</ID></Owner><Buckets><Bucket>\
             <Name>{BUCKET}</Name><CreationDate>2000-01-01T00:00:00.000Z</CreationDate>\
             </Bucket></Buckets></ListAllMyBucketsResult>"
        ),
        (BUCKET, "") if request.method == Method::HEAD => String::new(),
        (BUCKET, "") if query.get("location").is_some() => {
            format!("<LocationConstraint xmlns=\"{XML_NAMESPACE}\"/>")
        }
        (BUCKET, "") => listing::list_objects(namespace, &query, is_from_rclone(request)).await?,
        (BUCKET, key) => {
            query.check_names(&[])?;
            let (name, path) = key.split_once('/').unwrap_or((key, ""));
            let version = namespace.find_version(name).await?;
            let entry = namespace.find_entry(&version, path).await?;
            if entry.length.is_none() {
                return Err(
                    Error::absent(format_args!("{key:?} is a prefix, and not an object")).into(),
                );
            }
            let mut response = objects.send_file(request, &version, &entry).await?;
            if may_need_md5(request) {
                let file = objects.open_file(&version, &entry)?;
                match hashes.compute_hash(entry.files.start, &file).await {
                    Ok(hash) => set_header(&mut response, MD5_HEADER, hash),
                    // After an error, rclone would assume the current time, and overwrite an intact copy.
                    Err(error @ Error::Unavailable(_)) => tracing::warn!(
                        "rclone gets no MD5 hash of {key:?}, so --checksum compares only its length: {error}"
                    ),
                    Err(error) => return Err(error.into()),
                }
            }
            return Ok(response);
        }
        (bucket, _) => {
            let message = format_args!(
                "the only bucket is {BUCKET}, not {bucket:?}; use path-style addressing"
            );
            return Err(Rejection::new(
                StatusCode::NOT_FOUND,
                "NoSuchBucket",
                message,
            ));
        }
    };
    Ok(build_xml_response(StatusCode::OK, element))
}
