# How does another Java service read a Streams job's stores?

**The problem.** It had to speak the protocol, find a key's partition, and take rows apart by itself.

**The decision.** `TidemarkReader` takes the job's serdes and the store's number of partitions. The core's `ExternalReader` works as Rust's does: only the primary answers, and a long read pins a view.

| option | against it |
| --- | --- |
| Kafka's `ReadOnlyKeyValueStore` and its siblings | They promise to hide expired windows, which needs the job's retention, and they cannot name an offset. |
| Ask the broker for the number of partitions | Each reader would need Kafka's address and credentials. |
| Count the partitions that nodes have | Until all tasks have opened, the count is too low, and most keys would look absent. |
| **The caller gives it, and two requests check it** | A reader cannot open a store before its job has started once. |

**A wrong guess:** that a node pins a view whenever a page has `more`. It does not if only the limit has cut the page, so a scan also sets `more_keys`. A test that commits between two pages found that.

## Measured

`scripts/kafka-example reader --megabytes N --seconds 4`, once each, at a load of 140 to 175 on 32 cores. Rows have 200 bytes, in one partition, and keys are drawn evenly.
The node has 256 MiB and a disk cache, and is 1 ms away. Windows and sessions were not timed.

| read | threads | 100 MB: rows a second | median; p99, ms | 1,000 MB: rows a second | median; p99, ms |
| --- | --- | --- | --- | --- | --- |
| `get` | 1 | 443 | 1.8; 7.1 | 417 | 1.7; 10.3 |
| | 16 | 5,563 | 2.3; 9.0 | 6,330 | 2.0; 8.5 |
| `getAll` of 100 | 1 | 24,806 | 3.4; 11.6 | 23,491 | 3.6; 11.2 |
| | 16 | 145,003 | 9.6; 28.5 | 53,469 | 28.9; 57.6 |
| a range's first row | 1 | 460 | 1.7; 7.2 | 467 | 1.8; 7.3 |
| | 16 | 5,066 | 2.7; 8.7 | 3,454 | 3.7; 13.2 |
| all rows | 1 | 697,058 | | 654,518 | |
