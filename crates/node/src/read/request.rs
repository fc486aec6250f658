//! A read as the reader takes it, whether it came as protobuf or in a packed frame.

use std::borrow::Cow;
use std::time::Duration;

use smallvec::SmallVec;
use tidemark_protocol::{
    Incarnation, Invalid, MAX_READS_PER_REQUEST, MAX_STORES_PER_READ, Offset, OwnerFloor, QueryRef,
    SnapshotId, Timestamp, check_key, wire,
};
use tidemark_rpc::{Binding, TaskRead};
use tidemark_tree::DeadRows;

use crate::constants::{
    LISTED_QUERY_BYTES, MAX_ROWS_COST, MAX_WAIT, READ_COST, READ_IN_LINE_BYTES, ROWS_PER_COST,
};

pub(super) type PerStore<T> = SmallVec<[T; 4]>;

/// A checked read of one task. The schema's `Read` says what the fields mean.
pub(crate) struct ReadRequest<'a> {
    pub job: &'a str,
    pub(super) task: u32,
    pub(super) stores: PerStore<StoreRequest<'a>>,
    pub(super) queries: Cow<'a, [u8]>,
    /// The queries came in the stores' lists, and their results go back in such.
    pub(super) are_listed: bool,
    pub(super) lookups: usize,
    pub(super) ranges: usize,
    /// The sum of their limits.
    most_rows: usize,
    pub(super) wait: Duration,
    pub(super) skip_cold: bool,
    pub(super) is_cut_off: bool,
    pub(super) dead_rows: DeadRows,
}

/// The schema's `StoreRead` says what the fields mean.
#[derive(Clone, Copy, Default)]
pub(super) struct StoreRequest<'a> {
    pub name: &'a str,
    /// If the read named it by a handle.
    pub binding: Option<&'a Binding>,
    /// An external reader's has no incarnation.
    pub floor: OwnerFloor,
    pub view: u64,
    pub snapshot: Option<SnapshotId>,
    /// See [`wire::StoreRead::members_id`].
    pub members_id: u64,
    pub patient: bool,
    /// How many of the read's queries are of this store.
    pub queries: usize,
}

impl<'a> ReadRequest<'a> {
    pub fn of_packed(read: &'a TaskRead) -> Result<Self, Invalid> {
        let stores = read.stores.iter().map(|(binding, floor)| StoreRequest {
            name: binding.id.store.as_str(),
            binding: Some(binding),
            floor: *floor,
            ..Default::default()
        });
        let request = Self {
            job: read.task().job.as_str(),
            task: read.task().index,
            stores: stores.collect(),
            queries: read.queries[..].into(),
            are_listed: false,
            lookups: 0,
            ranges: 0,
            most_rows: 0,
            wait: Duration::ZERO,
            skip_cold: read.header.skip_cold,
            is_cut_off: read.header.is_cut_off,
            dead_rows: dead_rows(read.header.max_dead_rows),
        };
        request.counted()
    }

    pub fn of_wire(read: &'a wire::Read) -> Result<Self, Invalid> {
        let listed = read.stores.iter().map(|it| it.keys.len() + it.ranges.len()).sum::<usize>();
        if listed > MAX_READS_PER_REQUEST || read.stores.len() > MAX_STORES_PER_READ {
            let limits =
                format!("{MAX_READS_PER_REQUEST} keys and ranges, of {MAX_STORES_PER_READ} stores");
            return Err(Invalid::new(format!("a read may have at most {limits}")));
        }
        if read.stores.iter().any(|store| store.snapshot != 0 && store.incarnation != 0) {
            return Err(Invalid::new("a read of a snapshot names no incarnation"));
        }
        let are_listed = read.queries.is_empty();
        let queries = if are_listed {
            read.stores.iter().flat_map(|store| &store.keys).try_for_each(|key| check_key(key))?;
            let mut packed = Vec::new();
            read.listed().for_each(|query| query.pack(&mut packed));
            packed.into()
        } else if listed > 0 || read.stores.iter().any(|store| store.pin || store.view != 0) {
            return Err(Invalid::new("packed queries go with no listed ones, and with no view"));
        } else {
            read.queries[..].into()
        };
        let request = Self {
            job: &read.job,
            task: read.task,
            stores: read.stores.iter().map(StoreRequest::of_wire).collect(),
            queries,
            are_listed,
            lookups: 0,
            ranges: 0,
            most_rows: 0,
            wait: Duration::from_millis(read.wait_ms.into()).min(MAX_WAIT),
            skip_cold: read.skip_cold && !are_listed,
            is_cut_off: read.is_cut_off,
            dead_rows: dead_rows(if read.packed || !are_listed { read.max_dead_rows } else { 0 }),
        };
        request.counted()
    }

    /// Checks the queries, and counts them.
    fn counted(mut self) -> Result<Self, Invalid> {
        QueryRef::check_all(&self.queries, self.stores.len(), |query| {
            self.stores[query.store()].queries += 1;
            self.lookups += 1;
            if let QueryRef::Range(_, range) = query {
                self.ranges += 1;
                self.most_rows = self.most_rows.saturating_add(range.limit);
            }
        })?;
        Ok(self)
    }

    /// The work that it may take, in lookups.
    pub(super) fn cost(&self) -> u64 {
        READ_COST + (self.lookups + (self.most_rows / ROWS_PER_COST).min(MAX_ROWS_COST)) as u64
    }

    /// Roughly the memory that it holds while it waits.
    pub(super) fn size_bytes(&self) -> u64 {
        let listed = if self.are_listed { self.lookups as u64 } else { 0 };
        READ_IN_LINE_BYTES + self.queries.len() as u64 + listed * LISTED_QUERY_BYTES
    }

    /// Whether an external reader has named an offset.
    pub fn may_wait_for_offset(&self) -> bool {
        self.stores.iter().any(|store| !store.is_owners() && store.floor.at_least > Offset::ZERO)
    }
}

impl<'a> StoreRequest<'a> {
    fn of_wire(store: &'a wire::StoreRead) -> Self {
        Self {
            name: &store.store,
            binding: None,
            floor: OwnerFloor {
                incarnation: Incarnation(store.incarnation),
                at_least: Offset(store.at_least),
                stream_time: Timestamp(store.stream_time_ms),
            },
            view: store.view,
            snapshot: SnapshotId::new(store.snapshot),
            members_id: store.members_id,
            patient: store.patient,
            queries: 0,
        }
    }

    pub fn is_owners(&self) -> bool {
        self.floor.incarnation != Incarnation::ZERO
    }
}

fn dead_rows(max_dead_rows: u32) -> DeadRows {
    if max_dead_rows == 0 {
        DeadRows::LeaveOut
    } else {
        DeadRows::EndInDelete(max_dead_rows.into())
    }
}
