# A node's loads of rows stopped for good, and their files were never deleted

Found by the simulation, as seed 6000000000023: "an orphan stays". Fixed. No answer was wrong.

**How it showed.** Five files of one version were still in the bucket 700 s after it was replaced. A backtrace at the end of the run showed that a prefill held that version. The node's next prefill never got a file either.

**Cause.** A prefill, an image and a catch-up read up to eight files at once, and take them in order. Each file waited for its buffer by itself, and kept it until it was taken.
The queue granted two later files before an earlier one, and then had no room for that. Its turns alternated as if the early and the late requests were two jobs'. We did not trace why, nor whether a release has the fault.

**Fix.** The buffers are reserved one after another, so the order of the queue no longer matters.

**Wrong guesses.** A pinned view, a manifest that a replica was loading, and a delay of refusals whose timing had brought the seed out. To revert that delay made the seed pass, and would have hidden the bug.

**Test.** That seed failed without the fix. **Later** `later_files_do_not_take_the_room_that_an_earlier_one_is_slow_to_get` was added, in which the first file is slow to get its room.
