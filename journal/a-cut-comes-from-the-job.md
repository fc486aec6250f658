# How does a snapshot know that it can be cloned?

**The problem.** `snapshot create` guessed a Streams job's stores and inputs from topic names and from its group's offsets. The review of c591417b showed seven wrong
clones from that, most with no fault. A missing offset was taken for no input, and a quiet task for one that had committed.

## What the job has

| option | against it |
| --- | --- |
| Stricter guesses from names | A clone named `JOB-mended` then blocks every later clone of `JOB`. No name tells a table's source, a former input, or a topic that the job writes. |
| Owners tell it in their answers | An idle or stopped job gives none. |
| The group's assignment | It is empty for a stopped job, and partial in a rebalance. |
| Offsets' metadata | It has 4 KiB, and expires. |
| **Each open declares the whole topology, and the manifest keeps it** | A field of format 3, written with every manifest. |

Nodes keep it as bytes. If partitions differ, as in a deploy, all that any of them says counts. We first meant to pick the current one, as that which all of its own stores have.
But while a store is being added, that is the old one. Without any declaration the strict guess remains, and each refusal says so.

## Whether rows go with offsets, without transactions

| option | against it |
| --- | --- |
| Only if all input is committed | No stopped job whose input goes on could be cloned. Nor could a busy one whose record cache keeps it quiet for 30 s. |
| The owner must answer | A quiet owner calls no node. |
| A last manifest write at a clean close | It costs each close a write, and says nothing of a running task. |
| Each commit notes the sum of its stores' offsets among its processors' metadata | We built it, and it worked. But the next row made it redundant. |
| **Compare with the changelogs' ends that each commit has, against deposed leaders** | They do not count after a rebuild or a restore, until the next commit. |

The first option is the fallback where there is no such end. A task that passes neither is tried until `--timeout`, and then taken with an obstacle, since it is still good for a backup.
A task without a store has no such end. So if it feeds a repartition topic, all its input must be committed.
A task that has started again after a crash repeats input itself, and its clone then repeats the same.

None of these options was timed.
