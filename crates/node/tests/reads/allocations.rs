//! Counts what each thread has allocated. A test's node runs on that test's thread.
#![expect(unsafe_code, reason = "an allocator that counts")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static COUNT: Cell<usize> = const { Cell::new(0) };
    static LIVE_BYTES: Cell<isize> = const { Cell::new(0) };
    static PEAK_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: it passes every call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        COUNT.set(COUNT.get() + 1);
        LIVE_BYTES.set(LIVE_BYTES.get() + layout.size() as isize);
        PEAK_BYTES.set(PEAK_BYTES.get().max(LIVE_BYTES.get()));
        // SAFETY: as for the caller.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        LIVE_BYTES.set(LIVE_BYTES.get() - layout.size() as isize);
        // SAFETY: as for the caller.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// How often this thread has allocated.
pub(crate) fn count() -> usize {
    COUNT.get()
}

/// Fails if more than `most_mib` are allocated at any time during `work`, beyond what was before.
pub(crate) async fn expect_within(most_mib: isize, work: impl Future) {
    let mib = peak_mib(work).await;
    println!("it took {mib} MiB");
    assert!(mib <= most_mib, "it took {mib} MiB");
}

/// The most that is allocated at any time during `work`, beyond what was before.
pub(crate) async fn peak_mib(work: impl Future) -> isize {
    let before_bytes = LIVE_BYTES.get();
    PEAK_BYTES.set(before_bytes);
    work.await;
    (PEAK_BYTES.get() - before_bytes) >> 20
}
