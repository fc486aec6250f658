# How is a backup deleted while others are being made?

**The problem.** Backups under one URL share files, and several clusters may write there. A deletion may pause just before a DELETE, or the DELETE may land late, while a backup finds that file sound and is confirmed.

| option | against it |
| --- | --- |
| A lock with a lease | A paused command outlasts any lease. |
| A lock without one | A command that is killed stops all backups. |
| Overwrite each file by compare-and-swap | S3's tag is the content's digest, so the same file has it again. |
| Names that are never used twice | Every backup would need a new format. We use new names only after a failed deletion. |
| **Each side writes a list of objects, and then reads the other's** | A deletion that is killed leaves its list. |

These were weighed on paper, and only the last was built.

**A backup** picks names that no deletion lists, writes the list of all that it needs, and stops if a deletion lists any of that by then. **A deletion** lists what no backup needs, reads the backups' lists again, and deletes the rest. Whichever is second sees the first.

**A deletion removes its list only if each DELETE was answered at the first attempt.** Otherwise it keeps the objects of the others there, or all if it is killed. At first that list refused every backup that needed one of them, until an operator removed it.
Now such a backup [takes other names](bugs/failed-deletion-blocks-backups.md) for that partition. A number for each file would copy less, but the images, which list the files, are the cluster's own bytes.

**An unfinished backup keeps its files** until it is deleted by its name, since nothing tells a dead command from a paused one. A deletion does not remove the catalog, but gives it a random mark. A backup commits by
compare-and-swap only under the mark that it began with, so a paused one fails.

**A wrong guess.** We first counted deletions in place of that mark. A corrupt catalog would have lost the count, and brought a void list back.

**What it cannot do.** The second release writes no list, so a backup that it is making is not protected. Its finished ones are, by their images.
