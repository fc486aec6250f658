# The owner's tail

## The problem

The owner keeps what it has committed until it is durable, sends it to the primary, and lays it over every
answer. With the open transaction that is the *overlay*, and a *trim* takes out what has become durable. Each
payment writes three rows into it and looks into it three times, so its cost for a row is paid 1.5 million
times a second. It must also survive aborts, dropped futures and takeovers.

The options that were turned down were reasoned about, not built. The figures are from a shared
machine, on 8 cores set apart for the run.

## Where the rows lie

- **A map of copied keys and values, beside the packed records.** Two allocations and two copies a row.
- **One map for each transaction.** Aborts and trims are free, but a read looks into 50 maps at a
  flush age of 5 s, and 600 at 60 s.
- **One index into the packed records (chosen).** A row is copied once, into the bytes that go to the
  log and to the primary. The open transaction shares the index, so a commit costs nothing for each
  row. An abort removes its keys and puts back the few records that it hid.

The index hashes a key's prefix, and keeps only that prefix's keys in order. A store without a prefix
hashes whole keys. A range across prefixes, or an insert that would move over 2,048 slots, turns it
into an ordered map until a flush passes without one. A trim goes through the table once and hashes nothing.

**Later** [hash chains replaced this index](client-batches.md).

In `peak` at scale 0.03 the workers took 0.55 cores for 15,152 payments a second. Of their samples,
the overlay, its index and the record codec had 13%, the cache 6%, the allocator 6%, reference counts
5%, the runtime, gRPC and protobuf 20%, and the kernel 27%. The largest single function of the client, at
4.8%, reads a record's header: it is probably the cache miss on the way from the index to a key. What is left
to gain lies more in wake-ups and round trips than in rows.

## Commits

A background task owns the producer and takes commands in order. Handing a transaction over is one
step with no wait in it, so a dropped commit has either not begun or goes on. Only that task adds to the
tail, and only after the log's answer. An abort of which nothing was sent never reaches the log.

## Sending

The tail is a pure state machine: confirmations and reports in, the next request out. Each store has
one request under way, and what waits meanwhile is joined. A task that commits every 100 ms never
watches, since the replies to its segments carry the floor.

The first version asked for a flush only once, for fear of tiny runs. But a primary ignores the request
while a flush is under way, so the owner now asks until the offset is durable.

## Replay

A replay goes through the tail like any commit, so it is bounded by it and needs no second path. The
price is that at most one tail is in flight for each flush. 3 million records of 200 bytes into an
empty store, with storage at 20 to 200 ms and 100 MB/s a request, three runs each:

| tail | records a second, until open returns | until durable | the client's CPU |
| --- | --- | --- | --- |
| 128 MiB (the default) | 380k, 451k, 439k | 8.8 s, 7.4 s, 8.0 s | 1.6 to 1.8 s |
| 512 MiB | 776k, 787k, 663k | 5.4 s, 5.5 s, 6.0 s | 2.1 to 2.6 s |

The default misses the aim of 500,000: it waits for flushes two thirds of the time. Among other people's
builds, with no cores set apart, it ran at 212k to 407k. **Later** it was [made faster](replay.md).

## Turning to the standby

- **Hedge every read that is 5 ms late.** A miss in object storage takes 20 to 200 ms, so each miss
  would be fetched twice, and a cold cluster would double its GETs when it can least afford to.
- **Probe first (chosen).** At half of `hedge_after` the client asks the node something that it answers from
  memory. Only a node that answers nothing is passed over, and then by all tasks until it answers again. A
  read that a live node sits on for about half a second is hedged too, two at a time.
  **Later** hedges fed two overloads, and were restrained: see
  [failover](failover.md#what-went-wrong-on-the-way) and [overloaded-disk](overloaded-disk.md).

## What failed

A read first consumed its prefetched answers as it went, and owned its own request. The benchmark drops
a read after 15 ms and repeats it. On a cold node no try ever finished: 0 payments in 28 s. Being
safe to drop was not enough. Now a read that follows a dropped one goes by way of prefetches, which
outlive it, and answers are let go only when a read completes.

## Trimming without a pause

`deep` held its rate with a read p99 of 63 ms, and each slow second was one in which the floor rose. A flush of
16 MB took the task about 100 ms to trim. It did that in 32 steps of 3 ms with pauses of 2, and each step
went through the whole index. A task that needs a third of its thread cannot also give two thirds away.

Now one pass goes through the index's buckets, 1,024 records at a time, so each prefix is handled once. It
runs beside the sending, which used to wait for it. A trim takes 128 steps at most, and 8 once the next is
due, so that a replay's memory stays bounded. With a tenth of `deep`'s state at its full rate, one run each:
p99 63.2 ms before and 7.65 after, and 12% less CPU in the worker.

**Wrong guess.** The first steps "showed no gain", and we concluded that the cause was elsewhere. They were only too long.
