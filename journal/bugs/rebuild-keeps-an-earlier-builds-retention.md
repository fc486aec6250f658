# `rebuild --retention` kept the retention of an earlier build

Found by a tester who followed the guide to an upgrade from `c677d2f`. Fixed.

**How it showed.** The command said "is rebuilt", and the store had its old retention. A late record then made the job replay the store again. If the changelog had been trimmed by then, it counted 1 in place of 4.

**Cause.** An import goes on in a store that has an earlier build's retention. Since `4985330c` a dropped store tells its predecessor's settings, so the import that fills it took those too.

**Fix.** Only a store that exists can be resumed.

**Test.** `a_rebuild_gives_a_store_of_an_earlier_build_its_longer_retention`.

**Cost.** None.
