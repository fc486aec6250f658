//! Malformed bytes with a valid checksum must never cause a panic.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_protocol::{Generation, PartitionId, Prefix, Timestamp};

use super::checksum::{append_checksum, verify_checksum};
use super::*;
use crate::{Config, PartitionMeta};

fn rounds() -> u64 {
    std::env::var("TIDEMARK_FUZZ_ROUNDS").map_or(20_000, |rounds| rounds.parse().unwrap())
}

fn file() -> BuiltSst {
    let config = Config { block_bytes: 100, ..Config::default() };
    let mut builder = SstBuilder::new(
        SstId { generation: Generation(1), nonce: 2 },
        FilterPlan {
            prefix: Prefix::Bytes(7),
            is_family: true,
            is_guessed: false,
            bits: 11,
            counts_rows: true,
            keys_are_spare: true,
        },
        &config,
        0,
    );
    for number in 0..120u64 {
        let (key, value) = ((number * 50).to_be_bytes(), vec![7; (number % 40) as usize]);
        let value = (number % 9 > 0).then_some(&value[..]);
        builder.push(Entry { key: &key, value, written: Timestamp(number << 55) }, false);
    }
    builder.finish()
}

/// Changes a few bytes of a piece, and gives it a valid checksum again.
fn forge(checksummed: &[u8], seed: u32, rng: &mut Rng) -> Bytes {
    let mut piece = verify_checksum(checksummed, seed).unwrap().to_vec();
    for _ in 0..rng.u8(1..4) {
        let Some(at) = rng.choice(0..piece.len()) else { break };
        match rng.u8(..12) {
            0 => piece.truncate(at),
            1 => piece.insert(at, rng.u8(..)),
            2 => _ = piece.remove(at),
            3 => piece[at] = u8::MAX,
            4..8 => piece[at] ^= 1 << rng.u8(..8),
            _ => piece[at] = rng.u8(..),
        }
    }
    append_checksum(&mut piece, 0, seed);
    piece.into()
}

#[test]
fn a_forged_block_is_refused_or_can_be_read() {
    let (BuiltSst { meta, bytes, index_filter, .. }, mut rng) = (file(), Rng::with_seed(1));
    for _ in 0..rounds() {
        let handle = index_filter.index.handle(rng.u32(..index_filter.index.blocks()));
        let seed = meta.id().seed(handle.start);
        let forged = forge(&bytes[handle.start as usize..handle.end as usize], seed, &mut rng);
        if let Ok(block) = PackedBlock::check(forged, seed).unwrap().unpack() {
            (0..block.rows()).for_each(|row| _ = block.find(block.entry(row).key));
        }
    }
}

#[test]
fn forged_index_filter_is_refused_or_can_be_searched() {
    let (BuiltSst { meta, bytes, .. }, mut rng) = (file(), Rng::with_seed(2));
    let (checksummed, seed) =
        (&bytes[meta.blocks_bytes as usize..], meta.id().seed(meta.blocks_bytes));
    for _ in 0..rounds() {
        if let Ok(index_filter) = IndexFilter::parse(&meta, &forge(checksummed, seed, &mut rng)) {
            let key = rng.u64(..7000).to_be_bytes();
            index_filter.locate(&meta, &key, rng.u64(..));
            index_filter.prefixes.may_hold(rng.u64(..));
            assert!(index_filter.index.block_of(&key).end <= meta.blocks_bytes);
            assert!(index_filter.index.block_below(Some(&key[..3])).end <= meta.blocks_bytes);
        }
    }
}

#[test]
fn a_forged_manifest_is_refused_or_can_be_written_again() {
    let (partition, mut rng) = (PartitionId::new("a", "b", 0).unwrap(), Rng::with_seed(3));
    let runs = (0..3)
        .map(|_| RunInfo {
            files: vec![file().meta],
            replaced_rows: 1,
            flush_id: 1,
            ..RunInfo::default()
        })
        .collect();
    let manifest = Manifest {
        generation: Generation(1),
        version: 1,
        meta: Some(PartitionMeta::default()),
        runs,
        ..Manifest::default()
    };
    let checksummed = manifest.encode(&partition, 9);
    for _ in 0..rounds() {
        let forged = forge(&checksummed, manifest::MANIFEST_SEED, &mut rng);
        if let Ok(manifest) = Manifest::parse(&forged, &partition) {
            manifest.encode(&partition, 9);
        }
    }
}

#[test]
fn a_sound_block_does_not_pass_in_another_place_or_file() {
    let BuiltSst { meta, bytes, index_filter, .. } = file();
    let (id, handle) = (meta.id(), index_filter.index.handle(1));
    let passes = |seed| {
        PackedBlock::check(bytes.slice(handle.start as usize..handle.end as usize), seed).is_ok()
    };
    assert!(passes(id.seed(handle.start)));
    assert!(!passes(id.seed(handle.end)));
    assert!(!passes(SstId { nonce: 3, ..id }.seed(handle.start)));
    assert!(!passes(SstId { generation: Generation(2), ..id }.seed(handle.start)));
}

#[test]
fn a_file_or_a_hot_set_of_an_unknown_format_is_refused() {
    let later = |checksummed: &[u8], seed| {
        let mut piece = verify_checksum(checksummed, seed).unwrap().to_vec();
        assert_eq!(piece[0], 1 << 3, "the first field is the format");
        piece[1] = 99;
        append_checksum(&mut piece, 0, seed);
        Bytes::from(piece)
    };
    let unknown = Some("its format is unknown to this version of Tidemark");
    let BuiltSst { meta, bytes, .. } = file();
    let index_filter =
        later(&bytes[meta.blocks_bytes as usize..], meta.id().seed(meta.blocks_bytes));
    assert_eq!(IndexFilter::parse(&meta, &index_filter).err(), unknown);
    let (meta, bytes) = ImagePart::build(meta.id(), Vec::new(), Vec::new());
    assert_eq!(ImagePart::parse(&meta, &later(&bytes, meta.id().seed(0))).err(), unknown);
}
