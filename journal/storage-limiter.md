# One limiter for each bucket

**Decision.** While a bucket answers 503 or 429, or answers nothing, a node sends it a quarter more than it answered in the last second, plus four requests.
Reads and writes are limited apart. Leases and the placement bypass the limiter. It replaces the circuit breaker.

**The problem.** Nothing slowed down for a 503. The congestion windows shrink only on a timeout, and the breaker needed 32 failures in a row.
A takeover on a bucket at its limit had four of five requests refused, and lease renewals among them. A lost lease starts another takeover.

| option | for it, or against it |
| --- | --- |
| Halve the congestion windows on a 503 too | A refusal frees its place at once, so a window does not bound the rate. One request in each window is still 27 writes a second for a node. |
| Halve a rate on each refusal, and add to it slowly | A bucket that refuses a few requests at any rate would drive it to its floor. It must also guess its first rate. |
| **Follow the rate of answers** | One formula. It starts at the bucket's rate, and in an outage it leaves only the four, which find the end of that. A fifth of the requests are still refused. |
| Keep the breaker beside it | Two mechanisms for one job. |

Only the choice was built. Three kinds of request take turns in each direction, so that no swap waits behind a backlog of uploads.
A request keeps its place for as long as the bucket answers others. The congestion windows stay, since they limit bytes on a slow link, and so does the spacing of one object's writes.

## What it gains

One of three nodes is killed, and 600 of 1,800 partitions are taken over, behind a proxy that limits the whole bucket. The counts are of the 35 s after the kill.
Each pair ran at the same time, unoptimized, on three cores of a machine with a load of over 100. No answer was wrong.

| writes and reads a second | | 503s | longest gap between renewals | attempts at 600 claims | claims: half, 90%, all |
| --- | --- | --- | --- | --- | --- |
| 200 and 1,000 | `30b3ca48` | 10,964 | 3.7 s | 1,113 | 4.1, 7.7, 10.7 s |
| | with the limiter | **2,060** | **1.8 s** | 604 | 4.3, 10.0, 11.2 s |
| 100 and 500 | `30b3ca48` | 61,528 | 3.6 s | 2,083 | 494 ended |
| | with the limiter | **2,204** | **1.6 s** | 603 | 469 ended |
| 50 and 250 | `30b3ca48` | 68,774 | 6.3 s | 376, of 309 that began | 77 ended |
| | with the limiter | **2,114** | **1.6 s** | 600 | 70 ended |

A node stops taking writes at a gap of 3.6 s, so the old nodes' leases lapsed or nearly did in each row. None was revoked in these runs, though one or two had been in earlier runs of the middle row.
The takeover is no faster, since both use every write that the bucket gives. In the last two rows the flushes alone want more than that. The new build also had [claims in turns](claim-turns.md).

## What failed

- **Counting refusals against answers.** A refusal comes at once and an answer after 100 ms. So a burst looked fully throttled, and a bucket that refused 5% at random lost a fifth of its first 20 s. They now count against the requests sent.
- **One refusal in twenty as the threshold.** It is now one in nine, below the one in five that the limiter causes itself.
- **What is left of that:** if a bucket refuses 15% at any rate from the first request on, the limit starts low, and grows by only 6% a second.

## Heartbeats in turn

Every node wrote to every stripe each second, so heartbeats grew with nodes times stripes. Now only the three watchers do. The others write to two in turn, and to any that fails them.
With 20 nodes and 20 stripes, that cuts 420 PUTs a second to under 126, counted in simulated time.

That alone lost. When one of 12 stripes failed for all nodes, six of eight healthy nodes lost their membership, where none had before. The planner revoked nobody. A node gives up its lease if its storage
fails while its neighbours' works, and most neighbours had yet to try that stripe. So the review needs neighbours to see an outage together.

We first thought that a probe would have to name the failing stripe. But a probe already tells its sender's longest delay with storage. A node that hears of one over 250 ms now writes to all stripes, starting at once.
A verdict takes over 4 s, so the neighbours have met the outage by then. No node loses its membership in that test.

That brought the product back after each fault, so [a probe now does name the stripes](a-fleet.md#several-buckets).

**What it costs.** A node that alone loses a stripe which it does not use notices only when that has its turn, after up to half a second for each stripe.
