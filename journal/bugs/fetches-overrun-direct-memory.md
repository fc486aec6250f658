# A job died for lack of direct memory, with the flag that the client had named

streams-3 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** `Cannot reserve 24712369 bytes of direct buffer memory`, with a full cache and a backlog.

**Cause.** The check left 32 MiB for sockets. Each consumer's thread keeps a direct buffer as large as its largest fetch, which is up to 50 MiB. Nor did the check count other instances in the JVM.

**Fix.** One count for the process, and fetches that are sized to fit: see [the decision](../java-direct-memory.md).

**Test.** `FetchMemoryTest`, `clientsThatFitOnlyOneAtATimeAreNotOpenTogether`.

**Cost.** Smaller fetches where memory is short. A job whose own settings do not fit is refused at its start.

**Not counted.** Threads that are added later, and a global store's consumer, have only the room that the others leave.
