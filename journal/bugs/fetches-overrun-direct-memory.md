# A job died for lack of direct memory, with the flag that the client had named

streams-3 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** `Cannot reserve 24712369 bytes of direct buffer memory`, with a full cache and a backlog.

**Cause.** The check left 32 MiB for sockets. Each consumer's thread keeps a direct buffer as large as its largest fetch, which is up to 50 MiB. Nor did the check count other instances in the JVM.

**Fix.** Consumers read a fetch 64 KiB at a time, and all caches of a process together leave the sockets their spare: see [the decision](../java-direct-memory.md).

**Test.** `aFetchMayBeLargerThanAllDirectMemory`, `aClientKeepsToWhatOthersLeaveUntilTheyGiveItBack`.

**Cost.** Three more private fields of Kafka's, and a system call for each 64 KiB. Instances that do not fit together get smaller caches as they fill, and each may have 16 MiB of that on the heap.

**What failed.** We first searched the fields of a job's wrappers for Kafka's consumer. An independent tester (a model) showed that this missed one in a Spring proxy (f8-4), and threw on a field of an absent class (f8-3).
The socket's owner is now found through `metrics()`, and no wrapper is looked into.
