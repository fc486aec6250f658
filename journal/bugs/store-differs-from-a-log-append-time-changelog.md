# A store differed from a changelog with `LogAppendTime`
Bug `streams-14`, found by the reviewers of `c677d2f`. Fixed.

**How it showed.** `verify` called the store corrupt, and a rebuild changed its rows' timestamps.

**Cause.** A row has the timestamp that was sent, and the broker replaced it in the log.

**Fix.** The setting is refused at each open and afterwards. If it is changed under a running job, the first acknowledgement with another timestamp (other than [a retry's](duplicate-retry-gives-up-all-tasks.md))
ends the ownership, so that record never reaches the store as it was sent. Taking the broker's timestamp would not do: the task has read its row by then, and would later read another.

**Test.** `ChangelogSettingsTest.theBrokersTimestamps`, and `noRecordThatTheBrokerHasStampedReachesTheStoreWithTheTimeThatWasSent`.

**Cost.** A job with that setting stops until it is changed. Streams makes its changelogs with `CreateTime`, whatever the broker's default is.
