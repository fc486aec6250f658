//! A bound on the memory of requests that wait, and of replies that wait to be taken.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidemark_access::Principal;
use tidemark_env::AccountId;
use tidemark_limits::{FairShare, MemoryLedger};
use tokio::sync::Notify;

/// A principal may hold this many times what is left for all. So one alone gets three quarters, and
/// however many are greedy, something is left for one that holds little.
const FAIR_SHARE_FACTOR: u64 = 3;
/// However short of memory the node is, a pool has this part of the ledger's reserve. Owners always
/// have some requests waiting, so with nothing it would refuse them all.
const LEAST_RESERVE_PART: u64 = 4;
/// Beyond that it leaves half of the reserve, or this much of it if that is more. Requests can wait for long, and
/// meanwhile a message of the largest size, or a read of the largest row, must fit beside them.
const LEFT_RESERVE_BYTES: u64 = 20 << 20;
/// Reads may always hold this part of the reserve between them. Segments wait for compactions and spills, and
/// can fill a share for seconds. Their owners' reads must not fail meanwhile.
const READS_RESERVE_PART: u64 = 16;

pub(crate) struct Pool {
    capacity_bytes: u64,
    ledger: MemoryLedger,
    used_bytes: AtomicU64,
    /// The part of that which is held by requests that cannot be dropped.
    pinned_bytes: AtomicU64,
    shares: Mutex<BTreeMap<(Principal, AccountId), Weak<Share>>>,
}

/// One principal's part of a pool. A principal that several jobs use has one more for each.
pub(crate) struct Share {
    pool: Arc<Pool>,
    used_bytes: AtomicU64,
    /// Wakes the waiting requests that may be dropped.
    pub shed: Notify,
}

/// Memory that counts for a share until this is dropped.
pub(crate) struct Charge {
    share: Arc<Share>,
    bytes: u64,
    is_pinned: AtomicBool,
}

impl Pool {
    pub fn new(capacity_bytes: u64, ledger: MemoryLedger) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes,
            ledger,
            used_bytes: AtomicU64::new(0),
            pinned_bytes: AtomicU64::new(0),
            shares: Mutex::default(),
        })
    }

    /// The principal's share, which outlasts its streams for as long as anything is charged to it.
    pub fn share(self: &Arc<Self>, principal: Principal) -> Arc<Share> {
        self.share_for_job(principal, AccountId::default())
    }

    pub fn share_for_job(self: &Arc<Self>, principal: Principal, job: AccountId) -> Arc<Share> {
        let (mut shares, owner) = (self.shares.lock(), (principal, job));
        shares.get(&owner).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let (used_bytes, shed) = Default::default();
            let share = Arc::new(Share { pool: self.clone(), used_bytes, shed });
            shares.insert(owner, Arc::downgrade(&share));
            share
        })
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    pub fn used_by_principal(&self) -> Vec<(Principal, u64)> {
        let shares = self.shares.lock();
        let used = |share: &Weak<Share>| Some(share.upgrade()?.used_bytes.load(Relaxed));
        shares.iter().filter_map(|((who, _), share)| Some((who.clone(), used(share)?))).collect()
    }

    /// Drops those of the principal's waiting requests that change nothing.
    pub fn shed(&self, principal: &Principal) {
        let shares = self.shares.lock();
        let own = shares.iter().filter(|((who, _), _)| who == principal);
        own.filter_map(|(_, share)| share.upgrade()).for_each(|share| share.shed.notify_waiters());
    }

    fn left_bytes(&self) -> u64 {
        let (used_bytes, ledger) = (self.used_bytes(), &self.ledger);
        let reserve_bytes = ledger.reserve_bytes();
        let leave_bytes = LEFT_RESERVE_BYTES.clamp(reserve_bytes / 2, reserve_bytes);
        let room_bytes = used_bytes.saturating_add_signed(ledger.free_bytes() - leave_bytes as i64);
        let least_bytes = reserve_bytes / LEAST_RESERVE_PART;
        room_bytes.max(least_bytes).min(self.capacity_bytes).saturating_sub(used_bytes)
    }
}

impl Share {
    pub fn is_full(&self) -> bool {
        let limit_bytes = FairShare::new(FAIR_SHARE_FACTOR).limit(self.pool.left_bytes());
        self.used_bytes.load(Relaxed) > limit_bytes
    }

    pub fn is_full_for_reads(&self) -> bool {
        let Pool { ledger, pinned_bytes, .. } = &*self.pool;
        self.is_full()
            && self.pool.used_bytes().saturating_sub(pinned_bytes.load(Relaxed))
                >= ledger.reserve_bytes() / READS_RESERVE_PART
    }

    pub fn charge(self: &Arc<Self>, bytes: u64) -> Charge {
        self.used_bytes.fetch_add(bytes, Relaxed);
        self.pool.used_bytes.fetch_add(bytes, Relaxed);
        self.pool.ledger.recharge(0, bytes);
        Charge { share: self.clone(), bytes, is_pinned: AtomicBool::new(false) }
    }
}

impl Charge {
    /// Notes that it is held by a request that cannot be dropped, such as a segment.
    pub fn pin(&self) {
        if !self.is_pinned.swap(true, Relaxed) {
            self.share.pool.pinned_bytes.fetch_add(self.bytes, Relaxed);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if *self.is_pinned.get_mut() {
            self.share.pool.pinned_bytes.fetch_sub(self.bytes, Relaxed);
        }
        self.share.used_bytes.fetch_sub(self.bytes, Relaxed);
        self.share.pool.used_bytes.fetch_sub(self.bytes, Relaxed);
        self.share.pool.ledger.recharge(self.bytes, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_party_leaves_a_quarter_of_what_it_found() {
        let pool = Pool::new(6400, MemoryLedger::default());
        let fill = |host: u8| {
            let share = pool.share(Principal::Host([host; 4].into()));
            std::iter::from_fn(|| (!share.is_full()).then(|| share.charge(1))).collect::<Vec<_>>()
        };
        let held = [fill(1), fill(2), fill(1), fill(3)];
        assert_eq!(held.each_ref().map(Vec::len), [4801, 1200, 0, 300]);
        drop(held);
        assert_eq!(pool.used_bytes(), 0);
    }

    #[test]
    fn requests_that_wait_on_a_small_node_leave_room_for_the_largest_row() {
        let ledger = MemoryLedger::new(28 << 20, 24 << 20);
        let share = Pool::new(32 << 20, ledger.clone()).share(Principal::Host([1; 4].into()));
        let _held: Vec<_> =
            std::iter::from_fn(|| (!share.is_full()).then(|| share.charge(1 << 10))).collect();
        assert!(ledger.free_bytes() >= 20 << 20, "they leave {} MiB", ledger.free_bytes() >> 20);
    }

    #[test]
    fn an_overdrawn_ledger_still_lets_a_few_requests_wait() {
        let ledger = MemoryLedger::new(10_000, 400);
        ledger.take(20_000);
        let share = Pool::new(6400, ledger).share(Principal::Host([1; 4].into()));
        let held: Vec<_> =
            std::iter::from_fn(|| (!share.is_full()).then(|| share.charge(1))).collect();
        assert_eq!(held.len(), 76);
    }
}
