# A rolled-back store was stale if its task had only punctuated elsewhere

t12-3, from [the fix of known-8](abort-erases-a-store-whose-loss-is-accepted.md). Found by an independent tester (a model). Fixed.

**How it showed.** An instance froze, and its task ran on another while its input was idle. Back on the first, a logged count was 29, and the stores with logging off had 13. Streams would have emptied them.

**Cause.** Saved stores came back if the input offsets were those of their commit, and a punctuator's commit moves none.

**Fix.** Each saved commit also has the ends of the task's changelogs. The next start reads them from there, and takes the commit only if their last committed records are that commit's (`ChangelogEnds`).
That also decides a commit in doubt that has logged anything, which was an expected failure.

**Test.** `norIfItHasHadNoInputThere`, `aCommitInDoubtThatHasOnlyAPunctuatorsWritesIsKept` and `orUndoneIfItHasFailed`.

**Cost.** A task with such stores asks for each changelog's end at its start, and its thread waits for a broker that is slow to answer. After an abort it waits for that to be decided, and reads the aborted records. If a changelog was trimmed past a saved commit's marker, the stores start empty.
