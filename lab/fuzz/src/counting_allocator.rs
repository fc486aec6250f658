//! An allocator that counts each thread's bytes.
#![expect(unsafe_code, reason = "there is no safe way to see every allocation")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

/// A larger allocation fails, which aborts the process before it can exhaust the machine.
const CEILING_BYTES: isize = 8 << 30;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    /// Net bytes allocated since the last call of `take_peak_bytes`, and their peak.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

/// The most by which this thread's memory has grown since the last call.
pub fn take_peak_bytes() -> usize {
    BYTES.take().1 as usize
}

struct Counting;

/// Whether the thread is still under the ceiling.
fn count(change: isize) -> bool {
    let (held, peak) = BYTES.get();
    let held = held.saturating_add(change);
    BYTES.set((held, peak.max(held)));
    held <= CEILING_BYTES
}

// SAFETY: every call is passed on unchanged to the system's allocator, or else fails with null.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if !count(layout.size() as isize) {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller's promises are the ones that this needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the pointer came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}
