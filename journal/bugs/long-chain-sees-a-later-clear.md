# A timer's long chain of async reads saw a later `clear()`

Suspected by a model that read [the fix of f2-4](chain-of-cached-reads-overflows-the-stack.md), and then shown. It was never released. Fixed.

**How it showed.** A timer summed 10,000 reads, each in the last one's callback, and then cleared the state. The sum was 192.

**Cause.** Once its stack was deep, the rest of the chain ran only after the timer's own code had returned.

**Fix.** The first deep link becomes the base of a trampoline. Links that the stack has no room for run in a loop there, before it returns.
We first put links off after 1,536 frames. An independent tester (a model) then got 385 of 600 from two nested chains (f8-2). So the stack's room is now probed.

**Test.** `aTimersLongChainOfReadsEndsBeforeTheCallThatFollowsIt`, `noLinkIsPutOffWhileTheStackHasRoom`.

**Cost.** A probe of 3,072 frames for every 64 calls of a deep chain. A bounded stack must unwind somewhere: in a chain that nearly fills it, or that overflows it on RocksDB, code that follows a call within a link can still run before that call's callback. Flink's API allows that.
