//! Recognizes the clients that would take an error response for data, or a missing hash for a match.

use hyper::Method;
use hyper::header::{ACCEPT, RANGE, USER_AGENT};

use crate::response::{Request, get_header};

/// The extensions of the files that the NetCDF and HDF5 libraries read by URL.
const NETCDF_EXTENSIONS: [&str; 7] = ["nc", "nc3", "nc4", "cdf", "netcdf", "h5", "hdf5"];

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

/// Returns whether `request` may be from GDAL, which takes an error for an absent file or for zeros.
/// Before release 3.7 it has the headers of the NetCDF library, so only the file's name tells them apart.
pub fn may_take_error_for_absence(request: &Request) -> bool {
    let has_netcdf_extension = (request.uri.path().rsplit_once('.'))
        .is_some_and(|(_, extension)| NETCDF_EXTENSIONS.contains(&&*extension.to_lowercase()));
    get_header(request, USER_AGENT).is_some_and(|agent| agent.starts_with("GDAL/"))
        || (is_from_plain_libcurl(request) && !has_netcdf_extension)
}

/// Returns whether the S3 `request` may be the one with which `rclone --checksum` asks for a hash. Without a
/// hash, rclone takes files of equal length for equal. It asks for a modification time in the same way.
pub fn may_need_md5(request: &Request) -> bool {
    request.method == Method::HEAD && is_from_rclone(request)
}

pub fn is_from_rclone(request: &Request) -> bool {
    get_header(request, USER_AGENT).is_some_and(|agent| agent.starts_with("rclone/"))
}
