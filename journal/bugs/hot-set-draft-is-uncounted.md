# Saving a hot set takes uncounted memory for each hot row
Found by a developer while attacking a node's memory anew. Fixed.

**How it showed.** By reading, beside [a bug of `verify`](verify-passes-memory.md). With 200,000 hot rows, a save on a node of 128 MiB took 24 MiB and was granted a fraction of that.
The list grows with the row cache, which may be most of the node.

**Cause.** The draft listed all protected spans, with their first keys, in a list that doubled as it grew, was sorted beside a copy, and was then copied into parts.
The grant covered one part.

**Fix.** The list is part of the grant, and takes at most a sixteenth of `--memory`. The spans that were last used are chosen before any is copied.

**Test.** `an_image_of_very_many_rows_is_saved_a_part_at_a_time`, in the node's tests.

**Cost.** One partition's hot set has at most about 500,000 spans for each GiB of `--memory`. A save passes over the table three times, not once, while reads of that partition wait.
