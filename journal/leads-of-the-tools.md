# What came of the review's leads on the operator's tools?

The review of c591417b ended two reports with leads that it had not shown.

## Backups

| lead | outcome |
| --- | --- |
| 1. A name is mixed from two commands. | [Fixed](bugs/snapshot-shares-a-dropped-stores-name.md): `two_commands_never_share_a_name_between_them`. |
| 2. A clone without rows is unguarded after a trim. | [Shown](bugs/clone-without-rows-loses-them.md), as t3-3. |
| 3. A zombie answers with a newer owner's offsets. | Shown as t3-13, and fixed. `CloneCutTest` has it with both guarantees. |
| 4. A restore's copy has a job's own id. | [Fixed](bugs/restore-goes-to-another-snapshot.md). |
| 5. A cut at rest has another subtopology's first offset. | It is an obstacle: `an_inputs_first_commit_during_the_snapshot_is_an_obstacle`. |
| 6. A restore changes the producer id. | [Fixed](bugs/restore-lets-a-zombie-write.md). |
| 7. A restored import skips lost records. | [Fixed](bugs/restored-import-skips-lost-records.md). |
| 8. A second `clone` does not check the input. | Fixed: `a_second_command_checks_the_input_again`. |

## Operating

| lead | outcome |
| --- | --- |
| 3. `upgrade` passes over topics that it cannot see. | [Fixed](bugs/upgrade-calls-unseen-stores-sound.md). |
| 4. One timeout covers all pages of a listing. | [Fixed](bugs/founding-waits-for-a-listing-of-all-manifests.md) where it could hang. The other callers outside the circuit breaker list only leases and markers. |
| 5. `position` knows no added task. | [Fixed](bugs/position-denies-an-added-task.md). |
| 6. A customer's key is ignored. | [Fixed](bugs/customers-key-is-ignored.md). |
| 7. Throttling by KMS stops a starting node. | [Fixed](bugs/throttled-kms-stops-a-starting-node.md). |
| 8. `raise-format` names an old node that has just left. | Only read. That node is a member until the next placement. The command changes nothing, and works when it is run again. |

## Later leads, of an independent tester (a model)

| lead | outcome |
| --- | --- |
| `snapshot create --allow-behind --timeout 8s` said that the node did not answer. | It asked the node to wait 8 s for an owner. Now that is at most half the timeout. There is no test. |
| A bad deploy may begin to write one of its job's inputs, and its rollback is not refused. | Only read. The clone reads those records once, as any input. The snapshot's code does not write them again. |
| `export` has no margin before `retention.ms`. | Its records must now last an hour, or a tenth of that: `or_where_they_would_last_only_for_minutes`. |
| A Flink partition that has released a savepoint and all later checkpoints is excused by another's mark. | Not if its last snapshot is a later one that others still have. Once none has, it looks like one that its job had left before. |
| A job with a `TopicNameExtractor` is refused a clone for a later record in a global table. | It stays so: nothing shows that the job did not write that record. |
| Just after a `drop`, `snapshot create` and `backup` succeed without that partition. | Only read. It has no rows then, and the command says that no clone can be made. A restore leaves it alone, and its open replays the log, or stops if that is trimmed. |

## Random sequences of commands

[The check](../lab/README.md#the-operators-sequences) drives the real binary, so it also runs on c591417b's.

| binary | seeds | outcome |
| --- | --- | --- |
| c591417b | 24 of 60 steps | One lost a task's rows, by a restore to a damaged snapshot. Four could not restore a sound part of a snapshot. Others stopped at a flag which that release lacks, which the check now passes over. |
| this release, before manifests had spares | 8 of 60 steps, twice, and 24 of 100 | No violation. |

It has only a Rust job on logs that are not compacted, and runs one command at a time. So it reaches neither the cuts of Kafka Streams nor `export`.
