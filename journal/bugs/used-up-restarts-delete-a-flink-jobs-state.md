# A Flink job lost all its state once an outage had used up its restarts

The rest of flink-1 to flink-5. Found by the review of c591417b. Fixed.

**How it showed.** A job allowed one restart, and its node was away. It failed, and Flink deleted its checkpoint. After a refusal, Flink deleted the savepoint that it claimed.

**Cause.** By default Flink retains nothing of a job that has failed.

**Fix.** The backend changes that default for its own job, which then keeps both. [The decision](../flink-failures.md) has the options.

**Test.** `FailedJobTest`, on a real JobManager.

**Cost.** It sets a private field of Flink's. A failed job's checkpoints and their snapshots stay until they are claimed or disposed of. At first those of other backends' jobs on that JobManager stayed too: `anotherBackendsJobKeepsItsOwnRetention`.
