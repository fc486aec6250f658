# What came of the review's untried leads?

The review of c591417b ended with leads that it had no time for. These are the store's.

| lead | how it was tried | outcome |
| --- | --- | --- |
| Scans of more than four snapshots each build a table. | a test of the node | [A bug](bugs/scans-of-many-snapshots-fill-memory.md), fixed. |
| A job without a log waits for good at the limit on files. | a test of the node | [A bug](bugs/full-node-holds-a-job-before-its-next-snapshot.md), fixed. |
| A delayed copy of `drop --snapshots delete`. | a test of the node | [A bug](bugs/late-drop-deletes-a-restored-snapshot.md), fixed. |
| With disks that hold a quarter of their files, SIGTERM takes 46 to 72 s. | only read | A node that leaves waits for its target to have the chunks that reads want, up to `--drain-timeout` without progress. `a_drain_waits_for_its_timeout_before_it_hands_over_to_a_node_that_has_fewer_files` asks for that. The code is unchanged, and the manual's "within seconds" now has this limit. |
| A drain into nodes that are full of replicas ends all the same. | only read | That is the timeout, as documented. Unchanged. |
| A Java cursor that stays open across flushes loses rows that expire meanwhile. | only read | True: nodes hide rows by their own stream time, and a task's scan pins nothing. Only rows that a `get` would not find by then are left out. Unchanged. |

Seed 4000007000000, one of 630 fresh ones, fails with "snapshot changed". By its trace a backup mends a corrupt file, and the oracle compares the files' names. That is not confirmed, and nothing was mended.
