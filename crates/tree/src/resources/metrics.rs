//! What trees count.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use tidemark_env::CpuAccount;
use tidemark_protocol::Name;

const STRIPES: usize = 32;

#[derive(Clone, Copy)]
pub enum Counter {
    FlushedBytes,
    CompactedBytes,
    SpilledBytes,
    CacheHits,
    CacheMisses,
    DiskHits,
    CorruptDiskReads,
    /// GETs that a read waited for.
    MissGets,
    /// Hedges of those.
    HedgedGets,
    BackgroundGets,
    IndexFilterEvictions,
    FailedCompactions,
    DiskPressureCompactions,
    CompactionStages,
    RowHits,
    RowMisses,
    HotSetsSaved,
    HotSetsLoaded,
    SavedImageBytes,
    Prefills,
    FilledBytes,
    /// The results of reads.
    ReadBytes,
}

/// In the order of [`Counter`].
const NAMES: [&str; 22] = [
    "flushed_bytes",
    "compacted_bytes",
    "spilled_bytes",
    "block_cache_hits",
    "block_cache_misses",
    "disk_hits",
    "corrupt_disk_reads",
    "miss_gets",
    "hedged_gets",
    "background_gets",
    "index_filter_evictions",
    "failed_compactions",
    "disk_pressure_compactions",
    "compaction_stages",
    "row_hits",
    "row_misses",
    "hot_sets_saved",
    "hot_sets_loaded",
    "saved_image_bytes",
    "prefills",
    "filled_bytes",
    "read_bytes",
];

thread_local! {
    static STRIPE: usize = {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        THREADS.fetch_add(1, Relaxed) % STRIPES
    };
}

/// Striped by thread, so that a count's cache line stays with one core. With the CPU time of their job,
/// and the memory of its unflushed batches.
#[derive(Default)]
pub struct Counters([Stripe; STRIPES], CpuAccount, Gauge);

#[derive(Default)]
#[repr(align(128))]
struct Stripe([AtomicU64; NAMES.len()]);

impl Counters {
    pub fn add(&self, counter: Counter, amount: u64) {
        self.0[STRIPE.with(|stripe| *stripe)].0[counter as usize].fetch_add(amount, Relaxed);
    }

    pub fn total(&self, counter: Counter) -> u64 {
        self.sum(counter as usize)
    }

    pub fn cpu(&self) -> &CpuAccount {
        &self.1
    }

    pub fn unflushed_bytes(&self) -> &Gauge {
        &self.2
    }

    pub fn job_totals(&self) -> JobTotals {
        JobTotals {
            memory: self.total(Counter::RowHits) + self.total(Counter::CacheHits),
            disk: self.total(Counter::DiskHits),
            misses: self.total(Counter::MissGets),
            read_bytes: self.total(Counter::ReadBytes),
            cpu_us: self.cpu().total().as_micros() as u64,
        }
    }

    fn sum(&self, counter: usize) -> u64 {
        self.0.iter().map(|stripe| stripe.0[counter].load(Relaxed)).sum()
    }
}

/// What a job has used of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobTotals {
    /// Rows and blocks that reads found in the row cache or the block cache.
    pub memory: u64,
    /// In the disk cache.
    pub disk: u64,
    /// In object storage.
    pub misses: u64,
    /// The size of its reads' results.
    pub read_bytes: u64,
    /// CPU time for its connections, flushes and compactions.
    pub cpu_us: u64,
}

/// The counters of each job that has a tree here, and what those of all others came to.
#[derive(Default)]
pub struct JobCounters(Mutex<(BTreeMap<Name, Arc<Counters>>, Counters)>);

impl JobCounters {
    pub fn of(&self, job: &Name) -> Arc<Counters> {
        let (jobs, departed) = &mut *self.0.lock();
        if !jobs.contains_key(job) {
            let is_unused =
                |it: &Arc<Counters>| Arc::strong_count(it) == 1 && !it.cpu().is_shared();
            for (_, counters) in jobs.extract_if(.., |_, it| is_unused(it)) {
                for (counter, sum) in departed.0[0].0.iter().enumerate() {
                    sum.fetch_add(counters.sum(counter), Relaxed);
                }
            }
        }
        jobs.entry(job.clone()).or_default().clone()
    }

    /// Whether more than one job has a tree here.
    pub fn has_several_jobs(&self) -> bool {
        self.0.lock().0.values().filter(|it| Arc::strong_count(it) > 1).nth(1).is_some()
    }

    pub fn cpu_account(&self, job: &str) -> Option<CpuAccount> {
        Some(self.0.lock().0.get(job)?.cpu().clone())
    }

    pub fn job_totals(&self, job: &Name) -> JobTotals {
        self.0.lock().0.get(job).map(|it| it.job_totals()).unwrap_or_default()
    }

    /// Over all jobs.
    pub fn total(&self, counter: Counter) -> u64 {
        self.sum(counter as usize)
    }

    /// Each counter's name, and its total over all jobs.
    pub fn totals(&self) -> Vec<(&'static str, u64)> {
        (0..).zip(NAMES).map(|(counter, name)| (name, self.sum(counter))).collect()
    }

    fn sum(&self, counter: usize) -> u64 {
        let (jobs, departed) = &*self.0.lock();
        jobs.values().map(|job| job.sum(counter)).sum::<u64>() + departed.sum(counter)
    }
}

/// The sum of its live [`GaugeGuard`]s. Clones share it.
#[derive(Clone, Default)]
pub struct Gauge(Arc<AtomicU64>);

/// An amount that counts in a [`Gauge`] until this is dropped.
pub struct GaugeGuard(Arc<AtomicU64>, u64);

impl Gauge {
    pub fn add(&self, amount: u64) -> GaugeGuard {
        self.0.fetch_add(amount, Relaxed);
        GaugeGuard(self.0.clone(), amount)
    }

    pub fn value(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
