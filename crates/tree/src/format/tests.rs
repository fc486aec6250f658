//! Bytes whose seal is sound but whose contents are not must never cause a panic.

use bytes::Bytes;
use fastrand::Rng;
use tidemark_protocol::{Generation, PartitionId, Prefix, Timestamp};

use super::seal::{seal, unseal};
use super::*;
use crate::{Config, PartitionMeta};

fn rounds() -> u64 {
    std::env::var("TIDEMARK_FUZZ_ROUNDS").map_or(20_000, |rounds| rounds.parse().unwrap())
}

fn file() -> Built {
    let config = Config { block_bytes: 100, ..Config::default() };
    let mut builder = FileBuilder::new(
        FileId { generation: Generation(1), nonce: 2 },
        Prefix::Bytes(7),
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

/// Changes a few bytes of a sealed piece, and seals it again.
fn forge(sealed: &[u8], seed: u32, rng: &mut Rng) -> Bytes {
    let mut piece = unseal(sealed, seed).unwrap().to_vec();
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
    seal(&mut piece, 0, seed);
    piece.into()
}

#[test]
fn a_forged_block_is_refused_or_can_be_read() {
    let (Built { info, bytes, metadata, .. }, mut rng) = (file(), Rng::with_seed(1));
    for _ in 0..rounds() {
        let place = metadata.index.place(rng.u32(..metadata.index.blocks()));
        let seed = info.id().seed(place.start);
        let forged = forge(&bytes[place.start as usize..place.end as usize], seed, &mut rng);
        if let Ok(block) = Packed::check(forged, seed).unwrap().unpack() {
            (0..block.rows()).for_each(|row| _ = block.find(block.entry(row).key));
        }
    }
}

#[test]
fn forged_metadata_is_refused_or_can_be_searched() {
    let (Built { info, bytes, .. }, mut rng) = (file(), Rng::with_seed(2));
    let (sealed, seed) = (&bytes[info.blocks_bytes as usize..], info.id().seed(info.blocks_bytes));
    for _ in 0..rounds() {
        if let Ok(metadata) = Metadata::parse(&info, &forge(sealed, seed, &mut rng)) {
            let key = rng.u64(..7000).to_be_bytes();
            metadata.locate(&info, &key, rng.u64(..));
            metadata.may_hold_prefix(rng.u64(..));
            assert!(metadata.index.block_of(&key).end <= info.blocks_bytes);
            assert!(metadata.index.block_below(Some(&key[..3])).end <= info.blocks_bytes);
        }
    }
}

#[test]
fn a_forged_manifest_is_refused_or_can_be_written_again() {
    let (partition, mut rng) = (PartitionId::new("a", "b", 0).unwrap(), Rng::with_seed(3));
    let runs = (0..3)
        .map(|_| RunInfo { files: vec![file().info], replaced_rows: 1, edition: 1 })
        .collect();
    let manifest = Manifest {
        generation: Generation(1),
        version: 1,
        head: Some(PartitionMeta::default()),
        runs,
        ..Manifest::default()
    };
    let sealed = manifest.encode(&partition, 9);
    for _ in 0..rounds() {
        let forged = forge(&sealed, manifest::MANIFEST_SEED, &mut rng);
        if let Ok(manifest) = Manifest::parse(&forged, &partition) {
            manifest.encode(&partition, 9);
        }
    }
}

#[test]
fn a_sound_block_does_not_pass_in_another_place_or_file() {
    let Built { info, bytes, metadata, .. } = file();
    let (id, place) = (info.id(), metadata.index.place(1));
    let passes =
        |seed| Packed::check(bytes.slice(place.start as usize..place.end as usize), seed).is_ok();
    assert!(passes(id.seed(place.start)));
    assert!(!passes(id.seed(place.end)));
    assert!(!passes(FileId { nonce: 3, ..id }.seed(place.start)));
    assert!(!passes(FileId { generation: Generation(2), ..id }.seed(place.start)));
}

#[test]
fn a_file_or_a_hot_set_of_an_unknown_format_is_refused() {
    let later = |sealed: &[u8], seed| {
        let mut piece = unseal(sealed, seed).unwrap().to_vec();
        assert_eq!(piece[0], 1 << 3, "the first field is the format");
        piece[1] = 99;
        seal(&mut piece, 0, seed);
        Bytes::from(piece)
    };
    let unknown = Some("its format is unknown to this version of Tidemark");
    let Built { info, bytes, .. } = file();
    let metadata = later(&bytes[info.blocks_bytes as usize..], info.id().seed(info.blocks_bytes));
    assert_eq!(Metadata::parse(&info, &metadata).err(), unknown);
    let (info, bytes) = HotPart::build(info.id(), Vec::new());
    assert_eq!(HotPart::parse(&info, &later(&bytes, info.id().seed(0))).err(), unknown);
}
