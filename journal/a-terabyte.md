# A terabyte

## The question

Do loading, recovery and the planner keep their proportions with 600 tasks, a terabyte of state and three zones?

The most that had run was 33 GB. One machine cannot hold the 2.6 TB that a bucket and two replicas take, and its nodes share one disk, one link
and one page cache. So it cannot show whether the slowest of 84 nodes holds a recovery up, whether the planner keeps unequal tasks within
disks that are 80% full, or whether a lost zone overloads the other two.

A dozen machines first find what only real machines break, and how fast a node loads. They have as many bytes on each node as the large run.
