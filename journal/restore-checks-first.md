# How does a restore know that it loses nothing?

**The decision.** The primary reads every file that is to stand in for the present rows, before it changes anything. Every new snapshot passes one gate, under the primary's lock.

**The problem.** The review of c591417b lost sound rows in three ways by restoring a damaged snapshot, and made a manifest with 1,025 snapshots. The restore acted before it checked, and three places each had a limit of their own.

## Who checks, and when?

| option | why not |
| --- | --- |
| List the files before the commit. | It misses a corrupt one. |
| Keep the predecessor until a `verify` has passed. | The job would run on the damaged rows meanwhile, and it takes a new field. |
| The command reads the files. | Every byte crosses the network, and `Client::restore` and older commands stay unsafe. |
| One long request, as for `verify`. | A client's timeout starts it over. |
| **The primary checks in the background, and refuses as `BUSY` meanwhile.** | Chosen. A client already waits for that without limit. If storage fails it says `UNAVAILABLE`, so an outage still ends the call. |

The present files are not checked: they may be what is being mended. None of this was timed.

## What we got wrong

- We took a sound snapshot to be enough. A tester showed that [an unfinished replay's rows](bugs/restore-during-a-rebuild-deletes-the-rebuilt-rows.md) are given up for the predecessor, so that is checked too.
- We first planned to let a copy replace the same file in all snapshots, sound or not, which needs no check. But the next backup would copy those files again. Only damaged ones are replaced.
- We bounded an owner's pending snapshots at 16. The script of promises-3 then did not end in time, since the task stood still for the whole outage. The primary's back-pressure alone is enough.

## The gate

A copy is committed outside the order of flushes, so to count it at its commit is too late, and to assert the limit there would stop the node. It takes a permit under the lock instead, which lasts until its write has ended.
The parser no longer refuses a count: memory is bounded before it runs, and to refuse one snapshot too many lost all of them.

A dropped store's snapshots are hidden from readers by `ready_at`, which a store without a log did not use. So none of these rules needs format 3.
