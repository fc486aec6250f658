# A record 90 s ahead stopped a job with sessions of 30 minutes

f9-3, from [the fix of known-16](record-minutes-ahead-closes-current-windows.md). Found by an independent tester (a model). Fixed.

**How it showed.** The job stopped, though no later record would have been dropped. With a handler that goes on, a join lost the record's pairs, while its store took the record.

**Cause.** Sessions and joins were allowed only their grace.

**Fix.** They are allowed their gap or width too, since a present record is late only beyond that. A join and its stores now have one limit.
The same was tried for sliding windows, and lost a count: a record's own window ends at its time, so any lead beyond the grace closes it.

**Test.** The wide cases of `itIsRefusedOnlyIfItWouldCloseACurrentWindow`.

**Cost.** Within that, an older session still ends early by the lead, as Streams defines it.
