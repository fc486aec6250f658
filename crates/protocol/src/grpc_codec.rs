//! Protobuf for gRPC, with a limit on what a message of requests may decode into.
//!
//! An empty entry of a list takes two bytes on the wire and up to a hundred times that in memory,
//! so a limit on bytes does not bound memory. The entries are counted before anything is allocated
//! for them.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::wire::{Replies, Reply, Request, Requests, request};
use crate::{Entry, Invalid, MAX_ENTRIES_PER_MESSAGE};

/// A buffer of this size is worth keeping for the next message.
const SMALL_MESSAGE_BYTES: usize = 32 << 10;
/// A message of this size takes a megabyte or two at worst, once it is decoded.
pub const UNCOUNTED_MESSAGE_BYTES: usize = 16 << 10;

/// A top-level gRPC message.
pub trait Parcel: Message + Default + 'static {
    /// How many entries the encoded message holds. `None` if it is malformed.
    fn count_entries(bytes: &[u8]) -> Option<usize>;

    /// Checks what protobuf takes for mere bytes.
    fn check(&self) -> Result<(), Invalid> {
        Ok(())
    }

    /// Decodes bytes that came off the network, and are contiguous.
    fn unpack(bytes: impl Buf) -> Result<Self, Invalid> {
        assert_eq!(bytes.chunk().len(), bytes.remaining(), "the message is in pieces");
        let malformed = || Invalid::new("the message is not well-formed protobuf");
        // What is malformed may be so only at its end, and nobody could have charged for its entries.
        if bytes.remaining() > UNCOUNTED_MESSAGE_BYTES
            && Self::count_entries(bytes.chunk()).ok_or_else(malformed)? > MAX_ENTRIES_PER_MESSAGE
        {
            return Err(Invalid::new(format!(
                "a message holds at most {MAX_ENTRIES_PER_MESSAGE} requests, stores, keys and ranges"
            )));
        }
        let message = Self::decode(bytes).map_err(|error| Invalid::new(error.to_string()))?;
        message.check().map(|()| message)
    }
}

impl Request {
    /// What it counts for toward [`MAX_ENTRIES_PER_MESSAGE`].
    pub fn entries(&self) -> usize {
        let Some(request::Body::Read(read)) = &self.body else { return 1 };
        1 + read.stores.iter().map(|it| 1 + it.keys.len() + it.ranges.len()).sum::<usize>()
    }
}

impl Parcel for Requests {
    fn count_entries(bytes: &[u8]) -> Option<usize> {
        const REQUESTS: u32 = 1;
        sum_fields(bytes, &[REQUESTS], Request::count_entries)
    }

    fn check(&self) -> Result<(), Invalid> {
        Entry::check_all(&self.packed)
    }
}

impl Parcel for Request {
    fn count_entries(bytes: &[u8]) -> Option<usize> {
        const READ: u32 = 2;
        const STORES: u32 = 3;
        const KEYS: u32 = 4;
        const RANGES: u32 = 5;
        let store = |bytes: &[u8]| Some(1 + sum_fields(bytes, &[KEYS, RANGES], |_| Some(1))?);
        // A family's members: in an append, in an open, and in either as it is relayed.
        const MEMBERS: [&[u32]; 4] = [&[3, 19], &[5, 2, 5, 3], &[41, 4, 19], &[41, 3, 2, 5, 3]];
        let members: Option<usize> = MEMBERS.iter().map(|path| count_at(bytes, path)).sum();
        Some(1 + members? + sum_fields(bytes, &[READ], |read| sum_fields(read, &[STORES], store))?)
    }
}

// A caller trusts the node that it chose with its data, and so with the size of its replies.
impl Parcel for Replies {
    fn count_entries(_: &[u8]) -> Option<usize> {
        Some(0)
    }
}

impl Parcel for Reply {
    fn count_entries(_: &[u8]) -> Option<usize> {
        Some(0)
    }
}

// A message that its receiver decodes later.
impl Parcel for Bytes {
    fn count_entries(_: &[u8]) -> Option<usize> {
        Some(0)
    }

    fn unpack(mut bytes: impl Buf) -> Result<Self, Invalid> {
        Ok(bytes.copy_to_bytes(bytes.remaining()))
    }
}

/// Adds up `count` over the contents of the fields that have one of these tags. `None` if
/// the message is malformed.
pub fn sum_fields(
    mut bytes: &[u8],
    tags: &[u32],
    count: impl Fn(&[u8]) -> Option<usize>,
) -> Option<usize> {
    let mut total = 0;
    while !bytes.is_empty() {
        match decode_key(&mut bytes).ok()? {
            (tag, WireType::LengthDelimited) if tags.contains(&tag) => {
                let len = decode_varint(&mut bytes).ok()?.try_into().ok()?;
                total += count(bytes.split_off(..len)?)?;
            }
            (tag, kind) => skip_field(kind, tag, &mut bytes, DecodeContext::default()).ok()?,
        }
    }
    Some(total)
}

/// How many messages there are at the end of a `path` of tags.
fn count_at(bytes: &[u8], path: &[u32]) -> Option<usize> {
    let [tag, rest @ ..] = path else { return Some(1) };
    sum_fields(bytes, &[*tag], |inner| count_at(inner, rest))
}

/// What the generated service sends `E` and receives `D` with.
#[derive(Default)]
pub(crate) struct Codec<E, D>(PhantomData<(E, D)>);

impl<E: Parcel, D: Parcel> tonic::codec::Codec for Codec<E, D> {
    type Encode = E;
    type Decode = D;
    type Encoder = ProstEncoder<E>;
    type Decoder = Unpacker<D>;

    fn encoder(&mut self) -> ProstEncoder<E> {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Unpacker<D> {
        Unpacker::default()
    }
}

#[derive(Default)]
pub(crate) struct Unpacker<D> {
    /// A stream's buffer grows to its largest message, and is used again whenever nothing refers to
    /// it. Holding on to a large message makes the stream move on to a small one, and free it.
    last: Bytes,
    item: PhantomData<D>,
}

impl<D: Parcel> Decoder for Unpacker<D> {
    type Item = D;
    type Error = Status;

    fn decode(&mut self, bytes: &mut DecodeBuf<'_>) -> Result<Option<D>, Status> {
        let message = bytes.copy_to_bytes(bytes.remaining());
        self.last =
            if message.len() > SMALL_MESSAGE_BYTES { message.clone() } else { Bytes::new() };
        D::unpack(message).map(Some).map_err(|why| Status::invalid_argument(why.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Append, Family, Open, Read, Relay, Settings, StoreRead, relay};

    fn read(stores: usize, keys: usize, ranges: usize) -> Request {
        let (keys, ranges) = (vec![Default::default(); keys], vec![Default::default(); ranges]);
        let stores = vec![StoreRead { keys, ranges, ..Default::default() }; stores];
        Request {
            id: 1,
            cluster: 0,
            body: Some(request::Body::Read(Read { stores, ..Default::default() })),
        }
    }

    fn with_members(count: usize) -> [Request; 4] {
        let members = vec![Default::default(); count];
        let append = Append { members: members.clone(), ..Default::default() };
        let family = Some(Family { members, is_open: false });
        let open = Open {
            settings: Some(Settings { family, ..Default::default() }),
            ..Default::default()
        };
        let relayed =
            |body| request::Body::Relay(Relay { body: Some(body), ..Default::default() }.into());
        [
            relayed(relay::Body::Append(append.clone())),
            relayed(relay::Body::Open(open.clone())),
            request::Body::Append(append),
            request::Body::Open(open),
        ]
        .map(|body| Request { body: Some(body), ..Default::default() })
    }

    #[test]
    fn sender_and_receiver_count_alike() {
        let request = read(2, 3, 5);
        assert_eq!(request.entries(), 19);
        assert_eq!(Request::count_entries(&request.encode_to_vec()), Some(19));
    }

    #[test]
    fn too_many_empty_entries_of_any_list_are_refused() {
        for (extra, fits) in [(0, true), (1, false)] {
            let len = MAX_ENTRIES_PER_MESSAGE + extra;
            for requests in [
                vec![Request::default(); len],
                vec![read(len - 1, 0, 0)],
                vec![read(1, len - 2, 0)],
                vec![read(1, 0, len - 2)],
            ]
            .into_iter()
            .chain(with_members(len - 1).map(|request| vec![request]))
            {
                let bytes = Requests { requests, ..Default::default() }.encode_to_vec();
                assert_eq!(Requests::unpack(&bytes[..]).is_ok(), fits);
            }
        }
    }
}
