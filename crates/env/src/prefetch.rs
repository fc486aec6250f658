//! Software prefetch: starts to load memory into the processor's cache, and does not wait for it.
#![expect(unsafe_code, reason = "it overlaps a batch's cache misses: see journal/read-engine.md")]

use std::sync::Arc;

const CACHE_LINE_BYTES: usize = 64;
const GATHERED_LINES: usize = 64;

/// Prefetches all of `value`. It is only a hint, and changes nothing.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, size_bytes) = (std::ptr::from_ref(value).cast(), size_of_val(value));
    match size_bytes == align_of_val(value).min(CACHE_LINE_BYTES) {
        true => prefetch_line(start),
        false => prefetch_bytes(start, size_bytes),
    }
}

/// As [`prefetch`], for memory that need not be initialized, or even be there.
#[inline]
pub fn prefetch_bytes(start: *const u8, size_bytes: usize) {
    // A loop over addresses, which the compiler does not unroll at each call.
    let (mut line, end) =
        (start.addr() & !(CACHE_LINE_BYTES - 1), start.addr().wrapping_add(size_bytes));
    while size_bytes > 0 && line < end {
        prefetch_line(start.with_addr(line));
        line = line.saturating_add(CACHE_LINE_BYTES);
    }
}

/// Gathers prefetches, and issues them back to back.
///
/// One that misses the TLB holds up the instructions behind it. With other work between them, too few
/// of their page walks overlap, and each costs twice as much.
pub struct Prefetches {
    lines: [*const u8; GATHERED_LINES],
    len: usize,
}

impl Default for Prefetches {
    #[inline]
    fn default() -> Self {
        Self { lines: [std::ptr::null(); GATHERED_LINES], len: 0 }
    }
}

impl Prefetches {
    /// Adds all of `value`.
    #[inline]
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    /// Adds all of `value`, and its counts of references, which lie before it.
    #[inline]
    pub fn add_shared<T: ?Sized>(&mut self, value: &Arc<T>) {
        self.add_counted(Arc::as_ptr(value).cast(), size_of_val(&**value));
    }

    /// The same for a value that an [`Arc`] has, or has had, at `start`.
    #[inline]
    pub fn add_counted(&mut self, start: *const u8, size_bytes: usize) {
        const COUNTS_BYTES: usize = 2 * size_of::<usize>();
        self.add_bytes(start.wrapping_sub(COUNTS_BYTES), COUNTS_BYTES + size_bytes);
    }

    /// Lets `add` add for each of `items`, and issues it all.
    #[inline]
    pub fn stage<T>(&mut self, items: impl IntoIterator<Item = T>, add: impl Fn(&mut Self, T)) {
        items.into_iter().for_each(|item| add(self, item));
        self.issue();
    }

    /// Adds memory that need not be initialized, or even be there.
    #[inline]
    pub fn add_bytes(&mut self, start: *const u8, size_bytes: usize) {
        for line in lines(start, size_bytes) {
            if self.len == GATHERED_LINES {
                self.issue();
            }
            self.lines[self.len] = line;
            self.len += 1;
        }
    }

    /// Issues those that have been added.
    #[inline]
    pub fn issue(&mut self) {
        self.lines[..std::mem::take(&mut self.len)].iter().copied().for_each(prefetch_line);
    }
}

#[inline]
fn lines(start: *const u8, size_bytes: usize) -> impl Iterator<Item = *const u8> {
    let count = (start.addr() % CACHE_LINE_BYTES + size_bytes).div_ceil(CACHE_LINE_BYTES);
    (0..count).map(move |line| start.wrapping_add(line * CACHE_LINE_BYTES))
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
