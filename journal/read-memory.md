# How did one read take gigabytes?

**The decision.** A lookup borrows bytes from one pool, an eighth of `--memory`, just before it allocates anything over 16 KiB. If it gets
none, the reply stops short of it. Only a request's first lookup waits.

**The problem.** A batch of 320 absent keys and then 600 values of 8 MiB took three nodes past 3 GiB each. A node ran lookups in rounds, and
sized each round by the replies so far. After 320 empty results it began all 600 at once, kept every block until the round ended, and then
sent one, since a reply holds 1 MiB. The client asked for the other 599, and its hedges took the same request to the next node. Nothing counted
those bytes: the waiting room took each lookup for 4 KiB.

Its relatives were the first round, which ran 64 such lookups with no absent key at all; ranges, which copy a large row into each page; and values
that compress, whose blocks are small in the index and 255 times that in memory.

| option | why not |
| --- | --- |
| Smaller rounds. | Any guess from earlier rows can be led astray, and many requests at once add up. |
| Read the blocks' sizes from the index first. | It has only the packed size, and a range does not know its blocks beforehand. |
| One large lookup at a time. | Ten values of 100 KB would wait for ten GETs in a row. |
| Wait for a byte semaphore wherever memory is needed. | A range holds one block while it waits for the next, so a full pool would deadlock. |
| **Borrow or stop short; the first lookup waits, and one request at a time may overdraw.** | The protocol always allowed a short reply. |

The bound is the pool and one lookup. That is 16 MiB for a get, and for a range as much for each run. A block of the usual size takes no loan.

**Measured,** by `reads_of_many_large_rows_keep_a_node_within_its_memory`: 80 rows of 8 MiB on a node with 128 MiB, in a debug build, one run each. Its
peak was 1,076 MiB before. Now it is 162 MiB after the batches of gets and of ranges, and 418 MiB once 80 readers have asked at the same time. We had not
expected that last step. It is finished replies, which count toward `--request-memory`, of 1 GiB by default. The test sets that to 128 MiB too.

**Left.** The pool is first come, first served, so one job's large rows can delay another's. And a reply should be counted in the same budget as the rest.
