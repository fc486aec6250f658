# A file that was found corrupt was forgotten before the trim

This is f1-3 of c591417b. Found by an independent tester (a model).

**How it showed.** A command had named a corrupt file, but `stores` or `inspect` gave its partition's durable offset. After that trim no rebuild worked.

**Cause.** Only a node's memory knew of a corrupt file, for 15 minutes and 64 partitions, and `backup` told no node. A missing one is always found, by a listing.

**Fix.** The manifest marks such a file. Reads on either replica, compactions, `verify`, restores and `backup` all have the primary read it again, and that sets or clears the mark. The new request `CheckObject` carries the report.

**Test.** `a_corrupt_file_holds_the_trim_back_through_a_restart`, `whoever_has_found_it_and_until_it_is_found_sound`, `a_file_that_a_backup_has_found_corrupt_holds_the_trim_back_through_a_restart`.

**Cost.** A read's report follows its reply, so a crash in between forgets it. `inspect FILE` has no node to tell. A node of an earlier release drops the mark.
