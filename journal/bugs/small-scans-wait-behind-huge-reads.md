# On a small node, one job's scans of small rows wait behind another's reads of huge rows

Found by a tester who was trying to break [the fix for large rows in a flood](large-rows-and-a-flood-pass-memory.md). It is known-24 of c591417b.

**How it showed.** A node of 128 MiB had 600 written partitions. While one job had 8 ranges of rows of 8 MiB under way, another's scan of small rows took 4.4 s, and with 80 it took 30 s. Before that fix it was 1.1 and 10 s.
No read of that other job failed, its gets of small rows never waited, and no answer was wrong.

**Cause.** Every loan of over 16 KiB, a scan's read-ahead too, waits in one queue for the pool or for the one overdraft. Since that fix, each huge read on a crowded node keeps the overdraft for half a second longer.

**Fix.** Loans of up to 2 MiB have 3 MiB of their own. [A full node now has room](../room-on-a-full-node.md) for that, and huge reads no longer wait for connections.

**Test.** `a_small_loan_does_not_wait_behind_huge_ones`.

**Cost.** Up to 3 MiB.
