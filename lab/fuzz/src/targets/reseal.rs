//! Spoils a piece of a tree and repairs its checksum. This is all that the fuzzer knows of the format.

use std::ops::Range;

use crc_fast::crc32_iscsi;
use fastrand::Rng;
use prost::Message;
use prost::encoding::{decode_varint, encode_varint};

use crate::{mutation, protobuf};

/// From a manifest through its runs to their files.
const FILES: &[u32] = &[7, 1];
const METADATA_BYTES: &[u32] = &[4];
const INDEX: &[u32] = &[4];
const MANIFEST_IN_NEWS: &[u32] = &[1];
const SEAL_BYTES: usize = 4;

#[derive(Message)]
struct FileInfo {
    #[prost(fixed64, tag = 2)]
    nonce: u64,
    #[prost(uint32, tag = 3)]
    blocks_bytes: u32,
}

/// Changes a sealed piece. The seal's seed is whatever made the old one fit.
fn behind_seal(sealed: &mut Vec<u8>, change: impl FnOnce(&mut Vec<u8>)) {
    let seal = sealed.split_off(sealed.len() - SEAL_BYTES);
    let seed = u32::from_le_bytes(seal.try_into().unwrap()) ^ crc32_iscsi(sealed);
    change(sealed);
    sealed.extend((crc32_iscsi(sealed) ^ seed).to_le_bytes());
}

/// Calls `visit` with the manifest's entry for the file at `path`, and where its blocks end.
fn with_info(manifest: &mut Vec<u8>, path: &str, mut visit: impl FnMut(&mut Vec<u8>, usize)) {
    behind_seal(manifest, |manifest| {
        protobuf::visit(manifest, FILES, &mut |bytes| {
            let info = FileInfo::decode(&bytes[..]).unwrap();
            if path.ends_with(&format!("-{:016x}", info.nonce)) {
                visit(bytes, info.blocks_bytes as usize);
            }
        });
    });
}

/// Whether the manifest names the file at `path`.
pub fn names(manifest: &[u8], path: &str) -> bool {
    let mut found = false;
    with_info(&mut manifest.to_vec(), path, |_, _| found = true);
    found
}

pub fn manifest(random: &mut Rng, manifest: &mut Vec<u8>) {
    behind_seal(manifest, |message| {
        // Most of a manifest's fields are in its files, which a walk from the top seldom reaches.
        if random.bool() {
            return protobuf::spoil(random, message);
        }
        protobuf::visit(message, FILES, &mut |info| {
            if random.u32(..3) == 0 {
                protobuf::spoil(random, info);
            }
        });
    });
}

pub fn manifest_update(random: &mut Rng, manifest_update: &mut Vec<u8>) {
    const UPCOMING: u8 = 2 << 3 | 2;
    behind_seal(manifest_update, |message| {
        let (mut upcoming, in_manifest) = (Vec::new(), random.bool());
        protobuf::visit(message, MANIFEST_IN_NEWS, &mut |sealed| match in_manifest {
            true => manifest(random, sealed),
            false => behind_seal(sealed, |manifest| {
                protobuf::visit(manifest, FILES, &mut |info| upcoming.clone_from(info));
            }),
        });
        if !in_manifest {
            protobuf::spoil(random, &mut upcoming);
            message.push(UPCOMING);
            encode_varint(upcoming.len() as u64, message);
            message.extend(upcoming);
            if random.u32(..4) == 0 {
                protobuf::spoil(random, message);
            }
        }
    });
}

/// Spoils a file's index or filters, and tells the manifest their new size.
pub fn metadata(random: &mut Rng, manifest: &mut Vec<u8>, path: &str, file: &mut Vec<u8>) {
    with_info(manifest, path, |info, blocks_bytes| {
        let mut metadata = file.split_off(blocks_bytes);
        behind_seal(&mut metadata, |message| protobuf::spoil(random, message));
        protobuf::visit(info, METADATA_BYTES, &mut |size| {
            size.clear();
            encode_varint(metadata.len() as u64, size);
        });
        file.extend(metadata);
    });
}

pub fn block(random: &mut Rng, manifest: &[u8], path: &str, file: &mut Vec<u8>) {
    with_info(&mut manifest.to_vec(), path, |_, blocks_bytes| {
        let metadata = file[blocks_bytes..file.len() - SEAL_BYTES].to_vec();
        let range = random.choice(blocks(metadata)).unwrap();
        let mut block = file[range.clone()].to_vec();
        behind_seal(&mut block, |packed| mutation::overwrite(random, packed));
        file.splice(range, block);
    });
}

/// An entry of the index is a number, a length, that many bytes, and the block's size.
fn blocks(mut metadata: Vec<u8>) -> Vec<Range<usize>> {
    let (mut blocks, mut start) = (Vec::new(), 0);
    protobuf::visit(&mut metadata, INDEX, &mut |index| {
        let (mut rest, number) =
            (&index[..], |rest: &mut &[u8]| decode_varint(rest).unwrap() as usize);
        while !rest.is_empty() {
            let [_, len] = [(); 2].map(|()| number(&mut rest));
            rest = &rest[len..];
            let end = start + number(&mut rest);
            blocks.push(std::mem::replace(&mut start, end)..end);
        }
    });
    blocks
}
