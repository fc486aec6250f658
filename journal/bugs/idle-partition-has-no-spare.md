# An idle partition had no spare after an upgrade

f10-3, in [the spares](../spare-manifest.md). Found by an independent tester (a model).

**How it showed.** At format 3 a corrupt manifest still lost its snapshots.

**Cause.** Only a claim or a commit wrote a spare.

**Fix.** `raise-format` has each partition write one, and fails until all have.

**Test.** `an_idle_partition_gets_its_spare_when_the_format_is_raised`.

**Cost.** The command loads every partition once.
