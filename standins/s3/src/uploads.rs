//! Multipart uploads. One that is unfinished does not survive a restart.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::checksum::etag_of_parts;
use crate::constants::{PART_MIN_BYTES, PARTS_MAX, UPLOADS_MAX};
use crate::error::{Code, Error, Result};
use crate::object::{Draft, Headers, Scratch, Sealed};
use crate::operation::Operation;
use crate::xml::Part;

#[derive(Default)]
pub struct Uploads(Mutex<HashMap<Name, Upload>>);

#[derive(PartialEq, Eq, Hash)]
struct Name {
    bucket: String,
    key: String,
    id: String,
}

#[derive(Clone)]
struct Upload {
    headers: Headers,
    parts: BTreeMap<u16, Arc<Draft>>,
}

impl Uploads {
    /// Returns the new upload's id.
    pub fn create(&self, operation: &Operation) -> Result<String> {
        let upload = Upload { headers: operation.kept_headers()?, parts: BTreeMap::new() };
        let mut uploads = self.0.lock();
        if uploads.len() == UPLOADS_MAX {
            return Err(Code::SlowDown.because("too many uploads are unfinished"));
        }
        let id = format!("{:032x}", fastrand::u128(..));
        uploads.insert(Name { id: id.clone(), ..Name::of(operation) }, upload);
        Ok(id)
    }

    pub fn add_part(&self, operation: &Operation, part: Draft) -> Result<()> {
        let number = operation.parameter("partNumber").and_then(|number| number.parse().ok());
        let Some(number @ 1..=PARTS_MAX) = number else {
            return Err(Code::InvalidArgument.because("parts are numbered from 1 to 10000"));
        };
        let mut uploads = self.0.lock();
        let upload = uploads.get_mut(&Name::of(operation)).ok_or_else(no_such_upload)?;
        upload.parts.insert(number, Arc::new(part));
        Ok(())
    }

    /// Joins the `chosen` parts in `file`.
    pub fn join(&self, operation: &Operation, chosen: &[Part], file: Scratch) -> Result<Sealed> {
        let upload = self.0.lock().get(&Name::of(operation)).cloned().ok_or_else(no_such_upload)?;
        if !chosen.is_sorted_by(|a, b| a.number < b.number) {
            return Err(Code::InvalidPartOrder.because("the parts are out of order"));
        }
        let find = |wanted: &Part| {
            upload
                .parts
                .get(&wanted.number)
                .filter(|part| part.etag == wanted.etag.trim_matches('"'))
        };
        let parts: Vec<_> = chosen.iter().map(find).collect::<Option<_>>().unwrap_or_default();
        let Some((_, all_but_last)) = parts.split_last() else {
            return Err(Code::InvalidPart.because("name one or more parts that were uploaded"));
        };
        if all_but_last.iter().any(|part| part.size_bytes < PART_MIN_BYTES) {
            return Err(Code::EntityTooSmall.because("only the last part may be under 5 MiB"));
        }
        let (mut joined, mut size_bytes) = (File::create_new(&file.0)?, 0);
        for part in &parts {
            size_bytes += io::copy(&mut File::open(&part.file.0)?, &mut joined)?;
        }
        let etag = etag_of_parts(&parts.iter().map(|part| part.etag.as_str()).collect::<Vec<_>>());
        Ok(Draft { file, size_bytes, etag }.seal(operation.key.clone(), upload.headers)?)
    }

    pub fn remove(&self, operation: &Operation) -> Result<()> {
        let removed = self.0.lock().remove(&Name::of(operation));
        removed.map(drop).ok_or_else(no_such_upload)
    }
}

impl Name {
    fn of(operation: &Operation) -> Self {
        let id = operation.parameter("uploadId").unwrap_or_default().to_owned();
        Self { bucket: operation.bucket.clone(), key: operation.key.clone(), id }
    }
}

fn no_such_upload() -> Error {
    Code::NoSuchUpload.because("no such upload")
}
