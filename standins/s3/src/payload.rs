//! A request's body.

use std::fs::File;
use std::io::{self, Write};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::Incoming;

use crate::blocking;
use crate::checksum::Checksums;
use crate::chunked::Decoder;
use crate::constants::{DOCUMENT_MAX_BYTES, OBJECT_MAX_BYTES, WRITE_BATCH_BYTES};
use crate::error::{Code, Result};
use crate::object::{Draft, Scratch};
use crate::operation::header;

pub struct Payload {
    body: Incoming,
    pub received_bytes: u64,
}

struct Writer {
    path: Scratch,
    file: Option<File>,
    checksums: Checksums,
    size_bytes: u64,
}

impl Payload {
    pub fn new(body: Incoming) -> Self {
        Self { body, received_bytes: 0 }
    }

    /// A small body, in memory.
    pub async fn document(&mut self) -> Result<String> {
        let mut document = Vec::new();
        while let Some(bytes) = self.next(DOCUMENT_MAX_BYTES).await? {
            document.extend_from_slice(&bytes);
        }
        String::from_utf8(document).map_err(|error| Code::MalformedXML.because(error))
    }

    /// An object's bytes, decoded, checked, and written to `path`.
    pub async fn draft(&mut self, headers: &HeaderMap, path: Scratch) -> Result<Draft> {
        let signing = header(headers, "x-amz-content-sha256").unwrap_or_default();
        let mut decoder = signing.starts_with("STREAMING-").then(Decoder::default);
        let checksums = Checksums::new(headers);
        let mut writer = Writer { path, file: None, checksums, size_bytes: 0 };
        let mut ended = false;
        while !ended {
            let (mut batch, full_at) = (Vec::new(), self.received_bytes + WRITE_BATCH_BYTES);
            while !ended && self.received_bytes < full_at {
                match (self.next(OBJECT_MAX_BYTES).await?, &mut decoder) {
                    (Some(bytes), Some(decoder)) => decoder.push(bytes, &mut batch)?,
                    (Some(bytes), None) => batch.push(bytes),
                    (None, _) => ended = true,
                }
            }
            writer = blocking(move || writer.write(&batch)).await?;
        }
        let trailers = decoder.map(Decoder::finish).transpose()?.unwrap_or_default();
        let etag = writer.checksums.finish(trailers)?;
        Ok(Draft { file: writer.path, size_bytes: writer.size_bytes, etag })
    }

    /// Reads what is left. A caller who is still sending would miss an early answer.
    pub async fn drain(&mut self) {
        while let Ok(Some(_)) = self.next(OBJECT_MAX_BYTES).await {}
    }

    async fn next(&mut self, limit_bytes: u64) -> Result<Option<Bytes>> {
        let Some(frame) = self.body.frame().await else { return Ok(None) };
        let frame = frame.map_err(|error| Code::IncompleteBody.because(error))?;
        let bytes = frame.into_data().unwrap_or_default();
        self.received_bytes += bytes.len() as u64;
        if self.received_bytes > limit_bytes {
            return Err(Code::EntityTooLarge.because(format!("the limit is {limit_bytes} bytes")));
        }
        Ok(Some(bytes))
    }
}

impl Writer {
    fn write(mut self, batch: &[Bytes]) -> io::Result<Self> {
        let mut file = self.file.take().map_or_else(|| File::create_new(&self.path.0), Ok)?;
        for bytes in batch {
            self.checksums.update(bytes);
            file.write_all(bytes)?;
            self.size_bytes += bytes.len() as u64;
        }
        self.file = Some(file);
        Ok(self)
    }
}
