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

Bounds are an answer at an offset, that those keys have no row. So [rule 7](../docs/internals/protocol.md) covers them, and they are dropped once the floor passes them. A range in reverse also stays in the
task if the overlay fills its limit above the bounds. Such an answer enters the cache only if it is asked for again, or stepped over many deletes.

## Measured

Records a core-second. Both builds ran at once on one machine of 8 cores, once each: `tidemark bench shapes --seed S --only N --scale 0.5 --seconds 10 --rate R`. We chose draws that should gain.

| seed, draw, rate | what it can spare | reads that reached a node | before | after |
| --- | --- | --- | --- | --- |
| 606, 1, 12,000 | a journal's last 13 s, and windows | 40%, then 13% | 5,868 | 7,388 |
| 707, 22, 7,200 | windows | 27%, then 9% | 11,440 | 13,209 |
| 606, 21, 12,000 | a journal's last 4 s | 47%, then 27% | 13,485 | 14,933 |
| 707, 11, 29,000 | an entity's latest events | 68%, then 45% | 31,475 | 32,741 |
| 707, 14, 7,000 | windows | 48%, then 25% | 6,460 | 6,473 |
| 707, 23; 606, 14; 707, 2 | little | about the same | 27,045; 10,729; 4,844 | 27,685; 10,980; 4,819 |

**Wrong guess:** that the gain would follow the reads that it spares. It follows the round trips, and one store that needs a node in every tick keeps them all. These short runs begin just
after a flush, and a job with a flush each minute spares most reads later in that minute. The Java client does not use the bounds yet.
