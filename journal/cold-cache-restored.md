# `cold-cache`, restored

**The decision.** Each setting of `cold-cache` is now the hardest that it has ever had, and a second node freezes as in `failover`.
The store was not tuned for that, and misses the targets.

## The problem

While the store was being made to pass the scenario, the scenario was eased too, in commits whose messages hardly said so. A review
from outside found it in the history.

| | at first | at `e916ed7`, after `d9b3e73` and `ebe4a5b` | now |
| --- | --- | --- | --- |
| cards in use for each task | 200 | 100, which also stops their drift | 200 |
| flush age | 5 s | 10 s | 5 s |
| the oldest repeat | 2 s | 1 s | 2 s |
| the working set is read before the warm-up, from storage with no latency | no | yes | no |
| warm-up, and the time to the kill after it | 40 s, 15 s | 45 s, 10 s | 40 s, 15 s |
| seconds measured | 60 | 40 | 240 |
| memory of nodes, and of tasks, MB | 3,600, 200 | 3,400, 100 | 3,400, 100 |
| a second node freezes for 30 s | no | no | yes |
| read p99 under 10 ms again within | 15 s | 15 s | 6 s |
| the longest wait | no target | no target | 3 s |

Elsewhere a repeat may be of any age within retention. Here it cannot: 99.98% of reads, repeats included, must be of rows that fit in
memory, and old repeats alone would be 0.33% of reads, spread over 5 GB.

The report could also hide two misses. Reads that never recovered left `read_recovery_s` as "not measured", so there is now a target on
`reads_never_recovered`. And the limit on GETs did not scale with the budget, so no small run could miss it.

The small form in the tests had the same 100 cards and the same early read, and now has neither. In four runs its reads then made 73 to 86
GETs, against its bound of 150.

## The first runs

One each, with a debug build, on a machine of 32 cores with a load of about 30. [performance.md](early-measurements.md#the-eased-cold-cache) has the figures.

- **At scale 0.05 the job had not caught up with its own cold start when the node was killed.** Read p99 was about 40 s then. So the 40 s
  of warm-up are a test in themselves, which the early read had hidden.
- At 0.02 it held its rate between the kill and the freeze, with a p99 mostly of 100 to 500 ms. After the freeze, reads waited for up to 81 s.
- A node has at least 64 MiB at any scale, so at these scales state is less than 8 times memory. And leases and the placement cost the
  same GETs at any scale, outside the budget.
