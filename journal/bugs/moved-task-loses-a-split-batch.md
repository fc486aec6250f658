# A task that moved lost what it wrote in `close`, if the producer split that batch

Found by a tester who was trying to break [the fix for split batches](split-batch-gives-up-all-tasks.md). Fixed.

**How it showed.** With `at_least_once` and compression on Streams 3.9.0, 4.0.0 and 4.1.0, a processor saved 15 rows in `close` as its task moved. The changelog and the next owner had 7, or none. There was no error. RocksDB kept all.

**Cause.** A store's producer is flushed once and then closed by force when its last store has gone. In those versions a flush returns when a batch is split, so the close dropped the parts. The earlier fix repeats the flush only for stores that are open.

**Fix.** Before that close, the flush is repeated while the producer has an incomplete batch.

**Test.** `FencedProducerFailureTest.aProducerThatIsClosedSendsWhatItsFirstFlushHasLeft`.

**Cost.** A pause of 2 ms before each repeat.
