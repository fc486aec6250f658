# One job's open scans stop another job's writes
Found by a tester. Fixed.

**How it showed.** On a node of 128 MiB, a `read` token kept opening scans of a window store whose files kept expiring, and read a row of each now and then.
From about 130 scans, another job's partition of 4,000 files got `BUSY` for every segment, for as long as the scans stayed open.

**Cause.** A scan's view keeps the handles of its files, about 1.3 KB each, also once they have expired or been compacted. The limit on files counts only current manifests.
When memory is short, a large partition's segments are refused, since there is no room to copy its list of files. Only views that kept unflushed segments gave way to writers.

**Fix.** That refusal now ends the views that are over 20 s old and keep a replaced file. Views of current files stay.

**Test.** `a_scan_that_keeps_expired_files_gives_way_to_a_writer_and_another_stays`.

**Cost.** Such a scan ends with an error that says to start again, even if it is not what took the memory. The files are still not counted, so a writer may be refused until the views are 20 s old.
On a node where no partition is large enough to be refused, they stay until the backstop closes their reader, and it may close other callers first.
