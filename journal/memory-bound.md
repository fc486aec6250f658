# How does `--memory` come to bound the whole process?

**The decision.** Work takes its memory from one ledger before it starts. That ledger is set to a measurement every 50 ms, and
sooner by whichever thread finds that the process has allocated half of what was left. The trees get what the ledger leaves. One job of each
class (reads, flushes, the rest) may always run, so nothing deadlocks, and callers always keep a little room. After its first purge a node takes no new
huge pages. `--memory-limit` and `--request-memory` are gone.

**The problem.** The ceilings added up to 2.5 times `--memory`, and [nodes took](memory.md) 1.4 to 2.3 times it.

Down to [the collapse](#why-small-nodes-collapsed), every figure is one run, on a machine with a load of 40 to 280, with disk caches on tmpfs. None is at full scale.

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

## The first results

| | `--memory`, MB | resident over it | |
| --- | --- | --- | --- |
| `peak`, scale 0.05 | 145 | 0.80 | held its rate |
| `compaction-debt`, scale 0.25, 60 s | 375 | 0.92 | held its rate; backlog gone in 15 s; read p99 6.9 ms |
| `cold-cache`, scale 0.1 | 190 | 0.82 on the two nodes that we looked at | **collapsed before any fault.** `e916ed7` held its rate in 198 MB |

In `cold-cache` the trees had 53 to 85 MB, and one node's cached rows only 4.

## Why small nodes collapsed

Nodes of 128 MiB then collapsed in `compaction-debt`, `outage`, `failover` and `defaults`. Under an even load, one node at a time lost its trees' budget, from 44 MB to 17
within a minute, while a sampled profile showed no more heap in use. That is about the pace of `khugepaged`, 16 MiB in 10 s. jemalloc asks for huge pages, a purge leaves gaps
in them, and `khugepaged` makes them whole again by filling the gaps. jemalloc believes those pages gone, so it never purges them, and the ledger took them from the trees.
Once it was overdrawn the callers' quota was zero, and an owner always has a request waiting. So everything was refused, even the status.

To prove it we set `khugepaged/scan_sleep_millisecs` to 500, and ran `compaction-debt --scale 0.05` on both builds at once:

| | |
| --- | --- |
| as it was | no commits after 23 s, and again after 45 s; the run ended on a refusal |
| **no new huge pages after the first purge** | held its rate; the budget stayed at 39 to 42 MB; resident size 0.82 of `--memory` |

Not built: no huge pages in small nodes, since the gaps of a large one fill just the same; and none at all, which [costs 3%](#free-pages) from the start.

Three more changes keep any shortage from ending like that. Callers keep a quarter of the reserve, whatever the ledger says. Locating a task and the status are not refused for
memory. And a `BUSY` starts the timeout of a task's read or open again, so it blocks.

**Wrong guesses.** That a base of 65 MB left the trees too little: 40 MB is enough for these scenarios. And, above, that huge pages cost no memory. We had counted `AnonHugePages`,
but the next purge splits such a page again, and its filled gaps stay. That figure was 0 to 2 MB while a node lost 30.

**Overloaded,** at six times the rate of `peak --scale 0.05`, two nodes of 145 MB commit 142,000 to 145,000 payments a second, evenly, within 0.85 of their memory. Flushes then hold the ledger
in its reserve, so only one compaction ran at a time. The first job of each kind of background work may now use half of the reserve, as flushes do. In one run each, that left the rate as it was,
and took the debt from about 60 MB to 12 and write amplification from 2.9 to 2.6.

## Who measures

A thread used to measure every 2 to 50 ms, by how near the limit was, so in a small node always every 2. On a busy machine it still ran too late.

| option | |
| --- | --- |
| A wider margin. | No width covers a thread that is not running. |
| Count live bytes in the allocator, and never measure. | Freed pages stay resident, and the gaps are not counted. |
| jemalloc's hooks for new pages. | They run inside its locks, where nothing can purge. |
| **Count what is allocated, and measure when that could have used half of what was left.** | An addition for each allocation, and an atomic one for each 32 KiB. A thread may have to wait for a purge, but the timer's mostly comes first. |

`peak --scale 0.05`, two builds at once on 8 quiet cores, for 20 s:

| the measuring thread | wake-ups a second in a node | µs a payment |
| --- | --- | --- |
| every 2 to 50 ms | 463 | 2.1 |
| every 50 ms, purging once free pages reach the reserve | 21 | 0.35, 0.38 |
| **the same, once they take half of it** | 21 | **0.10** |

What was left in the second was purging, five times a second. The addition in the allocator has not been measured by itself.

Two more causes took the besieged node over its bound. gRPC decoded a message before it was charged, 10 MB on each serving thread: the generated server now hands over bytes.
And callers could fill the ledger to its last byte, on estimates: they now stop at half of the reserve. In MiB of 256, over frames and gRPC, several at once on a busy machine:

| | the highest in each run |
| --- | --- |
| before | 230, 233, 235, 245, 248, 251, 226, **291** |
| after | 219 to 226 in eleven, and **252** |
| as it is: a flush of tiny rows, which was that one, sorts in parts; free pages may take half of the reserve | 229 to 237 in thirteen, and 242 |

## What a small node's memory holds

In MB, of 134, in `compaction-debt` at scale 0.05:

| | on 8 cores | on 24 |
| --- | --- | --- |
| the margin and the reserve | 34 | 34 |
| the program's file, with the lab in it | 17 | 23, with a profiler |
| stacks; the allocator's tables; gaps in its pages | not measured | 7; 7; 6 |
| idle connections to storage | 6 | 10 |
| the trees' budget | 42 | 31 |

Idle connections now keep a 48th of `--memory` at most. Not done: dropping the file's pages after the start, which would lower the figure and free nothing; and a smaller
reserve, which one message of 16 MiB needs.

## What is left

- The siege passed the bound of a node of 128 MiB, by up to 1.3 times. **Later** [that was mended](memory-holes.md), with five more holes.
- What libraries allocate unasked is seen only by the next measurement, and the margin has to take it.
- Reads that wait for storage are bounded by an estimate, and the ledger learns of them by measuring. So it does of partitions. A node that is out of memory
  takes no new one, but the planner does not know that, so its tasks block until the node has memory or they are moved.
- A small node pays most: its segments are flushed early, and `compaction-debt` at scale 0.05 has a write amplification of 3 to 4 where large nodes have 2.7.
