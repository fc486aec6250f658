//! A bound on the memory that reads hold in large blocks, read-ahead and pages.
//!
//! A read cannot know how large its rows are until it meets them. So each lookup takes a [`Loan`]
//! just before it allocates. If there is none to be had, the lookup ends, and the reply stops short
//! of it: the caller asks again for the rest. Only a request's first lookup waits, so that each
//! reply has a result. It cannot deadlock with others that wait while they hold loans, since one
//! request at a time may overdraw the pool. Small loans have a pool of their own too, so that they do
//! not wait behind reads of huge rows.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use tidemark_env::Env;
use tidemark_limits::{BytePermit, ByteSemaphore};
use tokio::sync::{Mutex, OnceCell, OwnedMutexGuard};

use super::background_buffer_limits::BufferLimit;
use super::memory_budget::{Charge, Class, Grant, MemoryBudget, Purpose};
use crate::constants::{
    HUGE_READ_BYTES, MAX_REQUEST_BUFFER_BYTES, MIN_CONNECTION_BYTES, OVERDRAFT_WAIT,
    SMALL_LOAN_BYTES, SMALL_LOANS_BYTES, SMALL_READ_BYTES,
};
use crate::error::Error;

/// What all reads of a node share.
pub struct ReadPool {
    env: Env,
    memory: Arc<MemoryBudget>,
    bytes: BufferLimit,
    small_bytes: ByteSemaphore,
    overdraft: Arc<Mutex<()>>,
    /// All loans together.
    lent_bytes: AtomicU64,
}

/// What one request holds. Drop it once the reply is made.
pub struct ReadMemory<'a> {
    pool: &'a Arc<ReadPool>,
    /// Most requests never borrow.
    account: OnceLock<Arc<Account>>,
    blocks: AtomicUsize,
    closed_blocks: AtomicUsize,
    is_cold: AtomicBool,
}

struct Account {
    pool: Arc<ReadPool>,
    lent_bytes: AtomicU64,
    overdraft: OnceCell<OwnedMutexGuard<()>>,
}

/// One lookup's access to its request's memory.
#[derive(Clone, Copy)]
pub struct Allowance<'a> {
    request: &'a ReadMemory<'a>,
    is_first: bool,
}

/// Counts a buffer until the last clone is dropped. The default counts nothing.
#[derive(Clone, Default)]
pub struct Loan(Option<Arc<Lent>>);

struct Lent {
    account: Arc<Account>,
    bytes: u64,
    source: Source,
}

/// What counts a loan's bytes.
enum Source {
    Pool { _grant: Grant },
    SmallPool { _permit: BytePermit, _charge: Charge },
    Overdraft { _charge: Charge },
}

impl ReadPool {
    pub fn new(env: &Env, memory: &Arc<MemoryBudget>) -> Arc<Self> {
        let bytes = BufferLimit::new(memory, Class::Loan);
        let small_bytes = ByteSemaphore::new(SMALL_LOANS_BYTES, SMALL_READ_BYTES);
        let (overdraft, lent_bytes) = Default::default();
        Arc::new(Self {
            env: env.clone(),
            memory: memory.clone(),
            bytes,
            small_bytes,
            overdraft,
            lent_bytes,
        })
    }

    pub fn lent_bytes(&self) -> u64 {
        self.lent_bytes.load(Relaxed)
    }

    /// Whether there would be room for `bytes` beside a read of a huge row, if connections and reads held nothing.
    /// Those are evicted or held back as memory runs out, so a writer need not give way to them.
    pub fn has_room_but_for_callers(&self, bytes: u64) -> bool {
        let ledger = &self.memory.ledger;
        // The ledger has a loan twice: as a promise, and as measured once it is filled.
        let room_bytes = (ledger.connection_bytes() + 2 * self.lent_bytes())
            .saturating_add_signed(self.memory.cedable_bytes(true));
        ledger.excess_bytes() == 0 && room_bytes >= bytes + HUGE_READ_BYTES + MIN_CONNECTION_BYTES
    }
}

impl<'a> ReadMemory<'a> {
    pub(crate) fn new(pool: &'a Arc<ReadPool>) -> Self {
        let (account, blocks, closed_blocks, is_cold) = Default::default();
        Self { pool, account, blocks, closed_blocks, is_cold }
    }

    /// The most small blocks that its waiting lookups can come to hold, with the results of the others. Those take no loan.
    pub fn blocks(&self) -> usize {
        self.blocks.load(Relaxed)
    }

    /// How many of those were for ranges that have finished since.
    pub fn closed_blocks(&self) -> usize {
        self.closed_blocks.load(Relaxed)
    }

    /// Whether any of them waits for object storage.
    pub fn is_cold(&self) -> bool {
        self.is_cold.load(Relaxed)
    }

    pub(crate) fn note_wait(&self, [blocks, closed_blocks]: [usize; 2], is_cold: bool) {
        self.closed_blocks.store(closed_blocks, Relaxed);
        self.blocks.store(blocks, Relaxed);
        self.is_cold.store(is_cold, Relaxed);
    }

    fn account(&self) -> &Arc<Account> {
        self.account.get_or_init(|| {
            let (lent_bytes, overdraft) = Default::default();
            Arc::new(Account { pool: self.pool.clone(), lent_bytes, overdraft })
        })
    }

    /// For one of the request's lookups. All but the first may fail with [`Error::NoRoom`].
    pub(crate) fn allowance(&self, is_first: bool) -> Allowance<'_> {
        Allowance { request: self, is_first }
    }
}

impl Allowance<'_> {
    /// Call it before allocating `bytes`.
    pub(crate) async fn borrow(self, bytes: u64) -> Result<Loan, Error> {
        // Boxed, to keep this rare path out of the future of every lookup.
        if bytes <= SMALL_READ_BYTES {
            Ok(Loan::default())
        } else {
            Box::pin(self.lend(bytes)).await
        }
    }

    /// A loan out of the pool, if this request and the pool have room for it now.
    pub(crate) fn try_borrow(self, bytes: u64) -> Option<Loan> {
        let has_share = self.request.account().lent_bytes.load(Relaxed) >= MAX_REQUEST_BUFFER_BYTES;
        let may_borrow = self.is_first || !has_share;
        let _grant = may_borrow.then(|| self.request.pool.bytes.try_acquire(bytes))??;
        Some(self.enter(bytes, Source::Pool { _grant }))
    }

    async fn lend(self, bytes: u64) -> Result<Loan, Error> {
        if !self.is_first {
            return self.try_borrow(bytes).ok_or(Error::NoRoom);
        }
        let (account, pool) = (self.request.account(), self.request.pool);
        let charge = || pool.memory.charge(Purpose::Buffers, bytes);
        let source = tokio::select! {
            biased;
            _grant = pool.bytes.acquire(bytes) => Source::Pool { _grant },
            _permit = pool.small_bytes.acquire(bytes), if bytes <= SMALL_LOAN_BYTES => {
                Source::SmallPool { _permit, _charge: charge() }
            }
            _ = account.overdraft.get_or_init(|| pool.overdraft.clone().lock_owned()) => {
                let ledger = &pool.memory.ledger;
                if bytes > ledger.reserve_bytes() / 4 {
                    // The reply of the last request to overdraw may still be in memory, beside its encoding.
                    let own_bytes = account.lent_bytes.load(Relaxed) as i64;
                    let room = pool.memory.until(|| ledger.urgent_bytes() + own_bytes >= 0);
                    let _ = pool.env.timeout(OVERDRAFT_WAIT, room).await;
                }
                Source::Overdraft { _charge: charge() }
            }
        };
        Ok(self.enter(bytes, source))
    }

    fn enter(self, bytes: u64, source: Source) -> Loan {
        let (account, pool) = (self.request.account(), self.request.pool);
        account.lent_bytes.fetch_add(bytes, Relaxed);
        pool.lent_bytes.fetch_add(bytes, Relaxed);
        Loan(Some(Arc::new(Lent { account: account.clone(), bytes, source })))
    }
}

impl Loan {
    pub fn is_counted(&self) -> bool {
        self.0.is_some()
    }

    /// Whether the pool had no room for it.
    pub fn is_overdraft(&self) -> bool {
        self.0.as_ref().is_some_and(|lent| matches!(lent.source, Source::Overdraft { .. }))
    }

    /// The size of buffer that it covers.
    pub fn bytes(&self) -> u64 {
        self.0.as_ref().map_or(SMALL_READ_BYTES, |lent| lent.bytes)
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.account.lent_bytes.fetch_sub(self.bytes, Relaxed);
        self.account.pool.lent_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidemark_limits::MemoryLedger;

    use super::*;
    use crate::constants::BUFFERS_PART;

    const MIB: u64 = 1 << 20;

    fn borrow(request: &ReadMemory, is_first: bool, bytes: u64) -> Option<Result<Loan, Error>> {
        request.allowance(is_first).borrow(bytes).now_or_never()
    }

    #[tokio::test(start_paused = true)]
    async fn later_lookups_end_and_first_ones_wait_but_for_one_that_overdraws() {
        let memory = MemoryBudget::new(BUFFERS_PART * 10 * MIB, Default::default(), false);
        let pool = ReadPool::new(&Env::seeded(1), &Arc::new(memory));
        let [a, b, c] = [(); 3].map(|()| ReadMemory::new(&pool));
        let _held = borrow(&a, false, 8 * MIB).unwrap().unwrap();
        assert!(matches!(borrow(&a, false, MIB), Some(Err(Error::NoRoom))), "a has its share");
        assert!(matches!(borrow(&b, false, 3 * MIB), Some(Err(Error::NoRoom))));
        let overdrawn = [(); 2].map(|()| borrow(&b, true, 30 * MIB).unwrap().unwrap());
        assert!(borrow(&c, true, 3 * MIB).is_none());
        assert!(matches!(borrow(&c, false, SMALL_READ_BYTES), Some(Ok(_))));
        assert_eq!(pool.lent_bytes(), 68 * MIB);
        drop((overdrawn, b));
        assert!(matches!(borrow(&c, true, 3 * MIB), Some(Ok(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_loan_does_not_wait_behind_huge_ones() {
        let memory = MemoryBudget::new(BUFFERS_PART * 8 * MIB, Default::default(), false);
        let pool = ReadPool::new(&Env::seeded(1), &Arc::new(memory));
        let [a, b, c] = [(); 3].map(|()| ReadMemory::new(&pool));
        let _held = [&a, &b].map(|request| borrow(request, true, 8 * MIB).unwrap().unwrap());
        assert!(borrow(&c, true, 2 * SMALL_READ_BYTES).is_some(), "it waits for the huge reads");
    }

    #[tokio::test(start_paused = true)]
    async fn a_huge_overdraft_waits_a_little_for_the_reply_before_it_to_leave() {
        let (env, ledger) = (Env::seeded(1), MemoryLedger::new(14 * MIB, 24 * MIB));
        let memory = Arc::new(MemoryBudget::new(128 * MIB, ledger.clone(), false));
        let pool = ReadPool::new(&env, &memory);
        let (request, reply_bytes) = (ReadMemory::new(&pool), 8 * MIB);
        ledger.take(reply_bytes);
        assert!(borrow(&request, true, MIB).is_some());
        assert!(borrow(&request, true, 16 * MIB).is_none());
        assert!(request.allowance(true).borrow(16 * MIB).await.is_ok(), "it may never leave");
        ledger.give_back(reply_bytes);
        let block_and_page = [16 * MIB, 8 * MIB].map(|bytes| borrow(&request, true, bytes));
        assert!(block_and_page.iter().all(Option::is_some));
    }
}
