# The Java client did not start on a runtime without `jdk.management`

A lead of the review of c591417b. Fixed.

**How it showed.** `NoClassDefFoundError`, with `--limit-modules java.se,jdk.unsupported`.

**Cause.** `DirectMemory` asked HotSpot's own bean for `MaxDirectMemorySize`.

**Fix.** It reads the JVM's arguments, which any JVM gives. OpenJ9 was not run.

**Test.** `TrimmedRuntimeTest`.

**Cost.** None.
