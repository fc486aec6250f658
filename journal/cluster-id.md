# How is a cluster told from one on a copy of its bucket, and from its successor?

**The decision.** A cluster has a random id, and every request names it. A node uses a placement's addresses only once
that cluster has admitted it. Otherwise it waits until every member is revoked, and founds a cluster with a new id. A
client takes a new id only from a seed, and only when no member of the old cluster answers with a running lease.

## The problem

Two faults were found from outside, and their obvious fixes undo each other.

- A node on a copy of a live bucket handed out the copied routes for one lease. `tidemark drop` through it took
  production's store.
- After `cluster/` was deleted, versions started over. Clients believed only higher ones, so a task that did nothing but
  write blocked in `commit` for good. A read that timed out did reset the version, and an existing test
  restarted its one node at the same address, so neither showed it.

A client that accepts any new cluster accepts the copy too. With both steps added as faults, 156 of the simulation's
first 400 seeds failed: 145 for a call from the copy, and 11 because the cluster did not converge.

## Options

1. **An id in the bucket.** The copy has it too.
2. **The bucket's URL as the id.** Nodes reach one bucket by different URLs, and two buckets may have one name.
3. **Trust a member once its lease is seen renewed here.** A copy that is synced again fakes that. And it does nothing
   for a node that comes to listen at an address that the other cluster still names.
4. **Challenge and response through the bucket (chosen).** Only this bucket holds the random numbers that were drawn
   after the copy: the ids of its members and of its cluster. A placement that seats a node was written by someone who
   read that node's lease here. A lease that repeats the cluster's id, or names its founder, was written by someone who
   read that here. No number of syncs can fake either.

A restart of all nodes cannot be told from a start on a copy, so it changes the id too. That has a merit: clients take
the path to a recreated cluster at every such restart, and the tests that kill all nodes cover it.

## Why only from a seed

To a client, a successor and a copy look the same. All that it has is the operator's word, which is its seeds. An
address that it merely learned may have gone to anyone. A task that finds a new cluster only at such addresses fails
after its timeout, and the error says what to configure.

A member that answers with a running lease always wins over the seed. One without a lease does not: it may be cut off
from storage while the others have been replaced. The price is that a copy's node at a seed's address takes the clients
if the original is wholly down or has lost its storage. We found no way round that, and the documents warn of it.

## An older placement

A lease that is ahead of the placement stops all planning, since its member may act on a placement that the planner has not seen. After a
restore of the bucket that lasted for ever, even with every such lease revoked. Now the planner resets the placement once each lease is either
revoked or answers its challenge. It could have gone on at a higher version and saved one lease. But `reset-placement` revokes without waiting,
so a revoked lease may still run. And it does not call that command's code to revoke: a planner that was paused half way would revoke the next
cluster's members.

## The cost

In the virtual time of `crates/cluster`, with a lease of 4 s and 20 to 200 ms a request:

| | before | after |
| --- | --- | --- |
| four nodes start on an empty bucket, until all have seats (median of 21 seeds) | 0.86 s | 1.48 s |
| a fifth joins (the same) | 0.72 s | 0.67 s |
| every node restarts: the longest stall of a task (10 seeds) | 5.1 to 5.3 s | 5.1 to 5.5 s |

On an empty bucket the founder now seats itself alone, and the others one placement later. A request is 9 bytes longer.

## Wrong guesses

- The founder first admitted any lease that it had seen renewed twice, since one more sync fakes only one renewal. One
  seed in 6,000 synced twice more while the original had no live member, and the copy seated a node of the original.
  With the challenge, none of 6,000 fails.
- A running lease was taken as proof that a cluster lives. A node that is left running while `cluster/` is deleted writes
  a new lease and never gets a seat. It kept its clients from the new cluster, so it needs a seat too.
