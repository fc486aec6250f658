//! One page of a bucket's keys, for either version of S3's LIST.

use std::ops::Bound;
use std::sync::Arc;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::bucket::{Bucket, Index};
use crate::constants::PAGE_MAX;
use crate::error::{Code, Result};
use crate::object::Object;
use crate::operation::Operation;
use crate::xml::Element;

const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_');

struct Query<'a> {
    prefix: &'a str,
    delimiter: Option<&'a str>,
    after: String,
    limit: usize,
}

#[derive(Default)]
struct Page {
    objects: Vec<Arc<Object>>,
    folders: Vec<String>,
    /// The last key or folder, if more follow.
    next_after: Option<String>,
}

pub fn list(bucket: &Bucket, operation: &Operation) -> Result<Element> {
    let query = Query::parse(operation).ok_or_else(|| {
        Code::InvalidArgument.because("max-keys or the continuation token makes no sense")
    })?;
    let page = bucket.with_index(|index| query.page(index));
    let encoding = operation.parameter("encoding-type");
    let encode = |text: &str| match encoding {
        Some(_) => utf8_percent_encode(text, ENCODED).to_string(),
        None => text.to_owned(),
    };
    let result = Element::new("ListBucketResult")
        .field("Name", &operation.bucket)
        .field("Prefix", encode(query.prefix))
        .optional("Delimiter", query.delimiter.map(encode))
        .optional("EncodingType", encoding)
        .field("MaxKeys", query.limit)
        .field("IsTruncated", page.next_after.is_some());
    let next_after = page.next_after.as_deref();
    let result = match operation.parameter("list-type") {
        Some(_) => result
            .field("KeyCount", page.objects.len() + page.folders.len())
            .optional("StartAfter", operation.parameter("start-after").map(encode))
            .optional("ContinuationToken", operation.parameter("continuation-token"))
            .optional(
                "NextContinuationToken",
                next_after.map(|key| BASE64_URL_SAFE_NO_PAD.encode(key)),
            ),
        None => result
            .field("Marker", encode(&query.after))
            .optional("NextMarker", next_after.map(encode)),
    };
    let objects = page.objects.iter().map(|object| {
        Element::new("Contents")
            .field("Key", encode(&object.key))
            .field("LastModified", humantime::format_rfc3339_millis(object.modified))
            .field("ETag", object.quoted_etag())
            .field("Size", object.size_bytes)
            .field("StorageClass", "STANDARD")
    });
    let folder = |name: &String| Element::new("CommonPrefixes").field("Prefix", encode(name));
    Ok(result.children(objects).children(page.folders.iter().map(folder)))
}

impl<'a> Query<'a> {
    fn parse(operation: &'a Operation) -> Option<Self> {
        let parameter = |name| operation.parameter(name).filter(|value| !value.is_empty());
        let after = match parameter("continuation-token") {
            Some(token) => String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(token).ok()?).ok()?,
            None => parameter("start-after").or(parameter("marker")).unwrap_or_default().into(),
        };
        Some(Self {
            prefix: parameter("prefix").unwrap_or_default(),
            delimiter: parameter("delimiter"),
            after,
            limit: parameter("max-keys").map_or(Ok(PAGE_MAX), str::parse).ok()?.min(PAGE_MAX),
        })
    }

    fn page(&self, index: &Index) -> Page {
        let from = |key: &str| index.range::<str, _>((Bound::Included(key), Bound::Unbounded));
        let (mut page, mut last) = (Page::default(), self.after.as_str());
        let mut rest = from(self.prefix.max(last));
        while let Some((key, object)) = rest.next().filter(|(key, _)| key.starts_with(self.prefix))
        {
            let folder = self.folder_of(key);
            let name = folder.unwrap_or(key);
            if name <= last {
                continue;
            }
            if page.objects.len() + page.folders.len() == self.limit {
                page.next_after = (self.limit > 0).then(|| last.to_owned());
                break;
            }
            last = name;
            match folder {
                None => page.objects.push(object.clone()),
                Some(folder) => {
                    page.folders.push(folder.to_owned());
                    rest = from(&format!("{folder}{}", char::MAX));
                }
            }
        }
        page
    }

    fn folder_of<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter?;
        let at = key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..self.prefix.len() + at + delimiter.len()])
    }
}
