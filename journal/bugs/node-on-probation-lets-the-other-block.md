# A node that is well, but on probation, lets tasks block on the only other one

t5-6 of c591417b. Found by an independent tester (a model).

**How it showed.** One of two nodes had lost storage five times, and was well. When the other's storage failed, tasks blocked for the rest of a probation of 128 s.

**Cause.** A node in trouble is no witness and is given nothing, for a time that doubles with each relapse.

**Fix.** A probation has its shortest length whenever no peer seems able to serve.

**Test.** `a_long_probation_ends_when_the_only_other_node_fails`.

**Cost.** An outage of all storage also ends a long probation.
