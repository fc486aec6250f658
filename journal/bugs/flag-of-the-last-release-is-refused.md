# A job was refused with the direct memory that c591417b had told it to allow

f6-1, from the fix of streams-3. Found by an independent tester (a model). Fixed in part.

**How it showed.** 256 MiB with a limit of 288 MiB now wanted 292.

**Cause.** The least fetches were counted on top of the 32 MiB that are spare for sockets.

**Fix.** Fetches that fit nowhere else may take half of that spare. It holds those of four threads.

**Test.** `theSmallestFetchesOfAFewThreadsFitWhatIsSpareForSockets`.

**Cost.** None.

**Left open.** More threads at that limit, a large `fetch.max.bytes` of the job's own, and many threads with `group.protocol=streams` are still refused, with the flag to set. That is an upgrade step.
