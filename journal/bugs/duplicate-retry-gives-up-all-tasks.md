# A retry of a batch that the broker already had made a thread give up its tasks

Found by a tester who paused the broker under load. Fixed.

**How it showed.** With either guarantee, a late answer to a changelog batch cost a rebalance: "Kafka did not confirm every record as it was sent". No data was lost.

**Cause.** The broker answers a duplicate with the batch's highest timestamp, and the producer reports that for every record.
The client took it for [a changelog with `LogAppendTime`](store-differs-from-a-log-append-time-changelog.md).

**Fix.** Records that are acknowledged in a row with one timestamp count if it is the highest of their own, and the log shows that the broker has not stamped them.
That commit reads them back, because the broker's clock can equal a record's timestamp. Any other timestamp ends the ownership as before.

The first version of this fix read the topic's settings instead. It let a stamped batch pass if they had just been changed back, or came from a broker that lags.

**Test.** `AtLeastOnceTest.aRetryThatIsAnsweredWithItsBatchsHighestTimestampIsCommitted` and the two after it. On a real broker, `ChangelogSettingsTest.theAnswerToARetryIsNotTakenForThem`.

**Cost.** Such a commit waits for that read, and gives the tasks up if it fails. With transactions, the read also waits for any earlier transaction that is still open in that partition, at most for `tidemark.request.timeout.ms`.
