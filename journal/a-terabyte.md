# A terabyte

## The question

Do loading, recovery and the planner keep their proportions with 600 tasks, a terabyte of state and three zones?

The most that had run was 33 GB. One machine cannot hold the 2.6 TB that a bucket and two replicas take, and its nodes share one disk, one link
and one page cache. So it cannot show whether the slowest of 84 nodes holds a recovery up, whether the planner keeps unequal tasks within
disks that are 80% full, or whether a lost zone overloads the other two.

A dozen machines first find what only real machines break, and how fast a node loads. They have as many bytes on each node as the large run.

## The placement

Every node fetches the whole placement at each change, and one restart makes about seven changes. With 84 nodes and 600 tasks it had 44 kB, and 79 kB while unused slots moved.

| option | result |
| --- | --- |
| Fetch only what changed | Not built. Each join or departure deals all unused slots anew, so the largest changes are nearly the whole. It also takes a second object that must agree with the first. |
| **Store each slot's members as distances from the slot before, in lz4** | 6.5 to 7.6 kB. It now follows the tasks and the nodes, and hardly the slots. |

The bytes of a rolling restart still grow with the square of the nodes.
