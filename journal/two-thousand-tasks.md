# Do 2,000 tasks commit 8 million updates a second from real disks?

**The question,** written before any machine was borrowed. [The first run on many machines](full-rate.md) stopped at 5.4 million updates a second on real disks, and its slowest tasks were 30 s behind even on tmpfs.
Since then [families](families.md) have halved the disk reads, and a task that is behind [keeps several reads under way](hot-task.md). Do 48 nodes' disks now carry 2,000 tasks at 8 million, with no task over 1 s behind?
If not, what stops them? And do [bundles](bundles.md), which have run on four nodes at most, carry the same load?

One machine cannot tell: its 32 cores are full at 1.5 million, and it has one disk. The smallest cluster that can is that of the first run.

**A second question,** written after those machines were given back. With bundles the nodes flushed half as much as without, and the stripes got 19,000 listings a second. Twelve nodes on one machine showed neither.
Who lists, and does the loss go away once a member's bundles stay in two stripes?

## In short

1. **The target is missed.** The disks now carry 7.8 million of the 8.0 million updates a second, where they stopped at 5.4. But 248 of the 2,000 tasks ended over 1 s behind, and the slowest 56 s.
2. **At 4.5 million nearly all keep up.** Read p99 is 168 ms beside an echo's 137. The first run had 31 s at that rate, though with 600 larger tasks.
3. **Bundles at first flushed only half of the load,** since they went round all 24 stripes. With each member's bundles in two, the loss was gone.
4. **No answer was wrong and no update lost,** in 3.1 billion checked reads and two scans of 880 million rows, one of them on bundles.

## The machines and the job

They are [those of the first run](full-rate.md#the-machines): 48 nodes in three zones, 30 machines for 120 workers, and 24 for the stand-ins. They were held twice, for 33 and 10 minutes, which is 286 core-hours.
**Their hosts took 4 to 14% of the CPU from the median node, and 44 to 69% from the worst,** so they cannot show a p99 of 10 ms. The second set had some older processors too. Each run was made once.

The job is `peak` with 2,000 tasks, 80 million cards, a retention of 150 s and a flush age of 30 s. Workers have 3 GB of cache in all, and tails of 64 MB. Each node has 1.1 GB of memory and 7.5 GB of disk cache.
That is 129 GB of state, and only three times the memory that held rows. 20 TB does not fit on these machines. The seed was 61873.
The builds were profile-guided, with thin LTO. "Before" is `f74f0e35`. "After" is the commit that keeps a member's bundles in two stripes, with the profile of the earlier build.

## The steady job

| | before, manifests for each partition | the same | before, bundles | **after** | after |
| --- | --- | --- | --- | --- | --- |
| M updates a second: offered | 4.5 | 8.0 | 8.0 | 8.0 | 6.0 |
| committed; applied by nodes | 4.5; 4.6 | 7.3; 7.0 | 6.8; **4.2** | **7.8;** 7.9 | 6.0; 5.9 |
| measured for, s | 45 | 75 | 75 | 75 | 45 |
| tasks that ended over 1 s behind; the longest lag, s | 1; 5.8 | 734; 81 | 1,493; 88 | **248; 57** | 24; 33 |
| read p50; p99, ms | 11; 168 | 36; 31,000 | 22; 23,000 | 32; 19,000 | 12; 893 |
| a bare echo, p50; p99 | 5.6; 137 | 7.7; 150 | 6.3; 137 | 7.0; 202 | 4.0; 112 |
| payments a core-second | 20,315 | 25,388 | 24,933 | 23,930 | 22,039 |
| µs a payment: nodes; workers (limits 7.0; 5.8) | 32; 18 | 26; 14 | 25; 15 | 28; 14 | 29; 16 |
| disk reads a payment (limit 0.41) | 0.77 | 0.84 | 0.85 | 0.85 | 0.79 |
| bytes written a payment (limit 247) | 674 | 630 | 320 | 682 | 629 |
| tasks that failed and were opened again | 0 | 152 | 192 | 0 | 0 |
| **the median node's machine, % of its time** | | | | | |
| computing; kernel and tunnel; interrupts | 20; 24; 6 | 22; 28; 7 | 25; 31; 7 | 28; 35; 8 | 22; 26; 6 |
| taken by the host; idle | 14; 37 | 12; 30 | 3; 34 | 4; 26 | 6; 40 |
| its disk had requests; reads a second | 61; 25,500 | 77; 50,700 | 81; 61,100 | 83; 51,600 | 58; 28,500 |
| the median worker's machine was idle, % | 43 | 35 | 37 | 36 | 40 |
| late reads waited for, %: transit; disk; their worker; the node | 69; 21; 9; 1 | 42; 21; 22; 14 | 49; 22; 11; 14 | 46; 24; 17; 12 | 64; 23; 12; 1 |

[The benchmark's page](../lab/bench/README.md#where-the-time-went) says how the limits are counted. At 8 million the job takes 3.3 times its least CPU, and twice its least disk reads.

| phase, in seconds, after | half | 90% | last | the limit | why the last was last |
| --- | --- | --- | --- | --- | --- |
| loading the state, at a set pace | 91 | 111 | 148 | 38 | More work: it had 8 times the mean state. |
| checking every row | 26 | 40 | 57 | 16 | More work, and one stream for each task. |

## What stands in the way

- **The sum of the disks.** A sound machine here reads 55,000 to 60,000 blocks a second, and one whose host is busy 16,000 to 28,000. The job needs 48,000 from each. Only fewer reads help.
- **Workers on busy hosts.** At 6 million the disks have room, and the five slowest tasks waited 66 to 77% of their time for their own worker. The busiest workers' machine lost 57% of its CPU to its host. No node can mend that: the job would have to move those tasks.

**A wrong guess:** that standbys took only 2% of the reads, so that load did not follow capacity. That divided requests by lookups. They took 27% of the requests, and nodes served between 20,000 and 55,000 lookups a second, by what each could.

## Why bundles flushed half as much

A member's bundles went round the stripes, and a node has one commit under way. So one slow stripe held up every node. Each listing of a member also asked all 24 stripes, waited for the slowest, and counted a timeout against all their limiters.
Stripes were slow at times, since their hosts were busy too. Nodes then lost their tasks for being slow, and each move listed its source again.

| | before | after |
| --- | --- | --- |
| listings that one stripe had got by the end of the run at 8 million | 306,000 | 22,000 |
| rows in the memory of nodes and workers, GB | 122 | 41 |

The two builds differ in more than this, and ran on other machines, so the gain is not that change's alone. We did not trace the first build's listings. Most of those that remain are scans for orphans after a claim.
The price is that one member's pieces are all read from one stripe.

## What went wrong in the rig

- Two loads were cut short when the log of one stand-in stopped answering. Where we looked, its host had taken half of its CPU.
- The coordinator waited for the stand-ins' counts without a timeout. Its seconds then took 2.5 s each, the load ran on, and the logs filled their tmpfs. It now waits as long as for a node. The runs in the table did without those counts, and had their logs on disk and their storage slow from the start.
- The series of the slow run with bundles was lost: it was too large for its fetch, and the machines were given back before anyone looked.
