//! What each of S3's operations does. It knows nothing of faults.

use hyper::StatusCode;

use crate::bucket::Bucket;
use crate::conditions::{Conditions, byte_range};
use crate::constants::BULK_DELETE_MAX;
use crate::error::{Code, Result};
use crate::object::Draft;
use crate::operation::{Action, Operation, header};
use crate::payload::Payload;
use crate::reply::Reply;
use crate::store::Store;
use crate::uploads::Uploads;
use crate::xml::{self, Element};

pub struct Api {
    pub store: Store,
    uploads: Uploads,
}

/// A request that has arrived whole, and has had no effect yet.
pub struct Received {
    operation: Operation,
    content: Content,
}

enum Content {
    Draft(Draft),
    Document(String),
}

impl Api {
    pub fn new(store: Store) -> Self {
        Self { store, uploads: Uploads::default() }
    }

    pub async fn receive(&self, operation: Operation, payload: &mut Payload) -> Result<Received> {
        let content = match operation.action {
            Action::PutObject | Action::UploadPart => {
                Content::Draft(payload.draft(&operation.headers, self.store.scratch()).await?)
            }
            _ => Content::Document(payload.document().await?),
        };
        Ok(Received { operation, content })
    }

    /// Blocks on the disk.
    pub fn carry_out(&self, Received { operation, content }: Received) -> Result<Reply> {
        match content {
            Content::Draft(draft) => self.put(&operation, draft),
            Content::Document(document) => self.act(&operation, &document),
        }
    }

    fn put(&self, operation: &Operation, draft: Draft) -> Result<Reply> {
        let bucket = self.store.bucket(&operation.bucket)?;
        let reply = Reply::empty(StatusCode::OK).header("etag", format!("\"{}\"", draft.etag));
        if operation.action == Action::UploadPart {
            self.uploads.add_part(operation, draft)?;
        } else {
            let sealed = draft.seal(operation.key.clone(), operation.kept_headers()?)?;
            bucket.put(sealed, &Conditions::parse(&operation.headers))?;
        }
        Ok(reply)
    }

    fn act(&self, operation: &Operation, document: &str) -> Result<Reply> {
        let (store, name) = (&self.store, &operation.bucket);
        let bucket = || store.bucket(name);
        let ok = |()| Reply::empty(StatusCode::OK);
        let gone = |()| Reply::empty(StatusCode::NO_CONTENT);
        let xml = |root| Reply::xml(StatusCode::OK, root);
        match operation.action {
            Action::ListBuckets => Ok(xml(self.list_buckets())),
            Action::CreateBucket => store.create_bucket(name).map(ok),
            Action::HeadBucket => bucket().map(drop).map(ok),
            Action::GetBucketLocation => bucket().map(|_| xml(Element::new("LocationConstraint"))),
            Action::DeleteBucket => store.delete_bucket(name).map(gone),
            Action::ListObjects => crate::listing::list(&*bucket()?, operation).map(xml),
            Action::DeleteObjects => self.delete_objects(&*bucket()?, document).map(xml),
            Action::GetObject | Action::HeadObject => get(&*bucket()?, operation),
            Action::DeleteObject => {
                let conditions = Conditions::parse(&operation.headers);
                let keys = std::slice::from_ref(&operation.key);
                bucket()?.delete(keys, &conditions, || store.scratch()).map(gone)
            }
            Action::CreateUpload => {
                let id = bucket().and_then(|_| self.uploads.create(operation))?;
                Ok(xml(about("InitiateMultipartUploadResult", operation).field("UploadId", id)))
            }
            Action::CompleteUpload => self.complete(&*bucket()?, operation, document).map(xml),
            Action::AbortUpload => self.uploads.remove(operation).map(gone),
            Action::PutObject | Action::UploadPart => unreachable!("these come with a draft"),
        }
    }

    fn list_buckets(&self) -> Element {
        let names = self.store.buckets().into_keys();
        let buckets = names.map(|name| Element::new("Bucket").field("Name", name));
        Element::new("ListAllMyBucketsResult").children([Element::new("Buckets").children(buckets)])
    }

    fn delete_objects(&self, bucket: &Bucket, document: &str) -> Result<Element> {
        let xml::Delete { objects, quiet } = xml::parse(document)?;
        if !(1..=BULK_DELETE_MAX).contains(&objects.len()) {
            return Err(Code::MalformedXML.because("name from 1 to 1000 keys"));
        }
        let keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        bucket.delete(&keys, &Conditions::default(), || self.store.scratch())?;
        let reported = keys.iter().filter(|_| !quiet);
        let deleted = reported.map(|key| Element::new("Deleted").field("Key", key));
        Ok(Element::new("DeleteResult").children(deleted))
    }

    fn complete(&self, bucket: &Bucket, operation: &Operation, document: &str) -> Result<Element> {
        let xml::Complete { parts } = xml::parse(document)?;
        let sealed = self.uploads.join(operation, &parts, self.store.scratch())?;
        let object = bucket.put(sealed, &Conditions::parse(&operation.headers))?;
        // An abort may have raced with us, and lost.
        let _ = self.uploads.remove(operation);
        Ok(about("CompleteMultipartUploadResult", operation).field("ETag", object.quoted_etag()))
    }
}

fn get(bucket: &Bucket, operation: &Operation) -> Result<Reply> {
    let (object, file) = bucket.get(&operation.key)?;
    let describe = |status| {
        Reply::empty(status)
            .header("etag", object.quoted_etag())
            .header("last-modified", httpdate::fmt_http_date(object.modified))
    };
    if !Conditions::parse(&operation.headers).check_read(&object)? {
        return Ok(describe(StatusCode::NOT_MODIFIED));
    }
    let asked = header(&operation.headers, "range").unwrap_or_default();
    let (reply, range) = match byte_range(asked, object.size_bytes)? {
        None => (describe(StatusCode::OK), 0..object.size_bytes),
        Some(range) => {
            let part = format!("bytes {}-{}/{}", range.start, range.end - 1, object.size_bytes);
            (describe(StatusCode::PARTIAL_CONTENT).header("content-range", part), range)
        }
    };
    let reply = object.headers.iter().fold(reply, |reply, (name, value)| reply.header(name, value));
    match operation.action {
        Action::HeadObject => Ok(reply.header("content-length", range.end - range.start)),
        _ => Ok(reply.with_file(file, range)?),
    }
}

fn about(name: &'static str, operation: &Operation) -> Element {
    Element::new(name).field("Bucket", &operation.bucket).field("Key", &operation.key)
}
