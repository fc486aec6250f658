//! What a request's head asks for. Paths are in the form `/bucket/key`.

use std::collections::BTreeMap;

use hyper::HeaderMap;
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;

use crate::constants::{KEPT_HEADERS_MAX_BYTES, KEY_MAX_BYTES};
use crate::counts::Kind;
use crate::error::{Code, Result};
use crate::object::Headers;

/// Parameters that adjust an action. Any other chooses one, and must be known: `PUT ?tagging` is
/// not a PUT of the object.
const OPTIONS: [&str; 10] = [
    "continuation-token",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "list-type",
    "marker",
    "max-keys",
    "prefix",
    "start-after",
    "x-id",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ListBuckets,
    CreateBucket,
    HeadBucket,
    GetBucketLocation,
    DeleteBucket,
    ListObjects,
    DeleteObjects,
    GetObject,
    HeadObject,
    PutObject,
    DeleteObject,
    CreateUpload,
    UploadPart,
    CompleteUpload,
    AbortUpload,
}

pub struct Operation {
    pub action: Action,
    pub bucket: String,
    pub key: String,
    pub headers: HeaderMap,
    query: BTreeMap<String, String>,
}

impl Operation {
    pub fn parse(head: Parts) -> Result<Self> {
        let path = percent_decode_str(head.uri.path().strip_prefix('/').unwrap_or_default());
        let path = path.decode_utf8().map_err(|error| Code::InvalidArgument.because(error))?;
        let (bucket, key) = path.split_once('/').unwrap_or((&path, ""));
        if key.len() > KEY_MAX_BYTES {
            return Err(Code::KeyTooLongError.because("a key is at most 1024 bytes"));
        }
        let query = url::form_urlencoded::parse(head.uri.query().unwrap_or_default().as_bytes());
        let query: BTreeMap<_, _> = query.into_owned().collect();
        let choosers: Vec<_> = query.keys().map(String::as_str).filter(chooses_action).collect();
        let action = match (bucket, key, head.method.as_str(), choosers.as_slice()) {
            _ if head.headers.contains_key("x-amz-copy-source") => None,
            ("", "", "GET", []) => Some(Action::ListBuckets),
            (_, "", method, choosers) => bucket_action(method, choosers),
            (_, _, method, choosers) => object_action(method, choosers),
        };
        let action =
            action.ok_or_else(|| Code::NotImplemented.because("the stand-in does not do this"))?;
        Ok(Self { action, bucket: bucket.into(), key: key.into(), headers: head.headers, query })
    }

    pub fn kind(&self) -> Kind {
        use Action::*;
        match self.action {
            GetObject if self.headers.contains_key("range") => Kind::RangedGet,
            GetObject => Kind::Get,
            HeadObject => Kind::Head,
            PutObject | CreateUpload | UploadPart | CompleteUpload => Kind::Put,
            ListObjects => Kind::List,
            DeleteObject | DeleteObjects | AbortUpload => Kind::Delete,
            ListBuckets | CreateBucket | HeadBucket | GetBucketLocation | DeleteBucket => {
                Kind::Other
            }
        }
    }

    /// What its rate is limited by: the bucket, and the key up to its last `/`.
    pub fn prefix(&self) -> String {
        let key = self.parameter("prefix").unwrap_or(&self.key);
        format!("{}/{}", self.bucket, key.rsplit_once('/').unwrap_or_default().0)
    }

    pub fn parameter(&self, name: &str) -> Option<&str> {
        self.query.get(name).map(String::as_str)
    }

    /// The headers that stay with the object.
    pub fn kept_headers(&self) -> Result<Headers> {
        let names = self.headers.keys().map(|name| name.as_str());
        let kept: Headers = names
            .filter(|name| *name == "content-type" || name.starts_with("x-amz-meta-"))
            .filter_map(|name| Some((name.into(), header(&self.headers, name)?.into())))
            .collect();
        let size_bytes: usize = kept.iter().map(|(name, value)| name.len() + value.len()).sum();
        if size_bytes > KEPT_HEADERS_MAX_BYTES {
            return Err(Code::InvalidArgument.because("the metadata is too large"));
        }
        Ok(kept)
    }
}

pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

fn chooses_action(name: &&str) -> bool {
    let signs = name.to_ascii_lowercase().starts_with("x-amz-")
        || ["AWSAccessKeyId", "Expires", "Signature"].contains(name);
    !signs && !OPTIONS.contains(name)
}

fn bucket_action(method: &str, choosers: &[&str]) -> Option<Action> {
    Some(match (method, choosers) {
        ("PUT", []) => Action::CreateBucket,
        ("HEAD", []) => Action::HeadBucket,
        ("GET", ["location"]) => Action::GetBucketLocation,
        ("DELETE", []) => Action::DeleteBucket,
        ("GET", []) => Action::ListObjects,
        ("POST", ["delete"]) => Action::DeleteObjects,
        _ => return None,
    })
}

fn object_action(method: &str, choosers: &[&str]) -> Option<Action> {
    Some(match (method, choosers) {
        ("GET", []) => Action::GetObject,
        ("HEAD", []) => Action::HeadObject,
        ("PUT", []) => Action::PutObject,
        ("DELETE", []) => Action::DeleteObject,
        ("POST", ["uploads"]) => Action::CreateUpload,
        ("PUT", ["partNumber", "uploadId"]) => Action::UploadPart,
        ("POST", ["uploadId"]) => Action::CompleteUpload,
        ("DELETE", ["uploadId"]) => Action::AbortUpload,
        _ => return None,
    })
}
