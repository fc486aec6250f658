//! Configures jemalloc with few arenas, and counts and purges its pages. See journal/memory.md.
#![expect(unsafe_code, reason = "it is configured, read and purged through its C interface")]

use std::ffi::CStr;
use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Two arenas, since each keeps free pages of its own. No separate arena for huge allocations, so
/// that the buffers of whole SSTs are reused. No extra page for the cache-line offset of large
/// allocations, such as filters.
#[cfg(target_os = "linux")]
const OPTIONS: &CStr = c"narenas:2,oversize_threshold:0,cache_oblivious:false,thp:always";

/// RocksDB has jemalloc built without a prefix to its names.
#[cfg(target_os = "linux")]
#[cfg_attr(feature = "peers", unsafe(export_name = "malloc_conf"))]
#[cfg_attr(not(feature = "peers"), unsafe(export_name = "_rjem_malloc_conf"))]
static CONFIGURATION: &u8 = &OPTIONS.to_bytes_with_nul()[0];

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
    write(c"epoch", 1);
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
    for name in [c"arenas.dirty_decay_ms", c"arena.0.dirty_decay_ms", c"arena.1.dirty_decay_ms"] {
        write(name, -1);
    }
}

fn write(name: &CStr, mut value: i64) {
    // SAFETY: the name ends in a zero, and jemalloc reads the value only if it has the right size.
    unsafe {
        let new = (&raw mut value).cast();
        tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), new, size_of::<i64>());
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

/// Gives all free pages back to the system.
pub fn purge() {
    const ALL_ARENAS: &CStr = c"arena.4096.purge";
    // SAFETY: the name ends in a zero, and this command neither reads nor writes a value.
    unsafe {
        tikv_jemalloc_sys::mallctl(ALL_ARENAS.as_ptr(), null_mut(), null_mut(), null_mut(), 0);
    }
}
