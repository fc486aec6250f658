# A released snapshot is back after a manifest is copied back by hand

It has no id. Found by the simulation, with [the rows that a late claim keeps](late-claim-keeps-rows-whose-files-are-gone.md). Open.

**How it shows.** In two ways.

1. The copy has the snapshot. That is how an operator undoes a `drop --snapshots delete`, in c591417b too.
2. A write that was on its way lands on the copy, which has its old ETag again. That may be the claim of an earlier copy of the same manifest, with the snapshots of the spare as it was then. Their files may be gone.

`verify` names a file that is gone, and `snapshot delete` releases the snapshot again. No read of it is wrong.

**Cause.** The bucket looks the same whether a write has landed late, or an operator has copied that same manifest back and has yet to put a file back.

**What was tried.** A claim left out each snapshot that lacked a file and that the spare no longer had. That [lost snapshots](copied-snapshot-is-dropped-for-a-missing-file.md) which an operator was putting back, and was undone.
Any rule that tells the two apart by the bucket has that fault, and a snapshot too many is the lesser harm.

**Test.** `and_a_snapshot_that_was_released_since_stays_away` is expected to fail.

**The oracle** wanted such a snapshot gone at the next claim. Now it counts its missing files as lost, as it has always done for a late flush. They must be files that a spare has had, and that the present spare has given up.
It had also begun to excuse any missing file of a late claim that kept something. That has ended. No seed is known that has such a snapshot today, so that branch is untested.
