//! Software prefetch: starts to load memory into the processor's cache, and does not wait for it.
#![expect(unsafe_code, reason = "it overlaps a batch's cache misses: see journal/read-engine.md")]

const CACHE_LINE_BYTES: usize = 64;

/// Prefetches all of `value`. It is only a hint, and changes nothing.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// As [`prefetch`], for any address, even a null one.
#[inline]
pub fn prefetch_at<T>(value: *const T) {
    prefetch_bytes(value.cast(), size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const u8, size_bytes: usize) {
    let skipped_bytes = start.addr() % CACHE_LINE_BYTES;
    for line in 0..(skipped_bytes + size_bytes).div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}

#[inline(always)]
#[allow(unused_variables, reason = "other processors go without")]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address is harmless.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch of any address is harmless.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly));
    }
}
