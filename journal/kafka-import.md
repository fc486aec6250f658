# Importing from Kafka

## The problem

An import of 33 GB takes a quarter of an hour, and one that follows a job may run for days, so it must
survive an interruption. But a compacted topic forgets a delete without a trace. A store that holds a
row, and comes back after its delete is gone, keeps that row for ever. The stand-in tells how far it has
compacted. Kafka tells no client that.

## When may an import go on?

Kafka keeps a delete for `delete.retention.ms` after the pass that removes the deleted record. So from a
moment at which the store was empty, or held all that was decided, it is safe for that long. We use half,
and leave the rest for clocks and for a long pass. Only the choice was built.

| where that moment is kept | why not |
| --- | --- |
| nowhere: always start over | Safe, and costs the whole import again. |
| nowhere: look for gaps | librdkafka shows markers, aborted records and removed ones alike, as nothing. |
| nowhere: read the records' timestamps | They are event time. |
| a local file | Lost with the pod, and the job cannot read it. |
| the manifest | Atomic, but no stored byte depends on a clock so far, and every segment would carry one. |
| **a consumer group's offsets** | Chosen. Any machine finds it, the Java client too. It goes with its topic, and a missing mark only costs a new start. |

The deadline is checked after each read and before its records are sent. Otherwise a store that had
missed a delete could reach the log's end, where it looks whole. Starting over drops the partition with
`unless_owned`, so that it cannot take an owner's state with it.

## Reading

- **The end of a gap.** A segment must say how far it goes, and the last offsets are nearly always a
  marker. librdkafka's end-of-partition event has the offset, but its Rust wrapper drops it. Believing
  the bare event would skip records whenever a new leader is behind. That and the topic's id are why
  `librdkafka_ffi.rs` is unsafe.
- **Kinds are guessed.** Windows and sessions have the same topic settings, but only one reading of a key
  gives dates. The kind is in the store's name, so a wrong guess wastes an import and harms nothing.
- **A commit returns before its markers are written**, so a store can be ahead of what the log calls
  decided. `verify` waits up to 10 s for that before it says that the log has lost records.
- **OpenSSL is built from source**, so the binary needs no system library, only `make` and `perl`. With
  librdkafka that adds some minutes to a first build. `OPENSSL_NO_VENDOR=1` uses the system's.

## Speed

One partition of 25 million rows of 200 bytes, storage at 20 to 200 ms, 8 cores for everything:

| the import's tail | MB/s |
| --- | --- |
| 64 MiB | 24 |
| 1 GiB, with a later build of the node | 33, 37 |

With the small tail the import kept waiting for flushes. We did not look for what holds the large one
back. Partitions are filled side by side.

## What the real broker found

- The client believes for minutes that a topic does not exist, if it asked too early. It leaves a moved
  coordinator to its caller, and with every broker down it spins unless `metadata.recovery.strategy` is off.
- An owner's open fences the import before `Describe` shows the owner. The import first took that for a
  second import, and failed.
