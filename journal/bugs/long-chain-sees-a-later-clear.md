# A timer's long chain of async reads saw a later `clear()`

Suspected by a model that read [the fix of f2-4](chain-of-cached-reads-overflows-the-stack.md), and then shown. It was never released. Fixed.

**How it showed.** A timer summed 10,000 reads, each in the last one's callback, and then cleared the state. The sum was 192.

**Cause.** Once its stack was deep, the rest of the chain ran only after the timer's own code had returned.

**Fix.** No link is put off. When a probe finds the stack nearly full, the next callback runs in a thread with a stack of 512 MiB, while the task's thread waits (`DeepStack`). That thread has the task's mailbox, thread-locals, interrupts and cursors meanwhile.

| tried | outcome |
| --- | --- |
| A trampoline, which put links off after 1,536 frames. | An independent tester (a model) got 385 of 600 from two nested chains (f8-2). |
| The same, only when a probe of 3,072 frames overflowed. | 385 of 600 again, on Flink 2.2.1 in CI. We think that the probe was not compiled yet, and so took most of the stack. Longer chains were reordered in any case. |
| Running put-off links before the record's next call of state. | Not built. It would miss what follows a call and is no call of state, such as `collect`. To keep that order, every link's frame must stay on some stack. |

**Test.** `noLinkOfAChainThatOutgrowsTheStackIsReordered` (100,000 links), `noLinkIsPutOffWhileTheStackHasRoom`, and the others on long chains in `AsyncTimersTest`.

**Cost.** A probe of 1,024 frames for every 32 calls of one record, and a thread's start for a chain that nearly fills the stack. Such a chain takes native memory for each link, and overflows at 512 MiB. If its thread holds a monitor it stays there, and overflows as on RocksDB. So does one that [takes a lock in every link](long-chain-hangs-under-a-lock.md). Thread-locals follow only if `java.lang` is open, as Flink's default options make it.
