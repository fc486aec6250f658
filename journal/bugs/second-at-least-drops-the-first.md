# A second `atLeast` of a `TidemarkReader` dropped the first one's offsets

Lead 4 of the report streams of c591417b, and t2-8. Found by the review of c591417b, and by an independent tester (a model). Fixed.

**How it showed.** A read with two bounds was answered, though the first had not been reached.

**Cause.** `ExternalStore.atLeast` replaced the offsets.

**Fix.** It keeps the higher offset of each partition.

**Test.** `aReadOfAnOffsetThatDoesNotComeFails`.

**Cost.** None.
