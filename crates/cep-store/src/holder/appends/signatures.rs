//! Recognizes the file formats in which an append also rewrites earlier bytes.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::holder::error::HolderError;
use crate::io_error::IoContext;

/// The preserved start of a file of which an append rewrites only the header's record count or shape.
const HEADER_BYTES: u64 = 64 << 10;
/// NetCDF-3 in its three variants, and NumPy.
const HEADER_SIGNATURES: [&[u8]; 4] = [b"CDF\x01", b"CDF\x02", b"CDF\x05", b"\x93NUMPY"];
/// It is at offset 0, or after a user block, whose size is a power of two from 512 on.
const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";
const MIN_USER_BLOCK_BYTES: u64 = 512;
/// The name, the signature and its offset of each other format in which an append rewrites an index,
/// a footer or a chain of headers.
const REFUSED_FORMATS: [(&str, &[u8], u64); 13] = [
    ("HDF4", b"\x0e\x03\x13\x01", 0),
    ("ZIP", b"PK\x03\x04", 0),
    ("ZIP", b"PK\x05\x06", 0),
    ("tar", b"ustar", 257),
    ("Parquet", b"PAR1", 0),
    ("Arrow", b"ARROW1", 0),
    ("TIFF", b"II*\0", 0),
    ("TIFF", b"MM\0*", 0),
    ("BigTIFF", b"II+\0", 0),
    ("BigTIFF", b"MM\0+", 0),
    ("SQLite", b"SQLite format 3\0", 0),
    ("FITS", b"SIMPLE  =", 0),
    ("ROOT", b"root\0", 0),
];

/// Returns the end of the header that an append rewrites, and 0 for a file that only grows.
pub(super) fn find_header_end(path: &Path) -> Result<u64, HolderError> {
    let file = File::open(path).context("open", path)?;
    let length = file.metadata().context("access", path)?.len();
    let has_signature =
        |signature, offset| has_bytes(&file, signature, offset).context("read", path);
    for signature in HEADER_SIGNATURES {
        if has_signature(signature, 0)? {
            return Ok(HEADER_BYTES);
        }
    }
    let user_block_sizes =
        std::iter::successors(Some(MIN_USER_BLOCK_BYTES), |size| size.checked_mul(2));
    let hdf5_offsets = [0].into_iter().chain(user_block_sizes);
    let hdf5_formats = hdf5_offsets
        .take_while(|&offset| offset < length)
        .map(|offset| ("NetCDF-4 or HDF5", HDF5_SIGNATURE, offset));
    for (format, signature, offset) in hdf5_formats.chain(REFUSED_FORMATS) {
        if has_signature(signature, offset)? {
            let reason = format!(
                "it has the format {format}, in which an append rewrites metadata throughout the \
                 file; write a new file for each step, and publish it without that option"
            );
            return Err(describe_refusal(path, &reason));
        }
    }
    Ok(0)
}

fn has_bytes(file: &File, expected: &[u8], offset: u64) -> io::Result<bool> {
    let mut actual = vec![0; expected.len()];
    match file.read_exact_at(&mut actual, offset) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| actual == expected),
    }
}

pub(super) fn describe_refusal(path: &Path, reason: &str) -> HolderError {
    HolderError::Invalid(format!(
        "cannot publish {path:?} with --appendable: {reason}"
    ))
}
