# A batch that the producer split made a thread give up its tasks

Found by a tester who ran a job with compression and a small `max.message.bytes`. Fixed.

**How it showed.** With `at_least_once` on Kafka Streams 3.9.0 or 4.1.0, the job started over at each split, and could go on without ever committing its input. No data was lost.

**Cause.** In those versions a flush returns when a batch is split, before its parts are acknowledged. The client found acknowledgements missing, and [refused the commit](retry-puts-an-older-value-last.md).

**Fix.** The flush is repeated until every record is acknowledged or a send has failed, at most 500 times. The check of their number and order is unchanged.

**Test.** `AtLeastOnceTest.aFlushThatReturnsBeforeASplitBatchIsAcknowledgedIsRepeated`.

**Cost.** A pause of 2 ms before each repeat. None if the first flush was complete.

**With transactions.** A reviewer saw that [the flush before a transaction's offsets](zombies-close-commits-after-its-task-has-moved.md) could return as early. The parts could then reach the log after the group had vouched for the thread,
and after the next owner's records. No run showed it. That flush is now repeated in the same way: `FailureModesTest.theOffsetsWaitForABatchThatTheProducerHasSplit`.
