# How does a store know what a polled record will read?

**The decision.** A *rule* is a sequence of constants and fields. A field is in the record's key, value, timestamp or headers, or in a row that the record reads
first. Rules are found by a search over a few reads that waited. For keys that are in no bytes, a job can opt in to a *rehearsal*: a second copy of its processors runs ahead.

**The problem.** Streams reads one key at a time, so at a round trip of 1 ms a key that is not prefetched caps a thread near 1,000 records a second. The first
rules were one field at a fixed place, behind separators or behind a label. With them a key in Avro ran at 0.18 of RocksDB's rate, and outer joins, foreign-key
joins and chained lookups at 0.02 to 0.03. [The guide](early-measurements.md#every-kind-of-job) has the figures now.

## The options

| option | for | against |
| --- | --- | --- |
| A rule for each of the DSL's stores, by its name | No learning. | It knows Streams' private formats, which differ by version, and does nothing for a job's own processors. Not built. |
| Rehearse every job | It finds any key. | It repeats side effects, which no library may do unasked. It also takes a quarter to a half more CPU. |
| Ask the schema registry | Exact for Avro and protobuf. | A dependency and its credentials, and the key's field must still be guessed. Not built. |
| **Search for a rule (chosen)** | One mechanism gives the DSL's keys and the job's own. | A few dozen waits after each start. |

## The search

It takes three misses, and looks for the cheapest sequence of pieces that gives all three keys: a shortest path, whose places are how much of each key is explained.
The rule is adopted if it covers eight of the last 32 misses.

- **Where a field starts** is guessed without the key: offsets, labels, separators, protobuf's tags, and paths through Avro. Avro's bytes do not say what they are. But a
  run of printable bytes behind its length, in every example, is surely text, and refusing any other step there keeps the search small.
- **A rule that fits only some records is widened,** by searching again with its old examples and the new ones. The first design added a rule each time, and fetched 6.6 keys for an event in Avro.
- **A chained key** needs no callback. Its first read in a poll waits, and then the rule is applied to the rows that have arrived for all the records behind.
- **A time plus a constant** is a piece too, for a timer that is moved: its old key is the row's time and a delay. Both numbers must look like times, and the piece costs more than a field.
- **A punctuator's records are the rows that it scans.** It has no others, and a job that deletes the entity when its timer fires waited for each one. Such a job, `timeouts`,
  did not finish in three minutes. With these two it waits 1.5 times in 1,000 events. We found it only by writing topologies that the client had not been built against.
- **A search that fails is repeated ever less often,** down to once in 256 misses.

## The rehearsal

The copy is built by Streams' own builder, with a context that ignores all but a few calls. Its stores answer from memory, and note what they lack.

| what could go wrong | what prevents it |
| --- | --- |
| A read through the task's own stores can evict from the record cache, and so run real processors on made-up answers. | The copy has its own layers, down to the remote store. |
| The DSL keeps a join's stream time by task id, outside the processors. The copy would close the real windows early. | The copy has another id. `PrefetchTest` has that case. |
| A processor changes the record's bytes or headers. | It gets copies. |
| A second RocksDB opens the task's folder. | Processors with a local store are left out. |

A chain takes a round for each link. Each record waits only for its own row of the round before. The number of rounds is learned, and eight records of each poll try one more.

## Wrong guesses

- **To look at a row is to read it.** A chain or a rehearsal looked at a prefetched row, which made it the first to be evicted. Now a look keeps a row as long as a prefetch does.
- **A read belongs to the record in hand.** When Streams flushes its record cache it reads each old value first, and only then restores that entry's record. So a cached
  store's miss is also looked for among the keys of recent polls. Before that, a foreign-key join waited 460 times in 1,000 events.
- **Four polls are enough to remember.** A join buffers two of each partition, and its flush comes later still: most of the 36 waits that were left had no record to learn from.
- **Evictions tell how far to prefetch.** The window was halved whenever prefetched rows had been evicted. But a join's rows age while its task waits for the other side,
  however few they are. The window fell to its least, and an inner join from 64,000 events a second to 29,000 and, with a gentler rule, 39,000. Now its length follows from the rows' size.

## What it does not do

- The first records of each poll wait. [kafka-speed](kafka-speed.md) has what that costs, and the options.
- A chain is learned only behind a store that has had misses itself. A punctuator's key must be in a row that it scans, and a rehearsal runs no punctuators.
- A key for each item of a list is not learned, and needs a rehearsal.
- Avro's nested unions, and arrays whose items have more than three fields, are stepped over only where all records happen to agree.
