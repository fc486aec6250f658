# After a restore, a clone read a newer input again

**Found by** an independent tester (a model), as f4-3 and f4-8, on the first version of declared topologies.

**How it showed.** A job had gained an input, and was restored to an earlier snapshot. The next snapshot left that input's offsets out. And after a rebuild of one partition, a whole snapshot was refused.

**Cause.** A restore took the snapshot's declaration. A rebuild clears it, and each partition had to have one.

**Fix.** A restore keeps the present declaration. A store counts if any of its partitions has one.

**Test.** `neitherARestoreNorARebuildChangesWhatAJobHasDeclared`.

**Cost.** After a restore into an empty cluster, a job is undeclared until it opens.
