//! Reads through io_uring: one thread, and one system call for a batch.
#![expect(unsafe_code, reason = "a read costs a fraction of the CPU: see journal/disk-cache.md")]

use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use io_uring::types::{Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, opcode};
use rustix::io::Errno;

use crate::buffer::Buffer;
use crate::reader::{Request, Source};

const MAX_IN_FLIGHT: usize = 512;
/// While reads are in flight nobody wakes the thread. New ones wait for one to finish, or this long.
const LONGEST_WAIT: Duration = Duration::from_micros(200);

pub(crate) struct Ring {
    source: Arc<Source>,
    ring: IoUring,
    /// By the number that the kernel hands back. Not even a panic frees what it may be writing to.
    flights: Vec<Option<ManuallyDrop<Flight>>>,
    vacant: Vec<usize>,
}

struct Flight {
    request: Request,
    buffer: Buffer,
    _file: Arc<File>,
}

impl Ring {
    pub fn new(source: Arc<Source>) -> io::Result<Self> {
        let ring = IoUring::new(MAX_IN_FLIGHT as u32)?;
        if !ring.params().is_feature_ext_arg() {
            return Err(io::Error::other("it needs Linux 5.11"));
        }
        let flights = (0..MAX_IN_FLIGHT).map(|_| None).collect();
        Ok(Self { source, ring, flights, vacant: (0..MAX_IN_FLIGHT).collect() })
    }

    /// Until the queue is closed and nothing is in flight.
    pub fn run(mut self, requests: &Receiver<Request>) {
        loop {
            if self.vacant.len() == MAX_IN_FLIGHT {
                let Ok(request) = requests.recv() else { return };
                self.push(request);
            }
            requests.try_iter().take(self.vacant.len()).for_each(|request| self.push(request));
            let limit = Timespec::from(LONGEST_WAIT);
            let entered =
                self.ring.submitter().submit_with_args(1, &SubmitArgs::new().timespec(&limit));
            // What the kernel did not take stays in the ring, for the next turn.
            if entered.is_err_and(|error| Errno::from_io_error(&error) != Some(Errno::TIME)) {
                std::thread::sleep(LONGEST_WAIT);
            }
            self.reap();
        }
    }

    fn push(&mut self, request: Request) {
        if request.answer.is_closed() {
            return;
        }
        let Some((file, mut buffer)) = self.source.prepare(&request.entry, request.range.clone())
        else {
            return;
        };
        let number = self.vacant.pop().expect("a request is taken only when there is room");
        let (offset, stretch) = (buffer.offset, buffer.stretch());
        let length = u32::try_from(stretch.len()).unwrap_or(u32::MAX);
        let read = opcode::Read::new(Fd(file.as_raw_fd()), stretch.as_mut_ptr(), length);
        let read = read.offset(offset).build().user_data(number as u64);
        self.flights[number] = Some(ManuallyDrop::new(Flight { request, buffer, _file: file }));
        // SAFETY: the flight owns the file and the buffer, whose memory is on the heap and does not
        // move. It is neither touched nor dropped until `reap` has seen this read complete.
        unsafe { self.ring.submission().push(&read) }.expect("the ring has room for every flight");
    }

    fn reap(&mut self) {
        for completion in self.ring.completion() {
            let number = completion.user_data() as usize;
            let flight = self.flights[number].take().expect("a read completes once");
            self.vacant.push(number);
            let Flight { request, buffer, .. } = ManuallyDrop::into_inner(flight);
            let result = completion.result();
            let filled = usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result));
            self.source.watchdog.note_progress();
            let _ = request.answer.send(self.source.finish(&request.entry, buffer, filled));
        }
    }
}
