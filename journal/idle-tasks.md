# Idle tasks, and a placement that comes to rest

## The problem

In `many`, 5,400 idle tasks cost 135 requests in a minute, against a target of none. They fill every slot, so each
move of a busy task took an idle one along, which was then downloaded, claimed and given a standby. On 32 small
nodes the moves never ended.

## What an idle task does when its slot moves

Only the last was built.

- **Place tasks, not slots.** That undoes [what slots are for](slots-and-leases.md#what-is-placed).
- **Move only slots that have no idle task.** In `many` there are none.
- **Only swap primary and standby,** who both have the files. A node that joins would then get nothing.
- **Leave every idle task behind.** A slot with no task loaded counts as unused. So each node that joined
  would unload some idle state for good, and a drain would leave it cold.
- **Leave it behind if its slot is in use for another task's sake (chosen).** Each node decides that alone, from
  when its copies were last asked for. The planner does not know of it. A slot that is all idle moves as before,
  and a node that drains hands everything over.

The price: a task that has been unused for six flush ages may find its primary cold, and may have no standby until
it is used again. That holds after a death too. Reads and segments are as right as ever, since loading on first use
is how every partition starts.

## When nothing needs to move

A *seat* is a node's entry in the placement. Two seats were uneven if they differed by 15% of the mean. Among
32, noise always sets some two that far apart. The model has 32 nodes and 600 tasks, and draws each task's
load anew 100 times, within a fifth of its usual one.

| a move is made if two seats differ by 15%, and | moves |
| --- | --- |
| nothing else | 236 |
| any seat is outside 80 to 112% of the mean, or any move is under way | 140 |
| one of the two is, or any move is under way | 148 |
| **one of the two is (chosen)** | 37 |
| the same, up to 114% | 21, but a thousand nodes are no longer even within 20% |

**Wrong guess.** Going on to a tighter balance once moves had begun was meant to buy a long rest. With tasks this
uneven, some move is always under way.

On 16 nodes with 6,000 tasks, nothing moved after the sixth second. The idle tasks still cost 1,167 requests: a new
primary lists a tree's files 10, 30 and 70 s after its claim, and those claims were from the preload. The last listing only
has to come after any late upload has landed, which is 45 s, and now comes then.

On `many`'s own 4 nodes they then cost **none**, in one run of 30 s. On 2 nodes they cost 9,407 in 45 s, with no move. Those
look like GETs of standbys that had fallen behind in the preload. On 4 nodes such GETs ended 35 s into the warm-up.

```
tidemark bench many --scale 0.1 --tasks 6000 --rate 20000 --node-count 4 --seconds 30 --cache-on-tmpfs
```

The first version let a seat rest at 112.5%. `a_death_is_evened_out_where_the_slots_wrap_around` failed, and the
planner was changed to meet it.
