//! Recognizes the clients that would take an error response for data.

use hyper::Method;
use hyper::header::{ACCEPT, RANGE, USER_AGENT};

use crate::response::{Request, get_header};

/// Returns whether `request` has the headers of libcurl without options.
fn is_from_plain_libcurl(request: &Request) -> bool {
    request.headers.contains_key(ACCEPT) && !request.headers.contains_key(USER_AGENT)
}

/// Returns whether `request` may be from the NetCDF library, which takes the body of any complete response
/// for the values of a NetCDF-3 file.
pub fn may_ignore_status(request: &Request) -> bool {
    request.method == Method::GET
        && request.headers.contains_key(RANGE)
        && is_from_plain_libcurl(request)
}

/// Returns whether `request` may be from GDAL, which takes a file whose first byte it cannot get for absent.
/// Before release 3.7 it has the headers of the NetCDF library, which reads no Zarr chunk by its URL.
pub fn may_take_error_for_absence(request: &Request) -> bool {
    get_header(request, USER_AGENT).is_some_and(|agent| agent.starts_with("GDAL/"))
        || (is_from_plain_libcurl(request) && cep_vfs::is_chunk_key(request.uri.path()))
}
