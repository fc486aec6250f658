# On async state a deleted timer fired, and a timer's own timers did not

t2-2 of c591417b. Found by an independent tester (a model), and by reading Flink's timer service. Fixed.

**How it showed.** After a restore, all 1,000 deleted timers fired, and 1,000 of 10,000 instalments ran.

**Cause.** Flink takes due timers from the queue without waiting for callbacks. That had three forms. A timer's callback came after later timers were taken. A watermark fired while the last record in flight still held its key, so that key's timers ran after the loop. And a processing-time timer was taken while a record that would delete it was in flight.

**Fix.** A timer's calls wait. `RecordsInFlight` holds a record's epoch open until its key is free, and lets a key's records end before its processing-time timer is taken.

**Test.** `aTimersCallbackAddsAndDeletesTimersThatAreDue`, `aProcessingTimeTimerDoesNotFireAfterARecordHasDeletedIt`.

**Cost.** Timers' state is prefetched for 128 of a key group at a time, where all were read in batches. Four more private fields of Flink are used.
