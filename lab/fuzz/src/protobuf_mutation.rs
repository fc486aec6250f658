//! Mutates a protobuf message field by field, so that it mostly stays well-formed. Needs no schema.

use fastrand::Rng;
use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};

use crate::mutation::{self, changes, number};

/// A list grows to no more than this.
const MAX_LIST_BYTES: usize = 256 << 10;

#[derive(Clone)]
struct Field {
    tag: u32,
    kind: WireType,
    /// As on the wire, but without a length.
    value: Vec<u8>,
}

pub fn mutate(random: &mut Rng, message: &mut Vec<u8>) {
    for _ in 0..changes(random) {
        mutate_once(random, message);
    }
}

fn mutate_once(random: &mut Rng, message: &mut Vec<u8>) {
    let Some(mut fields) = parse(message).filter(|_| random.u32(..32) > 0) else {
        return mutation::mutate(random, message);
    };
    // A field that holds its default is not on the wire, and can only be reached by adding it.
    if fields.is_empty() || random.u32(..12) == 0 {
        let kind = random.choice([WireType::Varint, WireType::LengthDelimited]).unwrap();
        let value = if kind == WireType::Varint { vec![0] } else { Vec::new() };
        fields.push(Field { tag: random.u32(1..16), kind, value });
        mutate_value(random, fields.last_mut().unwrap());
    } else {
        let at = random.usize(..fields.len());
        match random.u32(..32) {
            0..2 => drop(fields.remove(at)),
            2 => fields[at].tag = random.u32(1..16),
            3 => fields.swap(at, 0),
            4 => {
                let mut copy = fields[at].clone();
                if copy.kind == WireType::LengthDelimited && random.bool() {
                    copy.value.clear();
                }
                let wanted = if random.u32(..64) == 0 { 1 << random.u32(..18) } else { 1 };
                let count = wanted.min(MAX_LIST_BYTES / (copy.value.len() + 2));
                fields.extend(std::iter::repeat_n(copy, count));
            }
            _ => mutate_value(random, &mut fields[at]),
        }
    }
    encode(fields, message);
}

/// Calls `change` on the value of every field that the tags of `path` lead to, in a valid message.
pub fn visit(message: &mut Vec<u8>, path: &[u32], change: &mut dyn FnMut(&mut Vec<u8>)) {
    let Some((&tag, deeper)) = path.split_first() else { return change(message) };
    let mut fields = parse(message).expect("the message is well-formed");
    for field in fields.iter_mut().filter(|field| field.tag == tag) {
        visit(&mut field.value, deeper, change);
    }
    encode(fields, message);
}

fn encode(fields: Vec<Field>, message: &mut Vec<u8>) {
    message.clear();
    for Field { tag, kind, value } in fields {
        encode_key(tag, kind, message);
        if kind == WireType::LengthDelimited {
            encode_varint(value.len() as u64, message);
        }
        message.extend(value);
    }
}

fn mutate_value(random: &mut Rng, Field { kind, value, .. }: &mut Field) {
    match kind {
        WireType::Varint => {
            let old = decode_varint(&mut &std::mem::take(value)[..]).expect("it was parsed");
            encode_varint(number(random, old), value);
        }
        WireType::LengthDelimited => mutate_once(random, value),
        _ => mutation::overwrite(random, value),
    }
}

fn parse(mut bytes: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let (tag, kind) = decode_key(&mut bytes).ok()?;
        let len = match kind {
            WireType::Varint => {
                let mut rest = bytes;
                decode_varint(&mut rest).ok()?;
                bytes.len() - rest.len()
            }
            WireType::LengthDelimited => decode_varint(&mut bytes).ok()? as usize,
            WireType::ThirtyTwoBit => 4,
            WireType::SixtyFourBit => 8,
            WireType::StartGroup | WireType::EndGroup => return None,
        };
        fields.push(Field { tag, kind, value: bytes.split_off(..len)?.to_vec() });
    }
    Some(fields)
}
