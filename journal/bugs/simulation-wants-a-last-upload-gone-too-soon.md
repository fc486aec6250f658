# A former primary's last upload stayed for 15 minutes

This is known-52 of c591417b. Found by the eighth check.

**How it showed.** Seed 1000770000385 failed with "an orphan stays". A node that had lost its slot earlier got an upload through, and exited.

**Cause.** When a member left, a node scanned only the slots that it gained by that. The next scan of the others came after 15 minutes.

**Fix.** 45 s after a member has left, each node scans all its slots. Our first change only gave the oracle 15 minutes for such a file. An independent tester (a model) judged that weaker, and it has its 150 s again.

**Test.** `the_last_upload_of_a_former_primary_goes_soon_after_it_exits`.

**Cost.** A listing and a GET for each partition whenever a member leaves. An upload that lands even later waits for the scans after 15, 30 and 60 minutes, since nothing tells when the last can land.
