# The review's leads in the cluster

| lead | outcome |
| --- | --- |
| 1. A starved neighbour shields an unreachable node. | Not shown, with three kinds of stutter in virtual time: `a_neighbour_that_hardly_runs_does_not_shield_a_node_that_is_unreachable`. |
| 2. The pause before joining again doubles up to 17 minutes. | Not shown in eight cases in virtual time, four of which are `a_node_that_has_often_resigned_takes_the_tasks_once_it_is_well_and_the_last`. The pause is still there. [A relative](bugs/node-on-probation-lets-the-other-block.md) did show. |
| 3. One slow write has the disk cache decline files for 10 s. | Only read. Those files are then read by GETs, which costs time and no answer. |
| 4. A full or read-only disk is no trouble. | Only read. The node serves from memory and by GETs, as one without a disk does. |
| 5. Storage that throttles all nodes alike revokes leases. | The review tried it, and all nodes recovered. Not tried again. |
| 6. Marks and releases of snapshots are not relayed. | Fixed. |

## Known rows on overload, and on loosened tests

| row | outcome |
| --- | --- |
| known-25: a flood of writes raises another job's read p99. | Open. [Two fixes were built](noisy-job.md#not-kept), and neither could be timed. The review's, a bound on each token's bytes before they are decoded, was not built. `noisy_job` shows the bug. |
| known-34: nodes without disks fall behind while too few are left. | Open, with no new attempt. The hot rows then fit in no memory, and GETs are limited. |
| known-35: a job once nearly stopped for 15 s around a snapshot. | The review took three snapshots of an overloaded `peak`, and saw no stall. Lead 3 is the only guess. |
| known-51: some tasks fall behind when nearly all cores are busy. | Open, with no attempt. |
| known-62: the tests of slow nodes were loosened. | With four rounds in place of five, seed 11 of the stutter's twelve fails. So such a node loses its tasks within 13 s, and not 10. The manual promises 30 s, which the tests hold. |
