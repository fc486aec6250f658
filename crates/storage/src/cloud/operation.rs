//! What a request asks for, and how storage answers that when it works.
//!
//! A proxy's page may have the status 200 and an ETag, and `object_store` would take it for a confirmed
//! write, an object or an empty listing. So a success counts only if it has the shape of storage's own.

use object_store::HeaderMap;
use object_store::client::HttpRequest;

use super::diagnosis::{element, header};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Operation {
    /// A GET or a HEAD of one object.
    Read,
    /// A PUT or a DELETE of one object.
    Write,
    List,
    BulkDelete,
    /// S3 Express gives out the keys for a bucket, before any other request.
    CreateSession,
}

impl Operation {
    pub fn of(request: &HttpRequest) -> Self {
        let mut query = request.uri().query().unwrap_or_default().split('&');
        match request.method().as_str() {
            "PUT" | "DELETE" => Self::Write,
            "POST" => Self::BulkDelete,
            _ if request.uri().query() == Some("session") => Self::CreateSession,
            _ if query.any(|pair| matches!(pair, "list-type=2" | "comp=list")) => Self::List,
            _ => Self::Read,
        }
    }

    /// Whether an answer with a status of success is storage's own. The `body` of a read is not looked at.
    pub fn is_confirmed_by(self, headers: &HeaderMap, body: &str) -> bool {
        let kind = header(headers, "content-type").unwrap_or_default().to_ascii_lowercase();
        // Storage has these types too: GCS calls an empty body HTML, and a tool that copies an object may guess one.
        let is_like_a_page = ["text/", "json", "xml"].iter().any(|part| kind.contains(part));
        let is_from_storage = !is_like_a_page || has_providers_header(headers);
        match self {
            Self::Read => is_from_storage && headers.contains_key("etag") && !kind.contains("html"),
            Self::Write => is_from_storage && body.is_empty(),
            Self::List => match element(body, "IsTruncated") {
                Some("false") => true,
                Some(_) => element(body, "NextContinuationToken").is_some(),
                None => ["</ListBucketResult>", "</EnumerationResults>"]
                    .iter()
                    .any(|root| body.trim_end().ends_with(root)),
            },
            Self::BulkDelete => body.contains("<DeleteResult") || kind.starts_with("multipart/"),
            Self::CreateSession => element(body, "SessionToken").is_some(),
        }
    }
}

/// The status by which storage says that the request's condition or range does not hold, if it has one.
pub(super) fn status_if_unmet(request: &HttpRequest) -> Option<u16> {
    let has = |name| request.headers().contains_key(name);
    match Operation::of(request) {
        Operation::Read if has("range") => Some(416),
        Operation::Read if has("if-none-match") => Some(304),
        _ => ["if-match", "if-none-match", "x-goog-if-generation-match"]
            .into_iter()
            .any(has)
            .then_some(412),
    }
}

fn has_providers_header(headers: &HeaderMap) -> bool {
    let prefixes = ["x-amz-", "x-amzn-", "x-goog-", "x-guploader-", "x-ms-"];
    headers.keys().any(|name| prefixes.iter().any(|prefix| name.as_str().starts_with(prefix)))
}
