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

At full scale on separate machines, the wipe took 94 s. **The bottleneck was the GET budget.** Reads that
missed took over half of it, each for one block, while the downloads that would end their misses waited.

## Downloads first

After a wipe, each file took one GET for its metadata and one for itself, both behind the misses. Now:

- **A miss of a file that is due for download goes behind the downloads.** That needs no threshold. Small
  files can use many turns, and get seven in eight. Large ones fill the memory for downloads with a few, and
  leave the budget to reads.
- **A download brings the metadata, and answers the reads that wait for the file.** A read that cannot wait
  loads the metadata that it needs, so a tree that takes an hour to download is still served at once.
- **The lane, which is the memory for downloads under way, is a quarter of the budget,** which the empty
  caches have no use for. Trees go through it one by one.

`outage --scale 0.2 --tasks 600 --cache-on-tmpfs`, on 8 cores, one run each:

| | length | steady after the wipe | GETs for misses, of 2,000 a second |
| --- | --- | --- | --- |
| before | 150 s | 35.9 s | 900 to 1,600 |
| downloads first | 90 s | caught up in 15 s, and **not steady** when the run ended 13 s later | 250, and then **1,700** |
| and a standby without its files turns reads away | as written | 16.7 s, and 6.0 s after storage was back | 250 |

The second line was a surprise. Once the primaries were warm, owners' hedged reads went on asking the cold standbys.

What is left is one GET for each file and two or three for each manifest, at the budget's rate. A priority by
heat was not built: the lane is empty within 10 s, and a file that reads keep missing already has a lane of
its own. It has not run at full scale, where files are larger and the lane, not the budget, should be the
limit. **Later** it did, at `bd3a007`: the job was steady 48 s after the wipe.

## Segments that were sent to be refused

At the full scale on separate machines, read p99 rose to 270 ms while storage hung, with cores to spare.
Owners were sending 3,000 to 4,700 segments a second, none was applied, and the nodes' connection buffers grew
from 74 to 596 MB. A primary without a lease refuses, and each try carried up to a megabyte of the tail. After
a refusal for lack of memory a try already carried one commit's records. Now the Rust client does that after
this refusal too, at the price of one more round trip after a takeover. That the resends made the reads slow
is a guess, and the change has not been measured.
