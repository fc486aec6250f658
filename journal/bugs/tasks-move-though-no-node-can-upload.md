# Tasks move though no node can upload files

f12-1 of c591417b. Found by an independent tester (a model). [A fix](slow-node-does-not-relieve-a-failing-one.md) caused it.

**How it showed.** Every PUT under `files/` failed for all three nodes, one of which was idle. Tasks moved 9 times in 45 s, and all nodes were blamed.

**Cause.** The idle node's trial upload went to another folder, and counted as proof.

**Fix.** Trials are written as `files/trial-N-M`, which is in no partition's folder.

**Test.** `an_idle_node_proves_nothing_while_storage_refuses_all_files`

**Cost.** A trial whose delete fails leaves 1 MiB under `files/`, where it was under `cluster/`. There are 1,024 such names for each stripe.
