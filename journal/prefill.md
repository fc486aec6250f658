# How does a node without a disk come by its working set, and keep it?

**The decision.** Buffers wait rather than evict rows that only GETs would bring back. A tree whose misses have asked for as many GETs as reading its files
would take gets a *prefill*: all of it if it is small, and otherwise the keys that were written last. A range that misses reads on a little beyond its end.
Rows that have been read are compressed once the cache takes an eighth of the memory.

**Later** [a takeover](cold-takeover.md) changed when a guess is made, and how long its rows stay.

**The problem.** `cold-cache --scale 0.1` never caught up with its own start, and some draws of `shapes --no-disk` missed their row. We logged each node's
memory every second, and every lookup that went to object storage.

| what the logs showed | where | what was done |
| --- | --- | --- |
| A burst of writes or a scan left no row at all: buffers took 47 MB of a budget of 88. Seconds later the memory was free again, and reads paid for the rows one by one. | `cold-cache`; draws 2, 4, 30 | Protected rows, and an eighth of the budget on probation, are not given to buffers. |
| A store of under 1 MB kept missing, with 15 MB free. | 2, 4, 10 | A prefill of the whole tree. |
| A node used its whole budget of 120 GETs a second and gained 1 MB of rows a second, four keys for each GET. It needed 34 MB. | `cold-cache` | A prefill of the newest keys. |
| The working set and the filters of three nodes came to more than their trees' budgets. | `cold-cache` | Compression. |
| Bounds that move with time never met a known range, although the blocks of the last miss had the answer. | 0 | A miss reads 8 rows on. That did not cure it. |
| A queue's head went to storage for every block. | 40 | The third miss in a sequence reads 192 KiB ahead. |
| Rows that were only written evicted those that a prefill had just brought for another store. | `cold-cache` | They have a tier of their own, in place of a shorter life. |
| Lookups that waited for GETs held 40 MB of a node's 190, and so evicted the rows that they waited for. | `cold-cache` | No more wait than 3 s of the GET budget. |
| Once filters were evicted, each eviction pass started another task to reload each of them: 88 MB, and rising. | `cold-cache` | One task for a file. |
| A standby's hot set took a quarter of the rows' memory from the primaries. | 0 | Standbys get what is left of each tier. |

The draws are those of seed 7.

## The options

Only the chosen ones were built.

| question | chosen | and not |
| --- | --- | --- |
| How does a cold tree learn many keys for each GET? | It reads whole files, and guesses from what was written last. | Letting more lookups wait together. A task's backlog has about 80% of its keys, and each later round costs a GET for every file again: by our estimate 30 s of the whole budget. |
| When? | Once misses have asked for as many GETs, so a useless prefill at most doubles them. A guess is made only while GETs are scarce and most lookups miss, and a tree rests 10 s between prefills. | At every claim. At real sizes most trees would be read for nothing. |
| What of a range? | The newest rows of each prefix, as many as the reverse reads that missed have asked for. | Whole prefixes: one key's history can be larger than the cache. |
| Which spans are compressed? | Those that have been read, from 256 bytes to 16 KiB. | All. Most of what is written is never read, and each flush would compress it again under the table's lock. |
| Does a flush wait for a prefill? | No: a prefill that it overtakes is thrown away. | Holding the table still. It would then be behind, and every hit would become a miss. |

## What failed

- **Learning only what the blocks in memory show beside a miss.** With five rows in a block, one of eight runs nearly always needs its next block.
- **Prefills for any tree with misses, while GETs were scarce.** The few misses of a warm tree started one every 10 s. Those took 40 GETs a second, which kept GETs scarce.
- **Charging a prefill's buffers in full until it ended.** They counted once as promised and once as measured, and took 20 MB from the rows.

## What it does not do

- Forward ranges and undeclared prefixes get a prefill only if the whole tree is small.
- A range that is known only in part is still scanned from its start, dead rows included. **Later** an owner's came to end at the gap.
- A filter's false positives still cost a GET each: about one for 8,000 absent keys.
