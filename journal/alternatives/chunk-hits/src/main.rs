//! What a hit of 3,000 bytes costs: in foyer, in a file for each SST, and in one large file.
//! `DIR foyer|foyer-ring CHUNK_KIB`, or `DIR files COUNT [punch]`.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foyer::*;

const TOTAL: u64 = 512 << 20;
const READS: usize = 20_000;

#[repr(align(4096))]
struct Aligned([u8; 64 << 10]);

fn cpu() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

async fn measure(mut read: impl AsyncFnMut() -> bool) {
    let (before, mut times, mut hits) = (cpu(), Vec::new(), 0);
    for _ in 0..READS {
        let began = Instant::now();
        hits += usize::from(read().await);
        times.push(began.elapsed());
    }
    let each = (cpu() - before) / READS as u32;
    times.sort();
    let [p50, p99] = [50, 99].map(|part| times[READS * part / 100]);
    println!("{hits} hits, CPU {each:.1?} each, p50 {p50:.1?}, p99 {p99:.1?}");
}

async fn in_foyer(dir: &str, is_ring: bool, chunk: u64) {
    let device = FsDeviceBuilder::new(dir).with_capacity(3 * TOTAL as usize);
    let device = device.with_direct(!dir.starts_with("/dev/shm")).build().unwrap();
    let builder = HybridCacheBuilder::new().with_policy(HybridCachePolicy::WriteOnInsertion);
    let builder = builder.memory(16).storage().with_engine_config(BlockEngineConfig::new(device));
    let builder = match is_ring {
        true => builder
            .with_io_engine_config(Box::new(UringIoEngineConfig::new()) as Box<dyn IoEngineConfig>),
        false => builder.with_io_engine_config(PsyncIoEngineConfig::new()),
    };
    let cache: HybridCache<u64, Vec<u8>> = builder.build().await.unwrap();
    for key in 0..TOTAL / chunk {
        cache.insert(key, vec![key as u8; chunk as usize]);
        if key % 64 == 63 {
            cache.storage().wait().await;
        }
    }
    measure(async || cache.get(&fastrand::u64(..TOTAL / chunk)).await.unwrap().is_some()).await;
}

/// With `punches`, another thread evicts and writes 500 chunks a second, which are never read.
async fn in_files(dir: &str, count: u64, punches: bool) {
    let flags = if dir.starts_with("/dev/shm") { 0 } else { libc::O_DIRECT };
    let (mut buffer, pieces) = (Box::new(Aligned([1; 64 << 10])), TOTAL / count >> 16);
    let create = |number| {
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(flags | libc::O_NOATIME);
        let file = options.open(format!("{dir}/{number}")).unwrap();
        (0..pieces).for_each(|piece| file.write_all_at(&buffer.0, piece << 16).unwrap());
        file
    };
    let files: Arc<[File]> = (0..count).map(create).collect();
    let (punched, chunk) = (files.clone(), Box::new(Aligned([2; 64 << 10])));
    std::thread::spawn(move || {
        while punches {
            let file = &punched[fastrand::usize(..punched.len())];
            let at = (fastrand::u64(..pieces) << 16) + (48 << 10);
            let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
            unsafe { libc::fallocate(file.as_raw_fd(), mode, at as i64, 16 << 10) };
            file.write_all_at(&chunk.0[..16 << 10], at).unwrap();
            std::thread::sleep(Duration::from_millis(2));
        }
    });
    measure(async || {
        let at = (fastrand::u64(..pieces) << 16) + fastrand::u64(..80) * 512;
        files[fastrand::usize(..files.len())].read_exact_at(&mut buffer.0[..3072], at).is_ok()
    })
    .await;
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let args = Vec::from_iter(std::env::args());
    let (dir, number) = (&args[1], args[3].parse::<u64>().unwrap());
    std::fs::create_dir(dir).unwrap();
    match &*args[2] {
        "files" => in_files(dir, number, args.len() > 4).await,
        way => in_foyer(dir, way == "foyer-ring", number << 10).await,
    }
    std::fs::remove_dir_all(dir).unwrap();
    std::process::exit(0);
}
