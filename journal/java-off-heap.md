# The Java client's cache and tail, off the heap

**The problem.** In [the payments job](kafka-payments.md), garbage collection took 21 to 33% of the instance's CPU, and 57% with ten times the cache. A cached row was
three objects, and a prefix eight more. All outlived several collections, so each was copied and marked again and again.

**The answer.** Rows are in pages of direct memory. Collection now takes 2 to 5% in most turns.

All figures are from a machine with a load of 40 to 200. Builds that are compared ran at the same time, with 1 GiB of state, 30 events a card and 128 MiB in the client.
Only CPU time means anything there. Take 10% for noise.

## Options

Only the last was built.

| option | against it |
| --- | --- |
| One byte array on the heap for each span | Each new id still makes objects that survive. |
| Size classes, as memcached has | Tails take between none and three quarters of the memory within seconds, and a class gives no page back. |
| A general allocator in large buffers | Fragmentation has no bound, and all threads share its lock for each write. |
| **Pages of one size. Each cache is a log, and its CLOCK hand copies what stays** | Hot entries are copied once a pass, and anything may cross a page. |

- **A prefix with one span keeps no object.** A table of longs has its address, and its objects are made for each lookup. Other spans, of up to 16 KiB, stay in a `TreeMap`.
- **Pages beyond the budget are on the heap.** A transaction that cannot be split must not use up the direct memory that Kafka's sockets need.
- **A close drops the buffers, and the JVM frees them.** `Unsafe.invokeCleaner` would be prompt, but warns on Java 24, and turns a late read into a crash.
- **The start checks the JVM's limit, and allocates nothing.** Several instances with the default size could not all have their memory at once, and seldom need it.

## What each change gains

| change | without | with |
| --- | --- | --- |
| Pages: instance's µs a payment | 88.3, 87.2 | 72.6, 68.9 |
| The same: the collector's share | 26%, 26% | 7%, 6% |
| A put no longer compares its key with the bucket's last: µs a put | 2.0 | 0.9 |
| A scan first copies twice what recent ones took, not 64 rows: µs to take one row | 11.8 | 4.3 |
| A split span gives back its room: MiB for 500,000 rows of 116 bytes | 124 | 105 |
| Abbreviated keys in a span's slots, for 5% more memory: µs a get | 3.3, 3.5 | 2.8, 2.6 |

The last four are from a loop over the core's API. In one run each, four jobs of `operators` took 10 to 25% less CPU, and three took 2 to 5% more. The others were not run.

**The price** is that a read copies its rows. In that loop, on the calling thread, in µs:

| | on the heap | in pages |
| --- | --- | --- |
| get of a single key; put | 1.0; 1.9 | 1.0; 1.2 |
| get in a span of 16 KiB; overwrite | 2.1; 3.3 | 2.8; 4.7 |
| range of 10 rows in such spans | 4.1 | 7.2 |
| a prefix's newest 10 rows, and a put | 6.0 | 6.1 |
| take a queue's head, and add to it | 5.4 | 3.2 |

Beyond the arrays that it returns, a get allocates about 90 bytes, and a range with a put about 1.3 KB. None of that survives the call.

## Wrong guesses

- **That a commit's logged records equal its puts.** The tail shared the overlay's bytes only then. But Streams gives a write its timestamp as it logs it, so they never did, and every tail had a second copy
  on the heap. No test failed. Single turns with 9 to 14% of collection were the only sign. A commit now stores the logged records, and points each write at its own.
- **That a prefix has few unflushed writes.** A Flink map is one prefix, and walking its writes was 41% of a job's CPU. A prefix with over 16 is now kept sorted once it is read.

## What is left

At a load of 30, a payment takes 42 µs in the instance, where Streams with a store in memory takes 23. The stream thread has 28 of those, and waits for about 21 more, nearly all for the events' prefetches.
The core is 13 of the 28: 4 to find and copy the ten events, 3.5 for three puts, 2.5 to prefetch, 1.5 for the other reads, and 1.5 to commit and evict.
Most of that is misses of the processor's cache, which only lookups in batches could overlap. A store that was empty at its open is slower while it is cached whole, since all its rows are in ordered spans.
