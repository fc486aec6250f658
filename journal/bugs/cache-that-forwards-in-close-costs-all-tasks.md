# With standbys, each rebalance cost a thread all its tasks if `close` wrote to a cache that forwards

Found by a tester who was trying to break [the flush before a move](rebalance-takes-last-writes-for-a-zombies.md), which had caused it. Fixed.

**How it showed.** With `at_least_once`, an instance joined, and six tasks closed where three moved. With slow requests, those that should have stayed lost what they saved in `close`.

**Cause.** That flush makes the cache forward to a processor that is closed, which throws. Any exception was taken for a failed send.

**Fix.** An exception from a cache gives the tasks up only if a send has failed.

**Test.** `HandOverTest.andWithStandbysThatCostsTheTaskThatStaysNothing`.

**Cost.** None.
