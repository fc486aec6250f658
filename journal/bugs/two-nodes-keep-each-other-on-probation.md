# Two recovered nodes kept each other on probation

t11-4. Found by an independent tester (a model).

**How it showed.** Two of three nodes had relapsed several times, and were well again. Then the third's uploads failed, and all tasks blocked for the rest of the probation: up to 17 minutes.

**Cause.** A probation is cut short if no peer seems to serve. That ignored the peer's own trouble, so each took the other to be serving.

**Fix.** A peer on probation for a failure does not count as serving.

**Test.** `two_nodes_do_not_keep_each_other_on_probation_when_the_third_fails`.

**Cost.** None.
