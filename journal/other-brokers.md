# Other people's brokers

**The decision.** A topic's settings are read in one place, which knows what each means when it is left out. Why a connection fails is read from librdkafka's log.

## Settings

Redpanda lists no `unclean.leader.election.enable`. The Rust wrapper hides the error of `DescribeConfigs` for one topic, so a missing setting and a missing right looked
alike, and an import failed after 92 s and blamed the right. The request is now made directly, and its error is read.

"A setting that is left out is off" is wrong for one: a `delete.retention.ms` that is off would mean that tombstones stay for ever, and a store that is far behind could then keep
a deleted row. It gets Kafka's default of a day. A value that was no number used to mean for ever too, and is now refused.

## A refused login

librdkafka's calls only time out when a login is refused: after 31 s, a wrong password gave "BrokerTransportFailure" and "try again".

- **Its error events.** They have codes, but a broker that hangs up, as on the wrong `security.protocol`, makes none.
- **Its log.** Chosen. It has every failure, as text, so a test on a real broker pins nine mistakes. A wrong guess: that its hint "might be caused by incorrect
  security.protocol" could be matched. Version 2.16 does not add it to a plain hang-up.
- **Fail at the first refusal, always.** One broker of several, or one that is starting, would then stop a running job. So only until Kafka's first answer.

A hang-up is also what a proxy does whose broker is down. It counts as a mistake only after 5 s without any answer ever.

## Tiered storage

Brokers before 3.8 cancel a remote read after the fetch's wait, and ours is 20 ms. A wait of 500 ms for all would delay each short replay that ends in a marker, and each
consumer that is given another partition. For all tiered topics, it would do that to most opens, which read only the local tail. So the wait rises once a topic is
tiered and a read has got nothing. The first version learned of tiering only from the check of elections, which `verify` does not make.

## A bounded query after a restart

A store's `Position` was empty until its first write, so a query with a `PositionBound` got `NOT_UP_TO_BOUND`.

| option | against it |
| --- | --- |
| A file under `state.dir` | It does not follow a task that moves. |
| A row in the store | It would be in no changelog, and cost a write for each commit. |
| **The task's committed input offsets,** which Streams reads just before it starts the task | The position can be later than the store's last write, which RocksDB's never is. |

Only the last was built. It also answers on a new folder, where RocksDB by default refuses. `PositionBoundTest` holds it to the committed input, and no further.
