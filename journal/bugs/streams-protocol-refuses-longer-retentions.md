# With `group.protocol=streams`, the broker refused an instance on Tidemark

Found by CI, in `BrokerFenceTest`. It was a regression of [the fix of known-33](killed-job-stops-after-a-weekend.md#safer-defaults), and was never released.

**How it showed.** A thread died of "Topology updates are not supported yet" when a job moved from or to RocksDB. An upgrade from c591417b would have done the same.

**Cause.** `Tidemark.configure` set two retentions of internal topics. That protocol sends those topics' settings as part of the topology, which a group cannot change.

**Fix.** With that protocol it sets neither. Nothing else in the client touches what the broker compares: the subtopologies, their topics, and those topics' settings.

**Test.** `StreamsProtocolTest.aRunningGroupMovesToTidemarkAndBack`, with a repartition topic and the changelogs of a table, windows, sessions and an outer join.

**Cost.** With that protocol, new changelogs have Kafka's retentions again.
