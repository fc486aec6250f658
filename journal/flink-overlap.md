# Which async operators may overlap their reads?

**The problem.** On RocksDB every async call completes before it returns, and much of Flink's code is right only then. With a real miss, SQL joins paired different keys and windows went
missing. ForSt has the same faults. A warm cache hid them, so our tests had passed.

**Options.**

| option | why not |
| --- | --- |
| Refuse those operators | The manual recommends async state, and they can be made to work. |
| Mend each fault, as by draining before the timer queue answers | It does nothing for shared fields, and the next fault would need another mend. |
| Wait in a list of bad operators | A new or custom operator would be wrong by default. |
| Wait everywhere | A job's own async functions are the main use, and are safe. |
| **Overlap only in a list of safe operators** | Chosen. `Overlap` has the list. |

**Cost.** Those that wait get the prefetch of sync operators. These are seconds for a whole job of 100,000 records, with its start, in two runs. It had 16 MiB, four cores and a node on loopback, at a load of 22 to 72.
The noise is as large as the differences. A node that is further away should cost more, and was not tried.

| query | async, c591417b | async, now | sync, now |
| --- | --- | --- | --- |
| a join with a group aggregate | 20; 22 | 21; 29 | 21; 25 |
| `HOP` | 30; 33 | 23; 42 | 20; 37 |

**The audit,** by reading Flink 2.3.0. Of these classes, 2.2.0 differs only in some that wait.

| operator | reads | why |
| --- | --- | --- |
| keyed process and co-process, flat map, reduce, interval join | overlap | A record's data is in its closures or its declared variables. |
| SQL's group aggregate, deduplication and top-N | overlap | They run in the keyed process operator, and use shared fields within one callback. |
| SQL's top-1 | wait | Its write-back cache evicts behind records in flight. |
| DataStream windows, with or without an evictor | wait | All of a record's windows share one variable. |
| SQL's join | wait | Records share one list. |
| SQL's window aggregate and window join | wait | The first registers timers in callbacks. The second was not audited, and reads in its timers. |
| DataStream V2 | wait | Records share the collector's timestamp. |
| custom operators | wait | Unknown. With `FIRST_STATE_ORDER`, a second call could also overtake the first. |
| any in the middle of a chain, with object reuse | wait | Its input may be overwritten. |
| timers, in any operator | wait | [Flink does not wait for their callbacks.](bugs/deleted-async-timer-fires.md) |

**Wrong guesses.**

- That timers are right once their calls wait. Flink fires a watermark's timers while it disposes of the last record, before it frees that key. A sentinel record that ends last would need no
  reflection, but could spin inside Flink's nested drains. So each record's disposer is wrapped.
- That top-1's race shows with any small cache. The comparison passed on the old code with a cache of 10 and random amounts. It took a cache of 2, a few hot keys, and a new first row in each record.

**The check.** `RocksDbComparisonTest` runs 14 pipelines through restores. On c591417b its sync case has wrong rows, and its async case fails on the reused key. Without that pipeline, six others have wrong rows.
