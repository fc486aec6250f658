# Jobs that ran on c591417b were refused for direct memory

f6-1, from the first fix of streams-3. Found by an independent tester (a model). It was never released. Fixed.

**How it showed.** 256 MiB with a limit of 288 MiB now wanted 292. A large `fetch.max.bytes` was refused too, and so were many threads with `group.protocol=streams`.
A client that was never closed, as after a failed `KafkaStreams` constructor, kept its reservation. Our own tests needed a limit of 32 GiB.

**Cause.** Each instance reserved its whole budget and its largest possible fetches, which most never use.

**Fix.** Nothing is reserved. Fetches need no direct memory to speak of, and a cache counts only what it has taken: see [the decision](../java-direct-memory.md). The one refusal left is that of c591417b.

**Test.** `aFetchMayBeLargerThanAllDirectMemory`, `aBudgetThatIsNotUsedTakesNothingFromOtherClients`.

**Cost.** As for [streams-3](fetches-overrun-direct-memory.md).
