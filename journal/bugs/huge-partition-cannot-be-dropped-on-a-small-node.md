# A partition of over 70,000 files cannot be dropped on the smallest node

Found by a tester who was trying to break [the drop of a partition that cannot be loaded](partition-too-large-to-load-cannot-be-dropped.md). This is known-39 of c591417b. Fixed, unless the partition has snapshots.

**How it showed.** A node of the default size wrote 76,000 files, and was replaced by one of 128 MiB. `tidemark drop` of the partition printed nothing, and outlasted its `--timeout`.
That of the job ended with "the node has no memory to spare for the result", and so did `tidemark stores`. With 50,000 files the drop took under a second. Nothing is lost, and a larger node can drop it.

**Cause.** To describe and to drop such a partition, the node decoded its whole manifest. That was charged at about 67 MB here, which the node never has.

**Fix.** A listing, a description and a final drop go by the manifest's *outline*, which adds the files up one at a time. The fields that name no file are a message of their own, which the spare's stamp now shares.

**Test.** `a_partition_is_listed_and_dropped_though_its_files_are_too_many_to_decode`.

**Cost.** Listings no longer check the order of a manifest's files, which has a checksum. The node still needs room for the manifest's bytes twice, 25 MB here.

**Open.** Snapshots share the lists of the runs, so to list or keep them the node decodes all. A tombstone that keeps them would be as large. `so_is_one_that_has_a_snapshot` is expected to fail.

**Open too.** If its manifest was [copied back](copied-huge-partition-stops-listings.md) and its spare has snapshots, they are not listed until a primary has loaded it or it is dropped. `and_they_are_listed_before_that_drop` is expected to fail.
