# The simulation took second deletes for requests of idle partitions

This is known-57 of c591417b. Found by the ninth check. The store was right, and the oracle was not.

**How it showed.** Seed 9000920000111 failed with "idle partitions make requests". Its history has shifted since.

**Cause.** A file whose PUT had no answer is deleted again after six minutes, and `falls_silent` wanted 30 s of silence within 150 s.

**Fix.** Each PUT without an answer excuses one delete of its absent file. The 30 s in which that falls do not count, and silence must still follow.

**Test.** `only_the_second_deletes_of_uploads_in_doubt_may_break_the_silence`.

**Cost.** None.
