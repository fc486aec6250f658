# The Java tests no longer noticed a needless `Fenced` at an open

known-64 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** By reading: `TestOwner` repeated any fenced open four times.

**Cause.** That was meant for tests in which an open is sent twice, after a move or a lost reply.

**Fix.** On the shared clusters, which have no faults, it opens once. `PollingTest` already allows at most one poll in the buffer again.

**Test.** All that use `TestOwner` there.

**Left open.** `theLogDoesNotBlameKeysThatWereFound` still reads only ranges. A case with gets of windows that exist was tried, and logged no warning to check.
