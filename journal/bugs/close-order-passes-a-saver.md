# A processor that only read a table closed before one whose rows it was to send

f9-2, from [the order of closes](cache-logs-only-the-first-row-of-a-close.md). Found by an independent tester (a model). Fixed.

**How it showed.** One `close` saved a batch in a store, and a later one forwarded that store's rows. The second ran first, and sent nothing.

**Cause.** Each processor that was connected to a table's store was pulled forward, past all others.

**Fix.** The processors behind the table are put off instead, and only those with a `close` of the job's. Two that share a store always keep Streams' order.

**Test.** `twoProcessorsThatShareAStoreCloseInStreamsOrder`.

**Cost.** A processor behind a table that shares a store with the table's writer is one more cycle, and misses that writer's last rows.
