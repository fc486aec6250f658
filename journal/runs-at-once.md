# Reading a short range's runs at once

**The decision.** A range of up to 32 rows reads all its runs in one wave, while the disk has fewer than 48 reads in flight. It stops
at a run that is sure to fill the page. In `peak` on a disk this saves 2 µs of the serving threads' 39 a payment, and in `spread` 1.

## The problem

A wave of disk reads costs a submission, a sleep and a wake-up: about 30 µs in a virtual machine. One more block in it costs under 2.
A range [loaded the runs that it was likely to need](node-cpu.md#the-third-pass), by a guess of their rows. The guess was mostly too high, so
"the newest ten" came back for more: `peak` took 0.18 waves a payment, where its messages need 0.09.

## How it was measured

The machine had a load average of 60 to 200 on 32 cores, and others used its disk, which is ext4 on virtio. Separate runs could not be compared.
So a test build switched between the options every 330 ms within one run, at a raised priority, and counted for each turn. CPU is that of the serving threads,
as the median of 20 to 44 turns. The machine has no instruction counter. A round trip is timed in the worker, and its p99 is the median turn's.
Every answer was checked, and none was wrong. The test build also had the ring of [reads-in-place](reads-in-place.md), for all options alike.

## The options

For each payment, in `peak --scale 0.02`:

| | µs | waves | wake-ups | blocks | round trip p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| as it was | 39.1 | 0.180 | 0.26 | 1.27 | 1.13, 3.8 |
| all runs at once | 37.6 | 0.088 | 0.19 | 1.44 | 1.02, 3.1 |
| **the same, but none after a dense run** | **37.4** | **0.089** | **0.20** | **1.43** | **1.02, 2.7** |
| `spread` on 4 nodes, as it was | 55.3 | 0.291 | 0.53 | 1.14 | 0.85, 3.8 |
| **`spread`, as chosen** | **53.9** | **0.208** | **0.47** | **1.27** | **0.81, 3.1** |

Three earlier runs of all runs at once saved 1.5, 2.3 and 2.4 µs in `peak`, and two saved 0.5 and 1.8 in `spread`. The p99 over all turns together
moved both ways between runs, by the disk's stalls.

- **A margin on the guess,** reading until the runs are likely to have 8 times the page, took 0.130 waves and saved no CPU that showed. Where no run lacks
  the prefix, the guess is a whole run's rows, and no margin helps.
- **All runs, always,** hurts where an entity has many rows in each run. In the shape `latest-rows` it read 0.071 blocks a record for 0.020.
  So a range stops after a file whose average prefix has twice the page's rows, as it already did for GETs. That shape then read 0.022.
- **A page of N rows reads at most N runs,** since each has a row. So "the latest row" still reads one block.

## What it costs

An eighth more blocks. A disk that is short of reads a second should not pay that, so spare runs are read only while under half of
the queue is in use. That limit was reasoned, and not measured on a disk at its limit. A cache on tmpfs has no waves, and reads no spare run.
A spare run is never read from object storage.
