# A timer's long chain of async reads saw a later `clear()`

Suspected by a model that read [the fix of f2-4](chain-of-cached-reads-overflows-the-stack.md), and then shown. It was never released. Fixed.

**How it showed.** A timer summed 10,000 reads, each in the last one's callback, and then cleared the state. The sum was 192.

**Cause.** Once its stack was deep, the rest of the chain ran only after the timer's own code had returned.

**Fix.** The first deep link becomes the base of a trampoline. Links that are 1,024 frames deeper still run in a loop there, before it returns.

**Test.** `aTimersLongChainOfReadsEndsBeforeTheCallThatFollowsIt`.

**Cost.** A bounded stack must unwind somewhere. In a chain of over 1,500 frames, code that follows a call within a link's own callback can still run before that call's callback, as Flink's API allows.
