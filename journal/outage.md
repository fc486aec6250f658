# What a node sends while storage is away

**The problem.** `outage` with 600 tasks did not finish: the S3 stand-in never answered the order to
resume. Counting each process's sockets showed why. The stand-in's grew by 380 a second, and reached its
limit of 20,000 after 55 s. There were two causes.

- **The stand-in** let a request hang before it had read the body. Until the body is read, nothing shows
  that the caller has hung up. It now reads first.
- **Each of a node's partitions tried again by itself**, every 3 s, on a new connection: 1,100 at a time
  on each node. Real storage that is struggling would get the same.

## The gate

Longer pauses between attempts would spare storage, but every partition would then be that late in
noticing its return. So after 32 failures in a row only four attempts are sent at a time, and the others
wait until any request has an answer. Leases go round the gate, and so open it within one renewal. At
most 512 writes are under way at any time.

A task whose segment is refused for lack of memory used to send up to a megabyte again with each try.
It now asks with one transaction until that is taken.

## `outage`

Scale 0.2 with 600 tasks on two nodes, on 8 cores of a busy machine. The outage had its full minute, and the
quiet stretches were shorter. No run had a wrong answer or lost an update.

| | before | now | target |
| --- | --- | --- | --- |
| the stand-in's sockets in the outage | 20,000 | under 100 | |
| read p99 in its worst second | 177 ms | 48 ms | |
| steady after storage is back | | 9 s | 60 s |
| steady after the wipe | | 59 s; 68 s in a second run, which had caught up after 50 | 60 s, **borderline** |
| resident memory | | [over the budget](memory.md) | **missed** |

At full scale on separate machines, the wipe took 94 s. **The bottleneck is the GET budget.** Reads that
miss take over half of it, each for one block, while the downloads that would end their misses wait. Giving
downloads the first claim on a node whose disk is empty is not tried.
