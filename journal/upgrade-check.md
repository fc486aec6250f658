# Trying the upgrade from 0.1.0 as a user would

**The question.** The new stops and safe defaults were tested by their authors, mostly with stand-ins for 0.1.0's data. Do they hold for
data that 0.1.0 really wrote? These runs used its jar, its Rust client and its nodes, one real broker, and the changelog's steps.
Each job counted records in every store, so a lost or a repeated one showed.

| what ran | result |
| --- | --- |
| Streams 4.4 with each guarantee, a key-value store, a window store and one with logging off. The job was upgraded before the nodes, and then went back to RocksDB. | Right counts. It stopped without a guarantee, and with `tidemark.allow.unlogged.loss=true`. Going back erased only a store whose loss was accepted, and none with transactional stores. |
| The same on Streams 3.9, with `exactly_once_v2` | Right counts. |
| 0.1.0 was killed in an outage with rows under `global/tidemark-kept`, or stopped in one | The instance stopped. One more run on 0.1.0 brought every row through. |
| A window changelog trimmed to its end, and a store with an old checkpoint | `tidemark upgrade` listed both. The first stopped until `--accept`, which old nodes refused, and which outlasted a node's restart. The second was replayed. |
| `at_least_once`, with a node frozen for 25 s and reads that time out after 2 s | No input was repeated. |
| A wrapper that hides its producer, with `exactly_once_v2` | It ran on 0.1.0, and now stops at its start. |
| A Rust job with two tasks: upgraded, taken back to 0.1.0, and upgraded again | Positions and counts agreed. |
| `tidemark position` beside a running owner; a reset in both orders; all stores replaced | Showing fenced nobody, and an answer fenced the owner at its last commit. Each half-done reset stopped the open. |
| One script for each of the eight unsafe defaults | All are safe. |

## What it found

**`verify` passed a store that had not moved.** It left out any topic of which Tidemark had no partition, and exited with 0. The guide then
deletes RocksDB's folders. The first guess was that this costs only a restore. But on Streams 3.9 the task's `.checkpoint` still had that store's
offset, so the store started empty: a count of 1 for 3 records.

| option | why not |
| --- | --- |
| Tell the reader to compare the list with the job's stores | The guide did. A script cannot, and the summary said "0 not compared". |
| Print such topics, and exit with 0 | The same for a script. |
| **Exit with 8, unless `--store` names the stores** | Chosen. Kafka does not tell a local store from a forgotten one, or from another job's. Such a job names its stores, as it does for `import`. |

A store that was imported, and that the job then keeps on RocksDB, still verifies. Only the import shows that, since it does not end. The guide now says so.

**An instance that 0.1.0 was killed in could start with a commit in doubt.** The check looked for a file that only a clean stop writes. After a kill in an outage,
0.1.0 erased a store with such a commit, and the new version would have kept its writes. The check now looks for the note of the commit itself.

**`--keep` takes `--start-over` back until the task opens,** also once its changelogs are empty. The documents said otherwise. The behaviour stays,
since whoever replaces all stores and gives the wrong answer needs it.

## What was left as it is

- With `at_least_once`, a record that the broker refuses in a stop's `close` costs the rows after it, with an error in the log. RocksDB's
  changelog lacked the same row in the same run.
- After a kill, Streams 4.4 gave a store with logging off the rows of its last clean stop, on both engines, with transactional stores too.
- `tidemark position fraud --keep` also lists the topics of a job `fraud-eu` beside the position, until the next commit. That job's positions are untouched.

The changed tests were read too. Each is as strict as before, or changed with the behaviour that it tests.
