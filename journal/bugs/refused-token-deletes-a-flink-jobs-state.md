# A token that was refused for 10 s deleted a Flink job's state

flink-14 of c591417b, and lead 3 of its report. Found by the review of c591417b. Fixed.

**How it showed.** A rotation out of order failed the job for good.

**Cause.** The backend told Flink not to restart after any bad setting or `INVALID` at an open. Flink then discards the job's checkpoints. A release that was refused was also given up at once.

**Fix.** [No error ends a job](../flink-failures.md). A refused release is repeated for a day.

**Test.** `aWrongTokenFailsTheTaskWithTheCause`, `aReleaseThatWasRefusedIsRepeated`.

**Cost.** A wrong token restarts the job for ever, with the cause.
