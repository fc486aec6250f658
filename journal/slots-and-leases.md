# Slots and leases

## The problem

Object storage is the only coordinator, and a request takes 20 to 200 ms. On that, no task may ever
have two nodes that accept its segments, a death should cost about one lease, an outage must cost no
member, and it all has to work at 1,000 nodes and 100,000 partitions.

The figures come from the tests of `crates/cluster`: virtual time, a lease of 4 s, and 20 to 200 ms a
request. The options that were turned down were reasoned about, not built.

## What is placed

- **Each task.** The finest balance. But opening a new task waits for a planner and a write, and
  600 tasks that start together queue on one object.
- **A hash ring.** No placement object at all. But it cannot follow load, and cannot warm a target
  before it switches.
- **Slots (chosen).** A task's slot is `(hash(job) + index) mod slots`. A new task needs no write. The
  placement has a fixed size: 194 KB for 1,000 nodes and 16,384 slots. The cost is that tasks which
  share a slot move together, so a cluster wants 16 slots a node or more.

Unused slots are dealt out in turn, which we call the *stripe*, and each primary's slots are dealt out to all
the others as standbys.

## Leases

A member renews its own object four times a lease. It writes for 90% of the lease from when the
renewal was first sent; a planner waits for 105% from when it first listed that version. A request
that has no answer after an eighth of a lease is sent again beside the first. With 5% of requests
hanging, losing their answer or landing twice, four nodes ran 300 s with no lapse.

A revoked lease must never run again, and yet old ones must be deleted. S3's tags are hashes of the
contents, so a late copy of a create can bring a deleted object back under a tag that its member still
has. Keeping every revoked lease for ever would be safe, but listings would grow without bound. Two
rules close the gap instead:

- An id carries the placement version at which it was drawn. The placement admits no id from before
  the last departure. So an id is admitted once, and only a lease that is barred like this is deleted.
- After a lapse, a renewal counts only once the placement has been read again.

The price: a node that is joining while another leaves has to draw a new id.

## The planner

There is no election object. The most senior member alive plans, and the next two list the leases
just as often. When the planner dies, its successor has been counting since the death. A separate
election would have cost one lease to win, and one more to watch the dead node.

Silence is counted between one's own listings, at most a quarter of a lease for each. It starts over
after a gap of half a lease that [slow requests](bugs/slow-storage-hides-a-death.md) do not explain,
and while one's own renewals do not show up. The second rule is for
storage that reads but does not write. Listings must be strongly consistent, as they are on S3, GCS
and Azure.

The planner keeps no memory of load or of moves. Primaries smooth their own loads and time their own
moves, and the placement carries a slot's load to its next primary. **Later** it came to keep
[two minutes of samples](lasting-load.md).

| what | measured |
| --- | --- |
| a node dies, the planner or another (20 seeds) | its tasks have a writer after 4.2 to 4.5 s |
| every node restarts (10 seeds) | 5.1 to 5.3 s |
| joining and draining (5 seeds) | the longest stall of segments is 0.6 to 1.0 s; no cold start |
| 4 nodes become 8, 600 tasks | 164 slots change primary, in 9 placements |
| 1,000 nodes, 33,334 tasks, the plan alone | even within 20% after 4 placements and 562 moves |
| 1,000 members at rest | 3,500 GET, 1,000 PUT and 11 LIST a second |
| the same, over the 10 s after the planner's death | 3,900 GET, 1,200 PUT and 9 LIST a second |

Of the GETs, 2,000 a second are conditional ones for the placement. That one object is the limit: S3
allows 5,500 reads a second to a prefix.

Five rules were broken on purpose, one at a time, to see the tests fail: the read after a lapse,
counting from the send, the release, the primary's share of the lease, and watching one's own renewals.
Counting from the send went unnoticed at first, and now has a test of its own.

## Wrong guesses

- Smoothing and a 15% tolerance were meant to be enough against flapping. But when a job starts, load climbs
  everywhere, and the last node to report looks the heaviest. Slots moved in a cluster that was perfectly
  even. Now a slot moves for balance only once its load has stopped climbing.
  **Later** that too proved [not enough among 32 nodes](idle-tasks.md#when-nothing-needs-to-move).
- That rule then held moves back for 20 s after a job began, since smoothing from zero makes constant
  work look like a climb. A death in that time was not evened out within 15 s. A new slot's load is now
  its mean so far.
- Standbys that were lost in a death were replaced by the stripe, and evened out seconds later, which
  warmed some slots twice. Now the lightest node is chosen at once.
- The slot count was a power of two. A job that wraps around the last slot then meets a seam in the
  stripe: one node's six tasks fell 3, 2 and 1 on the survivors. 5,040 has no seam up to ten nodes.
- A node that waited for a seat in the placement took three seated members for live watchers, and did not read
  their leases. After a clean shutdown they are all revoked, and the restart waited for nothing.
