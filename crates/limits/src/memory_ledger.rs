use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

/// How much more memory a process may take. Clones share the one figure.
///
/// Whatever holds much enters it here first. No count can include every buffer of every library, so
/// [`MemoryLedger::reconcile`] replaces the sum with a measurement many times a second.
#[derive(Clone, Debug)]
pub struct MemoryLedger {
    free_bytes: Arc<AtomicI64>,
    /// Entered, and not known to be allocated yet.
    promised_bytes: Arc<AtomicI64>,
    excess_bytes: Arc<AtomicU64>,
    /// The part of what was entered that is connections' buffers, and their requests and replies that wait.
    connection_bytes: Arc<AtomicU64>,
    limit_bytes: i64,
    reserve_bytes: u64,
}

/// One that never runs out.
impl Default for MemoryLedger {
    fn default() -> Self {
        Self::new(i64::MAX as u64 / 2, 0)
    }
}

impl MemoryLedger {
    /// The last `reserve_bytes` below the limit are for what cannot wait.
    pub fn new(limit_bytes: u64, reserve_bytes: u64) -> Self {
        let limit_bytes = limit_bytes as i64;
        let free_bytes = Arc::new(limit_bytes.into());
        let (promised_bytes, excess_bytes, connection_bytes) = Default::default();
        Self {
            free_bytes,
            promised_bytes,
            excess_bytes,
            connection_bytes,
            limit_bytes,
            reserve_bytes,
        }
    }

    /// What work that can wait should leave free.
    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_bytes
    }

    /// What is left below the limit, the reserve included. Negative while overdrawn.
    pub fn free_bytes(&self) -> i64 {
        self.free_bytes.load(Relaxed)
    }

    /// What is left for work that someone waits for. It may take half of the reserve, since its sizes
    /// are estimates, and the rest is for what cannot be refused.
    pub fn urgent_bytes(&self) -> i64 {
        self.free_bytes() - self.reserve_bytes as i64 / 2
    }

    /// How far the process was last measured to be into the margin below its bound. Whatever is
    /// counted stops short of that, so anything but zero is an emergency.
    pub fn excess_bytes(&self) -> u64 {
        self.excess_bytes.load(Relaxed)
    }

    /// For whoever measures.
    pub fn set_excess(&self, bytes: u64) {
        self.excess_bytes.store(bytes, Relaxed);
    }

    /// Enters `bytes`, unless less than `leave_bytes` would then be free.
    pub fn try_take(&self, bytes: u64, leave_bytes: u64) -> bool {
        let take = |free| Some(free - bytes as i64).filter(|&left| left >= leave_bytes as i64);
        self.free_bytes.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// Enters `bytes`, even if that overdraws it.
    pub fn take(&self, bytes: u64) {
        self.free_bytes.fetch_sub(bytes as i64, Relaxed);
    }

    /// Undoes a take.
    pub fn give_back(&self, bytes: u64) {
        self.free_bytes.fetch_add(bytes as i64, Relaxed);
    }

    /// For something of a connection whose size has changed.
    pub fn recharge(&self, before_bytes: u64, after_bytes: u64) {
        self.free_bytes.fetch_add(before_bytes as i64 - after_bytes as i64, Relaxed);
        self.connection_bytes.fetch_add(after_bytes.wrapping_sub(before_bytes), Relaxed);
    }

    /// What connections hold.
    pub fn connection_bytes(&self) -> u64 {
        self.connection_bytes.load(Relaxed)
    }

    /// Changes how much of what was entered may not be allocated yet, so that no measurement finds it.
    pub fn promise(&self, change_bytes: i64) {
        self.promised_bytes.fetch_add(change_bytes, Relaxed);
    }

    /// What was entered, and may not be allocated yet.
    pub fn promised_bytes(&self) -> i64 {
        self.promised_bytes.load(Relaxed).max(0)
    }

    /// Sets what is in use to the promises and the bytes that `measure` finds. Entries made meanwhile
    /// still count. One caller at a time.
    pub fn reconcile(&self, measure: impl FnOnce() -> u64) {
        let before_bytes = self.free_bytes();
        let used_bytes = self.promised_bytes() + measure() as i64;
        self.free_bytes.fetch_add(self.limit_bytes - used_bytes - before_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_measurement_replaces_the_count_but_not_what_was_taken_during_it() {
        let ledger = MemoryLedger::new(100, 10);
        assert!(ledger.try_take(60, 10) && !ledger.try_take(31, 10));
        ledger.reconcile(|| {
            ledger.take(15);
            90
        });
        assert_eq!(ledger.free_bytes(), -5);
        ledger.give_back(60);
        assert!(ledger.try_take(55, 0) && !ledger.try_take(1, 0));
        ledger.promise(55);
        ledger.reconcile(|| 30);
        assert_eq!(ledger.free_bytes(), 15);
    }
}
