# A huge partition whose manifest was copied back stopped `stores`, and could not be dropped

f16-3 of c591417b. Found by an independent tester (a model). [A fix](listing-disagrees-with-the-spare.md) caused it.

**How it showed.** A manifest of 30,000 files was copied back on a node of 128 MiB. `stores` of the whole cluster, `snapshot list` and `drop` exited with 4.

**Cause.** A listing waited for the primary to settle the manifest with its spare, and the primary had no memory to load it.

**Fix.** If the primary is busy, a listing goes by the copy, unless that would leave out the store or a snapshot that was asked for. Its offset to trim to was safe already.

**Test.** `so_is_one_whose_manifest_was_copied_back`

**Cost.** None. With snapshots, [a part is open](huge-partition-cannot-be-dropped-on-a-small-node.md).
