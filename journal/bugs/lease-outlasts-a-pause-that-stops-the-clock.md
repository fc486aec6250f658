# A lease outlasted a pause that stopped the monotonic clock

This is known-22 of c591417b. Found by the review of c591417b, by reading.

**How it showed.** It was never shown. A virtual machine may wake with `CLOCK_BOOTTIME` where it was, and its node would answer external readers after a takeover.

**Cause.** A node's own lease went by that clock alone.

**Fix.** It ends when either that or the wall clock says so. This helps only from when the wall clock is set right, so the guarantees keep their assumption. The row's other half stays open: no client can tell that a broker has come back with a disk older than `delete.retention.ms`, short of comparing all keys.
That broker has a put whose delete it never copied. A store that is in step reads no old record, so only a replay into an empty one takes it, and then there is nothing to compare with: a log whose row was never deleted looks the same.

**Test.** `a_node_whose_wall_clock_has_passed_its_lease_serves_nothing_until_it_has_renewed`.

**Cost.** One more reading of a clock for each segment. A wall clock that jumps ahead stops a node until its next renewal.
