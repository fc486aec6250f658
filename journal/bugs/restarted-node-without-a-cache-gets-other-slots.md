# A node that keeps no disk cache gets other slots after a restart

known-53 of c591417b. Found by the review of c591417b, by reading.

**How it showed.** Such a node got back 7 to 32% of its replicas, where 0.1.0 gave it 57 to 70%.

**Cause.** Only a node with a `--cache-dir` has its slots reserved. Any other drains fully.

**Fix.** **Not changed.** Such a node comes back empty, so its former slots cost it as much as any others. To reserve them would leave their tasks without a standby for up to `--restart-timeout`, and each time that such a node is removed for good. The manual states the rule.

**Test.** None.

**Cost.** A restart copies the node's share twice: away, and back.
