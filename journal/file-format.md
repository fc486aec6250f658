# The file format

## The problem

A miss must cost one ranged GET, and a cold file one GET for its metadata. Metadata stays in memory,
at 3 bytes a row or less. No corrupt, misplaced or foreign byte may pass for a row, or for "absent".

The figures come from `cargo run --release -p tidemark-tree --example speed`: 2M rows in 100 flushes,
values half random, one thread, a bucket in memory. The machine was overloaded (a load of 70 to 100
on 32 cores), and the same run took up to twice as long a few minutes later. Trust the sizes. The
times are those of the first run. Two later runs, with priority on 8 cores, were within 20% of them.

| rows | stored | metadata | flush | one compaction pass | get, in memory | absent key |
| --- | --- | --- | --- | --- | --- | --- |
| 50 bytes, random keys | 49.8 B | 2.39 B | 315 ns | 369 ns | 2.3 µs | 475 ns |
| 350 bytes, random keys | 204.3 B | 2.88 B | 643 ns | 1,113 ns | 2.6 µs | 454 ns |
| 200 bytes, under prefixes | 114.5 B | 1.84 B | 482 ns | 507 ns | 2.3 µs | 124 ns |

## Blocks

Keys are stored whole, behind a fixed header, with a table of 16-bit starts. Front coding with restart
points is the usual choice, and was not built. It makes a reverse range decode forwards, and makes every
key a copy. Here a row is two slices of its block, and lz4 takes out what keys and times share. A row
costs 12 bytes more before lz4.

Blocks of 16 KB instead of 4 KB store 1 to 3% less and bring metadata down to 2.32, 2.50 and 1.50 bytes. The
times could not be told apart through the noise. We kept 4 KB, since hot rows are scattered and each would
hold four times as much cache. **Later** a block came to [end at half that size](node-cpu.md#kept), once it
has 12 rows and a prefix ends.

A block's CRC-32C is mixed with its file's id and its position. So a disk cache that returns the wrong
file, or the wrong part of the right one, fails the check as a flipped bit does.

## The index

A 16-bit filter takes about 2.3 bytes a row, and a block holds 12 rows of 350 bytes. That leaves 8
bytes a block. Flat arrays of positions, separator offsets and separators need 8 before the first byte
of a separator, so that plan was dropped on paper. Separators are front-coded in groups of 16 instead,
and searched in that form. The group table is rebuilt on loading, which also checks every entry.

## Filters

A store with no prefix length has one 16-bit binary fuse filter of keys. A store with one has a 16-bit
filter of prefixes, and two such filters would pass 3 bytes a row. So its filter of keys has 8 bits, and
is left out if more than half the rows have a prefix of their own. Then a get for an absent key under a
present prefix may read a block in vain. At first xorf built the filters, from sorted and distinct hashes.
**Later** we came to [build them ourselves](background-cpu.md#the-second-pass), and to [give them fewer bits](lean-filters.md).

## The manifest

A file's bounds are the first 64 bytes of its keys, so a file takes under 200 bytes of manifest even
with keys of 16 KB. Keys that differ only later make neighbouring files tie. Each tied file is then asked
through its metadata, which has the whole bounds: slower, and still right.

Files without a manifest count as damage. A crash between the first upload and the first swap would
leave just that. So a manifest with no head is written before a partition's first upload.

## What the profile shows

Page faults 16% (the bucket is in the process, and grows), lz4 compression 15%, decompression about 7%,
fetching and comparing keys about 11%, building filters 4% and sorting 2 to 3%. Not tried yet: passing
untouched blocks through a compaction, and leaving young runs uncompressed.

## Bad bytes

Tests flip each byte of a file and of a manifest, and cut each at every length. A fuzzer changes blocks,
metadata and manifests and seals them again, so that it gets past the checksum: 10.2M inputs, no panic
(`TIDEMARK_FUZZ_ROUNDS=3400000`). It does not forge the order of rows. `verify` reports that, and a compaction
would stop the process on it. **Later** [another fuzzer](fuzzing.md#what-was-found) did, and a compaction now
reports such a file as corrupt.
