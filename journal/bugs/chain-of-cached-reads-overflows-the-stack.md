# A chain of async reads overflowed the stack

state-5 of c591417b. Found by the review of c591417b, and again in timers (f2-4) by an independent tester (a model) after the first fix. Fixed.

**How it showed.** `StackOverflowError` after 1,275 cached reads, each in the last one's callback.

**Cause.** A hit gives a completed future, whose callback runs on the caller's stack.

**Fix.** Every 32th call of a record looks at the stack. Once that has grown by 512 frames, its answer comes as mail. In timers and [operators that wait](../flink-overlap.md), the chain [goes on with a larger stack](long-chain-sees-a-later-clear.md). A plain count would also have deferred calls in a wide loop.

**Test.** `aLongChainOfCachedReadsDoesNotOverflowTheStack`, `aTimersLongChainOfReadsEndsBeforeTheNextTimer`.

**Cost.** A walk of the stack for every 32 calls of one record.
