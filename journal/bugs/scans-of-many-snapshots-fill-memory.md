# Scans that went round many snapshots each had a table of their own

Found by the review of c591417b, as a lead.

**How it showed.** 500 open scans of a partition of 1,000 files took a node from 82 to 222 MiB.

**Cause.** A replica remembered four open snapshots. A fifth made it forget the first, though scans still held that.

**Fix.** It keeps four open, and finds any other for as long as a scan holds it.

**Test.** `scans_that_go_round_many_snapshots_share_the_tables_of_their_files`.

**Cost.** None. One table for each snapshot that is being scanned is still only measured, and not counted.
