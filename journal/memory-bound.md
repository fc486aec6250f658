# How does `--memory` come to bound the whole process?

**The decision.** Work takes its memory from one ledger before it starts, and a thread sets that ledger to a measurement
every 2 to 50 ms. The trees get what the ledger leaves. One job of each class (reads, flushes, the rest) may always run,
so nothing deadlocks. `--memory-limit` and `--request-memory` are gone.

**The problem.** The ceilings added up to 2.5 times `--memory`, and [nodes took](memory.md) 1.4 to 2.3 times it.

Every figure is one run, on a machine with a load of 40 to 280, with disk caches on tmpfs. None is at full scale.

## Where the memory was

`e916ed7`, from `/proc/PID/smaps` and the node's metrics, in MB for one node:

| | `peak`, scale 0.05 | `peak`, 0.08 | `outage`, 0.25 |
| --- | --- | --- | --- |
| `--memory` | 75 | 120 | 375 |
| the most resident | 158 | 206 | 607 |
| the program's file | 22 | 22 | 22 |
| 53 threads' stacks | 3 | 4 | 4 |
| the heap, at one moment | 125 | 173 | 290 |
| of that, in huge pages | 8 | 8 | 8 |

So the program and its stacks are a constant 26 MB, and the rest is heap. [Its parts](memory.md#what-is-not-counted) are many and small.
At these sizes and at 750 MB, resident size was at least 50 MB and 1.27 times `--memory`. That is what the scenarios
that had no limit now get.

**Wrong guess:** that huge pages cost memory. Hardly any survived, since jemalloc gave free pages back after ten seconds and split them.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Fixed parts that add up to one. | Filters alone want 45% in `outage`. The rest would be split 15 ways, most of it idle. |
| Count everything, and measure nothing. | HTTP clients, TLS, futures and the allocator's gaps are a third of a small node. |
| Only measure, and shrink caches. | [That was the last design.](memory.md#measuring-the-rest) Nothing could refuse, so bursts went through. |
| An allocator that fails at the limit. | Rust aborts. |
| **A ledger, corrected by measuring.** | A grant that is not filled yet counts on top of what is measured, and part of it counts twice. |

It replaces the second limit, the overhead and its cap, the memory that blocks ceded, 13 semaphores with a part each, and the
factor by which jobs grew in a shortage.

## Free pages

Since something now watches the limit, a node keeps free pages until it nears its reserve. Both builds ran at once on the same cores,
`peak` at scale 0.05 with ample memory, with the option set for workers too:

| µs a payment | node | worker |
| --- | --- | --- |
| free pages go back after ten seconds / **are kept** | 28.8 / **25.7** | 27.5 / 24.6 |
| huge pages / none, both giving pages back | 24.7 / 25.5 | 20.8 / 22.1 |

Only nodes have the change. A node that is short of memory purges often, and gains nothing from it.

## What failed

`no_caller_takes_a_node_above_its_memory` besieges a node of 256 MiB, in a debug build. The highest resident size in MiB, over frames and gRPC:

| | with the ledger alone | after the fix | the fix |
| --- | --- | --- | --- |
| 60 connections, 10,000 waiting reads each | **275, 536** | 226, 232 | Charge a large message as it is decoded. An evicted connection stops at once, and counts until it is freed. |
| 131,072 requests in each message | 224, **311** | 185, 201 | The same. |
| 900 connections | 216, **298** | 232, 227 | HTTP/2's windows follow the memory for buffers. |
| rows of 8 MiB; 3 million tiny rows | **289; 320** | under 256 | Grants for compactions count large rows, and those for flushes their sort. A later run reached **259**: compactions read six such rows ahead from storage, and now one. |

**Reads that wait for storage** were counted at 4 KiB a lookup, and take about 15. After the wipe in `outage` they held 220 MB of a node's
375. Measuring saw that, and took it from the trees: filters were evicted, so reads missed more, and no payment was committed in the
remaining minute. A ledger makes a wrong estimate cost speed and not memory, but it still costs. They now count as 16 KiB.
The next run, with nodes of 225 MB, reached **1.08** times its memory as they started cold, and had not recovered 30 s later: refills, as background work,
got one download at a time. They now rank with reads, and waiting reads get an eighth and not a quarter. A third run stayed at 0.88 and was
steady 8 s after the wipe, but its outage was shorter and the machine far quieter, so it does not show that the first burst is cured.

**Wrong guess:** an overloaded `compaction-debt` had reached 1.10 times its memory with the same signs, and we blamed overdue writes to the disk cache.
Their queue is now short, but nothing showed that it had been long.

**Scans** ended with an error when a busy node refused a later page. That was rare with 1 GiB for requests. They now wait and ask again.

## Results

| | `--memory`, MB | resident over it | |
| --- | --- | --- | --- |
| `peak`, scale 0.05 | 145 | 0.80 | held its rate |
| `compaction-debt`, scale 0.25, 60 s | 375 | 0.92 | held its rate; backlog gone in 15 s; read p99 6.9 ms |
| `cold-cache`, scale 0.1 | 190 | 0.82 on the two nodes that we looked at | **collapsed before any fault.** `e916ed7` held its rate in 198 MB |

In `cold-cache` the trees had 53 to 85 MB, and one node's cached rows only 4.

## What is left

**Nodes of 128 MiB collapse** in `compaction-debt`, `outage` and `defaults`, and pass their bound when they do: [the runs](../docs/performance.md#the-smallest-nodes). That is the first thing to mend.

- What libraries allocate unasked is seen only by the next measurement, and the margin has to take it. gRPC decodes a message before it
  is charged, up to 30 MB on each serving thread.
- The job that may always run can be larger than the reserve, such as a compaction of twelve runs of 8 MiB rows on the smallest node.
- Waiting reads are bounded by an estimate, small ones only after 50 ms, and they are not in the ledger. Nor are partitions: enough of them squeeze the trees to an eighth, and then pass the bound.
- A small node pays most. Of 145 MB, the margin and the reserve are 34 and the program about 65, so `peak` at scale 0.05 keeps no filters for
  standbys, and its write amplification is 3.6 where it was 2.7.
