# Tasks move though no node can upload files

f12-1 of c591417b. Found by an independent tester (a model). [A fix](slow-node-does-not-relieve-a-failing-one.md) caused it.

**How it showed.** Every PUT under `files/` failed for all three nodes, one of which was idle. Tasks moved 9 times in 45 s, and all nodes were blamed.

**Cause.** The idle node's trial upload goes to another folder, and counts as proof.

**Fix.** **Open.** None was built. A trial under `files/` should do. The earlier fix stays, since tasks blocked without it.

**Test.** None yet.

**Cost.** None yet.
