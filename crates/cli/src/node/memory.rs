//! Holds a node's resident size to `--memory`: makes its ledger, and keeps that true by measuring.
//! See journal/memory-bound.md.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Weak;
use std::time::Duration;

use tidemark_limits::MemoryLedger;
use tidemark_node::Node;

use crate::allocator;
use crate::constants::{
    FASTEST_GROWTH_BYTES_PER_S, MEASURE_INTERVALS, MEMORY_MARGIN, MEMORY_RESERVE, MIN_PURGE_BYTES,
    MIN_REQUEST_MEMORY, REQUEST_MEMORY_PART,
};

/// What `--memory` stands for.
pub struct NodeMemory {
    pub ledger: MemoryLedger,
    /// The most that callers may have of it, in buffers and waiting requests.
    pub request_bytes: u64,
    /// Above this resident size, the allocator's free pages go back to the system.
    purge_bytes: u64,
}

impl NodeMemory {
    pub fn new(memory_bytes: u64) -> Self {
        let [margin_bytes, reserve_bytes] = [MEMORY_MARGIN, MEMORY_RESERVE]
            .map(|(part, least)| (memory_bytes / part).max(least.as_u64()));
        Self {
            ledger: MemoryLedger::new(memory_bytes - margin_bytes, reserve_bytes),
            request_bytes: (memory_bytes / REQUEST_MEMORY_PART).max(MIN_REQUEST_MEMORY.as_u64()),
            purge_bytes: memory_bytes - margin_bytes - reserve_bytes,
        }
    }

    /// Measures until `node` is dropped, on a thread of its own so that no other work delays it.
    pub fn watch(&self, node: Weak<Node>) -> std::io::Result<()> {
        let (statm, purge_bytes) = (File::open("/proc/self/statm").ok(), self.purge_bytes);
        allocator::keep_free_pages();
        let watch = move || {
            while let Some(node) = node.upgrade() {
                let mut usage = Usage::default();
                node.fit_memory(|| {
                    usage = Usage::measure(statm.as_ref());
                    usage.used_bytes
                });
                drop(node);
                let left_bytes = purge_bytes.saturating_sub(usage.used_bytes + usage.free_bytes);
                if left_bytes == 0 && usage.free_bytes >= MIN_PURGE_BYTES {
                    allocator::purge();
                }
                let pause = Duration::from_secs_f64(left_bytes as f64 / FASTEST_GROWTH_BYTES_PER_S);
                std::thread::sleep(pause.clamp(MEASURE_INTERVALS[0], MEASURE_INTERVALS[1]));
            }
        };
        std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
    }
}

#[derive(Default)]
struct Usage {
    /// What is resident or allocated, and that no purge would free.
    used_bytes: u64,
    /// Pages that the allocator keeps for reuse.
    free_bytes: u64,
}

impl Usage {
    /// The kernel does not count what is allocated and not yet touched, and the allocator knows no
    /// stacks, code or huge pages. So the higher of their figures counts.
    fn measure(statm: Option<&File>) -> Self {
        let allocator::Pages { active_bytes, free_bytes } = allocator::pages();
        let [resident_bytes, file_bytes] = statm.and_then(resident).unwrap_or_default();
        let used_bytes = resident_bytes.saturating_sub(free_bytes).max(active_bytes + file_bytes);
        Self { used_bytes, free_bytes }
    }
}

/// The resident bytes, and those of them that are mapped files.
fn resident(statm: &File) -> Option<[u64; 2]> {
    let mut text = [0; 128];
    let len = statm.read_at(&mut text, 0).ok()?;
    let mut fields = str::from_utf8(&text[..len]).ok()?.split(' ').skip(1);
    let mut bytes =
        || Some(fields.next()?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
    Some([bytes()?, bytes()?])
}
