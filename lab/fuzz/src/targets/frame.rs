//! The decoder of frames, which clients and nodes share.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use fastrand::Rng;
use tidemark_rpc::{FrameError, FrameReader};
use tokio::io::{AsyncRead, ReadBuf};

use crate::Round;
use crate::mutation::{mutate, noise};

/// Several times the decoder's read buffer.
const MAX_PAYLOAD_BYTES: usize = 200_000;

pub fn encode(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&[kind], &(payload.len() as u32).to_be_bytes()[..], payload].concat()
}

/// The whole frames at the start of `bytes`, and whether what follows is only the start of another.
pub fn split(mut bytes: &[u8]) -> (Vec<(u8, Vec<u8>)>, bool) {
    let mut frames = Vec::new();
    while let Some((&[kind, a, b, c, d], rest)) = bytes.split_first_chunk() {
        let len = u32::from_be_bytes([a, b, c, d]) as usize;
        if kind > 4 || len > MAX_PAYLOAD_BYTES {
            return (frames, false);
        }
        let Some((payload, rest)) = rest.split_at_checked(len) else { break };
        frames.push((kind, payload.into()));
        bytes = rest;
    }
    (frames, true)
}

/// Hands out its bytes in pieces of any size, with pauses.
struct Pieces<'a> {
    bytes: &'a [u8],
    random: &'a mut Rng,
}

impl AsyncRead for Pieces<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { bytes, random } = self.get_mut();
        if random.u32(..4) == 0 {
            return Poll::Pending;
        }
        let most = 1 << random.u32(..19);
        let len = random.usize(1..=most).min(buffer.remaining()).min(bytes.len());
        buffer.put_slice(bytes.split_off(..len).unwrap());
        Poll::Ready(Ok(()))
    }
}

/// However the bytes are cut, the decoder must find what [`split`] finds in them whole. An input
/// counts as accepted if it holds no bad header.
pub async fn run(round: &mut Round) {
    while round.wants_input() {
        let (random, mut bytes) = (&mut round.random, Vec::new());
        for _ in 0..random.usize(1..6) {
            let mut payload = noise(random, 24);
            if random.u32(..32) == 0 {
                payload.resize(random.usize(..MAX_PAYLOAD_BYTES), 0);
                random.fill(&mut payload);
            }
            bytes.extend(encode(random.u8(..5), &payload));
        }
        if random.u32(..4) > 0 {
            mutate(random, &mut bytes);
        }
        let (mut reader, mut frames) = (FrameReader::default(), Vec::new());
        let (mut pieces, mut cx) =
            (Pieces { bytes: &bytes, random }, Context::from_waker(Waker::noop()));
        let is_sound = loop {
            match reader.poll_frame(&mut cx, &mut pieces, MAX_PAYLOAD_BYTES) {
                Poll::Ready(Ok((kind, payload))) => frames.push((kind as u8, payload.into())),
                Poll::Ready(Err(error)) => break matches!(error, FrameError::Closed),
                Poll::Pending => assert!(reader.partial_bytes() <= MAX_PAYLOAD_BYTES),
            }
        };
        assert!((frames, is_sound) == split(&bytes), "the decoder finds other frames");
        round.note(is_sound);
    }
}
