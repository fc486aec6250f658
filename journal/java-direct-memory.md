# How do several Java clients fit one JVM's direct memory?

**The problem.** Each client checked its own budget against the JVM's limit. Several Flink jobs, or one Streams job and its fetches from Kafka, passed that check and ran out under load.

**Chosen.** `DirectMemory` counts all reservations of a process. What a user has not set is made to fit, and only what they have set is refused.

- **Flink.** Jobs that differ only in `tidemark.memory` share the largest. Others get their own while the off-heap size has room, and then share too.
- **Streams.** An unset `fetch.max.bytes` is lowered until all consumers take a quarter of what the cache leaves, but not below 2 MiB. The default cache is at most a third of what is free.

**Not chosen.**

| option | why not |
| --- | --- |
| Count 50 MiB for each consumer, and refuse | Eight threads would need 800 MiB, and jobs that run today would not start. |
| Refuse a Flink job that does not fit | Two small jobs with different tokens could not share the guide's TaskManager. |
| One budget for all Flink jobs | One cluster's outage would stop the jobs of another, even with memory to spare. |
| Put the excess on the heap | That is how flink-16 died. |
| Map memory outside the limit | Java 17 cannot unmap it on demand. |

**What failed.** The first version kept the default of a quarter of the heap. A fourth instance was then refused, which 19 of our own tests showed.
