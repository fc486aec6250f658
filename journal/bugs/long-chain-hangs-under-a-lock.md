# A very long chain of async calls hung under a lock, or crawled on its way back

f14-2, from [the larger stack](long-chain-sees-a-later-clear.md). Found by an independent tester (a model). It was never released. The hang and the delay are fixed.

**How it showed.** 5,000 links that each took a `ReentrantLock` hung the task for good. With a `thenApply` on the way back, 5,000 links took 10 s.

**Cause.** The chain's new thread waited for a lock that the task's thread held. And each callback on the way back moved to a new thread, though the stack had room again.

**Fix.** The task sees that deadlock within half a second, and throws a `StackOverflowError`, as RocksDB does on such a chain. A callback moves only within 64 frames of where the stack was found nearly full.

**Test.** `aChainThatOutgrowsTheStackUnderALockOverflowsAndDoesNotHang`, `theWayBackFromALongChainStartsFewThreads`.

**Cost.** Chains that overflow on RocksDB still do here if their links hold a lock or a monitor, or if they have about a million links. The trampoline ran those, but could reorder them, and we prefer an error to a wrong answer. Under a `ReentrantLock` the limit is up to a quarter below RocksDB's.
