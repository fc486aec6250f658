# External readers in a failover

**Later** [keeping-up](keeping-up.md#external-readers) has the current figures, and what has changed since.

**Decision.** While a primary is silent, its standby answers the external readers that name an offset which it has. It first reads the manifest in storage, to rule out a drop or a restore.

## The problem

When a node died, a Streams job went on without a stall of even a second, but queries of its stores stopped for 4.9 s. Only the primary answered them, so they waited out its lease and the claim.

## The options

| option | verdict |
| --- | --- |
| Answer every reader from the standby | One that names no offset expects what is applied. A pause of 0.1 s in the primary would show it rows that are a minute old, and then new ones again. A reader that prefers that can name offset 1. |
| Answer from the standby's manifest as it is | It may have missed a drop, and would give rows that are gone. A test holds this. |
| Refresh the standby's manifest first | That is right too, but the owner's reads would then turn to files that the standby does not have yet. |
| Check storage once for each silence | A primary that is only cut off can still drop a partition meanwhile. |
| **Check storage for each read, and keep the manifest (chosen)** | One GET for each read, for the few seconds of a failover. While GETs queue, the standby refuses, so that readers cannot delay the claims. |

The client asks the standby at once if the primary cannot be reached, and otherwise after 25 ms. The standby refuses without any request if it lacks the offset, and after a probe if the primary answers that.
No message changed, so a node of an earlier release refuses as it always did.

## What it gives

A Java reader asked for one key again and again, on two nodes with storage that answers in 20 to 200 ms. Debug builds, on a busy machine.

| the longest read, s | before | after, in two runs | the target |
| --- | --- | --- | --- |
| the primary is killed | 5.3 | 0.21, 0.20 | 0.25 |
| it is frozen | 5.7 | **0.31, 0.28** | 0.25 |

The median until the failover was 0.13 s after a kill, and 0.16 after a freeze, nearly all of it the GET.

**What that run also showed.** After the failover every read still took 26 ms: the former standby always answered, so the client never looked for the new primary. It now does.

**What stands in the way of 0.25 s in every case:** after a freeze, a read waits 25 ms, then 100 ms for the probe unless one has failed in the last 0.7 s, and then for the GET.
**Later** the GET begins once the probe is 10 ms late, and runs beside it. By arithmetic that makes at most 0.235 s with that storage. It was not timed again.

**Whom it does not help.** A reader that names the offset of its last answer, on a busy partition, is mostly ahead of what is durable. Only the owner has those records.

## Not done: reads that turn to files which are not local

The longest pauses of an owner in a failover came when a claim gave up waiting for a file that the dead primary had never announced, and switched to its manifest all the same.
Two changes would remove that. A standby should fetch the manifest when it first finds its primary silent, which is 4 s before the claim and before new standbys begin to fill.
And the owner should stay on the older manifest until the files are local or its floor passes that, for which the new primary must keep the older manifest's files. Neither is built.
