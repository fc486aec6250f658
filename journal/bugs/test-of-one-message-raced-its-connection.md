# The test of one message for all reads raced its connection

It has no id. Found by CI, on a busy machine.

**How it showed.** `read_all_sends_one_message_though_the_connection_runs_on_another_thread` once counted 17 messages after 16 ticks. It did not repeat in 360 runs on two shared cores.

**Cause.** By reading, the test's. A cork only holds wakes back. A connection whose thread is still running from the last tick finds the first reads by itself, and sends them early.

**Fix.** The test waits until the runtime's threads are parked before each tick. It still demands exactly one message.

**Test.** That test.

**Cost.** None.
