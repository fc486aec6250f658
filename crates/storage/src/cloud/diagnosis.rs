//! Tells an absent object from an outage and from a mistake in the settings, and names the cause.

use std::error::Error as StdError;
use std::io;

use object_store::client::{HttpError, HttpErrorKind};
use object_store::{HeaderMap, RetryError};

use super::operation::Operation;
use super::providers::Provider;
use super::redaction::{plain_words, redact};
use crate::Error;
use crate::constants::QUOTED_CHARS;

/// An answer that does not confirm its request.
pub(super) struct Answer<'a> {
    pub provider: Provider,
    pub operation: Operation,
    pub status: u16,
    pub headers: &'a HeaderMap,
    pub body: &'a str,
}

impl Answer<'_> {
    /// `None` if the object is absent, or another write has won.
    pub fn diagnose(&self, request_line: impl Fn() -> String) -> Option<Error> {
        let Self { provider, operation, status, headers, body } = *self;
        let code = header(headers, "x-ms-error-code").or_else(|| element(body, "Code"));
        let region = header(headers, "x-amz-bucket-region").or_else(|| element(body, "Region"));
        let details = || {
            let may_hold_secrets = matches!(operation, Operation::Read | Operation::CreateSession);
            let said = match code {
                // It may be an object after all, with rows in it, or a part of a session's keys.
                _ if may_hold_secrets && status < 300 => String::new(),
                Some(code) => redact(&format!("{code} {}", element(body, "Message").unwrap_or(""))),
                None => plain_words(body),
            };
            format!("{} got {status} {said:.QUOTED_CHARS$}", request_line()).trim_end().to_owned()
        };
        let refused = |cause: &str| Error::Refused(format!("{cause} ({})", details()));
        let unavailable = |cause: &str| Error::Unavailable(format!("{cause} ({})", details()));
        let login = provider.login_variables();
        Some(match (status, code.unwrap_or_default(), region) {
            (404, "NoSuchKey" | "BlobNotFound", _) => return None,
            // As GCS's emulator words it.
            (404, "", _) if provider == Provider::Gcs && body.trim() == "Not Found" => return None,
            (404, "NoSuchBucket" | "ContainerNotFound", _) => {
                refused("there is no such bucket: create it, or correct the URL")
            }
            (200..300 | 304 | 404 | 412 | 416, ..) => {
                unavailable("the answer is not from storage: check the URL, and any proxy")
            }
            (409, "BlobAlreadyExists" | "ConditionalRequestConflict" | "OperationAborted", _)
            | (409, "", _)
                if operation == Operation::Write =>
            {
                return None;
            }
            (300..400, _, Some(region))
            | (
                400,
                "AuthorizationHeaderMalformed" | "IllegalLocationConstraintException",
                Some(region),
            ) => refused(&format!("the bucket is in another region: set AWS_REGION={region}")),
            (300..400, ..) => refused("the bucket is elsewhere: check AWS_REGION and the endpoint"),
            (_, "RequestTimeTooSkewed", _) => refused("this machine's clock is wrong"),
            (401, ..)
            | (
                400 | 403,
                "InvalidAccessKeyId"
                | "SignatureDoesNotMatch"
                | "ExpiredToken"
                | "InvalidToken"
                | "InvalidTokenId"
                | "AuthenticationFailed",
                _,
            ) => refused(&format!("the credentials are wrong or have expired: check {login}")),
            (403, ..) => refused(&format!(
                "access is denied: a node must get, put, list and delete under its prefix; \
                 check its rights, and {login}"
            )),
            (400, "RequestTimeout" | "IncompleteBody" | "BadDigest", _) => {
                Error::Unavailable(details())
            }
            // S3 passes on KMS's `ThrottlingException`.
            (400, code, _) if code.contains("Throttl") => Error::Throttled(details()),
            (429 | 503, ..) => Error::Throttled(details()),
            (400 | 405 | 501, ..) => refused("it does not take this request"),
            _ => Error::Unavailable(details()),
        })
    }
}

/// For a request that got no whole answer.
pub(super) fn of_no_answer(request_line: &str, error: &HttpError) -> Error {
    let cause = root_cause(error);
    // This is the kind that TLS gives to a certificate that it rejects, and to bytes that are not TLS.
    let is_tls = causes(error)
        .filter_map(|cause| cause.downcast_ref::<io::Error>())
        .any(|cause| cause.kind() == io::ErrorKind::InvalidData);
    let advice = match error.kind() {
        HttpErrorKind::Connect if is_tls && cause.contains("certificate") => {
            "its TLS certificate is not accepted; for a private authority, set SSL_CERT_FILE"
        }
        HttpErrorKind::Connect if is_tls => {
            "the TLS handshake failed; if the port is plain, use http://"
        }
        HttpErrorKind::InvalidRequest => "the URL or the endpoint is malformed",
        _ if cause.contains("invalid HTTP version") => {
            "the answer is not HTTP; if the port has TLS, use https://"
        }
        _ => return Error::Unavailable(format!("{request_line}: {cause}")),
    };
    Error::Refused(format!("{advice} ({request_line}: {cause})"))
}

/// For a failure of the source of credentials. It is an outage only if that source says so.
pub(super) fn of_credentials(provider: Provider, error: &object_store::Error) -> Error {
    let status = causes(error).find_map(|cause| cause.downcast_ref::<RetryError>()?.status());
    let why = format!("no credentials: {}", with_root_cause(error));
    match status.map(|status| status.as_u16()) {
        Some(408 | 429 | 500..) => Error::Unavailable(why),
        _ => Error::Refused(format!("{why}; check {}", provider.login_variables())),
    }
}

/// For whatever `object_store` returns. Most of its errors wrap one from the functions above.
pub(super) fn of_request(error: object_store::Error) -> Error {
    use object_store::Error::{AlreadyExists, NotFound, NotModified, Precondition};
    if let Some(diagnosed) = causes(&error).find_map(|cause| cause.downcast_ref::<Error>()) {
        return diagnosed.clone();
    }
    match error {
        NotFound { .. } => Error::NotFound,
        AlreadyExists { .. } | NotModified { .. } | Precondition { .. } => Error::ConditionFailed,
        other => Error::Unavailable(with_root_cause(&other)),
    }
}

type Cause<'a> = &'a (dyn StdError + 'static);

/// The error and its sources. An `io::Error` leaves the error that it wraps out of those.
fn causes(error: Cause<'_>) -> impl Iterator<Item = Cause<'_>> {
    std::iter::successors(Some(error), |&error| match error.downcast_ref::<io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|wrapped| wrapped as _),
        None => error.source(),
    })
}

fn root_cause(error: Cause<'_>) -> String {
    redact(&causes(error).last().unwrap_or(error).to_string())
}

fn with_root_cause(error: Cause<'_>) -> String {
    let (text, cause) = (redact(&error.to_string()), root_cause(error));
    if text.contains(&cause) { text } else { format!("{text}: {cause}") }
}

pub(super) fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// The text of the first such element in an XML error.
pub(super) fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = xml.split_once(&format!("<{name}>"))?;
    Some(rest.split_once('<')?.0.trim()).filter(|text| !text.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttling_by_the_key_service_is_no_mistake() {
        let diagnose = |body| {
            let (provider, operation, headers) =
                (Provider::S3, Operation::Write, &HeaderMap::new());
            Answer { provider, operation, status: 400, headers, body }.diagnose(String::new)
        };
        let throttled = diagnose("<Code>KMS.ThrottlingException</Code>");
        assert!(matches!(throttled, Some(Error::Throttled(_))), "{throttled:?}");
        assert!(matches!(diagnose("<Code>KMS.DisabledException</Code>"), Some(Error::Refused(_))));
    }
}
