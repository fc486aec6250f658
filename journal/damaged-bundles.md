# Bundles that are damaged

**Decision.** A member treats a bundle with one bad copy as a wasteful one, and replaces it. If no copy is left, `tidemark give-up-bundle` gives up the partitions that it may have changed.

## The problem

A piece with one bad copy was read from its twin, but not written again. An idle job keeps its pieces for months, so a second fault would lose them.
And a sealed member whose bundle had lost both copies had its slots refused for good.

## One bad copy

| option | why not |
| --- | --- |
| Copy the sound object over the bad one. | Each copy may be bad in another piece. A PUT that lands late could also bring back a bundle that has been deleted since. |
| Mend only what a reader meets. | Nobody reads a twin, or an idle job's pieces. |
| **Treat it as waste.** A base takes its manifests' place, its live pieces are copied one by one from whichever copy has them, and it is deleted. | Chosen. It writes no new kind of object, and a running member also gets over the loss of both copies of its manifests. |

A listing every ten minutes finds a missing copy for two requests. Both copies are read once a day, one bundle in 5 s. A reader that meets a bad copy, and `verify`, start that at once.
A member's pieces are at most as large as its small files, so the daily read is too. These intervals were chosen and not measured against any rate of faults.

## No sound copy

| option | why not |
| --- | --- |
| Go on from the bundle before. | It is a wrong answer: a confirmed snapshot would vanish, an owner's epoch would fall, and the log may have been trimmed. |
| Give up all the member's slots. | It rebuilds thousands of partitions whose manifests are in later bundles. |
| **A last base.** It has the entries of the bundles after the lost one. Every other partition of those slots gets a manifest that reads as corrupt. | Chosen. Successors need no new rule, and `rebuild`, `restore --drop-corrupt` and `drop` work as they did. |

The tool refuses a member that has no seal, since that may still run and replace the bundle from its memory.
A partition that only the lost bundle names, and that has no object of its own, cannot be listed. It looks dropped, as one did that had lost its manifest, spare and files.

**What it costs.** Two lost objects used to stop one partition. They can now stop all of a node's, until an operator acts.

## A head that cannot be read at a founding

A founder reads every member's head for its terms. So one head with two corrupt copies kept all nodes from joining after a restart of all.

| option | why not |
| --- | --- |
| Found the cluster, and make that member a source of all slots. | Nodes join, and every slot is refused all the same. With a lost placement the new terms may also be below that head's, so to put it back would roll slots back later. |
| Go by the other heads: a slot that one of them has is taken from there. | An idle member's head still has the slots that it gave away. |
| Stop only the partitions that the lost bundle had. | Nothing else tells which those are. If each bundle said when each slot last changed, a loss in the middle of a chain would spare the quiet slots, but a lost head or base would not. Not built. |
| **Go by the last placement.** The member stays a source of the slots for which that names it. | Chosen, as the rule `KnownLoss`. Those slots are refused as after its death alone, and no other node's. |

The placement may be an old copy. So it counts only if it has a cluster's id, no head or name shows a later version, and one of three things covers the lost head: the member had left by that placement,
its lease reported that bundle, or the bundle before can be read. Otherwise the founder waits, as before. One case gets past that: old copies of both the placement and the leases, and a doubly corrupt head that is the only trace of any move since.
[The log of placements](the-log-of-placements.md) has since replaced those conditions, and closed that case.

The model has the rule, and a tenth scenario of 3.5 million states, with a placement that is either the last or lost. It does not model how an old copy is told from the last.
Writing it showed a gap in `give-up-bundle`: a slot that only the lost head had claimed, and whose sources had let go of it, was not listed. That was found by reading, and has no test.

## A head that no lease has reported

If both copies of a dead member's last bundle are *deleted* before its takeover, and its lease had not yet reported that bundle, the one before passes for the head. Corrupt copies are noticed. **This stays open.**

Clients do act on such a commit, since they are told of it a second before a lease is. By reading:

| what was in it | what the client has done | what it meets afterwards |
| --- | --- | --- |
| a flush | dropped its tail, and perhaps trimmed its log | The node is below its floor. It replays, or stops with an error if the log has lost those records. |
| a snapshot | completed a checkpoint | `UnknownSnapshot` at a restore |
| an open | begun to write under that epoch | A refusal of its next segment. But the previous owner's epoch is valid again until the next open. |
| a drop, or a release | told its caller | **Nothing.** The store or the snapshot is back. |

A successor sees the same bucket whether the bundle was lost or never written. So only a third record can make it an error, and that must be written after both copies, or a crash in between would refuse sound slots.

| the third record | why not |
| --- | --- |
| An empty object after each bundle, beside the look for the seal | It is a new kind of object, with its own deletion, and $26 a month more for each busy node, by calculation. Whatever deletes the two newest objects, such as a restore of the bucket to a point in time, takes it too. |
| The lease, renewed before anybody is told | GCS takes one write a second to it, so each open and snapshot would wait that long. |
| The standby's memory | It hears of a commit after the owner does, and forgets at a restart. It would narrow the window, and not close it. |

## A dropped job's bytes

A manifest has each file's first and last key. Retention counted only pieces as waste, so a bundle that was kept for another job's live pieces kept a dropped job's manifests for ever.
Manifests that are out of date now count as dead pieces. The test drops one of two stores that share bundles, and searches every object for its bytes after 65 minutes.

## What else the change of default found

| what | cause | cure |
| --- | --- | --- |
| A bundle waited behind the uploads of files. | They shared one queue for storage. | Bundles go ahead. |
| A forged manifest made a claim panic. | Only the old claim checked it. | The check is back. |
| Nodes that started together sealed each other, for 3 s. | Each founder sealed every author that it saw. | A founder waits up to half a lease while another node is starting. None is sealed in 30 starts of 2 to 6 nodes. |
| An idle node wrote a base 20 s after it was given unused slots. The oracle had been eased to 300 s for that. | Any bundle began a chain. | One without a manifest does not. The oracle is back at 150 s. |
| With 500 ms a request, a node of 32 MiB refuses over 5% of the segments, where it refused under 5%. | A flush takes 1.5 to 2.1 s, and took 1.04: it waits for the bundle on its way, then for a PUT, then for the seal. | None. It is a known issue. To send the next bundle while the seal is looked for would save about a quarter, and needs the model first. |
| A node whose bundles failed kept its tasks for good. The checker found it on real processes. | Only the upload of a file showed that a peer's uploads worked, and peers whose files were all pieces made none. | A peer whose bundle has worked since makes a trial upload. To count the bundle itself would vouch wrongly while files fail everywhere. |
| Seed 9000000000067 left a bundle. | The new fault did not put a lost head back if no slot needed its data. The placement still named it, so a slot was rightly refused. | The fault puts it back until the member is swept. |
