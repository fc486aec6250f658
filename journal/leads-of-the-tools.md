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
| 5. `position` knows no added task. | [Fixed](bugs/position-denies-an-added-task.md). |
| 6. A customer's key is ignored. | [Fixed](bugs/customers-key-is-ignored.md). |
| 7. Throttling by KMS stops a starting node. | [Fixed](bugs/throttled-kms-stops-a-starting-node.md). |
| 8. `raise-format` names an old node that has just left. | Only read. That node is a member until the next placement. The command changes nothing, and works when it is run again. |
