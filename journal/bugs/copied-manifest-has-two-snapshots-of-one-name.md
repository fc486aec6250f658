# A manifest that was copied back had two snapshots of one name

f10-5, in [the spares](../spare-manifest.md). Found by an independent tester (a model).

**How it showed.** `get --snapshot` read the deleted one, and `backup` refused.

**Cause.** The claim joined both lists by id alone.

**Fix.** The later snapshot of a name replaces the copy's.

**Test.** `a_copy_brings_no_snapshot_back_whose_name_has_been_used_again`.

**Cost.** None.
