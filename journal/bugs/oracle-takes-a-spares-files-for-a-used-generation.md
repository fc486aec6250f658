# The oracle called a generation used when a claim had only taken files back from the spare

A fault of the simulation, and not of the store. Fixed.

**How it showed.** Three seeds failed with "generation used again", each on another change that only shifted the timing. In each, a manifest was restored by hand, claimed, restored again and claimed again under the same generation.

**Cause.** The rule keeps two primaries from writing under one generation. A claim that has written nothing of its own raises no fence, and the oracle allowed its generation to come again.
But it took any file that the manifest before had lacked for such a write. After a restore, a claim takes the later snapshots from the spare, and their files are an earlier generation's.

**Fix.** For a claim, only a new file of its own generation counts. Every other commit counts as before, and so does every write of a fence.

**Test.** Seed 6000000000034 failed at 62 s and now runs to its end, on the commit that showed it. That commit was never merged, and no seed of today's code is known to reach the case.
