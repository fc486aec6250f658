//! The `If-` headers, and `Range`.

use std::ops::Range;
use std::time::SystemTime;

use httpdate::HttpDate;
use hyper::HeaderMap;

use crate::error::{Code, Error, Result};
use crate::object::Object;

#[derive(Debug, Default)]
pub struct Conditions {
    if_match: Option<String>,
    if_none_match: Option<String>,
    if_modified_since: Option<HttpDate>,
    if_unmodified_since: Option<HttpDate>,
}

impl Conditions {
    pub fn parse(headers: &HeaderMap) -> Self {
        // A tag that is not text matches nothing. It must not pass for no condition.
        let text = |name| Some(String::from_utf8_lossy(headers.get(name)?.as_bytes()).into_owned());
        Self {
            if_match: text("if-match"),
            if_none_match: text("if-none-match"),
            if_modified_since: text("if-modified-since").and_then(|date| date.parse().ok()),
            if_unmodified_since: text("if-unmodified-since").and_then(|date| date.parse().ok()),
        }
    }

    pub fn check_write(&self, found: Option<&Object>) -> Result<()> {
        if self.if_none_match.as_deref().is_some_and(|tags| tags != "*") {
            return Err(Code::NotImplemented.because("a write takes only If-None-Match: *"));
        }
        match (found, &self.if_match) {
            (None, Some(_)) => Err(Code::NoSuchKey.because("no such key")),
            (Some(object), Some(tags)) if !matches(tags, object) => Err(failed()),
            (Some(_), _) if self.if_none_match.is_some() => Err(failed()),
            _ => Ok(()),
        }
    }

    /// Whether the reader lacks this version, and so should be sent it.
    pub fn check_read(&self, object: &Object) -> Result<bool> {
        let modified: SystemTime = HttpDate::from(object.modified).into();
        let modified_after = |date: HttpDate| modified > date.into();
        let changed = match &self.if_match {
            Some(tags) => !matches(tags, object),
            None => self.if_unmodified_since.is_some_and(modified_after),
        };
        match &self.if_none_match {
            _ if changed => Err(failed()),
            Some(tags) => Ok(!matches(tags, object)),
            None => Ok(self.if_modified_since.is_none_or(modified_after)),
        }
    }
}

fn matches(tags: &str, object: &Object) -> bool {
    tags == "*" || tags.split(',').any(|tag| tag.trim().trim_matches('"') == object.etag)
}

fn failed() -> Error {
    Code::PreconditionFailed.because("the condition did not hold")
}

/// The bytes that a `Range` header asks for. Like S3, this ignores a header that makes no sense.
pub fn byte_range(header: &str, size_bytes: u64) -> Result<Option<Range<u64>>> {
    let parse = || match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => Some(size_bytes.saturating_sub(suffix.parse().ok()?)..size_bytes),
        (first, "") => Some(first.parse().ok()?..size_bytes),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..last.saturating_add(1).min(size_bytes))
        }
    };
    match parse() {
        Some(range) if range.is_empty() => {
            Err(Code::InvalidRange.because(format!("the object has {size_bytes} bytes")))
        }
        range => Ok(range),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_cut_to_the_object_refused_beyond_it_and_ignored_if_senseless() {
        let range = |header| byte_range(header, 10).map_err(|error| error.code);
        assert_eq!(range("bytes=2-4"), Ok(Some(2..5)));
        assert_eq!(range("bytes=2-18446744073709551615"), Ok(Some(2..10)));
        assert_eq!(range("bytes=7-"), Ok(Some(7..10)));
        assert_eq!(range("bytes=-3"), Ok(Some(7..10)));
        assert_eq!(range("bytes=-30"), Ok(Some(0..10)));
        for beyond in ["bytes=10-", "bytes=10-12", "bytes=-0"] {
            assert_eq!(range(beyond), Err(Code::InvalidRange));
        }
        for senseless in ["bytes=4-2", "bytes=1-2,4-5", "rows=1-2", "bytes=-"] {
            assert_eq!(range(senseless), Ok(None));
        }
    }
}
