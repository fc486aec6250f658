//! Holds a node's resident size to `--memory`: makes its ledger, and keeps that true by measuring.
//! See journal/memory-bound.md.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tidemark_limits::MemoryLedger;
use tidemark_node::Node;

use crate::allocator;
use crate::constants::{
    BESIDE_HEAP_DECAY_PART, MEASURE_INTERVAL, MEMORY_MARGIN, MEMORY_RESERVE, MIN_ALLOWANCE_BYTES,
    MIN_PURGE_BYTES, MIN_REQUEST_MEMORY, REQUEST_MEMORY_PART,
};

/// What `--memory` stands for.
pub struct NodeMemory {
    pub ledger: MemoryLedger,
    /// The most that callers may have of it, in buffers and waiting requests.
    pub request_bytes: u64,
    /// `--memory` without the margin.
    limit_bytes: u64,
}

impl NodeMemory {
    pub fn new(memory_bytes: u64) -> Self {
        let [margin_bytes, reserve_bytes] = [MEMORY_MARGIN, MEMORY_RESERVE]
            .map(|(part, least)| (memory_bytes / part).max(least.as_u64()));
        let limit_bytes = memory_bytes - margin_bytes;
        Self {
            ledger: MemoryLedger::new(limit_bytes, reserve_bytes),
            request_bytes: (memory_bytes / REQUEST_MEMORY_PART).max(MIN_REQUEST_MEMORY.as_u64()),
            limit_bytes,
        }
    }

    /// Measures until `node` is dropped: on a timer, and whenever the process has allocated half of
    /// what was left. The thread that allocates does that itself, since on a busy machine any other
    /// may run too late.
    pub fn watch(&self, node: Weak<Node>) -> std::io::Result<()> {
        allocator::keep_free_pages();
        let meter = Arc::new(Mutex::new(Meter {
            ledger: self.ledger.clone(),
            limit_bytes: self.limit_bytes,
            statm: File::open("/proc/self/statm").ok(),
            page_bytes: rustix::param::page_size() as u64,
            beside_heap_bytes: 0,
        }));
        let timed = meter.clone();
        let watch = move || {
            while let Some(node) = node.upgrade() {
                lock(&timed).measure();
                node.fit_memory();
                drop(node);
                std::thread::park_timeout(MEASURE_INTERVAL);
            }
        };
        let watcher = std::thread::Builder::new().name("memory".into()).spawn(watch)?;
        allocator::on_spent_allowance(move || {
            let mut meter = lock(&meter);
            if !allocator::has_allowance() {
                meter.measure();
                if meter.ledger.free_bytes() < meter.ledger.reserve_bytes() as i64 {
                    watcher.thread().unpark();
                }
            }
        });
        Ok(())
    }
}

/// The standard library's mutex, since it never allocates.
fn lock(meter: &Mutex<Meter>) -> MutexGuard<'_, Meter> {
    meter.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Measures the process. It runs inside the allocator, so it allocates nothing.
struct Meter {
    ledger: MemoryLedger,
    limit_bytes: u64,
    statm: Option<File>,
    page_bytes: u64,
    /// Code, stacks and the allocator's own tables.
    beside_heap_bytes: u64,
}

impl Meter {
    /// Reconciles the ledger, gives free pages back if they are in the reserve, and sets the
    /// allowance until the next measurement.
    fn measure(&mut self) {
        let (mut used_bytes, mut free_bytes) = (0, 0);
        self.ledger.clone().reconcile(|| {
            (used_bytes, free_bytes) = self.usage();
            used_bytes
        });
        let left_bytes = |free_bytes| self.limit_bytes.saturating_sub(used_bytes + free_bytes);
        let allow = |bytes: u64| allocator::set_allowance((bytes / 2).max(MIN_ALLOWANCE_BYTES));
        allow(left_bytes(free_bytes));
        if left_bytes(free_bytes) < self.ledger.reserve_bytes()
            && free_bytes >= MIN_PURGE_BYTES.min(left_bytes(free_bytes))
        {
            allocator::purge();
        }
    }

    /// What no purge would free, touched or not, and the free pages that the allocator keeps.
    fn usage(&mut self) -> (u64, u64) {
        let [resident_bytes, file_bytes] = self.resident().unwrap_or_default();
        // Second, or pages that are taken between the two readings would count as beside the heap.
        let allocator::Pages { active_bytes, free_bytes } = allocator::pages();
        // Pages that are not touched yet make the difference too small, so a fall is believed slowly.
        self.beside_heap_bytes = (resident_bytes.saturating_sub(active_bytes + free_bytes))
            .max(self.beside_heap_bytes - self.beside_heap_bytes / BESIDE_HEAP_DECAY_PART)
            .max(file_bytes);
        (active_bytes + self.beside_heap_bytes, free_bytes)
    }

    /// The resident bytes, and those of them that are mapped files.
    fn resident(&self) -> Option<[u64; 2]> {
        let mut text = [0; 128];
        let len = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..len]).ok()?.split(' ').skip(1);
        let mut bytes = || Some(fields.next()?.parse::<u64>().ok()? * self.page_bytes);
        Some([bytes()?, bytes()?])
    }
}
