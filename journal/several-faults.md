# Who decides that a node is failing, when several are?

The review of `c591417b` found tasks that blocked for good beside healthy nodes: a zone that lost storage, or a second fault after a first.
Each test had had one lasting fault, or had healed all of them before it looked.

| rule for a failure | result |
| --- | --- |
| Most of four neighbours must agree. | What there was. Two against two lasts for ever, and a slow node shields the next. |
| Any one neighbour is enough. | It passed 400 seeds of two or three faults. A tester broke it in minutes: in an outage of all storage, a peer that was dead, or had a lease of 60 s, had not noticed yet, and all 12 tasks ended on one node. |
| **Most agree, or one shows that storage has worked for it since.** | Chosen. Neighbours in trouble do not count toward the four. |
| The planner judges from all leases. | Not built. The planner may be the node whose storage fails, and a lease is a second old. |

Slowness still takes a majority, since tasks do commit on a slow node, and the others must carry its load.

**Wrong guesses.** That a peer's manifest proves that it can write fences: [it does not](bugs/fences-that-fail-everywhere-stop-running-tasks.md).
That 20 s would bound the recovery: 7 failing nodes of 12, with all three watchers among them, took 21 s.

**Leads that nobody has followed.**

- Of two nodes, the one that its peer cannot reach gives up its lease, even if workers reach only that one. A tester saw all tasks stop, once on each release.
- A node that fails soon after each join pauses for up to 17 minutes before the next, even if it is the last.
- A node that can write no manifest gets tasks again after each probation.
- The check of several faults runs in the cluster's own virtual world, with no rows. `lab/sim` has no such check yet.
