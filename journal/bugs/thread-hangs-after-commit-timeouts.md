# A stream thread hangs after two commits time out

Found by [the audit](../audit.md), which then excused it. Fixed.

**How it showed.** The thread never came back from closing its producer. It does so with Kafka's own producer too, if that hears nothing for twice `max.block.ms` and a processor writes in its `close`.

**Cause.** After a timeout Streams commits again, and then closes the tasks, which may write. The producer is still ending the transaction. It puts such a record in its buffer
before it refuses it, never sends it, and waits for it when it is closed. The bug is Kafka's, but the client closes the producer whenever it gives tasks up.

**Fix.** Once any step of a commit has failed, `ProducerWrapper` answers each further send and commit of that producer as fenced. Streams gives the tasks up and makes a new producer,
and the log decides what was committed.

**Test.** `CommitTimeoutTest`, which stalls a real producer's network thread. The audit excuses no dead thread any more, and restarts no instance for one.

**Cost.** None: the tasks were given up at the next poll in any case.
