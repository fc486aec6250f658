# How does an async operator avoid waiting for batches?

**The problem.** Flink buffers async state requests and hands them over in batches. It also runs one record of a key at a time. If cache hits went through that
buffer, a hot key would get through one record for each round trip, however much is cached.

So a call starts at once if its record holds the key, and returns a completed future if memory can answer it. Flink does not say publicly whether a record holds
its key, so that takes one method handle. Only a miss goes through the buffer, which then decides when reads are sent.
