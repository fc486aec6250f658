# The durable offset can rise on a file that a late delete has taken after a restore

Found while fixing `admitted-1`. Open.

**How it shows.** A manifest write that was on its way lands on a restored manifest. Its new file still exists when the next
primary claims, so the write is kept. Then a delete of that file, which was on its way too, lands. No backup has the file. Until
an orphan scan or a claim finds it missing, the durable offset rises, and the log may be trimmed. Reads that need the file fail
with `Corrupt`.

**Cause.** Neither request can know of the restore, and a delete has no condition.

**What was considered.** To undo every such write, whether or not its files are there. But a claim cannot tell it from an operator who
restores the next backup because the last one was of no use, and would undo that for ever. To wait for late deletes needs a bound
on how late they are, and a paused node has none.

**Test.** `the_durable_offset_stands_still_if_a_late_writes_file_is_deleted_after_the_claim`, which is expected to fail.
