# The S3 stand-in

## The problem

All fencing rests on conditional puts. Fault tests need an S3 that is exactly right about them, keeps
what it confirmed, and misbehaves on request. Benchmarks need one that carries about 1 GB/s each way
and 10,000 small requests a second.

## The options

The trials of the first two were made by the project's founder, before the first commit.

| server | what we knew |
| --- | --- |
| s3s-fs | It checks a condition and renames without a lock. With 8 racers, 200 rounds of 200 had several winners. |
| moto | One winner in each of 200 rounds, though its source takes no lock either. It keeps objects in memory. |
| s3s with a backend of ours | Not built. It would have saved the parsing and the XML. Faults that close a connection lie below it, and the files and their locking would be ours anyway. |
| hyper, and our own parsing | Chosen. The risk is that we misread S3, so boto3 and `object_store` are the tests' clients, and a node also runs on moto. |

## How it is right

Each object is one file. A put writes and syncs it outside the bucket. Then it claims the key, checks
its condition, renames the file, syncs the folder, and updates an index in memory. Reads of a claimed
key wait. Without that wait a reader could open the new file between the rename and the sync, and see
a write that a power loss would undo. For the same reason a server syncs each folder when it starts.

With the claim taken out, the race test failed in its third round, and the kill -9 test failed too.
The order of syncs, renames and answers was read from strace. [chaos.md](chaos.md) tells of power cuts under it.

## What it carries

One process on tmpfs, through the store's own client (`standins/s3/examples/s3_load.rs`). Other builds
were using the machine's 32 cores, so these are rough. With no latency, two runs:

| request | at once | rate | the server's CPU for each |
| --- | --- | --- | --- |
| PUT 32 MB | 16 | 3.8 and 7.0 GB/s | 94 and 51 ms |
| GET 32 MB | 16 | 2.9 and 3.0 GB/s | 34 and 34 ms |
| PUT 100 kB | 64 | 10,000 and 10,300 a second | 333 and 297 µs |
| GET 100 kB | 64 | 12,300 and 17,300 a second | 167 and 159 µs |
| PUT 1 kB | 64 | 14,400 and 13,500 a second | 211 and 259 µs |
| GET 1 kB | 64 | 29,900 and 23,800 a second | 103 and 105 µs |

Listing 200,000 objects took 1 and 2 s. In a profile of the large requests, the kernel's allocating
of pages took 36% and our hash 3%, so we left it there.

With 20 to 200 ms of latency and 1,500 requests at once, it served 11,900 small PUTs or 12,900 small
GETs a second. Listing 100,000 objects then took 11 s, since each page of 1,000 waits for the last.

## Stripes

To spread over several processes, nodes hash paths over several buckets. A wrong list of buckets
would make objects read as absent, so each bucket records its place. Comparing URLs would not do:
ports change at each start. One marker is not enough either: a bucket without it may be new, or may
have been lost. So a second marker goes into each bucket once all have the first. After that, an
empty bucket is refused.

## A wrong guess

A test expected the folder `b/` in a listing that starts after `b/1`. The server left it out. S3's
reference agrees with the server, so the test was changed.
