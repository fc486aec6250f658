# A deposed Kafka leader made a Rust task's open fail as `Corrupt`

Found by an independent tester (a model), as t7-1.

**How it showed.** With one broker cut off from its controller, a fifth of the opens said that the log had lost records. It had not.

**Cause.** A consumer asked that broker for an offset beyond its end, and every such refusal was taken for a loss.

**Fix.** It is a loss only if the admin client does not see that offset in the same topic either. Otherwise the consumer is discarded, and the read goes on with a new one. All reads of the commands go this way too.

**Test.** `a_deposed_leader_that_lacks_an_offset_has_lost_no_record`.

**Cost.** Two lookups for each such refusal. A consumer that is just at the deposed leader's end gets no refusal, and still waits until the call times out.
