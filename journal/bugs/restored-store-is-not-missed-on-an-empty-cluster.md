# A job whose store had been restored began on an empty cluster without its trimmed rows

f17-5, from [the fix of f17-1](two-changelog-ids-that-begin-alike-stop-a-move.md), and never released. Found by an independent tester (a model). Fixed.

**How it showed.** Only the input offsets showed that the job had used Tidemark. It did not stop, and a count began again at 1.

**Cause.** That fix took an incarnation for a count of opens, which fits in 32 bits. A restore raises it by 2^38.

**Fix.** The offsets of the task's own inputs may have an incarnation of 48 bits again.

**Test.** `soTheyDoIfItsStoreHadBeenRestored`.

**Cost.** None.
