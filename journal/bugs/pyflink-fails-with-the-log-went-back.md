# A PyFlink job failed with "the log went back"

t2-10 of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** That error, or a `ConcurrentModificationException`, when many timers wrote a map.

**Cause.** States and timers share a partition, and PyFlink writes them on two threads. A partition counts offsets for one writer.

**Fix.** A shard's writes take a lock, as does the prefetcher's list of states.

**Test.** `anotherThreadWritesStateWhileTheTaskFiresTimers`.

**Cost.** One uncontended lock for each write.
