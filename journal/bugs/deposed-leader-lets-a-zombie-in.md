# A superseded Rust owner opened its store again while a broker was cut off from its controller

Found by a tester who was trying to break [a fix of the catch-up](outage-ends-an-idle-owners-catch-up.md), which had caused it. Fixed.

**How it showed.** A task moved while the old leader of its partitions still took itself for the leader. The idle old owner's catch-up opened the store, and the rightful owner got `Fenced`, in 7 of 9 tries. No row was lost.

**Cause.** That fix had an idle owner confirm that it still is one by reading the end of its partition of positions. The deposed leader answered with its old end.

**Fix.** That part is undone. A confirm is a transaction again, which needs the in-sync replicas.

**Test.** `a_retired_producer_is_fenced_though_no_read_shows_its_successor`. It replaces a test that wanted the opposite.

**Cost.** The catch-up's [narrow case](outage-ends-an-idle-owners-catch-up.md#an-outage-that-begins-during-that-very-call) needed another fix.
