# Deleting what a scan has found

**Later:** replaced by [known ranges](known-ranges.md#in-java). `ScanTest` and its bounds stay.

**The decision.** The Java client caches the pages that scans read, with their bounds, and applies its own writes to
them. Gets and later scans use them. Keys that miss in order are read ahead by the page.

## The problem

Streams' `delete` returns the old value, so it is a get first. A scan left nothing in the cache, and a punctuator that
called `all()` and deleted old rows waited for a node on each. With a round trip of 1 ms, 10,000 rows use up the
transaction's 10 s. The job then aborts and starts the same punctuation again, for ever.

`ScanTest` counts the waits, on 10,000 rows with memory for about a tenth of them:

| what the job does | before | after |
| --- | --- | --- |
| get, `putIfAbsent` and delete each row as it is scanned | 27,144 | 6 |
| the same under Streams' record cache | 10,006 | 6 or 7 |
| collect the keys, then delete them in that order | 10,006 | 19 |
| the same in random order, with memory for all | 10,006 | 6 |
| 5,000 scans that each delete their first row | 23,272 | 21 |
| move each row to a later key during the scan | 19,542 | 16 |
| fetch and delete each window or session as it is scanned | 20,006 | 11 |
| the same for windows that were collected first | 20,006 | 27 |

## The options

Only the last was built.

| option | why not |
| --- | --- |
| The iterator remembers its last row | The record cache reads one ahead. It does nothing for collected keys, or for a scan that steps over the same deletes again. |
| Put each scanned row into the cache | A row says nothing of the gaps beside it, so repeated scans still wait. A large scan would push out the hot rows. |
| Delete without reading | Streams' interface returns the old value. |
| **Cache pages, and read ahead** | Chosen. A partition's pages take at most an eighth of the memory, or four pages if that is more. |

## Wrong guesses

- **Misses rise with the keys.** In a window store one key is read at several times, in any order. Read-ahead
  now compares the keys without their times.
- **A page is no larger than what was asked for.** The last one also holds all the task's writes beyond it.

## What is left

Collected keys in random order, of a scan that does not fit, still wait once each. So do writes to random keys
ahead of an open iterator, which must keep the old values to hide those writes.
