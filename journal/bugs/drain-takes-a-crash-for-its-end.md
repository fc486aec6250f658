# `drain` said "has left" of a node that was serving

operate-15 of c591417b. Found by the review of c591417b.

**How it showed.** The node was killed and restarted during its drain.

**Cause.** Any lower uptime counted as a finished drain.

**Fix.** It counts only if the node was last seen draining with no partition. Otherwise the command fails, and says that the node has restarted.

**Test.** `drain_does_not_take_a_crash_and_a_restart_for_a_departure`.

**Cost.** A drain that ends, and whose node is restarted, between two polls fails too. That node does serve again. A killed node that is seen to be gone before its restart still "has left".

An independent tester (a model) reported that last case as f5-4. It stays: the node has then left and its tasks are elsewhere, and from outside that looks like a drain which ended between two polls.
