# One refused allocation lowered a Java client's memory for good

Suspected by an independent tester (a model) from reading, and then shown. Fixed.

**How it showed.** Other code held the JVM's direct memory for a moment. The client then stayed at 16 MiB, and the refused slab still counted against the process's other clients.

**Cause.** `PagePool.addSlab` neither gave back what it had reserved, nor tried again.

**Fix.** It gives that back, and tries again after 4 s, doubling up to 17 minutes.

**Test.** `aSlabThatTheJvmRefusesIsNotCountedAndIsAskedForAgain`.

**Cost.** Each further refusal costs a full collection and half a second.
