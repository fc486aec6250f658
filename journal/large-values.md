# Overwrites of large values

**Decision.** A segment leaves out large records that it overwrites itself. A merge copies a large row as it is packed, and reads in fewer, larger chunks.
The floor does not wait for the standby of an owner whose tail keeps filling. The three worst draws went from about 0.25 times RocksDB to between 0.4 and 0.5, and two of them
now hold their rate. **The target of 0.8 is missed, and none of them is steady.**

## The problem

`tidemark bench shapes --seed 606 --only 2,4,22 --against rocksdb`. Each record reads a value of 75 KB to 1.5 MB and writes it back, at 420 to 490 MB a second in all, on two nodes of 128 MiB.
RocksDB keeps such values in blob files, uncompressed.

A profile of draw 4 had over a quarter of its time in waking threads, and only 5% in lz4. A merge read each row by itself, through a task and the disk's thread pool: four wake-ups for 75 KB.
Draw 22 collapsed with idle cores. Its merges asked for three times a row for each input, so they ran one at a time.

## What was done

| change | why |
| --- | --- |
| A segment has only the last record of each key, if records average 2 KiB and that saves a 32nd. | It leaves 45% of draw 2's records, and 82% of draw 4's. The records that are sent carry the highest timestamp so far, so every row keeps its age. |
| A merge decodes only the key of a block that has one row, and reuses its checksum. | It had unpacked every row, and packed again each that hid an older one. |
| An input with a small buffer reads all of it at once, on the merge's own thread. The ring takes reads of up to 1 MiB. | Fewer wake-ups. |
| A small file goes to the disk in one write, where it took three. | The same. |
| Where SSTs are small, a stage has up to four times as many. A compaction has 16 uploads under way. | It stopped for two requests every 10 MB. |
| An owner that asks for a flush, although they come less than 2 s apart, is *hurried*. Its floor follows the durable offset. | Draw 2 fills a tail in 1.3 s, and a standby may take 2 s. |

## Results

A virtual machine of 8 cores, with a real disk. The rates are half of RocksDB's highest. RocksDB ran once, with the first row, and the later ratios are to that run.
Cells are records a core-second, the ratio, the share of the rate held, and the read p99 in ms. No answer was wrong.

| | draw 2, 3,691 a second | draw 4, 2,816 | draw 22, 619 | the control's p99 |
| --- | --- | --- | --- | --- |
| RocksDB | 3,019 | 2,039 | 502 | |
| before | 809, 0.27, 63%, 9,765 | 571, 0.28, 59%, 14,025 | 109, 0.22, collapsed | 0.8 to 4.5 |
| all but the reads on the merge's thread | 1,542, 0.51, all, 186 | 900, 0.44, all, 11 | 242, 0.48, 94%, 1,843 | 1.2 to 2.2 |
| `20b6469` | 1,315, 0.44, all, 565 | 816, 0.40, all, 352 | 197, 0.39, 87%, 3,834 | 3.3 to 3.5 |
| the same | 1,354, 0.45, all, 479 | 803, 0.39, all, 27 | 195, 0.39, 87%, 3,539 | 2.9 to 3.8 |
| the same | | | 191, 0.38, 87%, 3,686 | 3.7 |

The host was busier for the last three rows. The build of the row above them then made 189 in draw 22, and held 92%.

Of [the earlier fast writers](fast-writers.md#results), draw 0 gained 11% and draw 8 a third. Draws 5 and 16 lost 4% and 3%, in one run each.

## What is left

- **The workers alone take 0.75 to 1.2 times all of RocksDB's CPU.** They send each value to the log as RocksDB's do, and then to a node, and get up to half of their reads over a socket.
  So 0.8 would need nodes that cost next to nothing.
- **The nodes are bound by memory.** Buffers hold 35 to 44 MB of the trees' 45, since a file stays in memory for the 0.12 s of its request. Trees reach 12 runs, and writers are stalled.
- **The standbys fall behind.** Uploads come before downloads, so in these runs a standby fetched only a fifth to three fifths of the new files. That flatters the CPU figures, and a
  failover would be partly cold. In draw 4 compactions lag too, and storage held twice its usual size.

| not built | what it would give |
| --- | --- |
| values in files of their own, as in WiscKey | On paper, a write amplification of 1.3 for 2.3 and no spills: about 0.55 times RocksDB in draw 4. It changes the format, every read and the deletion of files. |
| free an upload's buffer once it is sent, and retry from the disk cache | Several times the uploads in the same memory, and so probably steady. No CPU. `object_store` keeps a body until its response. |
| drop overwritten values from the tail too | Draw 2's tail would last over twice as long. It takes a copy of the transaction at each commit, during which the worker reads nothing. |
| send a large segment in key order, so that its parts need no merge | About a tenth of the CPU. The order of records decides their ages, so it needs a new field. |

**What failed:** keeping a new file open for its first read. It saves one trip to the pool for each file, but two of the disk cache's tests make their faults by replacing a file that is not open yet.

**Wrong guess:** that copies and checksums were the cost. All of them together, the kernel's too, were about 15% of draw 4.
