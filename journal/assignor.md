# Assigning tasks to workers

**The decision.** The Rust client ships `assign_by_primary`. It dedicates whole workers to each primary in proportion to weight, lets a
task stay while its worker has room, and spills what is left onto as few other workers as it can. The benchmark calls it, and has no assignor of its own.
Kafka Streams jobs get [`TidemarkAssignor`](#for-kafka-streams) by default.

## The problem

With tasks spread over 6 nodes we did [0.8 times RocksDB's work for each core](early-measurements.md#against-embedded-engines), and 1.4 times with tasks placed by
their primary. But only the benchmark could place them, so the better figure was nobody's. Its code sorted the tasks by primary and cut the list into equal
counts. That ignores load, and a change near the head of the list shifts tasks all the way down it.

## The options

- **Sort and cut by weight.** The fewest messages, and still nothing sticks.
- **Local search** on one cost for balance, messages and moves. It was reasoned about and not built: no single move saves a message while a worker has two tasks of
  the wrong primary, so it needs swaps, and then nobody can say what it guarantees.
- **Dedicated workers, then a greedy fill (chosen).** Each step is a known rule: largest remainders, and the heaviest task first.

For 600 tasks on 150 workers, with the busiest at ten times the mean:

| nodes | 2 | 4 | 12 | 32 |
| --- | --- | --- | --- | --- |
| pairs of a worker and a node that it reads from, of at least 150 | 150 | 150 | 155 | 165 |
| the highest load of a worker with several tasks, over the mean | 1.07 | 1.06 | 1.07 | 1.07 |

On 4 nodes, a drift of 3% in the weights moved 2 tasks. When a tenth of the workers left, 83 moved, where a tenth is 60.

Balancing by weight and by count ran at once on the same cores, in `peak` at scale 0.05 on tmpfs:

| payments a core-second | three pairs |
| --- | --- |
| by count | 16,193, 17,550, 21,578 |
| **by weight** | 16,354, 17,932, 22,552 |

That is 1 to 5%, which any ratio to `e916ed7` now includes. It has nothing to do with nodes, so a peer's tasks are balanced by the same function.

## What it does not do

- A worker that joins gets only what others have too much of. One more among 150 may stay empty until the next change.
- It is not quite a fixed point. In 2 of 20,000 random jobs a second call moved four tasks, and a third call none.
- Nothing calls it when the planner moves a task between nodes. The job pays for one more message until its next rebalance.

## For Kafka Streams

Streams tells an assignor no weights, and its instances differ in threads. With equal weights the problem is a table of how many tasks of each
primary each instance has, and a table without cycles has fewer pairs than instances and primaries together. So `TaskPlacement` keeps what fits,
fills the rest greedily, and cancels cycles. Unlike a port of the Rust function, that is a fixed point, and an instance that leaves moves no other's task.
Kafka's sticky assignor, the earlier default, knows no primaries.

**The wrong guess** was that a greedy fill would find the same plan twice. Streams moves a task in two rebalances, and it runs nowhere in
the second. In the 25th random job the second put tasks back where they had been, so every later rebalance would have moved them in vain. The
leader now remembers its plan. If the leader changes in between, the fill is merely worse, and the next rebalance mends it.

What is left undone:

- **Zones.** `TaskPlacement` prefers an instance's zone, and is tested for it, but routes name no zone, so the assignor passes none. Until they do, reads cross
  zones as before. A table without cycles is also not regrouped for zones alone.
- With `group.protocol=streams` the broker assigns tasks, and knows no primaries.
- Its gain in CPU was not measured in Java.
