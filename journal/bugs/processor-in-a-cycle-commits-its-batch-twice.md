# A processor in a cycle of closes committed its batch twice

From [the fix of known-7's cycle](cache-logs-only-the-first-row-of-a-close.md). Found by an independent tester (a model). Fixed.

**How it showed.** A processor that sends its batch in `close`, and does not clear it, gave 162 results for 108.

**Cause.** The same object was started and closed a second time.

**Fix.** The job's supplier makes a new one for that, as it does when a task moves.

**Test.** `aProcessorInThatCycleForwardsItsBatchOnce`.

**Cost.** One more call of the supplier.
