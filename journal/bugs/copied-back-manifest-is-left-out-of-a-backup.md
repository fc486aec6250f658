# After a manifest was copied back, a backup of a later checkpoint was confirmed without that partition

Found by an independent tester (a model), as t9-5.

**How it showed.** A stopped Flink job had one manifest put back by hand. `verify` passed, and `backup` and `restore` succeeded with 1 of 2 partitions.

**Cause.** The idle primary had not seen that manifest, and so had not given it the later snapshots of its spare. Without them the partition looked like one that its job had left behind.

**Fix.** The census has the primary look at each partition that lacks a snapshot which others have, and reads it again. `verify` does so before it checks files.

**Test.** `a_manifest_that_was_copied_back_hides_no_later_checkpoint`.

**Cost.** A command that reads a snapshot has nodes load those partitions.

**Open.** Below format 3, or if the spare is lost too, the later snapshots are gone, and nothing that the census sees tells that partition from one that was left behind.
No fix is possible there: that format has no place to keep them, or to note that they were lost. `tidemark raise-format` ends it.
`without_spares_no_backup_passes_over_a_manifest_that_was_copied_back` is expected to fail.
