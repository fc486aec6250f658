# Wall-clock punctuators went on while full tails kept input out

streams-8 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** In 15 s of an outage of storage a job took no input, and committed about 60 punctuations.

**Cause.** Input stopped at three quarters of the memory, and punctuators at seven eighths.

**Fix.** `InputGate` makes one decision for both, also while a store opens or an index fills. Punctuators of stream time need no pause, since only records move that.

**Test.** `wallClockPunctuatorsPauseAndResumeWithTheInput`. `whileStorageIsAwayAJobStopsWritingAndKeepsItsTasks` waited for its punctuator to reach the second limit, and now waits for the first. Its assertions are the same.

**Cost.** A punctuator that has become due runs once as the pause ends, before the backlog is through, as after any stall of a thread.
