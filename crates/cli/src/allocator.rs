//! Configures jemalloc with few arenas, and purges its free pages. See journal/memory.md.
#![expect(unsafe_code, reason = "it is configured and purged through its C interface")]

use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Two arenas, since each keeps free pages of its own. No separate arena for huge allocations, so
/// that the buffers of whole SSTs are reused. No extra page for the cache-line offset of large
/// allocations, such as filters.
#[cfg(target_os = "linux")]
const OPTIONS: &std::ffi::CStr = c"narenas:2,oversize_threshold:0,cache_oblivious:false,thp:always";

/// RocksDB has jemalloc built without a prefix to its names.
#[cfg(target_os = "linux")]
#[cfg_attr(feature = "peers", unsafe(export_name = "malloc_conf"))]
#[cfg_attr(not(feature = "peers"), unsafe(export_name = "_rjem_malloc_conf"))]
static CONFIGURATION: &u8 = &OPTIONS.to_bytes_with_nul()[0];

/// Gives all free pages back to the system.
pub fn purge() {
    const ALL_ARENAS: &std::ffi::CStr = c"arena.4096.purge";
    // SAFETY: the name ends in a zero, and this command neither reads nor writes a value.
    unsafe {
        tikv_jemalloc_sys::mallctl(ALL_ARENAS.as_ptr(), null_mut(), null_mut(), null_mut(), 0);
    }
}
