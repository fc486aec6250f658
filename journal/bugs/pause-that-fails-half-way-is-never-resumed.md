# A partition could stay paused for good with `group.protocol=streams`

Lead 1 of the report streams of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** By reading, and then with a consumer that loses a partition in the middle of `pause`. It was not seen on a real broker.

**Cause.** The second attempt took the partitions that the first had paused for Streams' own.

**Fix.** `ConsumerWrapper.pause` keeps them in its set.

**Test.** `aPauseThatFailsHalfWayLeavesNoPartitionPaused`.

**Cost.** None.
