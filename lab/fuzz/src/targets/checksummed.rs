//! Mutates part of a tree and recomputes its checksum. This is all that the fuzzer knows of the
//! format.

use std::ops::Range;

use crc_fast::crc32_iscsi;
use fastrand::Rng;
use prost::Message;
use prost::encoding::{decode_varint, encode_varint};

use crate::{mutation, protobuf_mutation};

/// From a manifest through its runs to their files.
const FILES: &[u32] = &[7, 1];
const METADATA_BYTES: &[u32] = &[4];
const INDEX: &[u32] = &[4];
const MANIFEST_IN_UPDATE: &[u32] = &[1];
const CHECKSUM_BYTES: usize = 4;

#[derive(Message)]
struct FileInfo {
    #[prost(fixed64, tag = 2)]
    nonce: u64,
    #[prost(uint32, tag = 3)]
    blocks_bytes: u32,
}

/// Changes checksummed bytes. The checksum's seed is recovered from the old checksum.
fn with_new_checksum(checksummed: &mut Vec<u8>, change: impl FnOnce(&mut Vec<u8>)) {
    let checksum = checksummed.split_off(checksummed.len() - CHECKSUM_BYTES);
    let seed = u32::from_le_bytes(checksum.try_into().unwrap()) ^ crc32_iscsi(checksummed);
    change(checksummed);
    checksummed.extend((crc32_iscsi(checksummed) ^ seed).to_le_bytes());
}

/// Calls `visit` with the manifest's entry for the file at `path`, and where its blocks end.
fn with_info(manifest: &mut Vec<u8>, path: &str, mut visit: impl FnMut(&mut Vec<u8>, usize)) {
    with_new_checksum(manifest, |manifest| {
        protobuf_mutation::visit(manifest, FILES, &mut |bytes| {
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
    with_new_checksum(manifest, |message| {
        // Most of a manifest's fields are in its files, which a walk from the top seldom reaches.
        if random.bool() {
            return protobuf_mutation::mutate(random, message);
        }
        protobuf_mutation::visit(message, FILES, &mut |info| {
            if random.u32(..3) == 0 {
                protobuf_mutation::mutate(random, info);
            }
        });
    });
}

pub fn manifest_update(random: &mut Rng, manifest_update: &mut Vec<u8>) {
    const UPCOMING: u8 = 2 << 3 | 2;
    with_new_checksum(manifest_update, |message| {
        let (mut upcoming, in_manifest) = (Vec::new(), random.bool());
        protobuf_mutation::visit(
            message,
            MANIFEST_IN_UPDATE,
            &mut |checksummed| match in_manifest {
                true => manifest(random, checksummed),
                false => with_new_checksum(checksummed, |manifest| {
                    protobuf_mutation::visit(manifest, FILES, &mut |info| {
                        upcoming.clone_from(info)
                    });
                }),
            },
        );
        if !in_manifest {
            protobuf_mutation::mutate(random, &mut upcoming);
            message.push(UPCOMING);
            encode_varint(upcoming.len() as u64, message);
            message.extend(upcoming);
            if random.u32(..4) == 0 {
                protobuf_mutation::mutate(random, message);
            }
        }
    });
}

/// Mutates a file's index or filters, and updates their size in the manifest.
pub fn metadata(random: &mut Rng, manifest: &mut Vec<u8>, path: &str, file: &mut Vec<u8>) {
    with_info(manifest, path, |info, blocks_bytes| {
        let mut metadata = file.split_off(blocks_bytes);
        with_new_checksum(&mut metadata, |message| protobuf_mutation::mutate(random, message));
        protobuf_mutation::visit(info, METADATA_BYTES, &mut |size| {
            size.clear();
            encode_varint(metadata.len() as u64, size);
        });
        file.extend(metadata);
    });
}

pub fn block(random: &mut Rng, manifest: &[u8], path: &str, file: &mut Vec<u8>) {
    with_info(&mut manifest.to_vec(), path, |_, blocks_bytes| {
        let metadata = file[blocks_bytes..file.len() - CHECKSUM_BYTES].to_vec();
        let range = random.choice(blocks(metadata)).unwrap();
        let mut block = file[range.clone()].to_vec();
        with_new_checksum(&mut block, |packed| mutation::overwrite(random, packed));
        file.splice(range, block);
    });
}

/// An entry of the index is a number, a length, that many bytes, and the block's size.
fn blocks(mut metadata: Vec<u8>) -> Vec<Range<usize>> {
    let (mut blocks, mut start) = (Vec::new(), 0);
    protobuf_mutation::visit(&mut metadata, INDEX, &mut |index| {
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
