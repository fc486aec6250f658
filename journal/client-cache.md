# The client's cache

**Later:** replaced by [known ranges](known-ranges.md). The admission of new entries stays as it is told here.

## The problem

A payment reads a random id, a card's profile and the card's newest 10 events. The id is nearly always
absent, and never read again. The other two follow Zipf, and the task itself changes them with every
payment. A partition has one writer, so the cache can be exact. It must stay exact through aborts, late
answers and expiry, and cost little when it cannot help.

The options that were turned down were reasoned about, not built.

## When it changes

- **At each write, with an undo log.** A hot profile is copied for every payment, and a wrong undo is a
  wrong answer.
- **At each commit.** Aborts are safe. But an answer that was asked for before a commit and arrives
  after it must be mended before it can be kept.
- **When records leave the tail (chosen).** The *overlay* is the tail and the open transaction, which a task
  lays over every answer, and a *trim* takes out of it what has become durable. The rule is one sentence: an
  entry is right for every key that the overlay does not hold. Any answer at or above the floor meets it as it
  is. A profile that is written 300 times between two flushes is copied once.

The rule has one trap. A trim looks at each key's newest record, and that may belong to the open
transaction. If the committed record under it leaves unseen and the transaction aborts, the cache is
stale. So the records that an abort would bring back update the cache too. For the same reason rows are
dropped from it by committed stream time, and only hidden by the open transaction's. Taking out either
makes the model test fail.

## Ranges

A span is the first page of a range within one prefix, packed in one buffer. At a trim it takes in that
prefix's rows and is cut back to the limit that was asked, so it never grows. If deletes or expiry leave
it too short, the node is asked again. There is one span for each prefix and direction. Ranges across
prefixes are not cached, nor is a window that slides beyond the range first asked for.

## What stays

All tasks of a client share one `quick_cache`, weighed in bytes. Once it is full, a key gets in only on
its second visit ([worker-cpu](worker-cpu.md)). New entries are on probation in a twentieth
of it, so keys that are read once displace only each other. Scans pass it by. Values are copied in, since a
slice would keep its whole reply alive.

Reads that the overlay answers are invisible to the cache, which would forget just the hottest rows. So
the index marks them, and they enter the cache when they leave.

Absent keys spend credit and their hits earn it. After 1,024 with no hit, a store caches one in 32, which
is enough to notice a change. Random ids then cost a failed lookup and little else.

The cache had 6% of the workers' samples in `peak` at scale 0.03, on 8 cores of a shared machine. What
it saves the nodes has not been measured apart.

## Prefetches

They wait in a small table of their own, so they work with no cache at all. They are checked against the
floor when they are read, not when they arrive.

## Known limits

The entries of a dropped task are not removed. They cannot be found again, and give way to new ones.
The overhead of an entry, and the 48 bytes of index for a record in the tail, are worked out from the
layouts and not measured.

## Compressed spans

Spans are three quarters of the cache, so we [compressed](alternatives/squeezed-spans.patch) those that are seldom read.
One pair, side by side, at scale 0.04 on tmpfs and after 80 s of warm-up:

| | plain | compressed |
| --- | --- | --- |
| blocks that nodes read for a payment | 1.00 | 0.93 |
| µs a payment: nodes, workers | 33.7, 25.0 | 31.9, 25.4 |

That is 2%, on values of which half is padding. Values that do not compress would only pay, and every job would link
a codec. So it stays out. We had expected twice the gain.
