# A stale spare replaced a corrupt manifest

f10-4, in [the spares](../spare-manifest.md). Found by an independent tester (a model).

**How it showed.** After a cluster had had nodes of e85504b8, old values were read, and a snapshot was unknown.

**Cause.** That unreleased build has format 3, and writes no spares.

**Fix.** A spare stands in only if the fence shows no later primary. Otherwise the manifest is reported as corrupt. `raise-format` brings such spares up to date.

**Test.** `a_spare_that_a_later_primary_has_left_behind_replaces_no_manifest`.

**Cost.** None.
