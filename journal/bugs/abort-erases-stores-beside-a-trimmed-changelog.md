# An abort erased the stores with logging off beside an idle changelog that was trimmed

f17-4, from [the fix of t12-3](rolled-back-store-is-stale-after-a-punctuator-elsewhere.md), and never released. Found by an independent tester (a model). Fixed.

**How it showed.** Retention had emptied one of the task's changelogs. After an abort its stores with logging off were empty.

**Cause.** A saved end is the offset of the last commit's marker. That was gone, so the start could not rule out a later commit.

**Fix.** It then reads from the next offset.

**Test.** `evenIfATrimHasTakenTheLastCommitsMarker`.

**Cost.** If the task had not written that changelog, the offset may have been the only record of another owner. A trim that ends just between that record and its marker then goes unseen.
