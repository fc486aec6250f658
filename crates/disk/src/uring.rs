//! Reads through io_uring: a ring for each thread that reads, so that no other has to wake.
#![expect(unsafe_code, reason = "a read costs a fraction of the CPU: see journal/disk-cache.md")]

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::thread::ThreadId;

use foldhash::fast::RandomState;
use io_uring::types::Fd;
use io_uring::{IoUring, opcode};
use parking_lot::RwLock;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc::{Receiver, Sender, channel};

use crate::aligned_buffer::Buffer;
use crate::constants::{MAX_QUEUED_READS, RESUBMIT_AFTER, RING_ENTRIES};
use crate::reader::{Request, Source};

type Queue = Sender<(Request, Arc<File>)>;

/// The queue of each thread's ring, or `None` where the kernel has refused one.
#[derive(Default)]
pub(crate) struct Rings(RwLock<HashMap<ThreadId, Option<Queue>, RandomState>>);

impl Rings {
    /// Gives the request back if this thread's ring cannot take it.
    pub fn offer(
        &self,
        source: &Arc<Source>,
        request: Request,
        file: Arc<File>,
    ) -> Result<(), Request> {
        let thread = std::thread::current().id();
        match self.0.read().get(&thread) {
            Some(Some(queue)) => {
                return queue.try_send((request, file)).map_err(|full| full.into_inner().0);
            }
            Some(None) => return Err(request),
            None => {}
        }
        let queue = Ring::new(source).map(|ring| {
            let (queue, requests) = channel(MAX_QUEUED_READS);
            tokio::spawn(ring.run(requests));
            queue
        });
        let refused =
            |error| tracing::warn!(%error, "no io_uring, so reads of the disk cache cost more CPU");
        self.0.write().insert(thread, queue.map_err(refused).ok());
        self.offer(source, request, file)
    }
}

struct Ring {
    /// The folder's lock must not outlive the cache.
    source: Weak<Source>,
    ring: AsyncFd<IoUring>,
    /// By the number that the kernel hands back. Not even a panic frees what it may be writing to.
    flights: Vec<Option<ManuallyDrop<InFlight>>>,
    vacant: Vec<usize>,
}

struct InFlight {
    request: Request,
    buffer: Buffer,
    _file: Arc<File>,
}

impl Ring {
    /// Must be on a Tokio runtime that does I/O.
    fn new(source: &Arc<Source>) -> io::Result<Self> {
        let ring = IoUring::new(RING_ENTRIES as u32)?;
        // SAFETY: a ring owns its descriptor, and neither closes nor changes it while it lives.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        let flights = (0..RING_ENTRIES).map(|_| None).collect();
        Ok(Self {
            source: Arc::downgrade(source),
            ring,
            flights,
            vacant: (0..RING_ENTRIES).collect(),
        })
    }

    /// Goes on until the cache is dropped. It is polled once the thread's other tasks have had their
    /// turn, so all the reads that they want share one system call.
    async fn run(mut self, mut requests: Receiver<(Request, Arc<File>)>) {
        let mut taken = Vec::new();
        loop {
            let (room, is_unsent) =
                (self.vacant.len(), !self.ring.get_mut().submission().is_empty());
            tokio::select! {
                biased;
                1.. = requests.recv_many(&mut taken, room), if room > 0 => {}
                Ok(mut ready) = self.ring.readable(), if room < RING_ENTRIES => ready.clear_ready(),
                () = async { tokio::time::sleep(RESUBMIT_AFTER).await }, if is_unsent => {}
                else => return,
            }
            let Some(source) = self.source.upgrade() else { return };
            taken.drain(..).for_each(|(request, file)| self.push(&source, request, file));
            if !self.ring.get_mut().submission().is_empty() {
                // What the kernel does not take stays in the ring, for the next turn.
                let _ = self.ring.get_ref().submit();
            }
            self.reap(&source);
        }
    }

    fn push(&mut self, source: &Source, request: Request, file: Arc<File>) {
        // A disk that has fallen behind has no time for reads that nobody waits for any more.
        if request.answer.is_closed() {
            return;
        }
        let mut buffer = source.buffer(request.range.clone());
        let number = self.vacant.pop().expect("a request is taken only when there is room");
        let (offset, aligned) = (buffer.offset, buffer.aligned());
        let length = u32::try_from(aligned.len()).unwrap_or(u32::MAX);
        let read = opcode::Read::new(Fd(file.as_raw_fd()), aligned.as_mut_ptr(), length);
        let read = read.offset(offset).build().user_data(number as u64);
        self.flights[number] = Some(ManuallyDrop::new(InFlight { request, buffer, _file: file }));
        // SAFETY: the flight owns the file and the buffer, whose memory is on the heap and does not
        // move. It is neither touched nor dropped until `reap` has seen this read complete.
        unsafe { self.ring.get_mut().submission().push(&read) }
            .expect("the ring has room for every flight");
    }

    fn reap(&mut self, source: &Source) {
        for completion in self.ring.get_mut().completion() {
            let number = completion.user_data() as usize;
            let flight = self.flights[number].take().expect("a read completes once");
            self.vacant.push(number);
            let InFlight { request, buffer, .. } = ManuallyDrop::into_inner(flight);
            let result = completion.result();
            let filled = usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result));
            source.watchdog.note_progress();
            let _ = request.answer.send(source.finish(&request.entry, buffer, filled));
        }
    }
}
