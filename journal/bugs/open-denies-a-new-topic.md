# An open just after its topic was made said that Kafka has no changelog

A lead of an independent tester (a model).

**How it showed.** Twice on loaded brokers, 1 to 3 s after the topic was made, the open gave `Invalid`, on which a job stops.

**Cause.** Brokers hear of a new topic one by one, and the first answer was final.

**Fix.** An open asks for up to 10 s. So does any call for a topic that the process has seen before.

**Test.** `an_open_waits_for_a_topic_that_is_just_being_made`.

**Cost.** A topic that is truly missing is named 10 s later.

## The test raced, and so did the wait

On a starved machine the test failed with `Invalid`. It made its topic a second after the open had begun, beside some hundred other topics, so it needed the broker to finish within those 10 s. And the open gave up on an answer that came after 10 s, however early it had asked.

**Fix.** The open's last question now follows its wait. The test makes its topic first, and a proxy denies the first question about it. The open must then succeed, where any error but `Invalid` had passed.
