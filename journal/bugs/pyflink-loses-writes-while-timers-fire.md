# A PyFlink job lost writes while its timers fired

t2-13 of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** With large bundles, a map had 199,903 of 200,000 entries, with no error.

**Cause.** PyFlink serves state on a gRPC thread. The prefetch for timers, on the task's thread, shared each state's buffer for keys, so writes went under torn keys.

**Fix.** The prefetcher has a lock, and its own buffers and serializers. It looks at the network's buffers only on the task's thread.

**Test.** `anotherThreadWritesStateWhileTheTaskFiresTimers`.

**Cost.** A PyFlink job's records get no prefetch. Its timers do.
