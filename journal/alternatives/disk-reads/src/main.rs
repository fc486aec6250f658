//! `disk-reads DIR WAY READS_PER_S BATCH`: CPU and latency of 3 KB reads from four Tokio threads.
use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidemark_tree::FileCache;
use tokio::sync::{Notify, oneshot};

const FILE: u64 = 16 << 20;
const FILES: usize = 64;

struct Read {
    file: Arc<File>,
    at: u64,
    buffer: Vec<u8>,
    skip: usize,
    len: usize,
    done: Option<oneshot::Sender<Vec<u8>>>,
}

impl Read {
    fn new(file: Arc<File>, at: u64) -> Self {
        let (start, end) = (at / 512 * 512, (at + 3000).next_multiple_of(512));
        let len = (end - start) as usize;
        let buffer = vec![0; len + 512];
        Self { file, at: start, skip: buffer.as_ptr().align_offset(512), buffer, len, done: None }
    }
    fn run(mut self) -> Vec<u8> {
        self.file.read_exact_at(&mut self.buffer[self.skip..][..self.len], self.at).unwrap();
        self.buffer
    }
    fn entry(self) -> io_uring::squeue::Entry {
        let mut read = Box::new(self);
        let to = read.buffer[read.skip..].as_mut_ptr();
        let op = opcode::Read::new(types::Fd(read.file.as_raw_fd()), to, read.len as u32);
        op.offset(read.at).build().user_data(Box::into_raw(read) as u64)
    }
}

struct Queue {
    state: Mutex<(Vec<Read>, bool)>,
    wake: File,
    notify: Notify,
}

fn finish(entry: io_uring::cqueue::Entry) {
    let mut read = unsafe { Box::from_raw(entry.user_data() as *mut Read) };
    assert_eq!(entry.result(), read.len as i32);
    let _ = read.done.take().unwrap().send(read.buffer);
}

fn ring_thread(queue: Arc<Queue>, defer: bool) {
    let mut builder = IoUring::<io_uring::squeue::Entry>::builder();
    if defer {
        builder.setup_single_issuer().setup_defer_taskrun();
    }
    let mut ring = builder.build(8192).unwrap();
    let (mut count, mut armed) = ([0u8; 8], false);
    loop {
        if !std::mem::replace(&mut armed, true) {
            let wake =
                opcode::Read::new(types::Fd(queue.wake.as_raw_fd()), count.as_mut_ptr(), 8).build();
            unsafe { ring.submission().push(&wake).unwrap() };
        }
        let reads = {
            let mut state = queue.state.lock();
            state.1 = state.0.is_empty();
            std::mem::take(&mut state.0)
        };
        let wait = usize::from(reads.is_empty());
        for read in reads {
            unsafe { ring.submission().push(&read.entry()).unwrap() };
        }
        unsafe {
            let n = ring.submission().len() as u32;
            let _ = ring.submitter().enter::<libc::sigset_t>(n, wait as u32, 1, None);
        }
        for entry in ring.completion() {
            if entry.user_data() == 0 { armed = false } else { finish(entry) }
        }
    }
}

async fn ring_task(queue: Arc<Queue>) {
    let mut ring = IoUring::new(8192).unwrap();
    let ready =
        tokio::io::unix::AsyncFd::with_interest(ring.as_raw_fd(), tokio::io::Interest::READABLE)
            .unwrap();
    loop {
        tokio::select! { biased; () = queue.notify.notified() => {} guard = ready.readable() => guard.unwrap().clear_ready() }
        let reads = std::mem::take(&mut queue.state.lock().0);
        if !reads.is_empty() {
            for read in reads {
                unsafe { ring.submission().push(&read.entry()).unwrap() };
            }
            ring.submit().unwrap();
        }
        ring.completion().for_each(finish);
    }
}

async fn read(way: &str, queue: &Queue, mut read: Read) -> Vec<u8> {
    match way {
        "inline" => return read.run(),
        "pool" => return tokio::task::spawn_blocking(|| read.run()).await.unwrap(),
        _ => {}
    }
    let (done, answer) = oneshot::channel();
    read.done = Some(done);
    let asleep = {
        let mut state = queue.state.lock();
        state.0.push(read);
        std::mem::take(&mut state.1)
    };
    if way == "ring-task" {
        queue.notify.notify_one()
    } else if asleep {
        (&queue.wake).write_all(&1u64.to_ne_bytes()).unwrap()
    }
    answer.await.unwrap()
}

fn cpu_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// Writes the files, through an aligned buffer of `chunk` bytes, or else through the page cache.
fn write(dir: &str, chunk: usize) {
    let bytes: Vec<u8> = (0..FILE).map(|_| fastrand::u8(..)).collect();
    let mut buffer = vec![1; chunk + 4096];
    let skip = buffer.as_ptr().align_offset(4096);
    let (cpu, began) = (cpu_us(), Instant::now());
    for n in 0..FILES {
        let _ = std::fs::remove_file(format!("{dir}/{n}"));
        let flags = if chunk > 0 { libc::O_DIRECT } else { 0 };
        let mut file = OpenOptions::new()
            .write(true)
            .create(true)
            .custom_flags(flags)
            .open(format!("{dir}/{n}"))
            .unwrap();
        if chunk > 0 {
            for part in bytes.chunks(chunk) {
                buffer[skip..][..chunk].copy_from_slice(part);
                file.write_all(&buffer[skip..][..chunk]).unwrap();
            }
        } else {
            file.write_all(&bytes).unwrap();
            file.sync_data().unwrap();
            unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        }
    }
    println!(
        "{dir} write chunk {chunk}: {:.2} CPU s/GiB, {:.0} MiB/s",
        (cpu_us() - cpu) / 1e6,
        1024.0 / began.elapsed().as_secs_f64()
    );
}

async fn fill_cache(dir: &str) -> tidemark_disk::DiskCache {
    let cache = tidemark_disk::DiskCache::open(format!("{dir}/cache").as_ref(), 2 << 30).unwrap();
    let bytes = std::fs::read(format!("{dir}/0")).unwrap().leak();
    let (cpu, was_empty) = (cpu_us(), cache.free_bytes() == 2 << 30);
    for n in 0..FILES {
        cache.insert(&format!("trees/job/store/17/files/{n:032}"), (&*bytes).into()).await;
    }
    if was_empty {
        println!("{dir} crate writes: {:.2} CPU s/GiB", (cpu_us() - cpu) / 1e6);
    }
    cache
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let args: &[String] = std::env::args().collect::<Vec<_>>().leak();
    let (dir, way, rate): (_, &str, usize) = (&args[1], &args[2], args[3].parse().unwrap());
    if way == "write" {
        return write(dir, rate);
    }
    let batch: usize = args[4].parse().unwrap();
    let open = |n| {
        Arc::new(
            OpenOptions::new()
                .read(true)
                .custom_flags(libc::O_DIRECT)
                .open(format!("{dir}/{n}"))
                .unwrap(),
        )
    };
    let files: &[_] = (0..FILES).map(open).collect::<Vec<_>>().leak();
    let wake = unsafe { File::from_raw_fd(libc::eventfd(0, 0)) };
    let queue = &*Box::leak(Box::new(Arc::new(Queue {
        state: Mutex::default(),
        wake,
        notify: Notify::new(),
    })));
    match way {
        "ring-task" => drop(tokio::spawn(ring_task(queue.clone()))),
        "ring-thread" | "ring-deferred" => {
            drop(std::thread::spawn(move || ring_thread(queue.clone(), way == "ring-deferred")))
        }
        _ => {}
    }
    let cache =
        if way == "crate" { Some(&*Box::leak(Box::new(fill_cache(dir).await))) } else { None };
    let paths: &[_] =
        (0..FILES).map(|n| format!("trees/job/store/17/files/{n:032}")).collect::<Vec<_>>().leak();
    let (cpu, began) = (cpu_us(), Instant::now());
    let callers = (0..rate / batch / 250).map(|_| {
        tokio::spawn(async move {
            let first = tokio::time::Instant::now() + Duration::from_micros(fastrand::u64(..4000));
            let (mut ticks, mut times) =
                (tokio::time::interval_at(first, Duration::from_millis(4)), Vec::new());
            while began.elapsed().as_secs() < 2 {
                ticks.tick().await;
                let asked = Instant::now();
                times.extend(
                    futures::future::join_all((0..batch).map(|_| async {
                        if let Some(cache) = cache {
                            let at = fastrand::u64(..FILE - 4096);
                            cache
                                .read(&paths[fastrand::usize(..FILES)], at..at + 3000)
                                .await
                                .unwrap();
                            return asked.elapsed();
                        }
                        let one = Read::new(
                            files[fastrand::usize(..FILES)].clone(),
                            fastrand::u64(..FILE - 4096),
                        );
                        if way != "none" {
                            read(way, queue, one).await;
                        }
                        asked.elapsed()
                    }))
                    .await,
                );
            }
            times
        })
    });
    let mut times: Vec<_> =
        futures::future::join_all(callers).await.into_iter().flat_map(Result::unwrap).collect();
    let (cpu, count) = (cpu_us() - cpu, times.len());
    times.sort();
    println!(
        "{dir} {way:14} {:7.0}/s  {:5.1} CPU us/read  p50 {:.0?}  p99 {:.1?}",
        count as f64 / began.elapsed().as_secs_f64(),
        cpu / count as f64,
        times[count / 2],
        times[count * 99 / 100]
    );
    std::process::exit(0);
}
