//! How leases and the placement are stored: a format byte, a protobuf message, and a checksum of both.
//!
//! Leases have format 1, so that every release can wait them out. The placement has the cluster's.

use bytes::Bytes;
use prost::Message;
use tidemark_protocol::Format;
use xxhash_rust::xxh3::xxh3_64;

/// Twice the largest placement. Decoded, an object may be dozens of times as large.
pub(crate) const MAX_BYTES: usize = 4 << 20;

/// An object is not what any member wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Corrupt(pub &'static str);

pub(crate) const UNKNOWN_FORMAT: Corrupt = Corrupt("its format is unknown to this version");

pub(crate) fn encode(message: &impl Message) -> Bytes {
    encode_in(Format::V1, message)
}

pub(crate) fn encode_in(format: Format, message: &impl Message) -> Bytes {
    let mut bytes = vec![u8::try_from(format.number()).expect("there are few formats")];
    message.encode(&mut bytes).expect("a vector grows");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

pub(crate) fn decode<M: Message + Default>(bytes: &[u8]) -> Result<M, Corrupt> {
    if bytes.len() > MAX_BYTES {
        return Err(Corrupt("it is too long"));
    }
    let (body, checksum) = bytes.split_last_chunk().ok_or(Corrupt("it is too short"))?;
    if xxh3_64(body) != u64::from_le_bytes(*checksum) {
        return Err(Corrupt("its checksum does not match"));
    }
    match body.split_first() {
        Some((&format, message)) if (1..=Format::NEWEST.number()).contains(&format.into()) => {
            M::decode(message).map_err(|_| Corrupt("it does not parse"))
        }
        _ => Err(UNKNOWN_FORMAT),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_over_4_mib_is_not_decoded() {
        let decodes = |len| decode::<String>(&encode(&"x".repeat(len))).is_ok();
        assert_eq!([decodes(4_000_000), decodes(4 << 20)], [true, false]);
    }

    #[test]
    fn any_flipped_or_missing_byte_is_noticed() {
        let encoded = encode(&"a message".to_owned());
        assert_eq!(decode::<String>(&encoded).unwrap(), "a message");
        for at in 0..encoded.len() {
            let mut flipped = encoded.to_vec();
            flipped[at] ^= 1;
            assert!(decode::<String>(&flipped).is_err());
            assert!(decode::<String>(&encoded[..at]).is_err());
        }
    }
}
