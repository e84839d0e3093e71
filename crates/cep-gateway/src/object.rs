//! Sends a file or some of its ranges, alike for HTTP and S3.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cep_vfs::{Error, FileId, Namespace, OpenFile, PathEntry, Version};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use hyper::header::{
    ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, ETAG, IF_MATCH, IF_NONE_MATCH,
    IF_RANGE, LAST_MODIFIED, RANGE,
};
use hyper::{Method, StatusCode};
use parking_lot::Mutex;

use crate::clients::may_take_error_for_absence;
use crate::ranges::parse_ranges;
use crate::response::{
    Body, Rejection, Request, Response, build_response, get_header, set_header, stream_body,
};
use crate::retry::wait_before_retry;

const FILE_TYPE: &str = "application/octet-stream";
/// The limit of one read. The first is complete before the response starts.
pub const READ_BYTES: u64 = 1 << 20;
/// The limit of the concurrent reads of a response with several ranges. Together they have at most
/// [`READ_BYTES`], since their results stay in memory until the client takes them.
const MAX_CONCURRENT_READ_COUNT: u64 = 8;

/// Returns the quoted entity tag of a file. The hyphen tells S3 clients that it is not an MD5 hash.
pub fn format_entity_tag(version: &Version, file: &PathEntry) -> String {
    format!(
        "\"{}-{}\"",
        &version.format_digest()[..32],
        file.files.start + 1
    )
}

/// The reader of one connection. It keeps its last file open, so that consecutive requests form an
/// access pattern.
pub struct ObjectReader {
    pub namespace: Arc<Namespace>,
    client: SocketAddr,
    last_file: Mutex<Option<(FileId, Arc<OpenFile>)>>,
}

/// A range, and the bytes that precede it in the body.
struct Part {
    header: Bytes,
    range: Range<u64>,
}

impl ObjectReader {
    pub fn new(namespace: Arc<Namespace>, client: SocketAddr) -> Self {
        let last_file = Mutex::default();
        Self {
            namespace,
            client,
            last_file,
        }
    }

    pub fn open_file(
        &self,
        version: &Arc<Version>,
        entry: &PathEntry,
    ) -> Result<Arc<OpenFile>, Error> {
        let mut last_file = self.last_file.lock();
        if let Some((id, file)) = &*last_file
            && (*id, Some(file.length())) == (entry.files.start, entry.length)
            && Arc::ptr_eq(file.version(), version)
        {
            return Ok(file.clone());
        }
        let file = Arc::new(self.namespace.open_file(version, entry)?);
        *last_file = Some((entry.files.start, file.clone()));
        Ok(file)
    }

    /// Answers a GET or HEAD `request` for `entry`. A directory is absent.
    pub async fn send_file(
        &self,
        request: &Request,
        version: &Arc<Version>,
        entry: &PathEntry,
    ) -> Result<Response, Rejection> {
        let file = self.open_file(version, entry)?;
        let (length, tag) = (file.length(), format_entity_tag(version, entry));
        let modified_at = httpdate::fmt_http_date(version.get_modification_time());
        let mut response = build_response(StatusCode::OK, FILE_TYPE, "");
        set_header(&mut response, ACCEPT_RANGES, "bytes");
        set_header(&mut response, ETAG, &tag);
        set_header(&mut response, LAST_MODIFIED, &modified_at);

        if get_header(request, IF_MATCH).is_some_and(|list| !lists_tag(list, &tag)) {
            let message = format_args!("If-Match does not list the entity tag {tag}");
            return Err(Rejection::new(
                StatusCode::PRECONDITION_FAILED,
                "PreconditionFailed",
                message,
            ));
        }
        if get_header(request, IF_NONE_MATCH)
            .is_some_and(|list| lists_tag(&list.replace("W/", ""), &tag))
        {
            *response.status_mut() = StatusCode::NOT_MODIFIED;
            return Ok(response);
        }
        let is_current =
            get_header(request, IF_RANGE).is_none_or(|value| value == tag || value == modified_at);
        let ranges = match request.headers.get(RANGE).filter(|_| is_current) {
            Some(header) => parse_ranges(header.to_str().unwrap_or_default(), length)?,
            None => None,
        };
        let parts = match ranges {
            None => vec![Part::without_header(0..length)],
            Some(ranges) if ranges.is_empty() => return Ok(refuse_ranges(length)),
            Some(ranges) => describe_ranges(&mut response, ranges, length),
        };
        let part_lengths = parts
            .iter()
            .map(|part| part.header.len() as u128 + u128::from(part.range.end - part.range.start));
        let content_length = u64::try_from(part_lengths.sum::<u128>())
            .ok()
            .filter(|length| *length < 1 << 63);
        let content_length = content_length
            .ok_or_else(|| Rejection::invalid("the ranges have 2^63 bytes or more"))?;
        set_header(&mut response, CONTENT_LENGTH, content_length);
        if request.method == Method::GET {
            let waiting_client = may_take_error_for_absence(request).then_some(self.client);
            let reads = read_parts(file, parts, waiting_client);
            *response.body_mut() = start_body(reads).await?;
        }
        Ok(response)
    }
}

impl Part {
    fn without_header(range: Range<u64>) -> Self {
        let header = Bytes::new();
        Self { header, range }
    }
}

/// Some S3 clients omit the quotes.
fn lists_tag(list: &str, tag: &str) -> bool {
    (list.split(',').map(str::trim))
        .any(|item| item == "*" || item.trim_matches('"') == tag.trim_matches('"'))
}

fn refuse_ranges(length: u64) -> Response {
    let message = format_args!("no range lies within the file's {length} bytes");
    let mut response =
        Rejection::new(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", message).format_as_xml();
    set_header(
        &mut response,
        CONTENT_RANGE,
        format_args!("bytes */{length}"),
    );
    response
}

/// Makes `response` a partial one, and returns the parts of its body.
fn describe_ranges(response: &mut Response, ranges: Vec<Range<u64>>, length: u64) -> Vec<Part> {
    *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    let format_range =
        |range: &Range<u64>| format!("bytes {}-{}/{length}", range.start, range.end - 1);
    if let [range] = &ranges[..] {
        set_header(response, CONTENT_RANGE, format_range(range));
        return vec![Part::without_header(range.clone())];
    }
    let boundary = format!("{:032x}", rand::random::<u128>());
    set_header(
        response,
        CONTENT_TYPE,
        format_args!("multipart/byteranges; boundary={boundary}"),
    );
    let parts = ranges.into_iter().map(|range| {
        let content_range = format_range(&range);
        let header = format!("\r\n--{boundary}\r\nContent-Type: {FILE_TYPE}\r\nContent-Range: {content_range}\r\n\r\n").into();
        Part { header, range }
    });
    let (header, range) = (format!("\r\n--{boundary}--\r\n").into(), 0..0);
    parts.chain([Part { header, range }]).collect()
}

/// Yields the blocks of each read of `parts`, in order. For a `waiting_client`, no read fails.
fn read_parts(
    file: Arc<OpenFile>,
    parts: Vec<Part>,
    waiting_client: Option<SocketAddr>,
) -> impl Stream<Item = Result<Vec<Bytes>, Error>> + Send + 'static {
    let lengths = parts.iter().map(|part| part.range.end - part.range.start);
    let max_length = lengths.fold(1, u64::max);
    let concurrency = (READ_BYTES / max_length).clamp(1, MAX_CONCURRENT_READ_COUNT) as usize;
    let reads = parts
        .into_iter()
        .flat_map(move |Part { mut header, range }| {
            let (file, Range { start, end }) = (file.clone(), range);
            let read_count = (end - start).div_ceil(READ_BYTES).max(1);
            (0..read_count).map(move |index| {
                let (file, header, offset) = (
                    file.clone(),
                    std::mem::take(&mut header),
                    start + index * READ_BYTES,
                );
                async move {
                    let range = offset..end.min(offset + READ_BYTES);
                    let mut result = match read_count {
                        1 => file.read(range.clone()).await,
                        _ => file.read_toward(range.clone(), end).await,
                    };
                    while let (Some(client), Err(error)) = (waiting_client, &result) {
                        let path = format!("{}/{}", file.version().name(), file.path());
                        wait_before_retry(&path, client, error).await;
                        result = file.retry_read(range.clone()).await;
                    }
                    let mut blocks = result?;
                    blocks.splice(..0, (!header.is_empty()).then_some(header));
                    Ok(blocks)
                }
            })
        });
    stream::iter(reads).buffered(concurrency)
}

/// Waits for the first of `reads`, so that its failure can still have a status.
async fn start_body(
    reads: impl Stream<Item = Result<Vec<Bytes>, Error>> + Send + 'static,
) -> Result<Body, Error> {
    let mut reads = reads.boxed();
    let first_blocks = reads.try_next().await?.unwrap_or_default();
    let reads = stream::iter([Ok(first_blocks)]).chain(reads);
    Ok(stream_body(
        reads
            .map_ok(|blocks| stream::iter(blocks).map(Ok))
            .try_flatten(),
    ))
}
