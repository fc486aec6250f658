//! Packed reads on their way out of a client, and the handles that they name stores by.
//!
//! A partition has the same handle on all of a client's connections. Each binds it at its first read there.
//! The numbers of dropped handles are used again, so a node keeps no more than the client has had at once.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_protocol::{
    Entry, Handle, MAX_STORES_PER_READ, OwnerFloor, PartitionId, ReadHeader, TARGET_MESSAGE_BYTES,
};

use crate::constants::USUAL_PACKED_BYTES;

/// An owner's read, for [`Peers::read`](crate::Peers::read).
#[derive(Clone, Copy)]
pub struct PackedRead<'a> {
    /// The connection sets its id.
    pub header: ReadHeader,
    /// At most [`MAX_STORES_PER_READ`], all of one task.
    pub stores: &'a [(&'a StoreHandle, OwnerFloor)],
    /// Packed, and not much over [`TARGET_MESSAGE_BYTES`].
    pub queries: &'a [u8],
}

/// Names a partition in packed reads.
pub struct StoreHandle {
    partition: PartitionId,
    /// No other of its client has had the same. Never 0.
    serial: u64,
    /// `None` if all were taken. Each read then binds the store's position in it, which is no other's number.
    number: Option<Handle>,
    issuer: HandleIssuer,
}

#[derive(Clone, Default)]
pub(crate) struct HandleIssuer(Arc<Mutex<Issued>>);

#[derive(Default)]
struct Issued {
    serials: u64,
    numbers: usize,
    returned: Vec<Handle>,
}

/// The entries that one connection has yet to send.
#[derive(Default)]
pub(crate) struct UnsentReads {
    entries: Vec<u8>,
    /// For each number, the serial of the handle that it was last bound for.
    bound: Vec<u64>,
}

impl HandleIssuer {
    pub fn issue(&self, partition: PartitionId) -> StoreHandle {
        let Issued { serials, numbers, returned } = &mut *self.0.lock();
        *serials += 1;
        let number = returned.pop().or_else(|| {
            let number = u16::try_from(MAX_STORES_PER_READ + *numbers).ok()?;
            *numbers += 1;
            Some(Handle(number))
        });
        StoreHandle { partition, serial: *serials, number, issuer: self.clone() }
    }
}

impl StoreHandle {
    fn number_at(&self, position: usize) -> Handle {
        self.number.unwrap_or(Handle(position as u16))
    }
}

impl Drop for StoreHandle {
    fn drop(&mut self) {
        self.issuer.0.lock().returned.extend(self.number);
    }
}

impl UnsentReads {
    pub fn push(&mut self, PackedRead { header, stores, queries }: PackedRead<'_>) {
        assert!(stores.len() <= MAX_STORES_PER_READ, "a read names too many stores");
        for (position, (store, _)) in stores.iter().enumerate() {
            let number = store.number_at(position);
            let index = usize::from(number.0);
            if self.bound.get(index) != Some(&store.serial) {
                self.bound.resize(self.bound.len().max(index + 1), 0);
                self.bound[index] = store.serial;
                number.pack_bind(&store.partition, &mut self.entries);
            }
        }
        if self.entries.is_empty() {
            self.entries.reserve(USUAL_PACKED_BYTES);
        }
        let stores = stores.iter().enumerate();
        let stores = stores.map(|(position, (store, floor))| (store.number_at(position), *floor));
        header.pack(stores, queries, &mut self.entries);
    }

    /// Removes the read of this id, and says whether it was still here. Its binds stay.
    pub fn cancel(&mut self, id: u64) -> bool {
        let is_it = |entry| matches!(entry, Entry::Read(read) if read.header.id == id);
        let found = self.spans().find(|(entry, _)| is_it(*entry)).map(|(_, span)| span);
        found.map(|span| self.entries.drain(span)).is_some()
    }

    /// As many of the first entries as one message should have.
    pub fn take(&mut self) -> Bytes {
        let mut later = Vec::new();
        if self.entries.len() > TARGET_MESSAGE_BYTES {
            let end =
                self.spans().map(|(_, span)| span.end).find(|&end| end > TARGET_MESSAGE_BYTES);
            later = self.entries.split_off(end.expect("the last entry ends there at the latest"));
        }
        std::mem::replace(&mut self.entries, later).into()
    }

    /// Each entry, and where it lies.
    fn spans(&self) -> impl Iterator<Item = (Entry<'_>, std::ops::Range<usize>)> {
        let (len, mut rest) = (self.entries.len(), &self.entries[..]);
        std::iter::from_fn(move || {
            let start = len - rest.len();
            Some((Entry::take(&mut rest)?, start..len - rest.len()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Both ends of a connection. Partitions differ by their task's number.
    #[derive(Default)]
    struct Connection {
        unsent: UnsentReads,
        tasks: BTreeMap<Handle, u32>,
    }

    impl Connection {
        fn push(&mut self, id: u64, stores: &[&StoreHandle], query_bytes: usize) {
            let stores: Vec<_> = stores.iter().map(|&it| (it, OwnerFloor::default())).collect();
            let header = ReadHeader { id, ..Default::default() };
            self.unsent.push(PackedRead {
                header,
                stores: &stores,
                queries: &vec![0; query_bytes],
            });
        }

        /// The partitions that a node takes each read of the next message to name.
        fn deliver(&mut self) -> Vec<Vec<u32>> {
            let (message, mut reads) = (self.unsent.take(), Vec::new());
            Entry::check_all(&message).unwrap();
            for entry in Entry::all(&message) {
                match entry {
                    Entry::Bind(handle, named) => _ = self.tasks.insert(handle, named.task),
                    Entry::Free(handle) => _ = self.tasks.remove(&handle),
                    Entry::Read(it) => {
                        reads.push(it.stores().map(|it| self.tasks[&it.0]).collect())
                    }
                }
            }
            reads
        }
    }

    fn issue(issuer: &HandleIssuer, task: u32) -> StoreHandle {
        issuer.issue(PartitionId::new("job", "store", task).unwrap())
    }

    #[test]
    fn a_number_that_is_used_again_is_bound_again_even_if_its_first_read_is_cancelled() {
        let (issuer, mut connection) = (HandleIssuer::default(), Connection::default());
        connection.push(1, &[&issue(&issuer, 1)], 0);
        let next = issue(&issuer, 2);
        connection.push(2, &[&next], 0);
        connection.push(3, &[&next], 0);
        connection.unsent.cancel(2);
        assert_eq!(connection.deliver(), [[1], [2]]);
        assert_eq!(connection.tasks.len(), 1);
    }

    #[test]
    fn a_client_with_more_stores_than_numbers_still_names_each_rightly() {
        let (issuer, mut connection) = (HandleIssuer::default(), Connection::default());
        let all: Vec<_> = (0..70_000).map(|task| issue(&issuer, task)).collect();
        let reads = [[0, 65_536, 69_999], [69_999, 65_535, 0], [0, 65_536, 69_999]];
        reads.iter().for_each(|tasks| connection.push(0, &tasks.map(|it| &all[it as usize]), 0));
        assert_eq!(connection.deliver(), reads);
    }

    #[test]
    fn large_reads_are_spread_over_messages() {
        let (store, mut connection) = (issue(&HandleIssuer::default(), 0), Connection::default());
        (0..5).for_each(|id| connection.push(id, &[&store], TARGET_MESSAGE_BYTES / 2));
        assert_eq!([(); 4].map(|()| connection.deliver().len()), [2, 2, 1, 0]);
    }
}
