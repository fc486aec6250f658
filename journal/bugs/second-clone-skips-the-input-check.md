# A clone that was run again skipped lost input

**Found by** an independent tester (a model), as t3-6 of c591417b.

**How it showed.** The input was trimmed between two runs. The second said ready, and the job counted 101 of 151 records.

**Cause.** Only a first run checked the input, and only at its start.

**Fix.** Every run checks the clone's next offsets, first and last.

**Test.** `a_second_command_checks_the_input_again`.

**Cost.** None.
