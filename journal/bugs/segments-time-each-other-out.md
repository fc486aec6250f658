# Segments or replies that shared a slow link timed each other out for ever

Found by a tester, and for reads by a developer. Fixed.

**How it showed.** 100 tasks of one worker committed 3 MB each, over a link of 20 Mbit/s to their node. After 900 MB had
been sent, none was applied. In the other direction, 24 tasks that each read a row of 100 kB at 200 kB/s failed with
`Retry` again and again, although the link carries all their rows in 12 s.

**Cause.** A segment goes in parts of 1 MiB, and each had 15 s from when it was queued, behind a part of every other
partition. One that timed out started its segment over, at the back of the queue. The node also discarded parts after
30 s. A read began with attempts of 5 s, whose replies were still ahead of the next attempt's, so the queue only grew.

**Fix.** In both clients, for commits and replays alike:

- A request that starts a segment waits behind all others of its connection. So a few segments are under way at once,
  as many as the link's buffers hold, and on a fast link all are.
- A segment's request, a watch and an attempt at a read get twice as long as recent ones took, if that is more than usual.

A node waits twice as long for a partition's next part after each that came too late. A dead or frozen node is
noticed as before: by its silence, or because the task moves.

The Java client also closed its connection whenever one message took over 15 s, since its keepalive ping waited behind
that message. While a gRPC message arrives slowly, a node now sends an empty one each second.

A primary's updates to its standby were left alone. Each is one message with 60 s, which the standby loads even if it is late.

**Test.** `lab/sim/tests/slow_link.rs` and `a_node_shows_that_it_is_alive_while_a_grpc_message_arrives_slowly`.
In Java, `aSegmentThatIsUnderWayGoesAheadOfThoseThatWaitForTheLink` and
`aPartThatTimesOutGetsLongerUntilItsSegmentHasArrived`. A slow link itself would take real time there.

**Cost.** A gRPC client may get a `Replies` that holds no reply.
After slow requests, the next ones wait longer for a node that is alive and stuck: up to 16 minutes for a
segment, and the client's `timeout` for a read, which still goes to the standby meanwhile. Each answer takes an eighth off.
The node keeps a dead owner's parts longer if some have come late, and spills them if it needs the memory.
When a link first turns slow, a read may still fail once, since its first attempts are in the way.
