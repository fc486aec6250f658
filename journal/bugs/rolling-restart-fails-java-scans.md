# A rolling restart failed a `TidemarkReader`'s scans at once

streams-9 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** "The primary no longer has the state that was being read", under a second after SIGTERM.

**Cause.** Each page went to the task's present primary, which does not have the view.

**Fix.** Later pages and the unpin go to the node that gave the first answer, as in Rust.

**Test.** `aScanGoesOnWhileItsPrimaryLeaves`.

**Cost.** A scan on a frozen node fails at the request's timeout, where it failed once the task had moved.
