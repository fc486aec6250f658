//! Reads from cached files: inline on tmpfs, otherwise through io_uring or a thread pool, so that
//! the caller's thread never blocks on a disk.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{SyncSender, sync_channel};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::{Semaphore, oneshot};

use crate::aligned_buffer::{Buffer, PAGE_BYTES};
use crate::cache::{Shared, start_thread};
use crate::constants::{MAX_CONCURRENT_READS, MAX_QUEUED_READS, POOL_THREADS, READ_TIMEOUT};
use crate::index::Entry;
use crate::watchdog::Watchdog;

/// Most devices allow this. One that does not says so, and gets whole pages from then on.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ReadMethod {
    /// On the caller's thread. Only for a folder in memory.
    Inline,
    /// Through io_uring as far as possible, and else the pool.
    #[cfg(target_os = "linux")]
    Ring,
    #[cfg(any(test, not(target_os = "linux")))]
    Pool,
}

pub(crate) struct Reader {
    source: Arc<Source>,
    permits: Semaphore,
    /// `None` when reading inline.
    pool: Option<SyncSender<Request>>,
    #[cfg(target_os = "linux")]
    rings: Option<crate::uring::Rings>,
}

pub(crate) struct Request {
    pub entry: Arc<Entry>,
    pub range: Range<u64>,
    pub answer: oneshot::Sender<Option<Bytes>>,
}

/// The steps of a read before and after the system call, for all three methods.
pub(crate) struct Source {
    shared: Arc<Shared>,
    alignment: AtomicUsize,
    pub watchdog: Watchdog,
}

impl ReadMethod {
    #[cfg(target_os = "linux")]
    pub const FOR_A_DISK: Self = Self::Ring;
    #[cfg(not(target_os = "linux"))]
    pub const FOR_A_DISK: Self = Self::Pool;
}

impl Reader {
    pub fn start(shared: Arc<Shared>, method: ReadMethod) -> io::Result<Self> {
        let alignment = if shared.folder.in_memory { 1 } else { SECTOR_BYTES }.into();
        let watchdog = Watchdog::new(READ_TIMEOUT);
        let source = Arc::new(Source { shared: shared.clone(), alignment, watchdog });
        let pool = (method != ReadMethod::Inline).then(|| start_pool(&source)).transpose()?;
        Ok(Self {
            source,
            permits: Semaphore::new(MAX_CONCURRENT_READS),
            pool,
            #[cfg(target_os = "linux")]
            rings: (method == ReadMethod::Ring).then(Default::default),
        })
    }

    pub fn is_busy(&self) -> bool {
        self.permits.available_permits() == 0
    }

    pub async fn read(&self, entry: Arc<Entry>, range: Range<u64>) -> Option<Bytes> {
        let Some(pool) = &self.pool else { return self.source.read(&entry, range) };
        if self.source.watchdog.is_hung() {
            return None;
        }
        let size_bytes = range.end - range.start;
        let read = async {
            let (_permit, (answer, answered)) = (self.permits.acquire().await, oneshot::channel());
            self.try_ring(Request { entry, range, answer })
                .or_else(|request| pool.try_send(request))
                .ok()?;
            answered.await.ok()?
        };
        self.source.watchdog.wait(size_bytes, read).await?
    }

    /// Opening a file may block, and a long read is slow to submit. Both are left to the pool.
    fn try_ring(&self, request: Request) -> Result<(), Request> {
        #[cfg(target_os = "linux")]
        if let Some(rings) = &self.rings
            && request.range.end - request.range.start <= crate::constants::MAX_RING_BYTES
            && let Some(file) = self.source.shared.folder.opened(&request.entry)
        {
            return rings.offer(&self.source, request, file);
        }
        Err(request)
    }
}

fn start_pool(source: &Arc<Source>) -> io::Result<SyncSender<Request>> {
    let (queue, requests) = sync_channel::<Request>(MAX_QUEUED_READS);
    let requests = Arc::new(Mutex::new(requests));
    (0..POOL_THREADS).try_for_each(|_| {
        let (source, requests) = (source.clone(), requests.clone());
        start_thread("disk-read", move || {
            let wanted = std::iter::from_fn(|| requests.lock().recv().ok());
            for request in wanted.filter(|request| !request.answer.is_closed()) {
                let bytes = source.read(&request.entry, request.range);
                source.watchdog.note_progress();
                let _ = request.answer.send(bytes);
            }
        })
    })?;
    Ok(queue)
}

impl Source {
    fn read(&self, entry: &Entry, range: Range<u64>) -> Option<Bytes> {
        let file = self.shared.folder.open(entry).map_err(|error| self.fail(entry, &error)).ok()?;
        let mut buffer = self.buffer(range);
        let offset = buffer.offset;
        let filled = file.read_at(buffer.aligned(), offset);
        self.finish(entry, buffer, filled)
    }

    pub fn buffer(&self, range: Range<u64>) -> Buffer {
        Buffer::covering(range, self.alignment.load(Relaxed))
    }

    pub fn finish(
        &self,
        entry: &Entry,
        buffer: Buffer,
        filled: io::Result<usize>,
    ) -> Option<Bytes> {
        let may_be_misaligned = buffer.alignment < PAGE_BYTES;
        match filled.and_then(|filled| {
            buffer.into_wanted(filled).ok_or(io::ErrorKind::UnexpectedEof.into())
        }) {
            Ok(bytes) => return Some(bytes),
            Err(error) if error.kind() == io::ErrorKind::InvalidInput && may_be_misaligned => {
                self.alignment.store(PAGE_BYTES, Relaxed);
            }
            Err(error) => self.fail(entry, &error),
        }
        None
    }

    /// Forgets the file, unless the error is transient, such as a lack of descriptors.
    fn fail(&self, entry: &Entry, error: &io::Error) {
        let transient = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::INTR];
        let is_transient =
            Errno::from_io_error(error).is_some_and(|errno| transient.contains(&errno));
        if !is_transient && self.shared.forget(entry) {
            tracing::warn!(file = %entry.name, %error, "dropping a file from the disk cache");
        }
    }
}
