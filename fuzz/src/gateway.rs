//! The headers and queries of the gateway's requests.

use std::time::{Duration, SystemTime};

use cep_gateway::internal::{Query, check_signature, parse_ranges};

use crate::Splice;

const CREDENTIAL: &str = "cep/20270110/us-east-1/s3/aws4_request";
const TIMESTAMP: &str = "20270110T043000Z";
const TIMESTAMP_SINCE_EPOCH: Duration = Duration::from_secs(1_799_555_400);

/// `input` has a file's length, and changes to the `Range` header and the signature of a request.
pub fn check_gateway(input: &[u8]) {
    let Ok((length, splices)) = postcard::from_bytes::<(u64, [Vec<Splice>; 4])>(input) else {
        return;
    };
    let mut fields = [
        "bytes=0-99,200-,-50".to_owned(),
        format!(
            "/cep/a%40v1/b?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={CREDENTIAL}\
             &X-Amz-Date={TIMESTAMP}&X-Amz-Expires=60&X-Amz-SignedHeaders=range&X-Amz-Signature=0"
        ),
        format!("AWS4-HMAC-SHA256 Credential={CREDENTIAL}, SignedHeaders=range, Signature=0"),
        TIMESTAMP.to_owned(),
    ]
    .map(String::into_bytes);
    for (field, splices) in fields.iter_mut().zip(&splices) {
        splices.iter().for_each(|splice| splice.apply_to(field));
    }
    let [range, uri, authorization, timestamp] = fields;
    check_ranges(&String::from_utf8_lossy(&range), length);
    let request = hyper::Request::get(uri)
        .header("range", range)
        .header("authorization", authorization)
        .header("x-amz-date", timestamp);
    if let Ok((request, ())) = request.body(()).map(hyper::Request::into_parts) {
        let query = Query::parse(request.uri.query().unwrap_or_default());
        let (secret, now) = (
            "0123456789abcdef".parse().unwrap(),
            SystemTime::UNIX_EPOCH + TIMESTAMP_SINCE_EPOCH,
        );
        let rejection = check_signature(&request, &query, &secret, now).unwrap_err();
        rejection.format_as_xml();
    }
}

/// Each range is within the file, and is not empty.
fn check_ranges(header: &str, length: u64) {
    for range in parse_ranges(header, length).into_iter().flatten().flatten() {
        assert!(range.start < range.end && range.end <= length);
    }
}
