# A release removed a later copy of the same id

This is lead 4 of the report on the core of c591417b. Found by the review of c591417b, by reading.

**How it showed.** A snapshot was released and copied in again, and then was gone.

**Cause.** A release went with every flush that had started before the first of them was durable.

**Fix.** Each mark, label or release goes with one flush, and a copy waits while its id is being changed.

**Test.** `a_release_that_is_durable_does_not_remove_a_later_copy_of_the_same_id`.

**Cost.** None.
