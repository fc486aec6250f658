# A manifest that was copied back from before a timestamp ceiling lost rows

This is t11-10. Found by an independent tester (a model).

**How it showed.** A bad timestamp had expired the copy's rows, a rebuild with a ceiling had brought them back, and the log was trimmed. The open replayed from the copy, and 100 of 102 rows were gone.

**Cause.** A claim had only one of the two rules by which `restore` refuses. And unlike `restore` it gave the copy no ceiling, so a copy from before the bad record would replay that record.

**Fix.** Both now use one rule. A copy that breaks it is undone, and any other gets the ceiling.

**Test.** `a_copy_from_before_a_ceiling_gets_it_or_is_undone`

**Cost.** To use such a copy, the store must be dropped first. Below format 3 there is no spare, and a copy loses all that came later, as the manual says.
