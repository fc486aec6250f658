# A node of 0.1.0 served a bucket of format 2

operate-13 of c591417b. Found by the review of c591417b.

**How it showed.** `cluster/` was deleted, and an old node started first. It called sound manifests corrupt, and the rebuild that `status` advised destroyed their snapshots.

**Cause.** 0.1.0 reads no marker, so it founded a placement of format 1. New nodes joined that.

**Fix.** A member that finds the placement below the marker raises it. It rewrites the leases of those who are too old, so their next renewals lose and the planner waits them out as usual. And the client takes no drop's advice from a node that calls a later format corrupt.

Changing `stripes/place`, which 0.1.0 checks at its start, was not chosen: c591417b checks the same text, and would be shut out of its own format. Marking the leases as revoked would have let two primaries overlap.

**Test.** `a_placement_below_the_marker_is_raised_and_a_member_that_is_too_old_loses_its_tasks`, `a_manifest_that_is_too_new_for_an_earlier_releases_node_is_not_corrupt`.
The client's fix hid the node's own from its test, so `a_manifest_of_a_later_format_is_replaced_neither_by_a_drop_nor_by_its_spare` speaks to the node directly.

**Cost.** None. While only old nodes run, they and their own commands still call the manifests corrupt: those binaries cannot be changed.
