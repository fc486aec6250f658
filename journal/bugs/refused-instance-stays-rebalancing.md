# An instance that was refused at its start stayed in `REBALANCING`

A lead, from the fix of known-9. Found by an independent tester (a model). Fixed.

**How it showed.** With the handler `SHUTDOWN_APPLICATION`, the instance never came to `ERROR`, so nothing that watches its state saw the refusal.

**Cause.** Streams adds a thread to tell the group, and stops once the group answers. That thread is refused too, before it joins.

**Fix.** If the handler has asked for a stop, a refused thread stops its instance as it ends. So does an instance's last thread, whatever has ended it.
The thread must not join, since that could create the changelog whose absence is the evidence.

**Test.** `aRefusalEndsAnInstanceWhoseHandlerWouldStopTheWholeJob`.

**Cost.** The job's other instances are not told, and go on.
