# A regrouped table's sums differed from RocksDB's

It has no id. Found by `scripts/kafka-matrix 3.9.0-compare`, in one run, with the clients of 4a919724.

**How it showed.** All nine keys of one task behind a repartition topic, 1_2, ended with other sums than the reference's, some higher and some lower by under 1%. The other 22 groups and all other output agreed, and `verify` passed. Both jobs had stopped writing a minute before the comparison. The machine was starved of CPU.

**Cause.** Unknown. The run moved from RocksDB to Tidemark, back, and there again, under faults. That task was closed as dirty at least twice, once after a failed commit. Streams on RocksDB is known to skip input after a commit that times out, so the fault may be from that part of the run. It may also be ours: the commit of a task's first offsets is new.

**Fix.** **Open.** None was tried, and the run was not repeated.

**Test.** None.

**Cost.** None.
