# What if a store declares no prefix?

**The decision.** Tasks and nodes guess it from the keys that are written: the shortest prefix after which 32 keys, evenly spaced in the order of writing, rise. Each file says which prefix
its filter is of, as it always has. The guess changes how fast an answer comes, never the answer.

**The problem.** The commonest key of a stream job is an entity and then a time. With a declared prefix, a range of one entity [opens only the runs that it needs](range-path.md), and the owner
finds it in hash tables. Without one it read a block of every run, and the owner kept two B-trees. A third of the [random workloads](shapes.md) are of that kind.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Learn it from the bounds of ranges | Files that are written before the first read get no filter, and those are the largest. Bounds that move with time also share bytes of the time. |
| A range filter, such as SuRF | Needs no guess, but more than the 3 bytes a row that we have, and gives no bounds of time. |
| Have the owner guess, and put that in the manifest | One guess for good, by the first task to write. And each client would need the code. |
| **Each flush guesses, and each owner** | Keys of varying length get no prefix. Files whose guess differs from the youngest's are read as if they had none. |

A store whose keys look so may still be read by gets alone. So its files keep a filter of keys, where a declared prefix may replace that. If prefixes are at most half of the rows, keys get 16 bits
and prefixes 8, which is under 3 bytes a row. Otherwise both get 8.

With it, a forward range now opens its oldest run first. It began with the youngest, whose rows never rule out an older one.

## Measured

Records a core-second, taken as in [round-trips](round-trips.md).

| draw | its ranges | before | after |
| --- | --- | --- | --- |
| 23 | the newest 2 | 5,831, and held 64% of its rate | 10,442 |
| 0 | 39 from a time on | 16,098 | 22,848 |
| 16 | 2 from a time on | 15,482 | 18,885 |
| 10 | the oldest 4 | 4,048 | 4,712 |
| 21; 20 | a buffer, which is then deleted | 25,821; 8,672 | 28,237; 9,077 |
| 11 | all older events; at a load of 1 | 1,513 | 1,535 |
| 18; 22 | with declared prefixes | 9,285; 8,680 | 9,284; 8,879 |
| 6; 12 | across entities; timers | 19,216; 52,644 | 19,726; 52,434 |

**A wrong guess does little harm.** Timers that are set ahead have a time that does not rise and then a sequence number that does, so their time is taken for an entity. That is draw 12. **Later** it proved to [do much harm](needless-fetches.md) after an abort, which is mended.

The Java client does not guess. Kafka Streams' windowed stores have a prefix by their format.
