# What should a replica load before reads ask for it?

**The decision.** One pure function, `tree/warm/plan`, takes a replica's role, what is cached of each file and the room there is, and returns a list of
loads by urgency. One executor carries out the plans of all replicas. Whenever a role or a manifest changes, a new plan replaces the loads that have not started.

**The problem.** Six entry points decided what to load: for a standby, a new standby, a move target, a claim, a primary's commit and a compaction's output. Each had
its own loop, and they shared six queues. Whether a file was loaded, and behind what, depended on which of them had met it first. A standby that restarted with a
full disk loaded every filter before it answered, which at 44 GB takes minutes.

## The options

These were reasoned about. Only the chosen one was built.

| question | chosen | and not |
| --- | --- | --- |
| How are loads ordered? | Four urgencies, each with its own lane: reads miss it; the switch to the next manifest waits for it; it is needed soon; only a failure needs it. | One priority queue. The last kind must be slow even when nothing else waits, and a large download at the front would hold up a floor. |
| Who goes first within a lane? | Replicas take turns of 256 MB, so small ones become warm one by one. | Round robin by file, under which all become warm at the end. |
| What if the plan is out of date? | Each load checks again just before it starts. | Cancelling and restarting, which wastes the GETs that are under way. |
| What does a restarted standby wait for? | Only for files that its disk lacks. A read loads the filters that it needs from the disk, and the rest follow. | All filters. |

## What it does not cover

The hot set and the runs that bring it up to date are loaded by `tree/row_cache/catch_up`, since they must be applied in order. The plan only says whether
to keep rows. A file that reads keep missing is still downloaded on their account, outside any plan.
