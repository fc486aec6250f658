# A primary wrote a manifest that no node could read

This is core-6 of c591417b. Found by the review of c591417b.

**How it showed.** `restore --from` added a snapshot while the owner had 1,024, most of them not durable. The manifest with 1,025 was then called corrupt.

**Cause.** A copy assumed that at most 512 were on their way, and the parser refused more than 1,024.

**Fix.** Every snapshot passes `SnapshotGate` under the primary's lock, and a copy keeps its place until its commit has ended. The parser takes any number, so such a manifest opens again.

**Test.** `a_copy_and_the_owner_do_not_both_get_the_last_place`, `a_manifest_with_more_snapshots_than_the_limit_is_read`.

**Cost.** A copy may now take the last place, as a named snapshot always could. The owner's next is then refused.
