# An outage of all storage moved the tasks of the node with the longest lease

cluster-5 of c591417b. Found by the review of c591417b.

**How it showed.** Leases of 20, 4 and 4 s.

**Cause.** Each node capped what it told at half of its own lease. Those with short leases also forget an outage sooner.

**Fix.** Nodes tell their true delays, and each remembers its peers' for as long as its own.

**Test.** `an_outage_of_all_storage_moves_nothing_among_unequal_leases`.

**Cost.** A node that stays cut off after a shared outage is judged 5 s later.
