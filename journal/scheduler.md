# One scheduler, by task

**This is a design. Only [its first step](#the-steps) is built.** Figures are measured unless they are marked as estimates.

## The problem

A node has six queues that each limit one kind of work, and none knows tasks:

| today | limits | in order of |
| --- | --- | --- |
| `rpc/turns` | a serving thread's time | job, then connection |
| `node/read/window` | a job's reads under way, by not reading its sockets | stream |
| `node/read/miss_limiter` | lookups' memory, in six semaphores | job, or arrival |
| write stalls in `node/primary/ingest` | unflushed memory | job |
| `tree/resources/compaction_pacer` | compactions' bytes a second | job |
| `tree/warm/fill_budget` | downloads under way | urgency |

The operating system ranks the threads behind them. Three measurements show what that costs:

- **Light tasks wait behind backlogs.** In `overload-with-standbys`, 60 to 100% of their reads take over 10 ms, where the target is 1%. Over half of a slow round trip pass before the node
  has read the request: the window has stopped the stream, and the light task shares that with heavy ones. [Taking large reads off the connection's thread](hot-task.md) did not change that.
- **Reads starve the flushes that they depend on.** In the full `peak` on a machine that was 1% idle, the busiest task ended 35 s behind. It had waited for a full tail for 55% of the time.
- **A late flush wastes reads, and a late read wastes itself.** Under overload about 1% of answers came after the floor had passed them, and were asked for again.

## The design

**Nodes read their sockets at all times, and queue requests by task.** A request that waits costs only its bytes. A stream is stopped only once its caller's quota is full, which takes a flood and not a backlog.

Each serving thread runs slices of 0.5 ms. It takes the next from the first of these classes that has one:

| class | work | order within it |
| --- | --- | --- |
| 1 | probes, cancels, and reads within their task's share | arrival |
| 2 | segments, flushes, and compactions that are due | the earliest deadline: a full tail, or a tree's last run slot |
| 3 | other reads | jobs in turn, and in a job the task that has had least |
| 4 | fills, and compactions that only free room | urgency, as today |

- **A task's share** is a token bucket of lookups: its job's share of the node, divided by the job's tasks that have read in the last second. It goes by use and not by size,
  so a light task that was delayed stays in class 1. A prototype that went by size left 17 to 39% of light reads late.
- **Class 1 cannot starve class 2,** since the shares add up to half of the threads' time. Class 2 cannot starve class 3 for long, since reads cause the writes.
- **Class 1 stays on its connection's thread,** as [small reads do today](serving-threads.md). The others are in one queue for the node, which any thread takes from.
- **The same classes order the disk and the GETs.** The disk's queue keeps a quarter of its depth for class 1. Without that, a light read waits 3 ms behind 192 others.
- **A slice reserves its memory before it runs,** from one of three fixed pools: lookups, unflushed segments, and background buffers. Work that gets none stays queued, and holds nothing.
  A read that needs object storage gives its thread back, and keeps only the reservation for its missing blocks.

Flushes and compactions then run on the serving threads, so their loops must yield at least every 0.5 ms. That removes the flush and compaction pools, and the thread priorities with them.

## What it deletes

| goes | lines | replaced by |
| --- | --- | --- |
| `rpc/turns`, `rpc/large_reads` | 340 | the queue of slices |
| `node/read/window`, and most uses of `rpc/hold_notice` | 160 | the quota alone |
| `node/read/miss_limiter`, `tree/resources/read_memory` | 700 | the pool for lookups |
| stalls in `node/primary/ingest` | about 100 | the pool for segments. A segment that finds no room waits unanswered, and its task's tail fills |
| `tree/resources/compaction_pacer` | 190 | deadlines in class 2, and class 4 |
| `tree/warm/fill_budget` | 240 | class 4 for the disk. Its window for the link belongs in storage's one limiter |

The memory ledger, the tokens' quotas, the backstop and storage's circuit breaker stay. We estimate the scheduler at 600 lines.

## The steps

Each can land by itself, and deletes what it replaces.

1. **Large reads run on any thread, and can be cancelled.** This is built: it is class 3's place, without its order.
2. **Queue reads by task, in place of the window.** Classes 1 and 3 for threads. This is the step that should meet the 1%.
3. **One reservation for each slice,** in place of the miss limiter and the read memory. Give the disk's queue the classes too.
4. **Flushes and compactions as slices,** in place of the pacer and the stalls.
5. **Fills.**

## Risks

- **It trades goodput for latency.** In a model of classes 1 and 3 on one core, late light reads fell from 100% to none, and goodput by 13%: small reads cost more for each lookup.
- **Workers have the same queue.** A heavy task's batch keeps a worker's one thread for 3 to 6 ms, which no node can mend. So 1% may need smaller batches in workers that have light tasks too.
- **`overload-with-standbys` has two nodes on one core.** The operating system gives each about 3 ms at a time, which takes half of a light read's 6 ms of slack.
- **One queue for all threads is a shared lock.** At one slice for each 0.5 ms that is cheap, but class 1 must never take it.
- **The simulation has no serving threads,** so it tests none of `rpc/turns` today. The order must be a pure function, which it can run.
