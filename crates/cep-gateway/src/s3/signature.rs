//! AWS Signature Version 4, in the `Authorization` header or in the query of a presigned URL.

use std::time::{Duration, SystemTime};

use aws_lc_rs::{constant_time, digest, hmac};
use hyper::StatusCode;
use hyper::header::AUTHORIZATION;
use time::{Date, OffsetDateTime};

use super::query::Query;
use crate::Secret;
use crate::response::{Rejection, Request, decode_path, get_header};
use crate::text::{encode_component, encode_path, format_hex};

pub const ACCESS_KEY_ID: &str = "cep";
const ALGORITHM: &str = "AWS4-HMAC-SHA256";
/// The limits of S3: of the difference between the clocks, and of the life of a presigned URL.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);
const MAX_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// What a request says about its signature.
struct Claim<'a> {
    /// `ACCESS_KEY_ID/DATE/REGION/SERVICE/aws4_request`.
    credential: &'a str,
    signed_headers: &'a str,
    signature: &'a str,
    timestamp: &'a str,
    lifetime: Duration,
    payload_hash: &'a str,
}

impl<'a> Claim<'a> {
    fn from_headers(request: &'a Request) -> Option<Self> {
        let fields = get_header(request, AUTHORIZATION)?.strip_prefix(ALGORITHM)?;
        let get_field = |prefix| {
            fields
                .split(',')
                .find_map(|field| field.trim().strip_prefix(prefix))
        };
        const EMPTY_PAYLOAD_HASH: &str =
            "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
        Some(Self {
            credential: get_field("Credential=")?,
            signed_headers: get_field("SignedHeaders=")?,
            signature: get_field("Signature=")?,
            timestamp: get_header(request, "x-amz-date")?,
            lifetime: MAX_CLOCK_SKEW,
            payload_hash: get_header(request, "x-amz-content-sha256").unwrap_or(EMPTY_PAYLOAD_HASH),
        })
    }

    fn from_query(query: &'a Query) -> Option<Self> {
        query
            .get("X-Amz-Algorithm")
            .filter(|name| *name == ALGORITHM)?;
        Some(Self {
            credential: query.get("X-Amz-Credential")?,
            signed_headers: query.get("X-Amz-SignedHeaders")?,
            signature: query.get("X-Amz-Signature")?,
            timestamp: query.get("X-Amz-Date")?,
            lifetime: Duration::from_secs(query.get("X-Amz-Expires")?.parse().ok()?)
                .min(MAX_LIFETIME),
            payload_hash: "UNSIGNED-PAYLOAD",
        })
    }

    /// Returns the canonical request without its method and path.
    fn format_signed_fields(&self, request: &Request, query: &Query) -> String {
        let encode = |text: &String| encode_component(text).to_string();
        let parameters = query.0.iter().filter(|(name, _)| name != "X-Amz-Signature");
        let mut parameters =
            Vec::from_iter(parameters.map(|(name, value)| [name, value].map(encode)));
        parameters.sort();
        let query = Vec::from_iter(parameters.iter().map(|pair| pair.join("="))).join("&");
        let headers = String::from_iter(self.signed_headers.split(';').map(|name| {
            let values = request.headers.get_all(name).iter().map(|value| {
                Vec::from_iter(String::from_utf8_lossy(value.as_bytes()).split_ascii_whitespace())
                    .join(" ")
            });
            format!("{name}:{}\n", Vec::from_iter(values).join(","))
        }));
        format!(
            "{query}\n{headers}\n{}\n{}",
            self.signed_headers, self.payload_hash
        )
    }
}

/// Fails unless `request` is signed with `secret`, for any region, and has not expired at `now`.
pub fn check_signature(
    request: &Request,
    query: &Query,
    secret: &Secret,
    now: SystemTime,
) -> Result<(), Rejection> {
    let deny = |code, message: &str| Rejection::new(StatusCode::FORBIDDEN, code, message);
    let claim = Claim::from_headers(request).or_else(|| Claim::from_query(query)).ok_or_else(|| {
        deny("AccessDenied", "the URL does not start with the gateway's secret, and has no signature of version 4")
    })?;
    let scope = match claim.credential.split_once('/') {
        Some((ACCESS_KEY_ID, scope)) => scope,
        _ => {
            return Err(deny(
                "InvalidAccessKeyId",
                &format!("the access key ID is not {ACCESS_KEY_ID}"),
            ));
        }
    };
    let is_current =
        |time: SystemTime| time <= now + MAX_CLOCK_SKEW && now <= time + claim.lifetime;
    if !parse_timestamp(claim.timestamp).is_some_and(is_current) {
        return Err(deny(
            "RequestTimeTooSkewed",
            "the signature has expired, or X-Amz-Date is wrong",
        ));
    }
    // The key of one day must not sign for another.
    if scope.split('/').next() != claim.timestamp.split('T').next() {
        return Err(deny(
            "AuthorizationHeaderMalformed",
            "the date of the credential's scope is not that of X-Amz-Date",
        ));
    }
    let first_key = hmac::Key::new(
        hmac::HMAC_SHA256,
        format!("AWS4{}", secret.as_str()).as_bytes(),
    );
    let key = scope.split('/').fold(first_key, |key, part| {
        hmac::Key::new(
            hmac::HMAC_SHA256,
            hmac::sign(&key, part.as_bytes()).as_ref(),
        )
    });
    let fields = claim.format_signed_fields(request, query);
    let is_signed_with = |path: &str| {
        let canonical = format!("{}\n{path}\n{fields}", request.method);
        let hash = format_hex(digest::digest(&digest::SHA256, canonical.as_bytes()).as_ref());
        let text = format!("{ALGORITHM}\n{}\n{scope}\n{hash}", claim.timestamp);
        let expected = format_hex(hmac::sign(&key, text.as_bytes()).as_ref());
        constant_time::verify_slices_are_equal(expected.as_bytes(), claim.signature.as_bytes())
            .is_ok()
    };
    // Clients differ in whether they sign the "@" of a key as they send it, or encoded.
    let path = request.uri.path();
    if is_signed_with(path) || is_signed_with(&encode_path(&decode_path(path)?).to_string()) {
        return Ok(());
    }
    Err(deny(
        "SignatureDoesNotMatch",
        "the signature does not match the gateway's secret access key",
    ))
}

/// Parses a time such as `20270110T043000Z`.
fn parse_timestamp(text: &str) -> Option<SystemTime> {
    let (date, time) = text.strip_suffix('Z')?.split_once('T')?;
    let split_digits = |digits: &str| {
        let number: u32 = digits.parse().ok()?;
        Some((
            number / 10_000,
            (number / 100 % 100) as u8,
            (number % 100) as u8,
        ))
    };
    let ((year, month, day), (hour, minute, second)) = (split_digits(date)?, split_digits(time)?);
    let date = Date::from_calendar_date(year as i32, month.try_into().ok()?, day).ok()?;
    let time: OffsetDateTime = date
        .with_hms(hour.try_into().ok()?, minute, second)
        .ok()?
        .assume_utc();
    Some(time.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: &str = "0123456789abcdef";

    /// Returns the error code for a presigned URL that botocore has made at 20270110T043000Z for 60 s.
    fn check_url(
        replacement: (&str, &str),
        secret: &str,
        elapsed_seconds: u64,
    ) -> Option<&'static str> {
        let url = "/cep/ocean%40v1/a%20b.nc?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=cep%2F20270110%2Fus-east-1%2Fs3%2Faws4_request\
            &X-Amz-Date=20270110T043000Z&X-Amz-Expires=60&X-Amz-SignedHeaders=host\
            &X-Amz-Signature=5c953791f5fc16ba9d04caa8013fc2dc295fc20ffa05aa64d6f543e1a051f00a";
        let request = hyper::Request::get(url.replace(replacement.0, replacement.1))
            .header("host", "127.0.0.1:9000");
        let (request, ()) = request.body(()).unwrap().into_parts();
        let now =
            parse_timestamp("20270110T043000Z").unwrap() + Duration::from_secs(elapsed_seconds);
        let query = Query::parse(request.uri.query().unwrap());
        let result = check_signature(&request, &query, &secret.parse().unwrap(), now);
        result.err().map(|rejection| rejection.code)
    }

    #[test]
    fn a_presigned_url_is_valid_only_unchanged_and_until_it_expires() {
        let mismatch = Some("SignatureDoesNotMatch");
        assert_eq!(check_url(("", ""), SECRET, 60), None);
        assert_eq!(check_url(("%40", "@"), SECRET, 0), None);
        assert_eq!(
            check_url(("", ""), SECRET, 61),
            Some("RequestTimeTooSkewed")
        );
        assert_eq!(check_url(("", ""), "0123456789abcdeF", 0), mismatch);
        assert_eq!(
            check_url(("%2F20270110", "%2F20270109"), SECRET, 0),
            Some("AuthorizationHeaderMalformed")
        );
        assert_eq!(check_url(("v1", "v2"), SECRET, 0), mismatch);
        assert_eq!(
            check_url(("Expires=60", "Expires=600"), SECRET, 0),
            mismatch
        );
        assert_eq!(
            check_url(("Headers=host", "Headers=%00"), SECRET, 0),
            mismatch
        );
        assert_eq!(
            check_url(("X-Amz-Signature", "Signature"), SECRET, 0),
            Some("AccessDenied")
        );
    }
}
