# The review's leads in the cluster

| lead | outcome |
| --- | --- |
| 1. A starved neighbour shields an unreachable node. | Not shown, with three kinds of stutter in virtual time: `a_neighbour_that_hardly_runs_does_not_shield_a_node_that_is_unreachable`. |
| 2. The pause before joining again doubles up to 17 minutes. | Not shown in eight cases in virtual time, four of which are `a_node_that_has_often_resigned_takes_the_tasks_once_it_is_well_and_the_last`. The pause is still there. [A relative](bugs/node-on-probation-lets-the-other-block.md) did show. |
| 3. One slow write has the disk cache decline files for 10 s. | Only read. Those files are then read by GETs, which costs time and no answer. |
| 4. A full or read-only disk is no trouble. | Only read. The node serves from memory and by GETs, as one without a disk does. |
| 5. Storage that throttles all nodes alike revokes leases. | The review tried it, and all nodes recovered. Not tried again. |
| 6. Marks and releases of snapshots are not relayed. | Fixed. |
