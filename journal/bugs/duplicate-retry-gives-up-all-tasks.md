# A retry of a batch that the broker already had made a thread give up its tasks

Found by a tester who paused the broker under load. Fixed.

**How it showed.** With either guarantee, a late answer to a changelog batch cost a rebalance: "Kafka did not confirm every record as it was sent". No data was lost.

**Cause.** The broker answers a duplicate with the batch's highest timestamp, and the producer reports that for every record.
The client took it for [a changelog with `LogAppendTime`](store-differs-from-a-log-append-time-changelog.md).

**Fix.** Records that are acknowledged in a row with one timestamp count if it is the highest of their own, and the topic's settings, read at that commit, still pass.
The settings are needed because the broker's clock can equal a record's timestamp. Any other timestamp ends the ownership as before.

**Test.** `AtLeastOnceTest.aRetryThatIsAnsweredWithItsBatchsHighestTimestampIsCommitted` and the two after it.

**Cost.** Such a commit waits for one request for the topic's settings, and gives the tasks up if that fails.
A stamped batch would pass if the broker's clock equalled its highest timestamp to the millisecond, and the settings said `CreateTime` all the same: just changed back, or read from a broker that lags.
