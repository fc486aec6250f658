//! An HTTP response, whose body may stream from a file.

use std::fs::File;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::http::response::Builder;
use hyper::{Response, StatusCode};
use rustix::buffer::spare_capacity;

use crate::blocking;
use crate::constants::READ_PIECE_BYTES;
use crate::error::Error;
use crate::xml::Element;

pub type Body = UnsyncBoxBody<Bytes, io::Error>;

pub struct Reply {
    head: Builder,
    first: Bytes,
    rest: Option<(File, Range<u64>)>,
}

impl Reply {
    pub fn empty(status: StatusCode) -> Self {
        // As S3 does, by which a client can tell its answers from a proxy's.
        let head = Response::builder().status(status).header("x-amz-request-id", "0");
        Self { head, first: Bytes::new(), rest: None }
    }

    pub fn text(status: StatusCode, content_type: &str, text: String) -> Self {
        let head = Self::empty(status).header("content-type", content_type);
        Self { first: text.into(), ..head }
    }

    pub fn xml(status: StatusCode, root: Element) -> Self {
        let document = format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{}", root.finish());
        Self::text(status, "application/xml", document)
    }

    pub fn header(self, name: &str, value: impl ToString) -> Self {
        Self { head: self.head.header(name, value.to_string()), ..self }
    }

    /// Reads the first piece now, which for most requests is all.
    pub fn with_file(self, file: File, mut range: Range<u64>) -> io::Result<Self> {
        let first = read_piece(&file, &mut range)?;
        Ok(Self { first, rest: (!range.is_empty()).then_some((file, range)), ..self })
    }

    pub fn size_bytes(&self) -> u64 {
        self.first.len() as u64 + self.rest.as_ref().map_or(0, |(_, range)| range.end - range.start)
    }

    pub fn into_response(mut self) -> Response<Body> {
        let size_bytes = self.size_bytes();
        // The answer to a HEAD has the length of a body that it does not send.
        if let Some(headers) = self.head.headers_mut() {
            headers.entry("content-length").or_insert(size_bytes.into());
        }
        let rest = stream::try_unfold(self.rest, |rest| async {
            let Some((file, mut range)) = rest else { return Ok(None) };
            blocking(move || {
                let piece = read_piece(&file, &mut range)?;
                Ok(Some((piece, (!range.is_empty()).then_some((file, range)))))
            })
            .await
        });
        let body = StreamBody::new(stream::iter([Ok(self.first)]).chain(rest).map_ok(Frame::data));
        self.head.body(body.boxed_unsync()).expect("its headers are ours, or came as headers")
    }
}

impl From<Error> for Reply {
    fn from(Error { code, message }: Error) -> Self {
        let error = Element::new("Error").field("Code", format_args!("{code:?}"));
        Self::xml(code.status(), error.field("Message", message))
    }
}

fn read_piece(file: &File, range: &mut Range<u64>) -> io::Result<Bytes> {
    let size_bytes = (range.end - range.start).min(READ_PIECE_BYTES) as usize;
    let mut piece = Vec::with_capacity(size_bytes);
    while piece.len() < size_bytes {
        let at = range.start + piece.len() as u64;
        if rustix::io::pread(file, spare_capacity(&mut piece), at)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    piece.truncate(size_bytes);
    range.start += size_bytes as u64;
    Ok(piece.into())
}
