# What saves a partition whose manifest is lost?

**The problem.** The manifest had the only list of a partition's files, and a file has no footer. So one corrupt object lost [all snapshots](bugs/corrupt-manifest-loses-its-snapshots.md),
and an older manifest that was [copied back](bugs/manifest-copied-back-by-hand-loses-trimmed-rows.md) lost the rows that the log no longer had.

**The decision.** At format 3 each manifest is written a second time, to `spares/`, by compare-and-swap, and never over a later one. A claim reads both.

| the claim finds | it does |
| --- | --- |
| a corrupt or missing manifest | claims the spare in its place |
| a manifest older than the spare | keeps the spare's snapshots, and its rows as a predecessor, as `restore` does. It leaves out what lacks a file that the manifest does not name |
| one that is also of another changelog, or lacks the rows of a later ceiling, or that lacks a file at the spare's offset | claims the spare in its place |
| a later spare, once it has written its own manifest | gives up |

Snapshots, releases, drops, deletes of files and offsets to trim to all wait for the spare. A flush and an open do not: the log and the fence have what they add.

| option | why not |
| --- | --- |
| An object for each snapshot's list of files. | It leaves the rows of the second bug, and each release needs a fenced delete. |
| A spare for each version, named by it, among the files. | No compare-and-swap, and the claim's listing shows it. But a claim must do without a listing, and each flush would cost the GET before a delete. |
| The copy inside the fence. | `stores` and each check of the fence would read a whole manifest. |
| Write both side by side. | After any crash the spare could be ahead, which looks just like a manifest that was copied back. And a zombie's spare would name files that it then deletes. |
| Every commit waits for its spare. | Built. A flush holds its records for half as long again: with PUTs of 500 ms, 1,596 of 12,000 segments were refused, where the test allows 600. A handover missed its last flush too. |
| Only `verify` puts the spare back. | It needs Kafka's address, which a Flink job lacks, and the job would be down until somebody came. |
| Undo a manifest that was copied back. | The manual supports that copy, as the way past a corrupt later file. |

**Cost.** One more PUT for each manifest, and one more GET for each claim, for each partition in `stores`, and for a partition that does not exist. By count that is about half as many PUTs again; it was not measured.
A claim, a snapshot and a drop take one PUT longer. After a manifest is copied back, the offset to trim to stays at its own until the replay has ended.

**What is left.** Below format 3 an earlier release may write the manifest, and would leave the spare behind, so there is none. `raise-format` writes the first ones.
If a primary dies between the two writes and the manifest is lost before the next claim, the partition goes back by that flush, and its owner replays it.
