# A partition of over 70,000 files cannot be dropped on the smallest node

Found by a tester who was trying to break [the drop of a partition that cannot be loaded](partition-too-large-to-load-cannot-be-dropped.md). Open.

**How it showed.** A node of the default size wrote 76,000 files, and was replaced by one of 128 MiB. `tidemark drop` of the partition printed nothing, and outlasted its `--timeout`.
That of the job ended with "the node has no memory to spare for the result", and so did `tidemark stores`. With 50,000 files the drop took under a second. Nothing is lost, and a larger node can drop it.

**Cause.** To describe and to drop such a partition, the node still decodes its whole manifest. That is charged at about 67 MB here, which the node never has.

**Not fixed.** No fix was tried. One would decode the manifest without its lists of files, for a description, a listing and a final drop.

**Test.** `a_partition_is_described_for_a_drop_however_many_files_it_has`, in the node's tests, is expected to fail.
