# A job with windows could not move from RocksDB

t12-1, a regression of fa130652 that was never released. Found by an independent tester (a model). Fixed.

**How it showed.** In a rolling move of a job whose window changelog had expired records, each task that opened after the first commit stopped with "this cluster never had the store".

**Cause.** [The check for a lost store](drop-before-a-restore-lets-a-job-start-empty.md) looked for its changelog's id among the input offsets of all tasks, and all partitions of a topic have one id.

**The same mistake elsewhere.** An open asks each replica for the changelog's end, unless the input offsets name its store. Another task's offsets passed for that too, so after an owner on RocksDB a deposed leader could still start a task with old rows.

**A relative,** which another tester had suspected. The check went by the store as it was before its reads of Kafka. If another owner made the store meanwhile, that one's checkpoint stopped the job.

**Fix.** Both look only at the offsets with the changelog's partition number. The check asks for the store again before it stops, and the open starts over if that is there now.

**Tests.** `theOffsetsOfAnotherTaskDoNot`, `anotherTasksOffsetsDoNotSpareAnOpenTheQuestionToTheReplicas` and `norDoesWhatAnotherOwnersFirstOpenHasJustSaved`.

**Cost.** In a move, each task's first open asks the replicas, as was meant. The check also [mistook one pair of stores in 16,000](two-changelog-ids-that-begin-alike-stop-a-move.md).
