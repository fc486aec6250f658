# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, what
failed, and the wrong guesses. Designs that were built and lost are in [alternatives](alternatives/README.md).

**Where to start.** Read [how it works](../docs/concepts.md), with [the glossary](../docs/glossary.md) for the words, and
[the benchmark](../lab/bench/README.md) for the job and the scenarios that most entries measure. Then read
[first-design](first-design.md) and [own-engine](own-engine.md). Of the rest,
[serving-threads](serving-threads.md) and [overloaded-disk](overloaded-disk.md) are short and typical, and
[simulation](simulation.md) shows how it is all tested.

**How to read an entry.** It tells what we knew when it was written, and a long one goes through several
passes in the order of time. A note that begins with **Later** marks what has been overtaken since.
[docs/](../docs) describes the store as it is, and [performance.md](../docs/performance.md) has the present
figures. Entries, and the commands in them, have today's flags and fault names. To repeat a run at `e916ed7` or earlier, use [the former names](before-the-first-release.md#former-names), such as `--patience` for `--timeout`.

Unless an entry says otherwise, its figures come from a 32-core machine that was busy with other work, so
trust its ratios more than its times. "A load of 120" is that machine's load average. "Scale 0.1" is
`tidemark bench --scale 0.1`, a tenth of the full benchmark. "µs a payment" is CPU time. Figures in bold are
either what was chosen or a target that was missed.

[early-measurements](early-measurements.md) keeps the figures that the manual no longer gives, and [before-the-first-release](before-the-first-release.md) its notes on unreleased builds.

**Bugs** that the reviews of `c677d2f` and `c591417b` found, and those found while they were fixed, have a file each in [bugs](bugs), named by the symptom.
[cost-of-the-fixes](cost-of-the-fixes.md) adds up those of the first, and [cost-of-the-second-fixes](cost-of-the-second-fixes.md) those of the second. Every author, reviewer and tester that an entry speaks of was a model.

## The design

| entry | the question | the answer |
| --- | --- | --- |
| [first-design](first-design.md) | How can state live in object storage, and still be safe, fast and cheap? | The job's changelog is the write-ahead log, and a task keeps what is not yet durable. |
| [own-engine](own-engine.md) | Why not SlateDB or RocksDB? | The failures at scale all lie inside the engine. |
| [protocol](protocol.md) | What do drops, late requests and a second log do to the seven rules? | Five changes. The store issues every epoch, and counts how often a partition was made. |
| [frames](frames.md) | Is gRPC worth its CPU between our own processes? | No: plain frames on the same port save 5 to 7%. gRPC stays for everyone else. |
| [packed-reads](packed-reads.md) | What do a packed format, handles and one call for a tick save? | 1 to 4% in `peak` and 4 to 7% in `spread`. Most of the cost comes with each wake-up, and not with each request. |
| [transport](transport.md) | What should a read cost on the wire? | One gRPC stream of batches takes a half to a fifth of the CPU of a call for each read. |
| [access](access.md) | Who may come in, and how is a hostile caller kept from filling a node? | Random tokens, a file of their digests, and limits at which the greediest gives way. |

## The tree

| entry | the question | the answer |
| --- | --- | --- |
| [lean-filters](lean-filters.md) | How do filters and indexes fit 1.4 bytes a row, and what does too little memory cost? | Bits by a run's size, no filter in memory that no read needs, and fewer bits for all when memory is short. |
| [families](families.md) | How does one disk read find all of a card's rows? | Stores that share a key share a partition: a prefix, a tag and a suffix, with retention by tag. |
| [row-counts](row-counts.md) | How does a short range know which runs it needs? | Its prefix's filter has the number of rows. Write-back and fewer merges of ids do not pay. |
| [payment-cpu](payment-cpu.md) | Do fewer disk reads make a payment cheaper? | By 3 to 16%. The cost follows messages and wake-ups. |
| [reads-targets](reads-targets.md) | Where do the targets for reads stand? | Filters meet theirs. Fewer disk reads would cost more CPU than they save, and the main number follows messages. |
| [file-format](file-format.md) | How do index and filters fit 3 bytes a row? | Binary fuse filters, and a front-coded index of 4 KB blocks. |
| [range-path](range-path.md) | How does "the newest ten" touch few runs? | The manifest bounds what follows each prefix, so old runs stay closed. |
| [compaction-policy](compaction-policy.md) | Which runs are compacted, and when? | A binomial schedule, restated in sizes. It beat tiering narrowly. |
| [compaction-debt](compaction-debt.md) | What do compactions that fall behind, and one very large task, do to reads? | Twelve runs cost little. Reads get slow when they wait for a core. |
| [broken-promises](broken-promises.md) | Which of the broken promises can lose data? | None, now that P19 is mended. Seven give a wrong answer that Kafka gives on RocksDB too. |
| [spare-manifest](spare-manifest.md) | What saves a partition whose manifest is lost? | A second copy, written after it. Only what the log cannot repeat waits for that. |
| [leads-of-the-store](leads-of-the-store.md) | What came of the review's untried leads? | Three were bugs. |
| [restored-manifest](restored-manifest.md) | What if an operator puts an older manifest back? | A lineage tells caches that history has forked, and a second object keeps epochs from coming again. |
| [snapshots](snapshots.md) | How are snapshots kept, and what may be deleted? | In the partition's manifest, as stretches of one table of files. One function says which files are live. |
| [backups-and-clones](backups-and-clones.md) | How is a running job backed up, restored and cloned? | Owners answer a request, and files are copied through the primaries. A clone is a store with a trimmed log. |
| [tree-layers](tree-layers.md) | How do the tree's folders come to import one way? | Lower layers report upward through queues, and a test checks every import. |
| [replay](replay.md) | How fast can one partition be filled, and who pays for it? | At a million records a second. A long replay streams through the tail, and its runs are written ahead. |

## Caches and memory

| entry | the question | the answer |
| --- | --- | --- |
| [cold-cache](cold-cache.md) | Should a node cache rows or blocks, and how does a cold one spare storage? | Rows, with a saved hot set and a budget of GETs. |
| [cold-cache-restored](cold-cache-restored.md) | Was `cold-cache` met because of the store, or because it had been eased? | It had been eased. Restored, it misses by far. |
| [warm-up-plan](warm-up-plan.md) | What should a replica load before reads ask for it? | What one pure function says, in four lanes by urgency. |
| [filling-a-disk](filling-a-disk.md) | How is an empty disk filled, and when is a move target warm? | By a window of bytes, primaries first and task by task. When it lacks no more than its primary. |
| [chunks](chunks.md) | What does a disk keep that is too small for all files? | The chunks that are read. Heat passes to new files by key range, and to standbys. |
| [slabs](slabs.md) | How many files should the disk cache have? | 32 large ones, whose freed extents are overwritten. That saves 2 µs a payment. |
| [node-floor](node-floor.md) | Can a node take half the CPU for a payment? | No. The kernel and lz4 are nearly half, and no other part is large. |
| [large-answers](large-answers.md) | What does a large value cost to read, and what is left of a payment's cost? | Fewer copies and no reads in vain give 1.1 to 1.5 times under load. A payment's profile is flat. |
| [disk-cache](disk-cache.md) | What is the cheapest way to read 3 KB from a local disk? | io_uring, or a plain `pread` on tmpfs. |
| [pacing](pacing.md) | How does background work keep out of the way of reads? | Compactions run at a rate that follows flushes and their backlog, and yield the core between slices. |
| [waves](waves.md) | Why did compactions still come in waves? | Trees were in step, and merging flushes were not paced. Thresholds are now staggered. |
| [fast-writers](fast-writers.md) | Why did fast writers fall behind on small nodes? | Memory was held for two requests to storage. Segments now spill to the disk cache. |
| [large-values](large-values.md) | Why did overwrites of large values cost four times what RocksDB's do? | Wake-ups, and memory held for requests. They now cost 2 to 2.6 times as much, which misses the target. |
| [background-cpu](background-cpu.md) | What does a node spend beside reads? | A flush merges what is due, on the thread that makes its requests. About 8 µs a payment are left, and the aim of 5 is missed. |
| [stalls](stalls.md) | Why does one very busy task stop for 80 ms every so often? | It runs an aborted transaction again. Smaller stalls came from reads that cleared away dead files. |
| [overloaded-disk](overloaded-disk.md) | Why did a job commit a third of what its disk could carry? | Our own hedges, retries and queues. At most 96 reads now go to the device at once. |
| [room](room.md) | What gives way when the surviving nodes cannot hold all their copies? | Standbys before primaries, filters before indexes, and whole trees on disk. |
| [reclaiming](reclaiming.md) | How are two copies made to fit the disks? | Compactions drop dead rows sooner as a disk fills. |
| [read-memory](read-memory.md) | How did one read take gigabytes? | It guessed sizes from earlier rows. Now a lookup borrows bytes before it allocates, or the reply stops short. |
| [memory](memory.md) | Why does a node take more than its budget? | The allocator and buffers. jemalloc and a second limit helped, and the target was still missed. |
| [memory-bound](memory-bound.md) | How does `--memory` come to bound the whole process? | Work takes its memory from one ledger, which whoever allocates sets to a measurement. Small nodes collapsed since the kernel filled purged pages again. |
| [memory-holes](memory-holes.md) | What still took a node past `--memory`? | Things that a caller could multiply and nobody counted: small blocks, huge rows in merges, parts of segments, connections to storage. |

## The clients

| entry | the question | the answer |
| --- | --- | --- |
| [tail](tail.md) | How does a task keep and find what it has written? | One index into the same bytes that go to the log and the node. |
| [known-ranges](known-ranges.md) | How does a task answer any read of what it has lately read or written? | It keeps ranges of keys, and applies each write to them at once. |
| [fewer-segments](fewer-segments.md) | Must each commit go to the node at once? | Only while the store has external readers, and the primary says when one comes. |
| [owner-filter](owner-filter.md) | Must a get of a new id go to a node? | No: the owner loads the files' own filters, and adds the keys that it puts. |
| [node-ranges](node-ranges.md) | How does a node without a disk keep its working set? | As known ranges that flushes update, shared fairly between stores. The target is still missed. |
| [cold-takeover](cold-takeover.md) | Why did nodes without a disk collapse after a takeover? | Refused reads took the CPU, and the working set lost its memory. Three nodes now hold; two do not. |
| [cold-cache-memory](cold-cache-memory.md) | Where does the memory of two nodes without disks go? | To fixed costs, at a small scale. Filters and hot rows now stay longer, and the targets are still missed. |
| [cold-cache-turns](cold-cache-turns.md) | Why did `cold-cache` wait so long, and why was the full run killed? | Evicted rows came back one by one, and flushes lacked GETs. With reloads the worst p99 is 19 to 30 s, from 82. Recovery is still too slow. |
| [young-runs](young-runs.md) | How do compactions on nodes without disks take fewer GETs, and why is their cold start slow? | Each flush merges into the last run, which is kept in memory. The start reads every task's whole history. |
| [images](images.md) | Can a cache be the same bytes in memory and in the bucket? | Yes, and a takeover then takes one GET for each partition. |
| [image-turns](image-turns.md) | Why did two survivors collapse, and what should leave memory first? | Rows left every tree. Whole images now take turns. At half of the full scale it still misses. |
| [cold-targets](cold-targets.md) | Where does a node without a disk stand against its targets? | At half scale both scenarios end with every row right. Two survivors lack memory, and the strays use up the p99. |
| [prefill](prefill.md) | How does a node without a disk come by its working set, and keep it? | It reads whole files once misses have cost as much, and buffers wait for its rows. |
| [client-cache](client-cache.md) | What did a task cache at first, and how does that stay right? | Rows, absent keys and ranges, updated as records leave the tail. |
| [assignor](assignor.md) | How does any job get its tasks onto workers that read from few nodes? | Whole workers are dedicated to each primary, by weight, and tasks stay while they fit. |
| [future-timestamps](future-timestamps.md) | How is one bad timestamp kept from emptying a store? | Clients refuse it by their clocks. For one that is in the log, the manifest keeps a ceiling. |
| [four-warnings](four-warnings.md) | Do the manual's warnings about timestamps, queries, leftover rows and transactional stores hide wrong answers? | Two did, and are fixed. The others are as on RocksDB, or reach no other reader. |
| [kafka-streams](kafka-streams.md) | How does a store learn what Streams committed, and hide a round trip from it? | It watches the producer, and learns which keys to prefetch. |
| [scanned-pages](scanned-pages.md) | Why did a punctuator wait for a node on each delete? | A scan forgot its rows. Its pages are now cached, and keys that come in order are read ahead. |
| [forgotten-deletes](forgotten-deletes.md) | How does a Streams store know that it has been behind for too long? | By a mark that its owner renews, and never by timestamps in the log. |
| [at-least-once](at-least-once.md) | What is committed, for a Streams job without transactions? | What all in-sync replicas have acknowledged. The client flushes the producer every 100 ms. |
| [java-core](java-core.md) | How does one Java client serve hundreds of partitions, and more than one stream processor? | Every read is a future, one timer ticks them, and one thread sends all tails. |
| [flink-checkpoints](flink-checkpoints.md) | What is a Flink checkpoint, and who deletes it? | A snapshot of each fixed shard. Flink's deletes and aborts release them, and a sweep releases the rest once their checkpoint's metadata is gone. |
| [flink-prefetch](flink-prefetch.md) | How does a sync operator avoid a round trip for each miss? | It reads the keys of the records that wait in Flink's current network buffer. |
| [flink-rows](flink-rows.md) | How do Flink's states become rows? | In one layout for both APIs, with a row for each element, entry and timer. |
| [flink-write-back](flink-write-back.md) | Must every version of a row leave a Flink task? | No. A cache of bytes on the heap sends the last one before each checkpoint. Nexmark rose from 1.06 to 1.29 times RocksDB, where the target is 1.6. |
| [flink-family](flink-family.md) | Must each Flink state lie apart, and each row be whole? | No. An operator is one family, lists are in chunks, and large values in pieces. Three states take one disk read. |
| [flink-long-keys](flink-long-keys.md) | How do the longest keys of a released checkpoint fit rows that have grown? | Under a hash, with the whole key in the value. That lifts the limit for all but lists. |
| [flink-complete-cache](flink-complete-cache.md) | How does a family's cache know that it began empty, and where does Nexmark's time go? | By hash tables that take every write until the first eviction. The rest is waiting for memory, and the node's compactions. |
| [flink-deferred-releases](flink-deferred-releases.md) | Must a release cost PUTs of its own? | No. It rides on the next snapshot, and is confirmed later. |
| [flink-speed](flink-speed.md) | How does an async operator avoid waiting for batches? | What memory can answer is answered at the call. Only misses go through Flink's buffer. |
| [kafka-prefetch](kafka-prefetch.md) | How does a store know what a polled record will read? | It searches for a rule that explains its misses. For the rest, a job can opt in to a rehearsal. |
| [kafka-tail](kafka-tail.md) | What limits a Streams job whose state is far larger than its memory? | The tail, so it is kept once: the overlay is an index into its packed records. |
| [tails-in-a-file](tails-in-a-file.md) | Where does a Streams tail wait for object storage? | In a temporary file, once a node has applied it. That gains 1.4 to 2 times on slow storage. |
| [lost-streams-instance](lost-streams-instance.md) | How long do a lost Streams instance's tasks stand still? | 12 to 14 s, with a session timeout of 10 s, and a new owner that aborts its transaction once that has timed out. |
| [suppress](suppress.md) | How does the buffer of `suppress()` move with its task? | As a fourth kind of store, with an index by time and its totals. Puts do not wait for their old rows. |
| [clones-in-flight](clones-in-flight.md) | How is a running job with repartition topics cloned? | The whole job pauses for two seconds, Kafka's offsets show that it did, and the snapshot takes the records in flight. |
| [split](split.md) | How does a Kafka Streams job get twice the partitions? | The command divides a snapshot into new changelogs by declared rules, checks each row, and follows the job until it stops. |
| [short-spans](short-spans.md) | How does a processor's `fetchAll` of one minute avoid the whole store? | Through the index by time, once a scan has shown that it pays. |
| [kafka-speed](kafka-speed.md) | What is left between a Streams job and RocksDB's speed? | Waits: for pages, which are now read ahead; for the first rows of a poll; and for room in the tails. |
| [java-off-heap](java-off-heap.md) | How does the Java client cache rows without costing the collector a third of the CPU? | In pages of direct memory, as a log that is also the CLOCK. |
| [java-frames](java-frames.md) | What do frames, held commits and the filter give a Java job? | Frames save a tenth of its CPU. The filter saves waits. |
| [kafka-payments](kafka-payments.md) | Why did the main job run at a third of RocksDB's rate on Kafka Streams? | Prefetch took 1,024 rows where the job reads 10. It now learns how deep reads go. |
| [kafka-expiry](kafka-expiry.md) | How are rows found by their times, to emit windows or to expire keys? | By a bounded index that a scan refills, and by a sweep that deletes through the changelog. |
| [kafka-time-index](kafka-time-index.md) | How does a task that emits on close move in seconds? | Each record gets a second, empty row in the same segment, whose key begins with its time. |
| [kafka-poll-ahead](kafka-poll-ahead.md) | Why did a stream thread still wait for its prefetches? | Streams began each poll at once. Tasks now stay one poll behind. Also: 30 minutes of payments, and operators with equal memory. |
| [kafka-misses](kafka-misses.md) | What stops Kafka Streams short of its speed targets? | Payments are bound by the stream thread's own work. Timers and windows that emit on close were slower than RocksDB, and are profiled there. |
| [clients-against-rocksdb](clients-against-rocksdb.md) | Is an ordinary Flink or Kafka Streams job as fast as on RocksDB? | This is the current account. Flink is level at worst. Streams is ahead on heavy operators, and behind on light ones, `suppress()` and windows that emit on close. |
| [stream-thread](stream-thread.md) | What keeps Streams' operators below a cached RocksDB? | Our thread computes as much as RocksDB's, and the store is under half of either. Nodes and the JIT compiler take the rest. |
| [java-reader](java-reader.md) | How does another Java service read a Streams job's stores? | Through the nodes alone, with the job's serdes and its number of partitions. |
| [kafka-versions](kafka-versions.md) | How does one jar hook into Kafka 3.9 to 4.4, both group protocols, Spring and the test driver? | It is compiled against the newest, and stands in for each hook that is missing. |
| [streams-packages](streams-packages.md) | How does the Streams client get rooms, when a job names its classes? | Those stay on top. A thread's features are listeners, and the feeder has four parts. |
| [weaker-modes-are-chosen](weaker-modes-are-chosen.md) | What does a Streams job get when Kafka leaves no evidence to guess from? | A stop at its start, until it chooses a guarantee and names the stores that it may lose. |
| [stop-and-ask](stop-and-ask.md) | What does an open do where Kafka leaves no evidence of a reset, a marker or a trim? | It stops, and names the one command that settles the whole job. |
| [kafka-import](kafka-import.md) | When may an import go on, from a log that forgets its deletes? | Within half of `delete.retention.ms`, by a mark that is kept in a consumer group. |
| [torn-transactions](torn-transactions.md) | How does a Rust task know which records it has committed, if Kafka's markers are wrong? | Each transaction names the end of the one before. An open checks the position, and a replay the chain. |
| [other-brokers](other-brokers.md) | What does a missing topic setting mean, and how is a refused login seen? | Each has one meaning, in one place. Refusals show only in librdkafka's log. |

## CPU

| entry | the question | the answer |
| --- | --- | --- |
| [guessed-prefix](guessed-prefix.md) | What if a store declares no prefix? | Tasks and nodes guess it from the order in which keys are written. |
| [file-bounds](file-bounds.md) | Must a task ask a node about keys that it has written since the last flush? | No. The primary reports the bounds of its files, and the overlay answers outside them. |
| [round-trips](round-trips.md) | Where do random workloads spend their CPU? | In needless round trips and disk reads. Four kinds are gone. |
| [needless-fetches](needless-fetches.md) | What does a task fetch and not use? | Up to ten times what it read. A log of every page showed eight causes. |
| [overload-regression](overload-regression.md) | Why does an overloaded node serve less than it did? | One wave of lookups could take all the permits that bound their memory. Now it leaves half. |
| [read-engine](read-engine.md) | How does a node run a request's lookups? | As one batch, in stages, with no I/O. It gained far less than the prototype promised. |
| [client-batches](client-batches.md) | What does a read cost a task? | Batches are reused, and writes go into hash chains. The worker is still the largest part. |
| [node-cpu](node-cpu.md) | Where does a node's time go? | Into serving reads, with no one hot spot. Compactions are a tenth. |
| [serving-threads](serving-threads.md) | Which thread answers a request? | Its connection's, and connections are packed onto as few threads as the load needs. |
| [runs-at-once](runs-at-once.md) | Should a short range read runs that it may not need? | Yes, while the disk has room: half the waves for an eighth more blocks. |
| [reads-in-place](reads-in-place.md) | Should a serving thread wait briefly for the disk, and spare each read its task? | No. The tasks went, but the wake-ups and the CPU stayed. |
| [worker-cpu](worker-cpu.md) | Where does a worker's time go? | Into transport, and probably waiting for memory. One change of many saved 9%. |
| [deferred-indexing](deferred-indexing.md) | When is a write indexed? | With the next read's prefetches, which saves about 0.7 µs a payment. |
| [shared-answers](shared-answers.md) | Can a new cache halve a worker's CPU? | No. Answers that point into the cache save about 10%, and most of the rest is outside the client. |

## The cluster, and failures

| entry | the question | the answer |
| --- | --- | --- |
| [slots-and-leases](slots-and-leases.md) | Who holds a task, with nothing but a bucket to agree on? | Tasks hash into slots, and the most senior node places those. |
| [scaling-out](scaling-out.md) | What breaks on 50 machines, and how is size weighed against load? | The planner chased its own moves. Now two passes share one measure. |
| [idle-tasks](idle-tasks.md) | How does an idle task cost nothing when its slot moves? | It is left behind, and loaded when it is next used. |
| [safe-defaults](safe-defaults.md) | Which defaults lost or leaked data, and what replaced them? | Where the code cannot know, it stops and asks. |
| [typed-input](typed-input.md) | What is done with a flag or a file that is not quite clean? | One reader for each kind takes it, or refuses it by name. |
| [default-disk-cache](default-disk-cache.md) | Where does a node with no flags keep its disk cache? | In the user's cache folder, named by its port, and it leaves some of the disk free. |
| [lasting-load](lasting-load.md) | Why did tasks keep moving under even load? | Load swings with each flush. A move must now have been worth making for two minutes. |
| [headroom](headroom.md) | Why did a steady, idle cluster still move tasks? | It corrected the hash's placement after two minutes. Now only a node that is short of headroom is relieved. |
| [orphans](orphans.md) | Who deletes a dropped store's files if its node restarts first? | The next primaries of that node's slots look for them, once. |
| [failover](failover.md) | What does it take for no task to notice a move or a death? | A standby, and eight fixes to the seconds that follow. |
| [readers-in-a-failover](readers-in-a-failover.md) | Must external readers wait out a dead primary's lease? | Not if their offset is durable: the standby answers, after storage has ruled out a drop. |
| [failure-detector](failure-detector.md) | When does a read go to the standby? | When one detector for each client finds the primary silent. No read has a timer of its own. |
| [java-slow-nodes](java-slow-nodes.md) | What does a Streams task do about a slow or unreachable primary? | What a Rust task does: it reads from the standby, and relays its writes through that. |
| [no-read-twice](no-read-twice.md) | Why did overloaded nodes get nearly twice the lookups? | Dropped reads were repeated, and a queue looked like silence or a slow node. They now get each once. |
| [hot-task](hot-task.md) | Why did one task stop with its worker, node and disk all idle? | It had one request under way, on one thread. With several it reaches the disk's limit. |
| [zones-and-restarts](zones-and-restarts.md) | Where do standbys and tasks go among zones, and what happens to the slots of a node that is away? | Standbys in another zone, tasks with their primaries, and slots reserved for the node. |
| [half-working-nodes](half-working-nodes.md) | What takes the tasks from a node that is alive, but slow or out of reach? | Its neighbours probe it, and it judges itself by what they say. |
| [takeover](takeover.md) | Why were reads slowest in the seconds when partitions were claimed? | Whole tails, downloads and purges all came at once. Each is now spread out, or off the threads that read. |
| [warm-up](warm-up.md) | Who decides what a replica loads? | One pure function, and one executor with a lane for each urgency. |
| [large-nodes](large-nodes.md) | What do restarts and drains cost with a billion rows on a node? | Seconds, now that a node gets back the slots that are on its disk. |
| [move-target](move-target.md) | Why did reads wait half a second when a frozen node came back? | The floor passed the target of a move. The primary now has it load the last manifest, after the release and before the placement changes. |
| [drain-timeout](drain-timeout.md) | How long does a drain wait for a node that never gets warm? | For as long as the others make progress. After 45 s without any it hands the rest over cold. `/ready` waits for the warm-up. |
| [outage](outage.md) | What does a node send while storage is away, and how does it refill an empty disk? | Four attempts at a time. Downloads go before the misses that they will end. |
| [credentials](credentials.md) | What happens when the source of the bucket's keys fails? | They are refreshed in the background, and the last ones stay in use. |
| [other-storage](other-storage.md) | How is a mistake of storage told from an outage, and what do other servers need? | An HTTP client of ours sees each failure. It also replaces connections that have gone silent. |
| [lost-placement](lost-placement.md) | How is a lost placement replaced, without two primaries? | By a command that revokes every lease, while the nodes run. |
| [format-version](format-version.md) | How does the stored format change, without an older node ever reading it? | It is the placement's first byte, and a marker outlasts the placement. Until format 4 an operator raised it while nodes ran. |
| [migration](migration.md) | How do buckets of formats 1 to 3 come to bundles? | By one restart of all nodes. Each slot's first primary freezes its old manifests, and commits them. |
| [cluster-id](cluster-id.md) | How is a cluster told from one on a copy of its bucket, and from its successor? | By an id that a new founder draws. Clients take a new one only from a seed. |
| [bundles](bundles.md) | How can requests and recoveries follow nodes, and not partitions? | A node commits immutable, numbered bundles, and then looks for its seal. 40,960 partitions then cost $461 a month in requests, and not $37,000. |
| [the-log-of-placements](the-log-of-placements.md) | How can an old copy of `cluster/` undo no commit? | Each placement is first created, if absent, in a log outside that folder. So two histories collide. |
| [damaged-bundles](damaged-bundles.md) | What happens when a bundle loses one copy, or both? | A scrub treats it as a wasteful one. With no copy left, an operator gives up only the partitions that it may have changed. |
| [a-fleet](a-fleet.md) | Where do the targets for thousands of jobs stand, and what stopped their opens? | 250,000 partitions run and survive both kills. Requests and memory meet their targets; recoveries and CPU do not. |
| [standing-watches](standing-watches.md) | What do many quiet partitions cost a node? | Watches stand for 30 s with one lookout for each node, and samples follow work. That is 19% less CPU, and flushes are most of the rest. |
| [claim-turns](claim-turns.md) | Why did a node open only 308 of 10,240 partitions? | All claims began at once, and timed out half done. They now take turns. |
| [storage-limiter](storage-limiter.md) | What keeps leases alive on a bucket that throttles? | Other requests follow the rate of its answers. That replaces the circuit breaker. |
| [noisy-job](noisy-job.md) | How do jobs share a node? | One fair queue before threads, disk reads and the memory of lookups. The target is not met yet. |
| [keeping-up](keeping-up.md) | Where do the full peak's tail, overload, floods, a hot task and external readers stand? | They miss, or only just meet their targets, mostly since threads wait for cores. A light task keeps its share while it catches up. It says what each limiter earns. |
| [scheduler](scheduler.md) | How should a node order its work? | Light reads at once, and the others by task. Running reads share one pool. Due compactions rank with flushes. Most other limiters stay. |
| [looking-at-state](looking-at-state.md) | How does `get` find a Kafka Streams key? | It asks every partition, and stops where it cannot know the serde. |
| [audit-log](audit-log.md) | Where does the audit log go, and what bounds it? | To the node's log. Refusals have a budget for each caller, and acts have none. |
| [status](status.md) | What does an operator see, and what does that cost a read? | Owners report their lag, and each node keeps its last three minutes. A read pays about one more addition. |
| [slow-tasks](slow-tasks.md) | Which tasks are behind, and what do they wait for? | Each task keeps a clock of its waits, and workers name the slowest. Only the job can know its lag. |
| [store-misses](store-misses.md) | Which store misses its caches, without a series for each? | Each node lists its 16 worst, and `status` names them. |

## After the review of `c591417b`

| entry | the question |
| --- | --- |
| [restore-checks-first](restore-checks-first.md) | How does a restore know that it loses nothing? |
| [deleting-backups](deleting-backups.md) | How is a backup deleted while others are being made? |
| [export](export.md) | How does a changelog get back the rows that only its store has? |
| [leads-of-the-tools](leads-of-the-tools.md) | What came of the review's leads on the operator's tools, and of random sequences of commands? |
| [a-cut-comes-from-the-job](a-cut-comes-from-the-job.md) | How does a snapshot know that it can be cloned? |
| [a-clone-reserves-its-partitions](a-clone-reserves-its-partitions.md) | How does `clone` know how far it has come? |
| [holding-a-streams-task](holding-a-streams-task.md) | How can a Streams task be held without misleading Streams? |
| [java-direct-memory](java-direct-memory.md) | How do several Java clients fit one JVM's direct memory? |
| [flink-failures](flink-failures.md) | Which errors may end a Flink job? |
| [flink-overlap](flink-overlap.md) | Which async operators may overlap their reads? |
| [leads-of-flink](leads-of-flink.md) | What came of the leads on Flink? |
| [leads-of-streams](leads-of-streams.md) | What came of the leads on Kafka Streams? |
| [flink-release-marks](flink-release-marks.md) | What proves that a Flink checkpoint is gone? |
| [flink-versions](flink-versions.md) | How does one backend stay right on three releases of Flink? | Shared sources with four small classes for each line, a list of all inherited methods, and a refusal of untested releases. |
| [flink-stream-time](flink-stream-time.md) | What moves the stream time of a Flink state with a TTL? |
| [several-faults](several-faults.md) | Who decides that a node is failing, when several are? |

## Testing

| entry | the question | the answer |
| --- | --- | --- |
| [chaos](chaos.md) | Do the promises hold on real processes and real machines? | Every answer is checked against the committed log, under faults. It lists every run, and every test that was changed. |
| [audit](audit.md) | Do they hold for a Kafka Streams job? | Every call is recorded and checked. It found a way in which Streams itself loses input. |
| [last-check](last-check.md) | Which promises does a recorded run check, and do they hold on the final code? | It lists both kinds. It found a drain that never ended and a stream thread that died, and no wrong answer. |
| [promise-check](promise-check.md) | Do they hold after the review's fixes, in upgrades and on a slow link? | All 98 runs of the fifth check held, where earlier checks had found bugs. Known issues break some promises, and some were not checked. |
| [check-of-format-4](check-of-format-4.md) | Do they hold with families, images and write-back, and are the changed tests as strict? | It lists each verdict and each run, and what was not checked. |
| [check-of-the-migration](check-of-the-migration.md) | Do they hold on bundles, through the migration and in a split? | No recorded run broke one. Reading found a split that repeated input and a node that kept its tasks, both mended, and two double losses that cost more than before. |
| [the-last-check-of-bundles](the-last-check-of-bundles.md) | Do they hold after the last changes, and do the earlier bugs' scripts and the mutants still tell? | An old copy of `cluster/` under a sleeping node undid commits, which [a log of placements](the-log-of-placements.md) has since ended. No other run broke one, 105 scripts pass, and no mutant that was run survived. |
| [check-under-saturation](check-under-saturation.md) | Do they hold on nodes that are short of CPU, and can an old copy of `cluster/` get past the log of placements? | No run lost a commit or answered wrongly. Old copies stalled all nodes in two ways, of which one is open. One mutant survived, and now has a test. |
| [simulation](simulation.md) | Do they hold in histories too rare for that, and can the checks fail? | It found stray files and false alarms, and no wrong answer. It catches each of nine broken rules. |
| [fuzzing](fuzzing.md) | What did bad bytes find? | Panics and large allocations behind good checksums, and no wrong row. |
| [regressions](regressions.md) | What keeps a past bug from coming back, when seeds go stale? | A directed test for each, and a patch that shows that it can fail. |
| [upgrade-check](upgrade-check.md) | Do jobs that ran on 0.1.0 come through the upgrade steps whole? | Yes. The check also found that `verify` passed a store that had not moved. |
| [a-newcomer](a-newcomer.md) | Can someone who has read only the manual switch a job, and upgrade? | A model did, with no wrong answer. `dev` lost its addresses at a restart, and a few messages and steps misled. |
| [s3-stand-in](s3-stand-in.md) | Which S3 can the tests trust? | Our own, with atomic conditions and faults. |
| [log-stand-in](log-stand-in.md) | What log is fast enough for the benchmark, and simple enough to believe? | One journal for all partitions, synced in groups. |

## Measuring

| entry | the question | the answer |
| --- | --- | --- |
| [baseline](baseline.md) | What did the first complete version do? | 7,500 payments a core-second on a real disk. Later versions are measured against it. |
| [benchmark-checks](benchmark-checks.md) | How is every answer checked without spoiling the measurement? | Workers send hashes to a model in another process. |
| [a-terabyte](a-terabyte.md) | Do loading, recovery and the planner keep their proportions at 1 TB in three zones? | Every answer was right, and a death or a lost zone kept the rate. The planner moved too much: a wipe took 1.58 times its download, and no rolling restart was finished. Both are mended in a model of that cluster. |
| [full-rate](full-rate.md) | Where does the time go at the full rate, on separate machines with real disks? | The cluster stops at 5.4M updates a second, waiting for disks with half its CPU idle. The slowest tasks fall behind long before. |
| [two-thousand-tasks](two-thousand-tasks.md) | Do 48 nodes' disks now carry 2,000 tasks at 8 million updates a second? | They carry 7.8 million, with an eighth of the tasks behind. Bundles first had to stay in two stripes. |
| [the-full-rate-on-a-terabyte](the-full-rate-on-a-terabyte.md) | Does the full rate hold on 1 TB through a death, a lost zone and a rolling restart? | Yes, with every row right. A lost zone put tasks up to 17 s behind. |
| [where-the-time-goes](where-the-time-goes.md) | What did fewer disk reads do to the main number, and what limits it now? | Little: the cost comes with messages, and the workers are now the larger half. |
| [pauses](pauses.md) | Why does a failover pause tasks, and why are a mass move and a lost zone slow? | Downloads counted twice, and a read waited for a GET on a standby with a full disk. Both are mended. Moves wait for two to four bundles, and then for CPU, which fills take too. |
| [peers](peers.md) | How fast can RocksDB and SlateDB be made to go? | No compression, and fewer hand-overs between threads. A row cache in the job gains 30% more. |
| [shapes](shapes.md) | How is the next cliff found before a user finds it? | By random workloads that are data, checked against a model and run on RocksDB too. |
| [kafka-matrix](kafka-matrix.md) | Does the Streams client hold on every version, guarantee and protocol, while brokers fail? | One command runs every cell. The results are there. |
| [kafka-example](kafka-example.md) | How is a Streams job compared with itself on RocksDB? | By a job whose output depends on its input alone. |
| [ci-time](ci-time.md) | Why did CI take 40 to 50 minutes? | Its tests waited in turn. They now run in 13 lanes at once. |
| [build-time](build-time.md) | Why did the first build take over five minutes? | Fat LTO on one core. It is now the profile `optimized`. |
| [profile-guided-build](profile-guided-build.md) | What does the compiler gain from real counts? | A tenth, on new workloads too. Each build trains on processes that exit cleanly. |
| [code-layout](code-layout.md) | Does the layout of the code matter? | Yes. BOLT saves serving threads and workers 4 to 9%. |
| [what-a-payment-is-made-of](what-a-payment-is-made-of.md) | Can a payment take a third less CPU? | No rewrite of one part does it. Our own code is about a third of the time. |
| [first-speed-levers](first-speed-levers.md) | What did the profile, fewer segments, the filter and reading runs at once give together? | 1.23 times in `peak` and 1.12 in `spread`, where the target is 2. |
| [second-speed-levers](second-speed-levers.md) | What did the next speed changes give together, on a quiet machine? | 1.17 times 0.1.0 in Rust, and 3.3 to 5.1 times RocksDB on Kafka Streams. The full `peak` got far worse. |
| [full-peak](full-peak.md) | Why did reads wait for a minute in the full `peak`? | On a full machine, lagging standbys took hedges for a cut-off owner and answered from object storage. That is mended; the lack of CPU is not. |
| [cpu-shortage](cpu-shortage.md) | Do flatter compactions and slower fills help a full machine? | Of three more pairs of runs they won one, lost one and tied one, so they stay patches. |
| [final-figures](final-figures.md) | What does the product measure on a quiet machine? | The payments jobs of Kafka Streams and Flink meet their speed targets by the medians. The full `peak` is not always under 10 ms. |
| [third-speed-levers](third-speed-levers.md) | What did the third set of speed changes give together? | About 1.5 times 0.1.0 in Rust. The full `peak` has a p99 of 9.3 ms, but 799 in its worst 5 s. Also Kafka Streams, Flink, a noisy job and `cold-cache`. |
