# A reader was told that there is no such store after it had been restored

Found by the simulation, in seeds 8102622 and 8103719. Fixed.

**How it showed.** The primary had a tombstone, and the operator restored a manifest of the live store. External readers still got `Invalid`: "never opened, or was dropped".
That lasted until an owner opened the store, or the operator ran `verify`.

**Cause.** A primary learns of a restore when it next writes, and that of a dropped partition writes nothing. Only `tidemark get` and `scan` had it read the manifest.
The bug is old. The oracle excuses this answer for an incarnation that the operator has dropped, so it took a restored tombstone and then a restore of a later incarnation to show it.

**Fix.** The primary reads the manifest before it tells an external reader that a partition is dropped. That serves every client.

**Test.** `a_reader_finds_a_store_that_is_restored_over_a_tombstone`.

**Cost.** Such a read waits for a GET, which reads at the same time share. While object storage is away it fails as `Retry`, not `Invalid`.
