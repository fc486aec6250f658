# An open, an import or a `verify` failed because one broker of three was down

Found by a rerun of the case for unclean elections, which stops a broker. Fixed.

**How it showed.** Just after a broker had stopped, a call failed after 30 s with `Kafka did not describe job-store-tidemark`, although the other brokers had the topic. Nothing was lost.

**Cause.** librdkafka sends a question about a topic to the broker that it takes for the controller, which is any one, and a question about offsets to the leader that it knows.
It waits for that broker until its metadata is refreshed, which can take 5 minutes. And it goes on asking a frozen broker for as long as their connection is open. We gave one attempt all of the timeout.

**Fix.** An attempt gets a fifth of `KafkaConfig::timeout`, and the metadata is refreshed before the next. A connection that is silent for that long is closed. That goes for a topic's id, offsets and settings, the list of topics, and the making of the topic of positions.

**Test.** `lookups_are_answered_while_a_broker_is_dead_or_frozen`. Without the fix, half of the clients failed beside a frozen broker. With one attempt, a sixth failed beside a stopped one.

**Cost.** A Kafka that takes over 6 s for every such answer needs a higher `KafkaConfig::timeout`. The command line has no flag for it.
That includes the wait behind the process's other lookups, which share a connection. A tester had a broker take 200 ms over each, and opened 32 tasks at once: 8 or 9 got `Reopen`, where none had before. At 300 ms it was 17, against 1.
