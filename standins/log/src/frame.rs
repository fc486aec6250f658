//! A message and its payload, on a socket or in a file: two lengths, the message, the payload.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_protocol::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LENGTHS_BYTES: usize = 8;
/// The longest request, without its payload.
pub const MAX_REQUEST_BYTES: usize = 512 << 10;

/// Appends all of a frame but its payload.
pub fn put_head(out: &mut Vec<u8>, message: &impl Serialize, payload_bytes: usize) {
    let start = out.len();
    out.put_bytes(0, LENGTHS_BYTES);
    postcard::to_io(message, &mut *out).expect("every message can be written to memory");
    let message_bytes = out.len() - start - LENGTHS_BYTES;
    let mut lengths = &mut out[start..];
    for len in [message_bytes, payload_bytes] {
        lengths.put_u32_le(len.try_into().expect("no frame comes near 4 GB"));
    }
}

/// A whole frame, in parts so that the payload is not copied.
pub fn parts(message: &impl Serialize, payload: &[Bytes]) -> Vec<Bytes> {
    let mut head = Vec::with_capacity(128);
    put_head(&mut head, message, payload.iter().map(Bytes::len).sum());
    [head.into()].into_iter().chain(payload.iter().cloned()).collect()
}

/// Takes one frame off the front of `bytes`, if a well-formed one is there.
pub fn take<M: DeserializeOwned>(bytes: &mut Bytes) -> Option<(M, Bytes)> {
    let lengths = [bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?];
    let [message, payload] =
        lengths.map(|len| (len as usize <= bytes.len()).then(|| bytes.split_to(len as usize)));
    Some((decode(&message?)?, payload?))
}

/// Reads one frame. After an error the stream is of no more use.
pub async fn read<M: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    max_message_bytes: usize,
) -> io::Result<(M, Bytes)> {
    let malformed = || io::Error::new(io::ErrorKind::InvalidData, "a malformed frame");
    let message_bytes = stream.read_u32_le().await? as usize;
    let payload_bytes = stream.read_u32_le().await? as usize;
    if message_bytes > max_message_bytes || payload_bytes > MAX_MESSAGE_BYTES {
        return Err(malformed());
    }
    let len = message_bytes + payload_bytes;
    let mut bytes = Vec::with_capacity(len).limit(len);
    while bytes.has_remaining_mut() {
        if stream.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let mut bytes = Bytes::from(bytes.into_inner());
    Ok((decode(&bytes.split_to(message_bytes)).ok_or_else(malformed)?, bytes))
}

/// Writes `parts` in as few system calls as it can.
pub async fn write(stream: &mut (impl AsyncWrite + Unpin), parts: &[Bytes]) -> io::Result<()> {
    let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match stream.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    Ok(())
}

fn decode<M: DeserializeOwned>(bytes: &[u8]) -> Option<M> {
    let (message, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(message)
}
