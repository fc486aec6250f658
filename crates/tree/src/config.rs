use std::time::Duration;

use tidemark_limits::MemoryLedger;

/// How a node's trees behave.
#[derive(Clone, Debug)]
pub struct Config {
    /// One budget for all trees: unflushed batches, indexes and filters, buffers, and the caches.
    pub memory_bytes: u64,
    /// The memory of the whole process. The budget shrinks to what that leaves.
    pub ledger: MemoryLedger,
    /// The most memory for the files that all replicas' manifests name. A job's writes stop at three quarters.
    pub file_list_bytes: u64,
    /// An SST is closed once it is this large, or sooner where memory is too small for such
    /// buffers.
    pub file_bytes: usize,
    /// If the node commits in bundles, a file of up to this size is a piece of one. A read fetches a whole piece.
    /// Without a disk cache it is at most 32 KiB.
    pub piece_bytes: usize,
    /// A block is closed once it is this large, before compression.
    pub block_bytes: usize,
    /// A compaction commits its output so far once that is this many SSTs, or more if it is very
    /// long.
    pub stage_files: u64,
    /// How long an obsolete file stays, for the sake of replicas that still read it.
    pub delete_grace: Duration,
    /// The most GETs a second for files and manifests.
    pub gets_per_s: u32,
    /// The most that is downloaded in a second to fill the disk cache, if not all that the link carries.
    pub fill_bytes_per_s: Option<u64>,
    /// A hot set that keeps changing is saved once or twice in this time.
    pub hot_set_age: Duration,
    /// What a standby loads before it switches to a manifest.
    pub warmth: Warmth,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            ledger: MemoryLedger::default(),
            file_list_bytes: u64::MAX,
            file_bytes: 32 << 20,
            piece_bytes: 256 << 10,
            block_bytes: 4 << 10,
            stage_files: 8,
            delete_grace: Duration::from_secs(10),
            gets_per_s: 1000,
            fill_bytes_per_s: None,
            hot_set_age: Duration::from_secs(360),
            warmth: Warmth::Everything,
        }
    }
}

/// What a standby keeps loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Warmth {
    /// Nothing but the manifest.
    None,
    /// Indexes, filters and the hot set.
    HotSet,
    /// Also every file, as far as the disk cache has room.
    Everything,
}
