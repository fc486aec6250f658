# How do several Java clients fit one JVM's direct memory?

**The problem.** Each client checked its own budget against the JVM's limit. Several Flink jobs, or one Streams job and its fetches from Kafka, passed that check and ran out under load.

**Chosen.** A budget is refused only if it does not fit by itself. `DirectMemory` counts what all pools have taken. One that can get no more lowers its budget to what it has, and 16 MiB of heap.

- **Flink.** Jobs that differ only in `tidemark.memory` share the largest. Others get their own while the off-heap size has room, and then share too.
- **Streams.** Consumers read their sockets 64 KiB at a time, since the JDK's direct buffer is as large as the read. A fetch of 10 MB then passes in a JVM with 2 MiB of direct memory.

**Not chosen.**

| option | why not |
| --- | --- |
| Count 50 MiB for each consumer, and refuse | Eight threads would need 800 MiB, and jobs that run today would not start. |
| Let the cache yield to the largest possible fetches | A job with a large `fetch.max.bytes` would lose its cache for fetches that never come. |
| Refuse a Flink job that does not fit | Two small jobs with different tokens could not share the guide's TaskManager. |
| One budget for all Flink jobs | One cluster's outage would stop the jobs of another, even with memory to spare. |
| Put the excess on the heap | That is how flink-16 died. |
| Map memory outside the limit | Java 17 cannot unmap it on demand. |

**What failed.** We first reserved each budget and each consumer's largest fetch at the start, and lowered what the user had not set. That [refused jobs that had run well](bugs/flag-of-the-last-release-is-refused.md), and three adjustments did not end that.
