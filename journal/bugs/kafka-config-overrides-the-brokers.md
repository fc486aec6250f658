# A command wrote to another Kafka than `--kafka` named

**Found by** the review of c591417b, as operate-7 of c591417b.

**How it showed.** `--kafka-config` had `metadata.broker.list`. Now and then `position --set` changed that cluster.

**Cause.** Properties were laid over each other by name. librdkafka has aliases, and got them in a hash map's order.

**Fix.** `kafka/property_names` brings each to one name first. Two values under two names of one property are refused.

**Test.** `no_alias_competes_with_the_brokers_or_with_a_fixed_property`.

**Cost.** None.
