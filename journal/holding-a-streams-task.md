# Holding a Streams task changes no offset, and always ends

**The problem.** Six bugs of c591417b came from one habit: the client stopped tasks and paused partitions at times at which Streams never does.
Streams polls only when no task can run, and polls often. Its code counts on both. A table [lost rows](bugs/source-table-loses-buffered-rows.md),
a join [missed rows](bugs/join-misses-rows-after-a-pause.md), and threads [stopped](bugs/slow-punctuators-keep-input-out.md) [for good](bugs/partition-stays-paused-on-streams-3-9-0.md).

| option | |
| --- | --- |
| Mend [polling ahead](kafka-poll-ahead.md) | It makes Streams' rare states the usual ones, in six versions. We could not show that Streams sees what it would see from Kafka's consumer. |
| Poll ahead into a buffer of the wrapper's | It would have to follow every seek, pause, reset and revocation, in two group protocols. Not built. |
| Only remove it | Not enough: full tails, an index and an early commit hold tasks too. The test of the lost rows uses full tails. |
| Set `commitNeeded` on each task with buffered records | It must be repeated after every commit, and changes which tasks stay held. Not built. |
| Hold joins after each pause until their lags are fresh | It needs a list of all causes of a pause, and misses a slow catch-up. Not built. |
| **Remove it, and answer Streams' two questions truly** | Chosen. |

**The rules.**

- `position` leaves out buffered records, and a lag of 0 goes by an end that is [newer than the records](bugs/join-misses-a-tables-newest-rows.md) that wait for it (`InputProgress`). Neither asks why a task stood still.
- A poll that Streams would not have made brings no input. Every other poll does, unless the gate is shut (`TaskHolds`).
- The gate stops input and wall-clock punctuators together.

**Wrong guesses.** The first version paused only the partitions with buffered records in a forced poll. `aSlowThreadHandsATaskOverInTheMiddleOfAPollAndLosesNoInput` then saw input pile up
for the other tasks of a slow thread, which Streams would not have polled.

The first lag went by the newest end. On a thread whose every round takes over 500 ms, an input that keeps getting older timestamps then never had a lag of 0, and the other input starved.
A record now waits only for what the other input had when it was polled (`aRecordDoesNotWaitForWhatItsOtherInputHasGotSinceItWasPolled`).
That holds while the consumer itself says a lag of 0. Above that the task waits, as in any Streams job. The test's first form missed this, and failed once in 20 runs: its punctuator sent two records in the time that the thread took one,
so a record that missed its first poll never came to its turn. It now sends one for each poll, and still fails if the lag goes by the newest end.

**The cost.** Polling ahead gained about a tenth of a backlog's throughput, by [noisy figures](kafka-payments.md#polling-ahead). That was not measured again.
