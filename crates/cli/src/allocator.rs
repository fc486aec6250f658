//! Configures jemalloc with one arena, counts and purges its pages, and holds allocations to an
//! allowance. See journal/memory.md and journal/memory-bound.md.
#![expect(unsafe_code, reason = "it is configured, read and purged through its C interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::CStr;
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use tikv_jemallocator::Jemalloc;

use crate::constants::ALLOWANCE_STEP_BYTES;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// How much may still be allocated before it must be renewed. Freeing adds nothing to it, since freed
/// pages stay resident.
static ALLOWANCE_BYTES: AtomicI64 = AtomicI64::new(i64::MAX);
/// Half of what it was last set to.
static HALF_ALLOWANCE_BYTES: AtomicI64 = AtomicI64::new(0);
static RENEW: OnceLock<Box<dyn Fn() + Send + Sync>> = OnceLock::new();

thread_local! {
    /// What this thread has allocated, and not yet taken from the allowance.
    static UNCOUNTED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// One arena, so that any thread reuses the buffers that another has freed: two took four times the
/// page faults. Small sizes have two locks each instead. No separate arena for huge allocations, and no
/// extra page for the cache-line offset of large ones, such as filters. A thread's cache is collected after
/// each MiB and not each 64 KiB, which was every few reads.
#[cfg(target_os = "linux")]
const OPTIONS: &CStr =
    c"narenas:1,bin_shards:1-16384:2,oversize_threshold:0,cache_oblivious:false,tcache_gc_incr_bytes:1048576,thp:always";

/// RocksDB has jemalloc built without a prefix to its names.
#[cfg(target_os = "linux")]
#[cfg_attr(feature = "peers", unsafe(export_name = "malloc_conf"))]
#[cfg_attr(not(feature = "peers"), unsafe(export_name = "_rjem_malloc_conf"))]
static CONFIGURATION: &u8 = &OPTIONS.to_bytes_with_nul()[0];

/// jemalloc, with each allocation taken from the allowance.
struct Counting;

// SAFETY: every call is passed on unchanged to jemalloc, and counting neither allocates nor unwinds.
unsafe impl GlobalAlloc for Counting {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the ones that this needs.
        counted(unsafe { Jemalloc.alloc(layout) }, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        counted(unsafe { Jemalloc.alloc_zeroed(layout) }, layout.size())
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: as above.
        counted(unsafe { Jemalloc.realloc(pointer, layout, size_bytes) }, size_bytes)
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { Jemalloc.dealloc(pointer, layout) }
    }
}

#[inline]
fn counted(allocation: *mut u8, size_bytes: usize) -> *mut u8 {
    match UNCOUNTED_BYTES.get() + size_bytes {
        bytes @ ..ALLOWANCE_STEP_BYTES => UNCOUNTED_BYTES.set(bytes),
        bytes => spend(bytes as i64),
    }
    allocation
}

#[cold]
fn spend(bytes: i64) {
    UNCOUNTED_BYTES.set(0);
    let before = ALLOWANCE_BYTES.fetch_sub(bytes, Relaxed);
    let passes_half = (before - bytes..before).contains(&HALF_ALLOWANCE_BYTES.load(Relaxed));
    if (passes_half || before <= bytes)
        && let Some(renew) = RENEW.get()
    {
        renew();
    }
}

/// Has a thread call `renew` before it gets its allocation: the one that takes the allowance below half,
/// and each that finds it spent. `renew` must not allocate. Only the first call counts.
pub fn on_low_allowance(renew: impl Fn() + Send + Sync + 'static) {
    let _ = RENEW.set(Box::new(renew));
}

pub fn set_allowance(bytes: u64) {
    HALF_ALLOWANCE_BYTES.store(bytes as i64 / 2, Relaxed);
    ALLOWANCE_BYTES.store(bytes as i64, Relaxed);
}

pub fn has_allowance() -> bool {
    ALLOWANCE_BYTES.load(Relaxed) > 0
}

/// The pages that jemalloc has from the system.
pub struct Pages {
    /// Those that hold an allocation, touched or not.
    pub active_bytes: u64,
    /// Those that did, and that [`purge`] gives back.
    pub free_bytes: u64,
}

/// Over all arenas, which jemalloc numbers 4096.
pub fn pages() -> Pages {
    // This refreshes the counts.
    write(c"epoch", 1_u64);
    let bytes = |pages| read(pages) * read(c"arenas.page");
    Pages {
        active_bytes: bytes(c"stats.arenas.4096.pactive"),
        free_bytes: bytes(c"stats.arenas.4096.pdirty"),
    }
}

/// Keeps free pages until the next [`purge`], and not for ten seconds. Giving them back splits huge
/// pages, and they have to be faulted in again.
pub fn keep_free_pages() {
    // The first is for an arena that is not in use yet.
    for name in [c"arenas.dirty_decay_ms", c"arena.0.dirty_decay_ms"] {
        write(name, -1_isize);
    }
}

/// Has the calling thread cache only a few small allocations. A node's dozens of background threads
/// would keep a megabyte or more each, since a cache is collected only while its thread works.
pub fn shrink_thread_cache() {
    write(c"thread.tcache.ncached_max.write", c"1-512:16|513-32768:0".as_ptr());
}

fn write<T: Copy>(name: &CStr, mut value: T) {
    // SAFETY: the name ends in a zero, and jemalloc reads the value only if it has the right size.
    unsafe {
        let new = (&raw mut value).cast();
        tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), new, size_of::<T>());
    }
}

fn read(name: &CStr) -> u64 {
    let (mut value, mut len) = (0_usize, size_of::<usize>());
    // SAFETY: the name ends in a zero, and jemalloc writes no more than `len` bytes.
    unsafe {
        tikv_jemalloc_sys::mallctl(name.as_ptr(), (&raw mut value).cast(), &mut len, null_mut(), 0);
    }
    value as u64
}

/// Gives all free pages back to the system. The process keeps the huge pages that it has, but gets no
/// new ones: `khugepaged` would make them by filling the gaps again, where jemalloc knows of no page.
pub fn purge() {
    const ALL_ARENAS: &CStr = c"arena.4096.purge";
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    // SAFETY: the name ends in a zero, and this command neither reads nor writes a value.
    unsafe {
        tikv_jemalloc_sys::mallctl(ALL_ARENAS.as_ptr(), null_mut(), null_mut(), null_mut(), 0);
    }
}
