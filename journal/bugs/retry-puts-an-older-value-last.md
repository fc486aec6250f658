# Input was committed though a retry had put an older value last in the changelog

Found by a developer who read the code. Fixed.

**How it showed.** In a test, a task with `at_least_once` put two values for a key, and the first reached the changelog after the second. The store had the newer one and any replay the older, and the input was committed.
That needs a producer without idempotence, which a changelog has only [where the broker's fence is not in force](zombie-wakes-while-no-owner-runs.md#where-the-fence-is-not-in-force).
The input was also committed if a flush returned before a record had been acknowledged, though the task was then given up.

**Cause.** The client checked that the acknowledged offsets rose. They do after such a retry, since they come in the log's order. And a failed check ended the ownership, but only a failed send refused the commit.

**Fix.** Each acknowledgement must be that of the next record that was sent. If one is not, or is missing after a flush, the input is not committed and the task is given up. The next owner replays the changelog and repeats that input.

**Test.** `AtLeastOnceTest.noInputIsCommittedIfARetryHasPutAnOlderValueLast` and the one after it. It was not run on a real broker.

**Cost.** Such a retry costs a rebalance and repeats input. With idempotence, acknowledgements can change places though the records have not. That already cost the rebalance, and now repeats input too.
What a tester saw on a paused broker had [another cause](duplicate-retry-gives-up-all-tasks.md). A flush that returns early [is now repeated](split-batch-gives-up-all-tasks.md).
