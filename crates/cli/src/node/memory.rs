//! Holds a node's resident size to `--memory`: makes its ledger, and keeps that true by measuring.
//! See journal/memory-bound.md.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use tidemark_limits::MemoryLedger;
use tidemark_node::Node;

use crate::allocator;
use crate::constants::{
    MEASURE_INTERVAL, MEMORY_MARGIN, MEMORY_RESERVE, MIN_ALLOWANCE_BYTES, MIN_PURGE_BYTES,
    MIN_REQUEST_MEMORY, PROGRAM_DECAY_PART, REQUEST_MEMORY_PART,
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
    pub fn watch(&self, node: Weak<Node>) -> std::io::Result<Watch> {
        allocator::keep_free_pages();
        let meter = Arc::new(Mutex::new(Meter {
            ledger: self.ledger.clone(),
            limit_bytes: self.limit_bytes,
            statm: File::open("/proc/self/statm").ok(),
            page_bytes: rustix::param::page_size() as u64,
            usage: Usage::default(),
        }));
        let (timed, read) = (meter.clone(), meter.clone());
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
        Ok(Watch(read))
    }
}

/// Gives the last measurement.
pub struct Watch(Arc<Mutex<Meter>>);

impl Watch {
    pub fn metrics(&self) -> Vec<(&'static str, u64)> {
        let Usage { heap_bytes, free_bytes, program_bytes } = lock(&self.0).usage;
        vec![
            ("heap_bytes", heap_bytes),
            ("free_heap_bytes", free_bytes),
            ("program_bytes", program_bytes),
        ]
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
    usage: Usage,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    /// Pages that hold an allocation, touched or not.
    heap_bytes: u64,
    /// Pages that the allocator keeps for reuse, and that a purge gives back.
    free_bytes: u64,
    /// Code, stacks and the allocator's own tables.
    program_bytes: u64,
}

impl Meter {
    /// Reconciles the ledger, sets the allowance until the next measurement, and gives free pages back
    /// if they take over half of the reserve.
    fn measure(&mut self) {
        let mut usage = self.usage;
        self.ledger.reconcile(|| {
            usage = self.next_usage();
            usage.heap_bytes + usage.program_bytes
        });
        self.usage = usage;
        let Usage { heap_bytes, free_bytes, program_bytes } = usage;
        let left_bytes = self.limit_bytes.saturating_sub(heap_bytes + free_bytes + program_bytes);
        allocator::set_allowance((left_bytes / 2).max(MIN_ALLOWANCE_BYTES));
        let is_near = left_bytes < self.ledger.reserve_bytes() / 2;
        if is_near && free_bytes > MIN_PURGE_BYTES.min(left_bytes) {
            allocator::purge();
        }
    }

    fn next_usage(&self) -> Usage {
        let [resident_bytes, file_bytes] = self.resident().unwrap_or_default();
        // Second, or pages that are taken between the two readings would count as the program's.
        let allocator::Pages { active_bytes, free_bytes } = allocator::pages();
        // Pages that are not touched yet make the difference too small, so a fall is believed slowly.
        let last_bytes = self.usage.program_bytes;
        let program_bytes = (resident_bytes.saturating_sub(active_bytes + free_bytes))
            .max(last_bytes - last_bytes / PROGRAM_DECAY_PART)
            .max(file_bytes);
        Usage { heap_bytes: active_bytes, free_bytes, program_bytes }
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
