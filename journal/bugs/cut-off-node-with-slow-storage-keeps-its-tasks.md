# A node that is cut off keeps its tasks if its storage takes a second

t5-3 of c591417b. Found by an independent tester (a model).

**How it showed.** One of three nodes reached no peer, and its storage answered in 1.0 to 1.2 s. It renewed its lease, and its tasks blocked.

**Cause.** It gave each read of a peer's lease 1 s, so it never saw that the others reach each other.

**Fix.** Such a read gets a whole lease.

**Test.** `a_node_that_is_cut_off_loses_its_tasks_although_its_storage_takes_a_second`.

**Cost.** One read that hangs delays that verdict by 3 s more.
