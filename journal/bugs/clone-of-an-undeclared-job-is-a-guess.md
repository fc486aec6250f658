# A clone of a job that had declared nothing could skip an input, or see a global table's later rows

The rests of f4-5 and t6-1, both found by independent testers (models). See [the input](clone-skips-an-undeclared-input.md) and [the global table](clone-meets-later-rows-of-a-global-table.md). Fixed.

**How it showed.** `clone` said "is ready" for a snapshot of a Streams job on the earlier client, or on format 2, that wrote a block list and read it as a `GlobalKTable`. The clone's table had the job's later work.
The same holds for an input that the job writes. And an input for which neither the offsets nor the group's assignment spoke got no position.

Another such tester showed it on the present client too: after a rebuild or a restore on an empty cluster, which leave no declaration (t11-6), and for a job that had not reopened its stores since `raise-format` (t11-7).
A backup's declaration is not taken over, since the replay may bring a later version's work.

**Cause.** Without a declaration, the command took the job to write only its internal topics, and to read only those that Kafka showed. Both were guesses.

**What Kafka can tell.** It keeps no trace of a global table's reader, which has no group, nor of who wrote a record without a transaction. Every job's outputs have later records, so those show nothing either.
But it can tell that the job is just where the snapshot has it. A clone then begins as a restart of the job would, whatever the job's topics are.

| option | against it |
| --- | --- |
| Take each compacted topic with later records for a global table | A global table's topic need not be compacted, and other jobs' topics would refuse nearly every clone. |
| Use what the job declares by now | A rollback follows a change of the code, so that is another topology. And the job may never run again. |
| Refuse every such snapshot | No backup of c591417b could be cloned. |
| **Require a standstill, or the operator's word** | One more flag. |

Only the last was built.

**Fix.** Such a snapshot is cloned only if the job's group has no members, its offsets are the snapshot's, and no changelog has a later record. Otherwise `clone` changes nothing, lists the inputs that it knows, and asks
for a new snapshot on the present client, or for `--accept-undeclared`. All other checks hold with that flag too. `snapshot create` says so beforehand.

**Test.** `a_job_that_has_declared_nothing_is_cloned_only_from_where_it_stands`.

**Cost.** A rollback to a snapshot of c591417b needs the flag, and a job that does write what it reads cannot be rolled back to one. librdkafka shows no members in a group of `group.protocol=streams`, so [such a job counts as stopped](clone-does-not-see-a-running-streams-group.md) while it is idle.
