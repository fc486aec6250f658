# Must a task ask a node about keys that it has written since the last flush?

**The decision.** No. With each report of progress a primary sends the bounds of its files: their last key, their highest suffix after the prefix, and their newest row's time.
What lies outside them the overlay answers alone.

**The problem.** In profiles of [random workloads](shapes.md), many round trips brought back nothing. A new window of a key, a journal's last seconds, and every id of a store whose
retention is shorter than the flush age are all above what the files hold. [Known ranges](known-ranges.md) covered them only while a second copy of the rows fitted in the cache.

## The options

| option | why not |
| --- | --- |
| Keep the known range beyond the last key from being evicted | It copies rows that the tail has, and covers no windows. |
| The owner works the bounds out from its own writes | Two comparisons for each write. It would still need the node's at an open, and after a prefix is guessed. |
| The owner keeps a filter of all its keys | It would serve ids with any retention, but takes hundreds of megabytes for a real task. The prototype gained nothing from it in `peak`. |
| **The primary reports them** | 40 bytes more in each acknowledgement. |

Bounds are an answer at an offset, that those keys have no row. So [rule 7](../docs/protocol.md) covers them, and they are dropped once the floor passes them. A range in reverse also stays in the
task if the overlay fills its limit above the bounds. Such an answer enters the cache only if it is asked for again, or stepped over many deletes.
