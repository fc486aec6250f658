# `verify`, `rebuild` and `import` never ended if the node had no memory to load a partition

Found by a tester of the operator's tools. Fixed.

**How it showed.** A partition of 20,000 files was on a node that had been restarted with 128 MiB. With `--timeout 3s`, each command still ran after a minute. `verify` printed nothing, and checked no other partition.

**Cause.** A client that wants the manifest read again asked once a second until the partition was loaded, with no deadline.

**Fix.** After its timeout it fails with `Retry`, and says why. `verify` lists a job's partitions without loading them.
A second tester saw `import` still wait: after each failure it asks whether an owner has opened. That question no longer needs the partition loaded either. Only that tester's script checks this part.

**Test.** `so_does_a_refresh_of_a_partition_that_its_node_cannot_load`.

**Cost.** A command gives up on a node that would have had the memory a little later.
