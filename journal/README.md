# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the
choice, what failed, and the wrong guesses. Designs that lost are in `alternatives/`, outside the build.

Unless an entry says otherwise, its figures come from a 32-core machine that was busy with other work.
Trust its ratios more than its times.

| entry | the question |
| --- | --- |
| [baseline](baseline.md) | What did the first complete version do? Later ones are measured against it. |
| [protocol](protocol.md) | What do drops, late requests and a second log do to the seven rules? |
| [transport](transport.md) | What should a read cost on the wire? |
| [access](access.md) | Who may come in, and how is a hostile caller kept from filling a node? |
| [tail](tail.md) | How does an owner keep and find what it has written? |
| [client-cache](client-cache.md) | What does a task cache, and how does that stay right? |
| [worker-cpu](worker-cpu.md) | Where does a worker's time go? |
| [node-cpu](node-cpu.md) | Where does a node's time go? |
| [serving-threads](serving-threads.md) | Which thread answers a request? |
| [slots-and-leases](slots-and-leases.md) | Who holds a task, with nothing but a bucket to agree on? |
| [scaling-out](scaling-out.md) | What breaks on 50 machines, and how does the planner weigh size against load? |
| [file-format](file-format.md) | How do index and filters fit 3 bytes a row? |
| [range-path](range-path.md) | How does "the newest ten" touch few runs? |
| [merge-policy](merge-policy.md) | Which runs are merged, and when? |
| [compaction-debt](compaction-debt.md) | What do held merges, and one very large task, do to reads? |
| [memory](memory.md) | Where does resident memory go, and what keeps it within the budget? |
| [outage](outage.md) | What does a node send while storage is away, and how does it refill an empty disk? |
| [replay](replay.md) | How fast can one partition be filled, and who pays for it? |
| [cold-cache](cold-cache.md) | Rows or blocks, and how does a cold node spare storage? |
| [disk-cache](disk-cache.md) | What is the cheapest way to read 3 KB from a local disk? |
| [overloaded-disk](overloaded-disk.md) | Why did a job commit a third of what its disk could carry? |
| [s3-stand-in](s3-stand-in.md), [log-stand-in](log-stand-in.md) | What must a stand-in get right? |
| [kafka-streams](kafka-streams.md) | How does a store learn what Streams committed, and hide a round trip from it? |
| [kafka-import](kafka-import.md) | When may an import go on from a log that forgets its deletes? |
| [kafka-example](kafka-example.md) | How is a Streams job compared with itself on RocksDB, and what did that find? |
| [failover](failover.md) | What does it take for no task to notice a move or a death? |
| [status](status.md) | What does an operator see, and what does that cost a read? |
| [lost-placement](lost-placement.md) | How is a lost placement replaced, without two holders? |
| [room](room.md) | What gives way when the survivors cannot hold all their copies? |
| [reclaiming](reclaiming.md) | How are two copies made to fit, and what else made a failover slow? |
| [dormancy](dormancy.md) | How does an idle task cost nothing when its slot moves, and when does the planner rest? |
| [benchmark-checks](benchmark-checks.md) | How is every answer checked without spoiling the measurement? |
| [peers](peers.md) | How fast can RocksDB and SlateDB be made to go? |
| [chaos](chaos.md) | Do the promises hold on real processes and real machines? |
| [audit](audit.md) | Do they hold for a Kafka Streams job? |
| [simulation](simulation.md) | Do they hold in histories too rare for that, and can the checks fail? |
| [fuzzing](fuzzing.md) | What did bad bytes find? |
