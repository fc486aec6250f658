//! The payload of a packed frame: a client's entries, or a node's answers. Both are read in place.
//!
//! `crates/protocol/frames.md` gives the layout. The queries and results inside are those of `packed_read`.

use bytes::{Buf, BufMut};

use crate::{Epoch, PartitionId};
use crate::{Incarnation, Invalid, MAX_ENTRIES_PER_MESSAGE, Name, Offset, Timestamp};

const READ: u8 = 0;
const BIND: u8 = 1;
const FREE: u8 = 2;
const SKIP_COLD: u8 = 1;
const IS_CUT_OFF: u8 = 2;

/// Stands for a partition's name on one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handle(pub u16);

/// One entry of a client's packed frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    /// From now on the handle stands for this partition.
    Bind(Handle, PartitionRef<'a>),
    /// From now on it stands for nothing.
    Free(Handle),
    /// An owner's read of one task.
    Read(ReadRef<'a>),
}

/// A partition's name, unchecked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartitionRef<'a> {
    /// The job.
    pub job: &'a str,
    /// The store.
    pub store: &'a str,
    /// The task's number.
    pub task: u32,
}

/// The fixed fields of a packed read. They mean what those of `Request` and `Read` do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadHeader {
    /// Its answer or refusal has the same.
    pub id: u64,
    /// A node of any other cluster refuses it, unless this is 0.
    pub cluster: u64,
    /// If any query has a result without object storage, those that need it get none.
    pub skip_cold: bool,
    /// The owner cannot reach its primary, so a standby must not send it there.
    pub is_cut_off: bool,
    /// If not 0, a page may end in a delete after passing this many dead rows.
    pub max_dead_rows: u32,
}

/// A packed read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadRef<'a> {
    /// Its fixed fields.
    pub header: ReadHeader,
    stores: &'a [[u8; OwnerFloor::BYTES]],
    /// For [`QueryRef`](crate::QueryRef). They are not checked.
    pub queries: &'a [u8],
}

/// Which states of a store may answer its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnerFloor {
    /// From the owner's open.
    pub incarnation: Incarnation,
    /// No replica below this offset answers.
    pub at_least: Offset,
    /// Rows that have expired by this time may be left out.
    pub stream_time: Timestamp,
}

/// A node's answer to a packed read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnswerRef<'a> {
    /// The read's.
    pub id: u64,
    /// Where the node's time went.
    pub times: NodeTimes,
    stores: &'a [[u8; ReadAt::BYTES]],
    /// For [`ResultRef`](crate::ResultRef). They are not checked.
    pub results: &'a [u8],
}

/// The state of a store that an answer was read from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadAt {
    /// Its offset.
    pub offset: Offset,
    /// The epoch of its last owner.
    pub epoch: Epoch,
}

/// Where a node's time for one read went, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeTimes {
    /// From the read's start to its end.
    pub node_us: u32,
    /// Within that, waiting for the disk cache.
    pub disk_us: u32,
    /// Within that, waiting for object storage.
    pub storage_us: u32,
}

impl<'a> Entry<'a> {
    /// Takes one off the front of `entries`. `None` if they are malformed, or at their end.
    #[inline]
    pub fn take(entries: &mut &'a [u8]) -> Option<Self> {
        match *entries.split_off_first()? {
            READ => ReadRef::take(entries).map(Self::Read),
            BIND => {
                let mut fixed = entries.split_off(..8)?;
                let (handle, task) = (Handle(fixed.get_u16_le()), fixed.get_u32_le());
                let mut name = || str::from_utf8(entries.split_off(..fixed.get_u8().into())?).ok();
                Some(Self::Bind(handle, PartitionRef { job: name()?, store: name()?, task }))
            }
            FREE => Some(Self::Free(Handle(entries.try_get_u16_le().ok()?))),
            _ => None,
        }
    }

    /// Those in `entries`, up to the first that is malformed.
    pub fn all(mut entries: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::take(&mut entries))
    }

    /// Checks the form and the names of untrusted `entries`, but not the reads' queries.
    pub fn check_all(mut entries: &'a [u8]) -> Result<(), Invalid> {
        let mut count = 0;
        while !entries.is_empty() {
            let malformed = || Invalid::new(format!("packed entry {count} is malformed"));
            if let Self::Bind(_, named) = Self::take(&mut entries).ok_or_else(malformed)? {
                Name::check(named.job).and(Name::check(named.store))?;
            }
            count += 1;
            if count > MAX_ENTRIES_PER_MESSAGE {
                let limit = format!("a frame holds at most {MAX_ENTRIES_PER_MESSAGE} entries");
                return Err(Invalid::new(limit));
            }
        }
        Ok(())
    }
}

impl Handle {
    /// Appends the entry that binds it to `partition`.
    pub fn pack_bind(self, partition: &PartitionId, entries: &mut Vec<u8>) {
        let names = [&partition.task.job, &partition.store].map(Name::as_str);
        entries.put_u8(BIND);
        entries.put_u16_le(self.0);
        entries.put_u32_le(partition.task.index);
        entries.extend(names.map(|name| name.len() as u8));
        names.iter().for_each(|name| entries.put_slice(name.as_bytes()));
    }

    /// Appends the entry that frees it.
    pub fn pack_free(self, entries: &mut Vec<u8>) {
        entries.put_u8(FREE);
        entries.put_u16_le(self.0);
    }
}

impl ReadHeader {
    /// With the entry's kind, the count of stores and the length of the queries.
    const BYTES: usize = 28;

    /// The size of a read with so many stores, and queries of this size.
    pub fn packed_bytes(stores: usize, query_bytes: usize) -> usize {
        Self::BYTES + stores * OwnerFloor::BYTES + query_bytes
    }

    /// Appends a read of at most 65,535 `stores`.
    #[inline]
    pub fn pack(
        self,
        stores: impl ExactSizeIterator<Item = (Handle, OwnerFloor)>,
        queries: &[u8],
        entries: &mut Vec<u8>,
    ) {
        entries.reserve(Self::packed_bytes(stores.len(), queries.len()));
        put_fixed::<{ Self::BYTES }>(entries, |fixed| {
            fixed.put_u8(READ);
            fixed.put_u8(
                u8::from(self.skip_cold) * SKIP_COLD + u8::from(self.is_cut_off) * IS_CUT_OFF,
            );
            fixed.put_u16_le(stores.len().try_into().expect("a read has few stores"));
            fixed.put_u32_le(queries.len().try_into().expect("a read is far below 4 GiB"));
            fixed.put_u64_le(self.id);
            fixed.put_u64_le(self.cluster);
            fixed.put_u32_le(self.max_dead_rows);
        });
        for (handle, floor) in stores {
            put_fixed::<{ OwnerFloor::BYTES }>(entries, |fixed| {
                fixed.put_u16_le(handle.0);
                fixed.put_u64_le(floor.incarnation.0);
                fixed.put_u64_le(floor.at_least.0);
                fixed.put_u64_le(floor.stream_time.0);
            });
        }
        entries.extend_from_slice(queries);
    }
}

impl<'a> ReadRef<'a> {
    #[inline]
    fn take(entries: &mut &'a [u8]) -> Option<Self> {
        let mut fixed = entries.split_off(..ReadHeader::BYTES - 1)?;
        let (flags, stores, query_bytes) = (fixed.get_u8(), fixed.get_u16_le(), fixed.get_u32_le());
        let header = ReadHeader {
            id: fixed.get_u64_le(),
            cluster: fixed.get_u64_le(),
            max_dead_rows: fixed.get_u32_le(),
            skip_cold: flags & SKIP_COLD != 0,
            is_cut_off: flags & IS_CUT_OFF != 0,
        };
        let stores = take_list(entries, stores)?;
        let queries = entries.split_off(..query_bytes as usize)?;
        (flags <= SKIP_COLD | IS_CUT_OFF).then_some(Self { header, stores, queries })
    }

    /// A query names one by its position here.
    #[inline]
    pub fn stores(self) -> impl ExactSizeIterator<Item = (Handle, OwnerFloor)> {
        self.stores.iter().map(|fixed| {
            let mut fixed = &fixed[..];
            let handle = Handle(fixed.get_u16_le());
            let floor = OwnerFloor {
                incarnation: Incarnation(fixed.get_u64_le()),
                at_least: Offset(fixed.get_u64_le()),
                stream_time: Timestamp(fixed.get_u64_le()),
            };
            (handle, floor)
        })
    }
}

impl OwnerFloor {
    /// With its handle.
    const BYTES: usize = 26;
}

impl ReadAt {
    const BYTES: usize = 16;
}

impl<'a> AnswerRef<'a> {
    const HEADER_BYTES: usize = 26;

    /// Appends all of an answer but its results, which must follow.
    #[inline]
    pub fn pack_header(
        (id, times): (u64, NodeTimes),
        stores: impl ExactSizeIterator<Item = ReadAt>,
        result_bytes: usize,
        answers: &mut Vec<u8>,
    ) {
        put_fixed::<{ AnswerRef::HEADER_BYTES }>(answers, |fixed| {
            fixed.put_u64_le(id);
            fixed.put_u16_le(stores.len().try_into().expect("a read has few stores"));
            fixed.put_u32_le(result_bytes.try_into().expect("an answer is far below 4 GiB"));
            fixed.put_u32_le(times.node_us);
            fixed.put_u32_le(times.disk_us);
            fixed.put_u32_le(times.storage_us);
        });
        for ReadAt { offset, epoch } in stores {
            answers.extend_from_slice([offset.0, epoch.0].map(u64::to_le_bytes).as_flattened());
        }
    }

    /// Appends it to `answers`.
    pub fn pack(self, answers: &mut Vec<u8>) {
        Self::pack_header((self.id, self.times), self.stores(), self.results.len(), answers);
        answers.extend_from_slice(self.results);
    }

    /// Takes one off the front of `answers`. `None` if they are malformed, or at their end.
    #[inline]
    pub fn take(answers: &mut &'a [u8]) -> Option<Self> {
        let mut fixed = answers.split_off(..Self::HEADER_BYTES)?;
        let (id, stores, result_bytes) =
            (fixed.get_u64_le(), fixed.get_u16_le(), fixed.get_u32_le());
        let [node_us, disk_us, storage_us] = [(); 3].map(|()| fixed.get_u32_le());
        Some(Self {
            id,
            times: NodeTimes { node_us, disk_us, storage_us },
            stores: take_list(answers, stores)?,
            results: answers.split_off(..result_bytes as usize)?,
        })
    }

    /// Those in `answers`, up to the first that is malformed.
    pub fn all(mut answers: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::take(&mut answers))
    }

    /// One for each store of the read, in order.
    #[inline]
    pub fn stores(self) -> impl ExactSizeIterator<Item = ReadAt> {
        self.stores.iter().map(|fixed| {
            let mut fixed = &fixed[..];
            ReadAt { offset: Offset(fixed.get_u64_le()), epoch: Epoch(fixed.get_u64_le()) }
        })
    }
}

/// Appends the `N` bytes that `write` gives, with one check of the capacity.
#[inline]
fn put_fixed<const N: usize>(bytes: &mut Vec<u8>, write: impl FnOnce(&mut &mut [u8])) {
    let mut fixed = [0; N];
    write(&mut &mut fixed[..]);
    bytes.extend_from_slice(&fixed);
}

#[inline]
fn take_list<'a, const N: usize>(bytes: &mut &'a [u8], len: u16) -> Option<&'a [[u8; N]]> {
    Some(bytes.split_off(..usize::from(len) * N)?.as_chunks().0)
}

#[cfg(test)]
mod tests;
