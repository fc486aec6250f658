# A benchmark at full scale is killed, with no report

known-27 of c591417b. Found by the review of c591417b.

**How it showed.** `cold-cache` and `zone-loss` each ended with status 137.

**Cause.** The review measured each process at scales of 0.06 and 0.03. No node passed 0.91 of its `--memory`, and nothing leaked. But the stand-ins' files and the disk caches were on tmpfs. Scaled up, `zone-loss` needs 107 GB in its preload. In `cold-cache` the tails and the untrimmed log grow while the job is behind, from 63 to 84 GB. The benchmark checked only the size of the tmpfs, and not the memory that it shares with the processes.

**Fix.** A run ends with an error when under 3% of the machine's memory is left, and says how much is on tmpfs and in processes. A check before the start was not built: the log's growth is not known then. The full runs were not repeated, so lack of memory remains an inference from the small ones.

**Test.** `a_machine_that_is_nearly_out_of_memory_is_told_by_what_has_it`, of the rule alone.

**Cost.** None.
