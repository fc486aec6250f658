//! What the handles of one stream stand for, on the node's side.

use std::any::Any;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tidemark_access::Buffer;
use tidemark_env::Prefetches;
use tidemark_protocol::{
    Entry, Handle, Incarnation, Invalid, MAX_STORES_PER_READ, OwnerFloor, PartitionId, ReadHeader,
    ReadRef, TaskId, wire,
};

use crate::Session;
use crate::constants::{BINDING_BYTES, PREFETCHED_STORES};

/// The partition that a handle was bound to.
pub struct Binding {
    /// Its name.
    pub id: PartitionId,
    /// Weak, so that no caller can keep a partition in a node's memory.
    target: Mutex<Option<Weak<dyn Any + Send + Sync>>>,
}

/// A packed read whose handles are resolved.
pub struct TaskRead {
    /// Its fixed fields.
    pub header: ReadHeader,
    /// At least one. All are of one task, and each has an incarnation.
    pub stores: SmallVec<[(Arc<Binding>, OwnerFloor); 4]>,
    /// They are not checked.
    pub queries: Bytes,
}

pub(crate) struct Bindings {
    /// By handle.
    table: Vec<Option<Arc<Binding>>>,
    bound_bytes: u64,
    /// Counts all of that for the connection.
    buffer: Option<Buffer>,
}

impl Binding {
    /// The service's own object for the partition. `find` is asked again only once that is gone.
    pub fn resolve<T: Any + Send + Sync>(
        &self,
        find: impl FnOnce() -> Option<Arc<T>>,
    ) -> Option<Arc<T>> {
        let mut target = self.target.lock();
        let known = target.as_ref().and_then(|it| it.upgrade()?.downcast().ok());
        known.or_else(|| find().inspect(|found| *target = Some(Arc::downgrade(found) as _)))
    }

    /// Prefetches the object that [`Binding::resolve`] gave last.
    #[inline]
    pub fn prefetch<T>(&self, hints: &mut Prefetches) {
        if let Some(target) = &*self.target.lock() {
            hints.add_counted(target.as_ptr().cast(), size_of::<T>());
        }
    }

    fn size_bytes(&self) -> u64 {
        BINDING_BYTES + (self.id.task.job.as_str().len() + self.id.store.as_str().len()) as u64
    }
}

impl TaskRead {
    /// The task whose stores it reads.
    pub fn task(&self) -> &TaskId {
        &self.stores[0].0.id.task
    }

    /// The `Read` that means the same.
    pub fn to_wire(&self) -> wire::Read {
        let store = |(binding, floor): &(Arc<Binding>, OwnerFloor)| wire::StoreRead {
            store: binding.id.store.as_str().into(),
            incarnation: floor.incarnation.0,
            at_least: floor.at_least.0,
            stream_time_ms: floor.stream_time.0,
            ..Default::default()
        };
        wire::Read {
            job: self.task().job.as_str().into(),
            task: self.task().index,
            stores: self.stores.iter().map(store).collect(),
            queries: self.queries.clone(),
            skip_cold: self.header.skip_cold,
            is_cut_off: self.header.is_cut_off,
            max_dead_rows: self.header.max_dead_rows,
            ..Default::default()
        }
    }
}

impl Bindings {
    pub fn new(buffer: Option<Buffer>) -> Self {
        Self { table: Vec::new(), bound_bytes: 0, buffer }
    }

    /// Binds or frees `handle`. That may evict the connection, if it holds the most memory.
    pub fn set(&mut self, Handle(handle): Handle, id: Option<PartitionId>) {
        let binding = id.map(|id| Arc::new(Binding { id, target: Mutex::default() }));
        if binding.is_some() && self.table.len() <= handle.into() {
            self.table.resize(usize::from(handle) + 1, None);
        }
        let Some(slot) = self.table.get_mut(usize::from(handle)) else { return };
        self.bound_bytes += binding.as_deref().map_or(0, Binding::size_bytes);
        self.bound_bytes -= slot.as_deref().map_or(0, Binding::size_bytes);
        *slot = binding;
        if let Some(buffer) = &mut self.buffer {
            buffer.resize(self.bound_bytes + (self.table.capacity() * size_of::<usize>()) as u64);
        }
    }

    /// Has `session` prefetch for the first few reads of `entries`. Returns how many those are.
    pub fn prefetch(&self, entries: &[u8], session: &dyn Session) -> usize {
        let (mut bindings, mut reads) = (SmallVec::<[_; PREFETCHED_STORES]>::new(), 0);
        let mut entries = Entry::all(entries);
        while bindings.len() < PREFETCHED_STORES
            && reads < PREFETCHED_STORES
            && let Some(Entry::Read(read)) = entries.next()
        {
            let bound = |(Handle(handle), _)| self.table.get(usize::from(handle))?.as_ref();
            bindings
                .extend(read.stores().take(PREFETCHED_STORES - bindings.len()).filter_map(bound));
            reads += 1;
        }
        Prefetches::default().stage(&bindings, |hints, binding| hints.add_shared(binding));
        session.prefetch(&bindings);
        reads
    }

    /// `read` lies in `message`.
    pub fn resolve(&self, read: ReadRef<'_>, message: &Bytes) -> Result<TaskRead, Invalid> {
        if !(1..=MAX_STORES_PER_READ).contains(&read.stores().len()) {
            return Err(Invalid::new(format!("a read has 1 to {MAX_STORES_PER_READ} stores")));
        }
        let mut stores = SmallVec::<[(Arc<Binding>, _); 4]>::new();
        for (Handle(handle), floor) in read.stores() {
            let Some(Some(binding)) = self.table.get(usize::from(handle)) else {
                return Err(Invalid::new(format!("handle {handle} is not bound")));
            };
            if floor.incarnation == Incarnation::ZERO {
                return Err(Invalid::new("a packed read names each store's incarnation"));
            }
            if stores.first().is_some_and(|(first, _)| first.id.task != binding.id.task) {
                return Err(Invalid::new("the stores of one read belong to one task"));
            }
            stores.push((binding.clone(), floor));
        }
        Ok(TaskRead { header: read.header, stores, queries: message.slice_ref(read.queries) })
    }
}
