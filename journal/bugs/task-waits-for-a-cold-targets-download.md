# A task had no primary while a new node downloaded its whole store

t1-8 of c591417b. Found by an independent tester (a model).

**How it showed.** A stopped job was opened just as a node joined. Opens failed for 134 s, with 70 MB at `--fill-rate 1MiB`.

**Cause.** An unused slot is released with no warm-up. A task that was claimed meanwhile reached the handover, which waited for as long as the target made progress.

**Fix.** A handover takes at most 15 s, whatever began it.

**Test.** `but_not_for_a_download_that_goes_on_and_on`.

**Cost.** Such a task waits 15 s, and then starts cold. So does one whose last flush takes its target over 15 s.
