//! The `aws-chunked` encoding: chunks of `SIZE[;signature] CRLF bytes CRLF`, one of size 0, then
//! trailing headers. Signatures are not checked.

use bytes::Bytes;

use crate::constants::{LINE_MAX_BYTES, TRAILERS_MAX};
use crate::error::{Code, Error, Result};
use crate::object::Headers;

#[derive(Default)]
pub struct Decoder {
    expects: Expects,
    line: Vec<u8>,
    trailers: Headers,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Expects {
    #[default]
    Size,
    Bytes(usize),
    EndOfChunk,
    Trailer,
}

impl Decoder {
    /// Takes the next bytes of a body, cut anywhere, and adds what they hold to `output`.
    pub fn push(&mut self, mut input: Bytes, output: &mut Vec<Bytes>) -> Result<()> {
        while !input.is_empty() {
            if let Expects::Bytes(left) = self.expects {
                let taken = left.min(input.len());
                output.push(input.split_to(taken));
                self.expects =
                    if taken == left { Expects::EndOfChunk } else { Expects::Bytes(left - taken) };
                continue;
            }
            let newline = input.iter().position(|&byte| byte == b'\n');
            self.line.extend(input.split_to(newline.map_or(input.len(), |at| at + 1)));
            if self.line.len() > LINE_MAX_BYTES {
                return Err(malformed());
            }
            if newline.is_some() {
                let line = std::mem::take(&mut self.line);
                self.take_line(String::from_utf8_lossy(&line).trim()).ok_or_else(malformed)?;
            }
        }
        Ok(())
    }

    /// The trailing headers.
    pub fn finish(self) -> Result<Headers> {
        let whole = self.expects == Expects::Trailer && self.line.is_empty();
        whole.then_some(self.trailers).ok_or_else(malformed)
    }

    fn take_line(&mut self, line: &str) -> Option<()> {
        match (self.expects, line) {
            (Expects::Size, _) => {
                let size = usize::from_str_radix(line.split(';').next()?, 16).ok()?;
                self.expects = if size == 0 { Expects::Trailer } else { Expects::Bytes(size) };
            }
            (Expects::EndOfChunk, "") => self.expects = Expects::Size,
            (Expects::Trailer, "") => {}
            (Expects::Trailer, _) if self.trailers.len() < TRAILERS_MAX => {
                let (name, value) = line.split_once(':')?;
                self.trailers.push((name.to_ascii_lowercase(), value.trim().to_owned()));
            }
            _ => return None,
        }
        Some(())
    }
}

fn malformed() -> Error {
    Code::IncompleteBody.because("the body is not whole aws-chunked")
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &[u8] =
        b"3;chunk-signature=ab\r\nx\ny\r\na\r\n0123456789\r\n0\r\nSum: AA==\r\n\r\n";

    fn decode<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Result<(Vec<u8>, Headers)> {
        let (mut decoder, mut output) = (Decoder::default(), Vec::new());
        for piece in pieces {
            decoder.push(Bytes::copy_from_slice(piece), &mut output)?;
        }
        Ok((output.concat(), decoder.finish()?))
    }

    #[test]
    fn a_body_decodes_alike_however_it_is_cut() {
        for size in 1..=BODY.len() {
            let trailers = vec![("sum".into(), "AA==".into())];
            assert_eq!(decode(BODY.chunks(size)), Ok((b"x\ny0123456789".into(), trailers)));
        }
    }

    #[test]
    fn a_body_that_ends_early_or_overruns_a_chunk_is_refused() {
        for end in 0..44 {
            assert_eq!(decode([&BODY[..end]]), Err(malformed()), "{end}");
        }
        assert_eq!(decode([&b"1\r\nxy\r\n0\r\n\r\n"[..]]), Err(malformed()));
    }
}
