# What does an operator see, and what does that cost a read?

**The problem.** A node had one flat map of counters, read only by the benchmark. It could not say
which job was slow, how far behind it was, or why. Three of the facts that matter most are not the
node's at all: the log's end, a task's full tail, and what the other nodes are doing.

## Lag and full tails

1. `status` asks the log for its end. It would need Kafka's address and credentials, and a node's
   metrics and page could not do it.
2. Workers export metrics. They do have them, but each client has its own names, and the store's alerts
   would depend on how every job is scraped.
3. **The owner says so**, in one optional field of the requests that it sends anyway. The field is
   absent unless it has more to send or is blocked.

The third was chosen. Its limit is that a job that is not running has no lag. A primary believes an owner
for 20 s, so one that died while it was blocked does not keep an alert firing.

## Rates

Dollars a month need minutes, since a partition flushes once a minute. A page needs a past at the moment
that it is opened, which is after something has gone wrong.

1. `status` takes two samples a second apart. Most seconds have no flush, and some have many.
2. Every node polls every other, and keeps the cluster's past. That is n² requests that nobody reads.
3. **Each node keeps its own three minutes**, and whoever is looked at asks the others.

With the third, nothing crosses the network until someone looks. The price is that a dead node's past dies
with it. So the page keeps the seconds that it has seen; otherwise a death would lower the plot
backwards in time, and hide the very dip that it caused. None of the alternatives on this page was built.

## The cost

| path | added |
| --- | --- |
| a lookup | Nothing. The trees' counters were one set for the node; now there is one for each job. |
| a request to read | One relaxed add, on its own stream. One in 16 also reads the clock twice, and adds twice more. |
| a segment | One relaxed add and one relaxed load. A lock only while it is refused or has a backlog. Its owner takes its own lock once more. |
| a request to storage | Two short locks. |

All else is done once a second, off the threads that answer reads. That is counted from the code; no
benchmark compared the two builds. In a debug build on a busy machine, with 6,000 partitions on four
nodes, `/metrics` took 4.7 to 6.3 ms, and a sample does about the same walk. The page's poll took 30 to
74 ms, and was 1.4 MB with 4,096 squares. So the map now ends at 2,048, and keeps those in trouble.

The page said $2,150 a month near the end of a run for which the S3 stand-in's own counts gave $2,166.
A real Prometheus scraped three nodes over TLS through an outage of 170 s. It fired TidemarkLag,
TidemarkFullTails and TidemarkStorageFailing, and no other.

## What was wrong at first

- **"Warm" did not mean warm.** A standby reports that it is warm once it has all that it has room for,
  or no move to a full disk would ever end. So a lack of room is a finding and an alert of its own.
- **The first plots were flat.** Two seconds of loading at 415,000 updates a second set the scale for
  a job of 18,000. A brief peak is now cut off, and its height is written below.
- **A drain broke long scans.** A view lives on one node, which exited as soon as it had handed over.
  It now stays up to 20 s for them.
- **SIGTERM before a node had joined** either killed it or left it waiting for ever to join.
- `status` of a misspelt job said that nothing was wrong, and exited with 0.

Readiness ignores the lease on purpose. In an outage all leases lapse at once, and a load balancer would
take away every node just when owners need their reads.

**Seen and left.** An idle cluster of three nodes costs about $260 a month in requests, and one node $73:
renewals are PUTs, and the planner's listings cost as much.
