//! Codecs on blocks of a few kilobytes: `cargo run --release`.

use std::time::Instant;

const BLOCKS: usize = 4000;

/// Half random and half padding, as the benchmark's values are.
fn padded(random: &mut fastrand::Rng, out: &mut Vec<u8>) {
    out.extend((0..110).map(|_| random.u8(..)));
    out.extend([b' '; 100]);
}

fn json(random: &mut fastrand::Rng, out: &mut Vec<u8>) {
    let (card, cents, shop) = (random.u64(..), random.u32(..99_999), random.u32(..5000));
    let country = ["DE", "FR", "GB", "US"][random.usize(..4)];
    let text = format!(
        r#"{{"card":"{card}","amount_cents":{cents},"merchant":"shop-{shop}","country":"{country}","declined":false}}"#
    );
    out.extend(text.bytes());
}

fn time(
    name: &str,
    blocks: &[Vec<u8>],
    mut pack: impl FnMut(&[u8], &mut [u8]) -> usize,
    mut unpack: impl FnMut(&[u8], &mut [u8]) -> usize,
) {
    let (mut room, mut best) = (vec![0; 1 << 16], [u128::MAX; 2]);
    let packed: Vec<_> = blocks.iter().map(|block| (pack(block, &mut room), room.clone())).collect();
    let packed: Vec<_> = packed.into_iter().map(|(len, room)| room[..len].to_vec()).collect();
    for _ in 0..15 {
        let began = Instant::now();
        blocks.iter().for_each(|block| _ = pack(block, &mut room));
        best[0] = best[0].min(began.elapsed().as_nanos());
        let began = Instant::now();
        for (packed, block) in packed.iter().zip(blocks) {
            assert_eq!(unpack(packed, &mut room[..block.len()]), block.len());
        }
        best[1] = best[1].min(began.elapsed().as_nanos());
    }
    let size = |all: &[Vec<u8>]| all.iter().map(Vec::len).sum::<usize>() as f64;
    let [pack_ns, unpack_ns] = best.map(|ns| ns / BLOCKS as u128);
    let share = size(&packed) / size(blocks);
    println!("  {name:9} size {share:.2}, pack {pack_ns} ns, unpack {unpack_ns} ns");
}

fn main() {
    let mut random = fastrand::Rng::with_seed(1);
    for (name, row) in [("padded", padded as fn(&mut _, &mut _)), ("json", json)] {
        for block_bytes in [2048, 4096] {
            println!("{name}, {block_bytes} bytes");
            let mut blocks = vec![Vec::new(); BLOCKS];
            for block in &mut blocks {
                while block.len() < block_bytes {
                    row(&mut random, block);
                }
            }
            let mut table = lz4_flex::block::CompressTable::default();
            time(
                "lz4_flex",
                &blocks,
                |from, to| lz4_flex::block::compress_into_with_table(from, to, &mut table).unwrap(),
                |from, to| lz4_flex::block::decompress_into(from, to).unwrap(),
            );
            time(
                "liblz4",
                &blocks,
                |from, to| lz4::block::compress_to_buffer(from, None, false, to).unwrap(),
                |from, to| lz4::block::decompress_to_buffer(from, Some(to.len() as i32), to).unwrap(),
            );
            let mut packer = zstd::bulk::Compressor::new(1).unwrap();
            let mut unpacker = zstd::bulk::Decompressor::new().unwrap();
            time(
                "zstd 1",
                &blocks,
                |from, to| packer.compress_to_buffer(from, to).unwrap(),
                |from, to| unpacker.decompress_to_buffer(from, to).unwrap(),
            );
        }
    }
}
