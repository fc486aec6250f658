//! How a span has been used, the tier of the segmented LRU that this puts it in, and the tiers' sizes. No I/O.

/// A span moves to the protected tier once it has been read or rewritten this often.
const USES_TO_PROTECT: u8 = 2;
/// In place of [`Usage::newest_rows`], for a prefix that has only been appended to.
pub const UNKNOWN_LIMIT: u8 = u8::MAX;
/// Eviction tells ages apart by this many bits after their first, so to within 3%.
const AGE_CLASS_BITS: u32 = 5;

/// How a span has been used.
#[derive(Clone, Copy)]
pub struct Usage {
    /// By [`SpanTable::now`](super::span_table::SpanTable::now).
    pub used_at: u32,
    pub uses: u8,
    /// The limit of the reads of it, if they go in reverse, or else 0. Beyond this many rows, each
    /// that is appended pushes out the lowest. Otherwise a key's history would stay for good.
    pub newest_rows: u8,
}

/// Far more rows are written than are read again. So what is unused displaces little that has been
/// used once, and neither displaces what is protected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LruTier {
    Unused,
    Probation,
    Protected,
}

/// How a span came to be known. The number is how many uses that counts for.
#[derive(Clone, Copy)]
pub enum Origin {
    Write = 0,
    Read = 1,
    Hot = USES_TO_PROTECT as isize,
}

impl Usage {
    pub fn tier(self) -> LruTier {
        match self.uses {
            0 => LruTier::Unused,
            USES_TO_PROTECT.. => LruTier::Protected,
            _ => LruTier::Probation,
        }
    }

    /// As if its rows had only been written.
    pub fn unused(self) -> Self {
        Self { uses: Origin::Write as u8, newest_rows: 0, ..self }
    }

    pub fn add_use(&mut self, now: u32) {
        (self.uses, self.used_at) = (self.uses.saturating_add(1), now);
    }
}

/// Rises with `age`, by its logarithm.
pub fn age_class(age: u32) -> usize {
    let shift = age.checked_ilog2().unwrap_or(0).saturating_sub(AGE_CLASS_BITS);
    ((shift << AGE_CLASS_BITS) + (age >> shift)) as usize
}

/// In the order of [`LruTier`].
pub type TierBytes = [u64; 3];

#[derive(Default)]
pub struct TableSizes {
    pub tier_bytes: TierBytes,
    /// How much has been protected since this was last reset.
    pub newly_protected_bytes: u64,
    /// How much was protected when the hot set was last saved or loaded.
    pub saved_bytes: u64,
}

impl TableSizes {
    pub fn all_bytes(&self) -> u64 {
        self.tier_bytes.iter().sum()
    }

    pub fn protected_bytes(&self) -> u64 {
        self.tier_bytes[LruTier::Protected as usize]
    }

    pub fn add(&mut self, usage: Usage, size_bytes: u64) {
        self.tier_bytes[usage.tier() as usize] += size_bytes;
    }

    /// Returns the usage that a span has after one more use.
    pub fn add_use(&mut self, before: Usage, size_bytes: u64, now: u32) -> Usage {
        let mut usage = before;
        usage.add_use(now);
        if usage.tier() != before.tier() {
            self.tier_bytes[before.tier() as usize] -= size_bytes;
            self.add(usage, size_bytes);
            if usage.tier() == LruTier::Protected {
                self.newly_protected_bytes += size_bytes;
            }
        }
        usage
    }
}
