# One stale witness made the others blame themselves for an outage

f5-2, caused by a fix to c591417b. Found by an independent tester (a model).

**How it showed.** Storage refused everybody. One node had a lease of 60 s, or had just died. The rest gave up their leases.

**Cause.** [One witness was enough](zones-fault-is-nobodys-trouble.md), though it had only not yet seen a delay. The age of its last upload was as of its last sample, on c591417b too.

**Fix.** A probe says when storage last worked for its sender. A lone witness counts only if that is well within the failure. Ages count up to the present.

**Test.** `a_witness_that_has_yet_to_notice_an_outage_makes_nobody_blame_itself`.

**Cost.** Nodes of c591417b send no such time, so of them it takes a majority.
